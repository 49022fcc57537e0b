//! What a replica must learn after a start, before it may vote or acknowledge.
//!
//! It cannot tell whether its disk is current. But whatever it helped to decide, another member knows too: a
//! leader that it elected holds that vote, and an entry that it acknowledged is in some other log. So once every
//! other member has answered, or a leader has shown that it has a quorum without this replica, the highest vote
//! and the newest log among the answers bound all that it may have forgotten. It then acts as if they were its own.
//!
//! That needs to know who the members are. A log may be another rack's, or name members that were replaced long ago.
//! And if most disks are old, only a witness can tell that the newest log is not the newest there was.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::{GroupId, LogMark};

use crate::stable::live;
use crate::{Addresses, LogId, MemberId, Vote, era};

pub const FOUNDERS: usize = 3;
/// Between questions to one node. It grows to a tenth of the time that the census has taken.
pub const PAUSE: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// Between questions to any of the spares.
const SPARES_PAUSE: Duration = Duration::from_millis(100);

/// What one replica has, at some time after the asker started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// Only an empty disk has none.
    pub group: Option<GroupId>,
    /// Its disk has the rack's id, or has been in use under the rack's present credentials.
    pub is_native: bool,
    /// The rack is a copy of another, whose id this disk still has.
    #[serde(default)]
    pub has_originals_id: bool,
    /// See [`Identity::copied_at`](crate::identity::Identity::copied_at).
    #[serde(default)]
    pub copied_at: Option<(u64, u64)>,
    #[serde(with = "live")]
    pub vote: Option<Vote>,
    #[serde(with = "live")]
    pub last_log: Option<LogId>,
    /// The newest membership in its log.
    pub voters: Addresses,
    /// It leads, and a quorum has confirmed that since it was asked.
    pub confirmed_leader: bool,
    /// The room that an empty replica needs in order to catch up with this one.
    #[serde(default)]
    pub needed_bytes: Option<u64>,
}

impl Answer {
    fn end_of_originals_log(&self) -> Option<(u64, u64)> {
        self.last_log.filter(|_| self.has_originals_id).map(|last| (last.leader_id.term, last.index))
    }
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// Every node that could ever have been a member is empty, and this is the first of them.
    Found,
    /// Refuse leaders below `vote`. Until the log reaches `newest_log`, neither stand nor vote for less.
    Join { group: GroupId, vote: Option<Vote>, newest_log: LogId, is_voter: bool },
    /// This replica's disk is from another rack.
    Foreign,
}

/// Why there is no verdict yet.
#[derive(Clone, Debug, PartialEq)]
pub enum Obstacle {
    Unheard(BTreeSet<MemberId>),
    /// There may be nodes that this one's rack file does not list.
    NoRoster,
    /// The nodes whose disks are from each of several racks.
    Rivals(Vec<BTreeSet<MemberId>>),
    /// Most witnesses have yet to say how far the log had come.
    NoWitnesses,
    /// A witness has seen a committed entry that no log has.
    Behind,
    /// These nodes know of a group, and nobody has its log.
    LogLost(BTreeSet<MemberId>),
    /// Most members seem empty or old, but they may have moved on since they said so. Ask all of them anew.
    Doubt,
}

pub struct Census {
    me: MemberId,
    /// The nodes in the rack's file.
    configured: Addresses,
    /// The nodes that the managers know of.
    roster: Option<Addresses>,
    answers: BTreeMap<MemberId, Answer>,
    is_repeated: bool,
    /// How many nodes keep the position of this group's log, and what each of those that answered has.
    witnesses: usize,
    testimonies: BTreeMap<usize, Option<LogMark>>,
}

/// What the operator has said to the census under way.
#[derive(Default)]
pub struct Overrides {
    /// Members not to wait for. What only they knew is given up.
    pub excused: BTreeSet<MemberId>,
    /// Whatever the witnesses have seen, and no log has, is given up.
    pub accepts_loss: bool,
}

impl Census {
    pub fn new(configured: Addresses, me: MemberId, mine: Answer) -> Self {
        let (answers, testimonies) = ([(me, mine)].into(), BTreeMap::new());
        Self { me, configured, roster: None, answers, is_repeated: false, witnesses: 0, testimonies }
    }

    pub fn expect_witnesses(&mut self, count: usize) {
        self.witnesses = count;
    }

    pub fn record_testimony(&mut self, witness: usize, position: Option<LogMark>) {
        // Only an answer to a later question can show a log to be behind it.
        self.is_repeated &= self.testimonies.insert(witness, position) == Some(position);
    }

    /// After [`Obstacle::Doubt`]. No answer to an earlier question may be recorded from now on.
    pub fn repeat(&mut self) {
        self.answers.retain(|&member, _| member == self.me);
        self.is_repeated = true;
    }

    pub fn record(&mut self, member: MemberId, answer: Answer) {
        self.answers.insert(member, answer);
        let diverged =
            self.answers.iter().filter(|&(&other, answer)| other != self.me && self.has_diverged(answer));
        for other in Vec::from_iter(diverged.map(|(&other, _)| other)) {
            self.answers.insert(other, Answer::default());
        }
    }

