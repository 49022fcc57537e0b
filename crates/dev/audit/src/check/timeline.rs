//! When each fault could have had an effect, and what it may excuse.

use crate::record::{Fault, Kind, Record, Sample, Time, role};

/// The rack's default `grace_seconds`.
pub const GRACE_SECONDS: f64 = 30.0;
/// `status` is not believed so soon after a fault, which it may not have heard of yet.
pub const NEWS_SECONDS: f64 = 0.5;

pub struct Episode<'a> {
    pub fault: &'a Fault,
    /// When the rack said that it had all its copies again, with or without the nodes.
    pub protected: Time,
    /// When it said that it had all its nodes, too.
    pub whole: Time,
}

impl Episode<'_> {
    pub fn overlaps(&self, from: Time, to: Time) -> bool {
        self.fault.began <= to && from <= self.whole
    }

    pub fn hits(&self, nodes: &[String]) -> bool {
        self.fault.nodes.iter().any(|node| nodes.contains(node))
    }

    pub fn nodes_of(&self, of_role: &str) -> impl Iterator<Item = &String> {
        self.fault.nodes.iter().filter(move |node| role(node) == of_role)
    }

    pub fn seconds(&self) -> f64 {
        self.fault.ended - self.fault.struck
    }
}

pub struct Timeline<'a> {
    pub episodes: Vec<Episode<'a>>,
}

impl<'a> Timeline<'a> {
    pub fn of(record: &'a Record) -> Self {
        let episode = |fault: &'a Fault| {
            let first = |since: Time, holds: &dyn Fn(&Sample) -> bool| {
                let mut later = record.samples.iter().filter(|sample| sample.began >= since);
                later
                    .find(|sample| sample.fully_replicated && holds(sample))
                    .map_or(Time::INFINITY, |sample| sample.ended)
            };
            let whole = first(fault.ended + NEWS_SECONDS, &|sample| sample.absent.is_empty());
            let replaced = first(fault.struck, &|sample| {
                fault.nodes.iter().all(|node| sample.absent.contains(&(node.clone(), "down".into())))
            });
            Episode { fault, protected: whole.min(replaced), whole }
        };
        Self { episodes: record.faults.iter().map(episode).collect() }
    }

    pub fn during(&self, from: Time, to: Time) -> impl Iterator<Item = &Episode<'a>> {
        self.episodes.iter().filter(move |episode| episode.overlaps(from, to))
    }

    /// For how much of this time no fault had an effect.
    pub fn seconds_whole(&self, from: Time, to: Time) -> f64 {
        let overlap = |episode: &Episode| to.min(episode.whole) - from.max(episode.fault.began);
        to - from - self.during(from, to).map(overlap).sum::<f64>()
    }

    /// The nodes of a role that were failing together with this episode's, and its own. A failure domain counts as its first.
    pub fn together(
        &self,
        episode: &Episode,
        of_role: &'a str,
        counts: impl Fn(&Episode) -> bool,
    ) -> Vec<&String> {
        let overlapping = (self.episodes.iter())
            .filter(|other| other.fault.began <= episode.protected && episode.fault.began <= other.protected);
        let most = |other: &Episode| if other.fault.is_domain { 1 } else { usize::MAX };
        let mut nodes: Vec<_> = overlapping
            .filter(|other| counts(other))
            .flat_map(|other| other.nodes_of(of_role).take(most(other)))
            .collect();
        nodes.sort();
        nodes.dedup();
        nodes
    }

    /// Whether two nodes of the role were out at once, which is more than any one machine.
    pub fn is_double(&self, episode: &Episode, of_role: &'a str) -> bool {
        self.together(episode, of_role, |other| other.fault.kind != Kind::CutLink).len() > 1
    }

    pub fn describe(&self, at: Time) -> String {
        let faults = self.episodes.iter().map(|episode| episode.fault).filter(|fault| fault.began <= at);
        faults.max_by(|one, other| one.began.total_cmp(&other.began)).map_or(
            "before any fault".into(),
            |fault| {
                let (since, length) = (at - fault.began, fault.ended - fault.began);
                format!("{since:.1} s after {:?} of {} for {length:.1} s", fault.kind, fault.nodes.join("+"))
            },
        )
    }
}
