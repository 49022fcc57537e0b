//! What the rack says about itself.

use std::collections::HashMap;

use serde::Deserialize;

use crate::command::Rack;
use crate::record::{Sample, now};

/// `status --json`.
#[derive(Default, Deserialize)]
pub struct Status {
    pub leader: Option<String>,
    pub fully_replicated: bool,
    pub problems: Vec<String>,
    pub reservable_bytes: u64,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub state: String,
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

    pub fn is_whole(&self) -> bool {
        self.fully_replicated && self.nodes.iter().all(|node| node.state == "up")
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

    pub fn names_leader(&self) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.details.get("names_leader") == Some(&1))
    }

    pub fn inodes(&self) -> Option<u64> {
        self.names_leader()?.details.get("inodes").copied()
    }
}

pub fn sample(rack: &Rack) -> Sample {
    let began = now();
    let Status { fully_replicated, problems, nodes, .. } = Status::of(rack);
    let absent = nodes.into_iter().filter(|node| node.state != "up").map(|node| (node.name, node.state));
    Sample { began, ended: now(), fully_replicated, absent: absent.collect(), problems }
}