    /// Where this rack's log parts from that of the rack of which it is a copy. The copy's first census settles that.
    pub fn copied_at(&self) -> Option<(u64, u64)> {
        let mut own =
            self.answers.values().filter(|answer| answer.is_native && !answer.has_originals_id).peekable();
        match own.peek() {
            Some(_) => own.filter_map(|answer| answer.copied_at).max(),
            None => self.answers.values().filter_map(Answer::end_of_originals_log).max(),
        }
    }

    /// Whether it is a disk on which the original went on after it was copied. Its group's id does not tell.
    fn has_diverged(&self, answer: &Answer) -> bool {
        answer.end_of_originals_log() > self.copied_at()
    }

    pub fn set_roster(&mut self, roster: Option<Addresses>) {
        self.roster = roster;
    }

    /// Whom to ask. One node may have several addresses, of which some are outdated.
    pub fn candidates(&self) -> impl Iterator<Item = (&MemberId, &String)> {
        self.listed().chain(self.answers.values().flat_map(|answer| &answer.voters))
    }

    /// How long to wait before the next question to a node, when the census has taken this long.
    ///
    /// The voters' answers nearly always decide, and those of the spares seldom change. If every spare asked every other
    /// as eagerly, a large rack's start would be spent on that.
    pub fn pause_before_asking(&self, member: MemberId, is_first: bool, taken: Duration) -> Duration {
        let backoff = if is_first { Duration::ZERO } else { backoff(taken) };
        let may_vote = |node| {
            self.configured.keys().take(FOUNDERS).any(|founder| *founder == node)
                || self.answers.values().any(|answer| answer.voters.contains_key(&node))
        };
        if may_vote(member) || (may_vote(self.me) && !self.answers.contains_key(&member)) {
            return backoff;
        }
        let spares = self.configured.keys().copied().filter(|&node| node != self.me && !may_vote(node));
        // Each replica begins with the spare after itself, and goes round.
        let distance = |node: MemberId| node.wrapping_sub(self.me);
        let turns = spares.filter(|&node| !is_first || distance(node) < distance(member)).count();
        backoff.max(SPARES_PAUSE * turns as u32)
    }

    pub fn verdict(&self, overrides: &Overrides, unix_seconds: u64) -> Result<Verdict, Obstacle> {
        let excused = &overrides.excused;
        let Some(group) = self.true_group(excused)? else { return self.found(overrides) };
        let mine = &self.answers[&self.me];
        if mine.group.is_some_and(|mine| mine != group) || self.has_diverged(mine) {
            return Ok(Verdict::Foreign);
        }
        // Another rack's disk is as good as an empty one.
        let answers = || self.answers.values().filter(|answer| answer.group == Some(group));
        // The newest log decides, since a later membership in another log may never have been committed.
        let newest = answers().filter_map(|answer| Some((answer.last_log?, &answer.voters))).max();
        let Some((newest_log, voters)) = newest else {
            wait_for(self.unheard(self.listed()))?;
            return Err(Obstacle::LogLost(self.shown_by(group)));
        };
        let has_leader = answers().any(|answer| answer.confirmed_leader);
        let skipped = if has_leader { BTreeSet::new() } else { self.still_needed(group, voters)? };
        wait_for(&skipped - excused)?;
        // Not as a committed vote: a replica that led must not simply carry on, with a log that may be short.
        let leader = answers().filter_map(|answer| Some(answer.vote?.leader_id)).max();
        let term = leader.map_or(0, |leader| leader.term);
        let is_overridden = !has_leader && (overrides.accepts_loss || !skipped.is_empty());
        if !has_leader && !is_overridden {
            // A vote of a later era shows that another member has passed this check, or has been told to skip it.
            let reaches = |seen: LogMark| {
                seen.rank() <= (newest_log.leader_id.term, newest_log.index)
                    || era::of(seen.term) < era::of(term)
            };
            self.check_with_witnesses(Some(group), reaches)?;
        }
        let is_voter = voters.contains_key(&self.me);
        // A quorum may have committed what no other log has. Before the first election, it has committed nothing.
        let empty = voters.keys().filter(|voter| !self.shown_by(group).contains(voter)).count();
        let has_lost_a_quorum = !has_leader && newest_log.index > 0 && 2 * empty > voters.len();
        if has_lost_a_quorum && !self.is_repeated {
            return Err(Obstacle::Doubt);
        }
        // A spare that began an era of its own would end every session when it was promoted, long afterwards.
        let vote = match (is_overridden || has_lost_a_quorum) && is_voter {
            true => {
                let seen = self.positions().map(|seen| seen.term).max().unwrap_or(0);
                Some(era::first_vote_after_both(term, seen, unix_seconds))
            }
            false => leader.map(|leader| Vote::new(leader.term, leader.node_id)),
        };
        Ok(Verdict::Join { group, vote, newest_log, is_voter })
    }

    fn positions(&self) -> impl Iterator<Item = LogMark> {
        self.testimonies.values().flatten().copied()
    }

