//! Typed names for nodes, jobs and the points in their histories.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// What a node contributes to the rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Manager,
    Compute,
    Memory,
    Storage,
}

impl Role {
    pub const ALL: [Role; 4] = [Role::Manager, Role::Compute, Role::Memory, Role::Storage];

    pub fn as_str(self) -> &'static str {
        match self {
            Role::Manager => "manager",
            Role::Compute => "compute",
            Role::Memory => "memory",
            Role::Storage => "storage",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("`{0}` names no node or role; nodes are called manager-0, compute-1, memory-2, storage-3 and so on")]
pub struct BadName(String);

impl FromStr for Role {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        Role::ALL.into_iter().find(|role| role.as_str() == text).ok_or_else(|| BadName(text.into()))
    }
}

/// A node's lasting name, such as `memory-2`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct NodeName {
    pub role: Role,
    pub index: u16,
}

impl NodeName {
    pub const fn new(role: Role, index: u16) -> Self {
        Self { role, index }
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}", self.role, self.index))
    }
}

impl fmt::Debug for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for NodeName {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let parse = || {
            let (role, index) = text.split_once('-')?;
            Some(Self { role: role.parse().ok()?, index: index.parse().ok()? })
        };
        parse().ok_or_else(|| BadName(text.into()))
    }
}

impl From<NodeName> for String {
    fn from(name: NodeName) -> String {
        name.to_string()
    }
}

impl TryFrom<String> for NodeName {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

/// Declares a number that must not be mixed up with other numbers.
#[macro_export]
macro_rules! typed_number {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(::serde::Serialize, ::serde::Deserialize)]
        pub struct $name(pub $inner);

        impl ::std::fmt::Display for $name {
            fn fmt(&self, f: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                ::std::fmt::Display::fmt(&self.0, f)
            }
        }
    };
}

typed_number! {
    /// One life of a node. The manager gives a higher one each time the node joins.
    ///
    /// A fence names an incarnation, so a node that wakes up cannot act on what it held before.
    Incarnation(u64)
}

typed_number! {
    /// Counts the manager's views of the rack. A later view always has a higher epoch.
    Epoch(u64)
}

typed_number! {
    /// The number by which users know a job. It is never used twice.
    JobId(u64)
}

typed_number! {
    /// Drawn at random when a rack's managers, or its storage nodes, first form their group.
    ///
    /// Disks and messages carry it, so that another rack's disk is known even if all else is the same.
    GroupId(u64)
}

/// Drawn at random when a rack is founded, and kept in its configuration and on each replica's disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RackId(pub String);

impl fmt::Display for RackId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// A place in a group's history. Whoever has seen it can later prove that the group has gone back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMark {
    pub group: GroupId,
    pub term: u64,
    /// The leader's random number. A group that has gone back has the same terms again.
    pub nonce: u64,
    /// Of an entry in the log.
    pub index: u64,
}

impl LogMark {
    /// A recovery skips to a multiple of this, so every later leader knows of it from its term.
    pub const TERMS_PER_RECOVERY_EPOCH: u64 = 1 << 32;

    /// Rises whenever the group may have lost the end of its log. It begins at 0.
    pub fn recovery_epoch(self) -> u64 {
        self.term / Self::TERMS_PER_RECOVERY_EPOCH
    }

    pub fn has_same_leader(self, other: Self) -> bool {
        (self.term, self.nonce) == (other.term, other.nonce)
    }

    /// Orders the marks of one group as Raft orders logs.
    pub fn rank(self) -> (u64, u64) {
        (self.term, self.index)
    }
}

/// One life of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    pub name: NodeName,
    pub incarnation: Incarnation,
}

/// One run of a job. A requeued job keeps its number, but shares nothing with its earlier attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub job: JobId,
    /// Counts from 0.
    pub attempt: u32,
}

impl AttemptId {
    /// The name under which memory nodes file one [stay](crate::job::VirtualNode::stay) of the attempt.
    ///
    /// Placement ignores the upper half of an attempt's number, so a page is in the same group in every stay.
    pub fn at_stay(self, stay: u16) -> Self {
        Self { attempt: u32::from(stay) << 16 | self.attempt & 0xffff, ..self }
    }
}
