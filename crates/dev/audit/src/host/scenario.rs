//! A fault as it is asked for: `KIND:TARGET[+TARGET…][/ROLE[+ROLE…]][:LENGTH]`.

use std::str::FromStr;

use clap::ValueEnum;

use crate::record::Kind;

/// One round of the long audit.
pub const EVERY_KIND: &str = "\
    crash:memory,freeze:memory,cut-off:memory,power-loss:memory,freeze:memory:replaced,crash:memory:then-another,\
    corruption:memory,crash:memory+memory,freeze:memory+memory,cut-off:memory+memory:past-grace,\
    freeze:memory+names-leader:past-grace,\
    crash:compute,freeze:compute,freeze:compute:long,cut-off:compute,cut-off:compute:long,power-loss:compute:long,\
    empty-disk:compute,kill-pagers:compute,kill-pagers:compute,\
    crash:storage,freeze:storage,cut-off:storage,power-loss:storage,old-disk:storage,empty-disk:storage,\
    freeze:storage:replaced,\
    crash:manager,freeze:manager,cut-off:manager,power-loss:manager,old-disk:manager,empty-disk:manager,\
    crash:manager+manager:long,freeze:follower+follower:long,\
    crash:leader+memory,freeze:leader+memory,power-loss:leader+memory,\
    crash:leader+compute,freeze:leader+compute:long,power-loss:leader+compute:long,\
    freeze:leader+names-leader,power-loss:leader+names-leader,old-disk:leader+names-leader,\
    cut-link:compute+memory:long,cut-link:compute+storage:long,cut-link:memory+memory:long,\
    cut-link:storage+storage:long,cut-link:leader+compute:long,cut-link:leader+memory:long,\
    cut-link:leader+storage:long,cut-link:leader+manager:long,\
    cut-from:leader/compute:lasting,cut-from:leader/memory:past-grace,cut-from:leader/login:lasting,\
    cut-from:leader+names-leader:lasting,cut-from:leader+memory:lasting,cut-from:leader+compute:lasting,\
    cut-from:names-leader/compute:lasting,cut-from:memory/memory:lasting,cut-from:memory/compute:lasting,\
    cut-from:paging/memory:lasting,cut-from:paging/memory:spreading,cut-from:compute/storage:lasting,\
    delay:leader:lasting,delay:names-leader:lasting,delay:leader+memory:lasting,delay:paging:lasting,\
    throttle:memory:lasting,throttle:leader+names-leader:lasting,throttle:paging:lasting,\
    flap:compute:lasting,flap:leader+memory:lasting,flap:leader+names-leader:lasting,\
    loss:memory:lasting,loss:paging:lasting,loss:storage:lasting,\
    full-disk:memory:lasting,full-disk:storage:lasting,full-disk:names-leader:lasting,full-disk:leader:lasting,\
    failed-disk:storage:lasting,failed-disk:names-leader:lasting,failed-disk:leader:lasting,\
    crash:names-leader:borderline,freeze:names-leader:borderline,cut-off:compute:borderline,\
    clock-step:compute+memory+storage:lasting,clock-step:leader+names-leader:lasting,power-loss:all,power-loss:all:staggered";

#[derive(Clone, Debug)]
pub struct Scenario {
    pub kind: Kind,
    pub targets: Vec<Target>,
    /// The roles, or `login`, that `cut-from` cuts the targets from. With none, it is any half of the machines.
    pub peers: Vec<String>,
    pub length: Length,
}

/// A role means any node of it, and half the time its leader.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Target {
    Compute,
    /// The compute node whose job never stops paging.
    Paging,
    /// A compute node on which one of the jobs of `--moves` is running, if there is one.
    Movable,
    Memory,
    Storage,
    Manager,
    Leader,
    Follower,
    NamesLeader,
    /// The failure domain that has a manager, and two nodes of each other role.
    Domain,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Length {
    /// It ends before, while or just after the rack gives up on the node.
    Random,
    /// About when a compute node is fenced, and a storage node's seat is given away.
    Borderline,
    /// Well past the five seconds, and until no client is held up.
    Long,
    /// Long enough for a sick node to be taken back, if the rack is so inclined.
    Lasting,
    /// `cut-from` takes one more peer at a time, and the rack may settle in between.
    Spreading,
    /// Until nothing may wait for the nodes any more.
    PastGrace,
    /// Until the rack has all its copies without the node.
    Replaced,
    /// The same, and at that moment another node of the role fails in the same way.
    ThenAnother,
    /// The nodes start again one by one, in any order.
    Staggered,
    /// A manager and a member of the names group start again only after `recover` has gone on without them.
    /// That ends all mounts, so it is for `--last-fault`.
    Recovered,
}

impl FromStr for Scenario {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (kind, rest) = text.split_once(':').ok_or("expected KIND:TARGET")?;
        let (targets, length) = rest.split_once(':').unwrap_or((rest, "random"));
        let (targets, peers) = targets.split_once('/').unwrap_or((targets, ""));
        Ok(Self {
            peers: peers.split_terminator('+').map(String::from).collect(),
            kind: Kind::from_str(kind, false)?,
            targets: targets
                .split('+')
                .map(|target| Target::from_str(target, false))
                .collect::<Result<_, _>>()?,
            length: Length::from_str(length, false)?,
        })
    }
}
