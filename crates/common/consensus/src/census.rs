//! What a replica must learn after a start, before it may vote or acknowledge.
//!
//! It cannot tell whether its disk is current. But whatever it helped to decide, another member knows too: a
//! leader that it elected holds that vote, and an entry that it acknowledged is in some other log. So once every
//! other member has answered, or a leader has shown that it has a quorum without this replica, the highest vote
//! and the newest log among the answers bound all that it may have forgotten. It then acts as if they were its own.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Addresses, LogId, MemberId, Vote};

/// An operator's override skips to the next multiple of this, so every later leader knows of it from its term.
pub const TERMS_PER_ERA: u64 = 1 << 32;

/// What one replica has, at some time after the asker started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
    /// The newest membership in its log.
    pub voters: Addresses,
    /// It leads, and a quorum has confirmed that since it was asked.
    pub confirmed_leader: bool,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// Every node that could ever have been a member is empty, so there is no group yet.
    Found,
    /// Refuse leaders below `vote`. Until the log reaches `newest_log`, neither stand nor vote for less.
    Join {
        vote: Option<Vote>,
        newest_log: Option<LogId>,
    },
    WaitFor(BTreeSet<MemberId>),
}

pub struct Census {
    me: MemberId,
    /// Every node that is, was or may become a member.
    candidates: Addresses,
    answers: BTreeMap<MemberId, Answer>,
}

impl Census {
    pub fn new(candidates: Addresses, me: MemberId, mine: Answer) -> Self {
        let mut census = Self { me, candidates, answers: BTreeMap::new() };
        census.record(me, mine);
        census
    }

    pub fn record(&mut self, member: MemberId, answer: Answer) {
        for (voter, address) in &answer.voters {
            self.candidates.entry(*voter).or_insert_with(|| address.clone());
        }
        self.answers.insert(member, answer);
    }

    pub fn candidates(&self) -> &Addresses {
        &self.candidates
    }

    /// An operator may have `excused` members, and so accepted the loss of what only they knew.
    pub fn verdict(&self, excused: &BTreeSet<MemberId>) -> Verdict {
        let answers = || self.answers.values();
        let unheard = |member: &MemberId| !self.answers.contains_key(member);
        let Some(newest_log) = answers().filter_map(|answer| answer.last_log).max() else {
            let missing: BTreeSet<_> = self.candidates.keys().copied().filter(unheard).collect();
            return if missing.is_empty() { Verdict::Found } else { Verdict::WaitFor(missing) };
        };
        // The newest log decides, since a later membership in another log may never have been committed.
        let newest = answers().filter(|answer| answer.last_log == Some(newest_log));
        let voters = newest.flat_map(|answer| answer.voters.keys().copied());
        let is_voter = voters.clone().any(|voter| voter == self.me);
        let has_leader = answers().any(|answer| answer.confirmed_leader);
        let (skipped, missing): (BTreeSet<_>, BTreeSet<_>) = voters
            .filter(|member| !has_leader && unheard(member))
            .partition(|member| excused.contains(member));
        if !missing.is_empty() {
            return Verdict::WaitFor(missing);
        }
        // Not as a committed vote: a replica that led must not simply carry on, with a log that may be short.
        let leader = answers().filter_map(|answer| Some(answer.vote?.leader_id)).max();
        let next_era = leader.map_or(0, |leader| leader.term) / TERMS_PER_ERA + 1;
        // A spare that began an era of its own would end every session when it was promoted, long afterwards.
        let vote = match skipped.first().filter(|_| is_voter) {
            Some(&member) => Some(Vote::new(next_era * TERMS_PER_ERA, member)),
            None => leader.map(|leader| Vote::new(leader.term, leader.node_id)),
        };
        Verdict::Join { vote, newest_log: Some(newest_log) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_override_makes_a_voter_begin_an_era_but_not_a_spare() {
        let vote = Vote::new(5, 0);
        let voters: Addresses = (0..3).map(|member| (member, String::new())).collect();
        let last_log = Some(LogId::new(vote.leader_id, 9));
        let answer = Answer { vote: Some(vote), last_log, voters: voters.clone(), confirmed_leader: false };
        for (me, term) in [(1, TERMS_PER_ERA), (3, 5)] {
            let mut census = Census::new(voters.clone(), me, Answer::default());
            (0..2).for_each(|member| census.record(member, answer.clone()));
            let Verdict::Join { vote: Some(vote), .. } = census.verdict(&[2].into()) else {
                panic!("it may join")
            };
            assert_eq!(vote.leader_id.term, term);
        }
    }
}
