//! What the rack says about itself.

use std::collections::HashMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;

use super::poll;
use crate::command::Rack;
use crate::record::{Sample, now};

/// `status --json`.
#[derive(Clone, Default, Deserialize)]
pub struct Status {
    pub leader: Option<String>,
    pub fully_replicated: bool,
    pub problems: Vec<String>,
    pub reservable_bytes: u64,
    pub nodes: Vec<NodeStatus>,
    pub version: u32,
}

#[derive(Clone, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub state: String,
    pub version: Option<u32>,
    pub note: Option<String>,
    pub used_bytes: u64,
    pub cpus: usize,
    pub details: HashMap<String, u64>,
}

impl Status {
    /// A rack that does not answer is far from whole.
    pub fn of(rack: &Rack) -> Self {
        rack.json("status")
            .unwrap_or_else(|error| Self { problems: vec![error.to_string()], ..Self::default() })
    }

    /// Asks until `probe` finds something. An error says what was waited for, and what the rack said last.
    pub fn wait_for<T>(rack: &Rack, what: &str, mut probe: impl FnMut(&Self) -> Option<T>) -> Result<T> {
        let mut last = Self::default();
        let found = poll(|| {
            last = Self::of(rack);
            probe(&last)
        });
        found.with_context(|| format!("gave up waiting until {what}\nlast status: {last}"))
    }

    pub fn wait_until(rack: &Rack, what: &str, holds: impl Fn(&Self) -> bool) -> Result<()> {
        Self::wait_for(rack, what, |status| holds(status).then_some(()))
    }

    pub fn is_whole(&self) -> bool {
        self.fully_replicated && self.nodes.iter().all(|node| node.state == "up")
    }

    /// A node that is well, but is kept out of service for so much longer because it kept failing.
    pub fn on_probation_beyond(&self, time: Duration) -> Option<String> {
        self.problems.iter().find_map(|problem| {
            let (node, rest) = problem.split_once(" is sick: it keeps failing")?;
            let seconds: u64 = rest.split(' ').find_map(|word| word.parse().ok())?;
            (seconds > time.as_secs()).then(|| node.into())
        })
    }

    pub fn nodes_of(&self, role: &str) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter(move |node| node.name.starts_with(role))
    }

    /// Whether pages have made every move from one form to another.
    pub fn has_every_form(&self) -> bool {
        let has_made = |name: &&str| {
            self.nodes_of("memory").any(|node| node.details.get(&format!("{name}_bytes")) > Some(&0))
        };
        [
            "plain_to_compressed",
            "plain_to_spilled",
            "compressed_to_plain",
            "repacked",
            "compressed_to_spilled",
            "spilled_to_plain",
        ]
        .iter()
        .all(has_made)
    }

    /// Whether no memory node has ever compressed or spilled a page.
    pub fn has_only_plain_pages(&self) -> bool {
        let has_moved = |node: &NodeStatus| {
            node.details.iter().any(|(name, &bytes)| name.starts_with("plain_to_") && bytes > 0)
        };
        !self.nodes_of("memory").any(has_moved)
    }

    pub fn names_leader(&self) -> Option<&NodeStatus> {
        self.nodes_with("names_leader").next()
    }

    pub fn nodes_with(&self, detail: &str) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter(move |node| node.details.get(detail) == Some(&1))
    }

    /// Without the archive's, which keeps the records of ended jobs in files that come and go by themselves.
    pub fn inodes(&self) -> Option<u64> {
        let details = &self.names_leader()?.details;
        Some(details.get("inodes")? - details.get("archive_inodes")?)
    }
}

impl fmt::Display for Status {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let with =
            |detail| self.nodes_with(detail).map(|node| node.name.as_str()).collect::<Vec<_>>().join("+");
        write!(
            out,
            "leader {:?}; names leader {:?} of {:?}; all copies: {}; problems: {:?}",
            self.leader.as_deref().unwrap_or_default(),
            with("names_leader"),
            with("names_member"),
            self.fully_replicated,
            self.problems
        )?;
        let mut unwell = self.nodes.iter().filter(|node| node.state != "up");
        unwell.try_for_each(|node| {
            write!(out, "; {} is {} ({})", node.name, node.state, node.note.as_deref().unwrap_or_default())
        })
    }
}

pub fn sample(rack: &Rack) -> Sample {
    let began = now();
    let Status { fully_replicated, problems, nodes, .. } = Status::of(rack);
    let absent = nodes.into_iter().filter(|node| node.state != "up").map(|node| (node.name, node.state));
    Sample { began, ended: now(), fully_replicated, absent: absent.collect(), problems }
}