    /// Fails unless most witnesses have answered, and the group `reaches` every position that they have seen in its log.
    fn check_with_witnesses(
        &self,
        group: Option<GroupId>,
        reaches: impl Fn(LogMark) -> bool,
    ) -> Result<(), Obstacle> {
        if self.witnesses > 0 && 2 * self.testimonies.len() <= self.witnesses {
            return Err(Obstacle::NoWitnesses);
        }
        let (ours, others): (Vec<_>, Vec<_>) = self.positions().partition(|seen| Some(seen.group) == group);
        // If they know only another group, all of its log is lost.
        let is_current = if ours.is_empty() { others.is_empty() } else { ours.into_iter().all(reaches) };
        match (is_current, self.is_repeated) {
            (true, _) => Ok(()),
            (false, false) => Err(Obstacle::Doubt),
            (false, true) => Err(Obstacle::Behind),
        }
    }

    /// The group of a confirmed leader, or else the only one that can be the rack's. Disks do not outvote each other.
    fn true_group(&self, excused: &BTreeSet<MemberId>) -> Result<Option<GroupId>, Obstacle> {
        let groups = |counts: fn(&Answer) -> bool| -> BTreeSet<GroupId> {
            self.answers.values().filter(|answer| counts(answer)).filter_map(|answer| answer.group).collect()
        };
        let (all, native) = (groups(|_| true), groups(|answer| answer.is_native));
        let led = groups(|answer| answer.confirmed_leader);
        if all.is_empty() || led.len() == 1 {
            return Ok(led.first().copied());
        }
        let candidates = if native.is_empty() { &all } else { &native };
        let group = *candidates.first().expect("there is one");
        let unheard = self.unheard(self.listed());
        let disks = self.answers.values().filter(|answer| answer.group.is_some()).count() + unheard.len();
        // The operator had better look, too, before half of the disks are called foreign.
        if candidates.len() > 1 || (all.len() > 1 && 2 * self.shown_by(group).len() <= disks) {
            return Err(Obstacle::Rivals(all.iter().map(|&group| self.shown_by(group)).collect()));
        }
        // Either the credentials are new, or the rack's own disks have yet to answer.
        if native.is_empty() {
            wait_for(&unheard - excused)?;
        }
        Ok(Some(group))
    }

    /// One node founds the group, so that it has one id. The others join once they see its log.
    fn found(&self, Overrides { excused, accepts_loss }: &Overrides) -> Result<Verdict, Obstacle> {
        wait_for(self.unheard(self.configured.iter()))?;
        wait_for(&self.unheard(self.roster.as_ref().ok_or(Obstacle::NoRoster)?.iter()) - excused)?;
        if !accepts_loss {
            self.check_with_witnesses(None, |_| false)?;
        }
        wait_for(self.configured.keys().take(1).copied().filter(|&first| first != self.me).collect())?;
        Ok(Verdict::Found)
    }

    /// The nodes that might know more than the newest log so far, which names these voters.
    fn still_needed(&self, group: GroupId, voters: &Addresses) -> Result<BTreeSet<MemberId>, Obstacle> {
        let ours = || self.answers.iter().filter(|(_, answer)| answer.group == Some(group));
        let agrees = |(member, answer): &(&MemberId, &Answer)| {
            voters.contains_key(member) && answer.voters.keys().eq(voters.keys())
        };
        let (agreeing, unheard_voters) = (ours().filter(agrees).count(), self.unheard(voters.iter()));
        // Had they been replaced, most of them would have logged that, and one old disk cannot hide it.
        if agreeing == voters.len() && agreeing > 1 {
            return Ok(BTreeSet::new());
        }
        if self.roster.is_none() {
            return Err(match unheard_voters.is_empty() {
                true => Obstacle::NoRoster,
                false => Obstacle::Unheard(unheard_voters),
            });
        }
        let unheard = self.unheard(self.listed().chain(ours().flat_map(|(_, answer)| &answer.voters)));
        // One node alone cannot have gone on without the others.
        let is_safe = agreeing > 1 && unheard.len() == 1;
        Ok(if is_safe { unheard_voters } else { unheard })
    }

    fn listed(&self) -> impl Iterator<Item = (&MemberId, &String)> {
        self.configured.iter().chain(self.roster.iter().flatten())
    }

    fn unheard<'a>(&self, nodes: impl Iterator<Item = (&'a MemberId, &'a String)>) -> BTreeSet<MemberId> {
        nodes.map(|(&member, _)| member).filter(|member| !self.answers.contains_key(member)).collect()
    }

    fn shown_by(&self, group: GroupId) -> BTreeSet<MemberId> {
        self.answers
            .iter()
            .filter(|(_, answer)| answer.group == Some(group))
            .map(|(&member, _)| member)
            .collect()
    }
}

pub fn backoff(taken: Duration) -> Duration {
    (taken / 10).clamp(PAUSE, PAUSE_MAX)
}

fn wait_for(members: BTreeSet<MemberId>) -> Result<(), Obstacle> {
    if members.is_empty() { Ok(()) } else { Err(Obstacle::Unheard(members)) }
}
