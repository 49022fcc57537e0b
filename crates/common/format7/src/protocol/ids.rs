//! Names and numbers.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! numbers {
    ($($name:ident($inner:ty)),*) => {$(
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub struct $name(pub $inner);
    )*};
}

numbers!(
    ByteSize(u64),
    Epoch(u64),
    Incarnation(u64),
    JobId(u64),
    OrderNumber(u64),
    Timestamp(u64),
    Token(u128)
);

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

pub const MIB: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Manager,
    Compute,
    Memory,
    Storage,
}

impl Role {
    pub const ALL: [Role; 4] = [Role::Manager, Role::Compute, Role::Memory, Role::Storage];

    fn as_str(self) -> &'static str {
        ["manager", "compute", "memory", "storage"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
        write!(f, "{}-{}", self.role.as_str(), self.index)
    }
}

impl From<NodeName> for String {
    fn from(name: NodeName) -> String {
        name.to_string()
    }
}

impl TryFrom<String> for NodeName {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse = || {
            let (role, index) = text.split_once('-')?;
            Some(Self::new(Role::ALL.into_iter().find(|it| it.as_str() == role)?, index.parse().ok()?))
        };
        parse().ok_or(text)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId {
    pub name: NodeName,
    pub incarnation: Incarnation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttemptId {
    pub job: JobId,
    pub attempt: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMark {
    pub group: u64,
    pub term: u64,
    pub nonce: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWater {
    pub job: JobId,
    pub epoch: Epoch,
}

impl HighWater {
    pub fn join(self, other: Self) -> Self {
        Self { job: self.job.max(other.job), epoch: self.epoch.max(other.epoch) }
    }
}
