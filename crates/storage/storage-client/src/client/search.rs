//! Whom a search for the metadata service's leader asks, and when. There is no socket or clock in this file.
//!
//! Only a member can lead, so the search asks the *candidates*: the nodes that it or any other takes for members. Each of
//! them holds a question until the leader changes, so a long search costs a few messages a second, and still ends the
//! moment that there is a leader. In case all of that is outdated, the other nodes are asked too, one at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sk_protocol::storage::{Disk, LONG_POLL};

/// Between questions to a node that does not hold them, as when it is down. It grows with the search's length.
const PAUSE_MIN: Duration = Duration::from_millis(40);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// Between questions to other nodes than candidates. While no candidate answers, it begins at [`PAUSE_MIN`] and doubles.
const SWEEP_PAUSE_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub disk: Disk,
    /// That node passes requests on to the leader.
    pub relay: bool,
}

/// Times count from its start.
pub struct Search {
    /// The head start that direct routes get.
    relay_after: Duration,
    candidates: BTreeSet<Disk>,
    /// Those that have said whom they take for candidates.
    heard: BTreeSet<Disk>,
    plans: BTreeMap<Route, Plan>,
    sweep_turn: usize,
    sweep_at: Duration,
}

#[derive(Clone, Copy)]
enum Plan {
    Due(Duration),
    Asked(Duration),
}

impl Search {
    /// `first_turn` should be random, so that clients do not all ask the same node.
    pub fn new(relay_after: Duration, first_turn: u16) -> Self {
        let (candidates, heard, plans) = Default::default();
        Self { relay_after, candidates, heard, plans, sweep_turn: first_turn.into(), sweep_at: PAUSE_MIN }
    }

    pub fn add_candidates(&mut self, disks: impl IntoIterator<Item = Disk>) {
        for disk in disks {
            if self.candidates.insert(disk) {
                self.plan(Route { disk, relay: false }, Duration::ZERO);
                self.plan(Route { disk, relay: true }, self.relay_after);
            }
        }
    }

    /// The questions to send now, each with the time for which its node may hold it. `disks` are all that are known.
    pub fn take_questions(&mut self, now: Duration, disks: &[Disk]) -> Vec<(Route, Duration)> {
        if now >= self.sweep_at {
            self.sweep(now, disks);
        }
        let due = self.plans.iter_mut().filter(|(_, plan)| matches!(plan, Plan::Due(at) if *at <= now));
        due.map(|(&route, plan)| {
            *plan = Plan::Asked(now);
            let is_held = self.heard.contains(&route.disk) && self.candidates.contains(&route.disk);
            (route, if is_held { LONG_POLL } else { Duration::ZERO })
        })
        .collect()
    }

    pub fn next_question_at(&self) -> Duration {
        let due =
            self.plans.values().filter_map(|plan| if let Plan::Due(at) = plan { Some(*at) } else { None });
        due.fold(self.sweep_at, Duration::min)
    }

    /// The node has answered, and does not lead.
    pub fn note_answer(&mut self, route: Route, now: Duration) {
        self.heard.insert(route.disk);
        self.note_failure(route, now);
    }

    pub fn note_failure(&mut self, route: Route, now: Duration) {
        if let Some(Plan::Asked(asked)) = self.plans.remove(&route)
            && self.candidates.contains(&route.disk)
        {
            // A new leader's own answer should come before any that is relayed.
            let earliest = if route.relay { now + PAUSE_MIN } else { now };
            self.plan(route, earliest.max(asked + (now / 8).clamp(PAUSE_MIN, PAUSE_MAX)));
        }
    }

    fn sweep(&mut self, now: Duration, disks: &[Disk]) {
        let is_lost = self.heard.is_disjoint(&self.candidates);
        let others = Vec::from_iter(disks.iter().filter(|disk| !self.candidates.contains(disk)));
        if (is_lost || now >= SWEEP_PAUSE_MAX) && !others.is_empty() {
            let disk = *others[self.sweep_turn % others.len()];
            self.sweep_turn += 1;
            self.plan(Route { disk, relay: false }, now);
            // This client's links to all the members may be cut.
            if now >= self.relay_after {
                self.plan(Route { disk, relay: true }, now);
            }
        }
        self.sweep_at = now + if is_lost { now.min(SWEEP_PAUSE_MAX) } else { SWEEP_PAUSE_MAX };
    }

    fn plan(&mut self, route: Route, at: Duration) {
        self.plans.entry(route).or_insert(Plan::Due(at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every question of a search among 64 nodes, with its time. `answer` gives the candidates that a node names, unless it is silent.
    fn questions(seconds: u64, answer: impl Fn(Disk) -> Option<[u16; 3]>) -> Vec<(Duration, Route)> {
        let disks = Vec::from_iter((0..64).map(Disk));
        let mut search = Search::new(Duration::from_millis(600), 7);
        search.add_candidates([0, 1, 2].map(Disk));
        let (mut asked, mut held) = (Vec::new(), Vec::new());
        for now in (0..seconds * 1000).map(Duration::from_millis) {
            for (route, patience) in search.take_questions(now, &disks) {
                asked.push((now, route));
                held.extend(answer(route.disk).map(|named| (now + patience, route, named)));
            }
            for (_, route, named) in held.extract_if(.., |(until, ..)| *until <= now) {
                search.note_answer(route, now);
                search.add_candidates(named.map(Disk));
            }
        }
        asked
    }

    #[test]
    fn a_search_without_a_leader_costs_a_few_questions_a_second_however_many_nodes_there_are() {
        assert!(questions(10, |_| Some([0, 1, 2])).len() < 80);
        assert!(questions(10, |disk| (disk.0 > 2).then_some([0, 1, 2])).len() < 30);
    }

    #[test]
    fn new_members_are_asked_at_once_though_all_that_the_client_knew_are_silent() {
        let asked = questions(1, |disk| (disk.0 > 2).then_some([40, 41, 42]));
        assert!(asked.iter().any(|&(at, route)| route.disk == Disk(42) && at < 2 * PAUSE_MIN));
    }

    #[test]
    fn every_node_is_asked_in_the_end_though_the_candidates_name_only_each_other() {
        let asked =
            BTreeSet::from_iter(questions(130, |_| Some([0, 1, 2])).iter().map(|(_, route)| route.disk));
        assert_eq!(asked.len(), 64);
    }
}
