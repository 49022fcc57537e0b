//! How users share the rack: a job's place in the queue, and the operator's shares and limits.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::JobId;
use crate::size::ByteSize;
use crate::timestamp::Timestamp;
use crate::version::Version;

/// Slurm's quality of service. Jobs start in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Qos {
    /// Other jobs are suspended to make room for it.
    Urgent,
    #[default]
    Normal,
    Low,
}

impl fmt::Display for Qos {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Urgent => "urgent",
            Self::Normal => "normal",
            Self::Low => "low",
        })
    }
}

impl std::str::FromStr for Qos {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_meant = |qos: &Self| qos.to_string().eq_ignore_ascii_case(text.trim());
        [Self::Urgent, Self::Normal, Self::Low]
            .into_iter()
            .find(is_meant)
            .ok_or("write low, normal or urgent")
    }
}

/// What a job asks for that decides when it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Queueing {
    pub qos: Qos,
    /// Orders one user's jobs, the lowest first. Below zero, it also puts a job before other users' of its `qos`.
    pub nice: i32,
    pub held_by: Option<HeldBy>,
    pub begin: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeldBy {
    Owner,
    /// The owner cannot release it.
    Root,
}

/// The same changes for some jobs. An array's id stands only for the task that has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskUpdate {
    pub jobs: Vec<JobId>,
    pub changes: Vec<JobChange>,
}

/// Sets one value of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobChange {
    Hold(Option<HeldBy>),
    Begin(Option<Timestamp>),
    Qos(Qos),
    Nice(i32),
    /// Puts the job before the others of its user's.
    Top,
    TimeLimitSeconds(Option<u64>),
    /// Whether the `run` or `srun` that waits for the job is stopped, as by Ctrl-Z. This holds the job apart from `Hold`.
    CommandStopped(bool),
    /// On each of its nodes. A job that has started can only be given more.
    Memory(ByteSize),
    // The rest are the same for all the tasks of an array.
    ArrayLimit(Option<u32>),
    Name(String),
    Comment(Option<String>),
}

impl JobChange {
    pub const COMMAND_STOPPED_SINCE: Version = Version(15);

    pub fn is_for_whole_array(&self) -> bool {
        matches!(self, Self::ArrayLimit(_) | Self::Name(_) | Self::Comment(_))
    }
}

/// Somebody who can have shares and limits.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Holder {
    Account(Arc<str>),
    User(u32),
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Account(name) => write!(f, "account {name}"),
            Self::User(uid) => write!(f, "user {uid}"),
        }
    }
}

/// As in Slurm, a user and the account to which a job of theirs is charged.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Association {
    pub account: Option<Arc<str>>,
    pub uid: u32,
}

impl Association {
    /// Accounts, and users who have none, share the rack. Each account's users share its part.
    pub fn top_level(&self) -> Holder {
        self.account.clone().map_or(Holder::User(self.uid), Holder::Account)
    }

    /// Those whose limits apply, the user first.
    pub fn holders(&self) -> impl Iterator<Item = Holder> + use<> {
        [Holder::User(self.uid)].into_iter().chain(self.account.clone().map(Holder::Account))
    }
}

/// What the operator has set for a user or an account. The limits are on the jobs that run or are suspended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Allowance {
    pub shares: u32,
    pub cpus_max: Option<u64>,
    pub memory_max: Option<ByteSize>,
    pub jobs_max: Option<u64>,
    /// Of an account. One that has none is open to whoever names it.
    pub members: BTreeSet<u32>,
    /// Like root, the user may ask for urgent jobs, extend time limits and raise priorities.
    pub is_privileged: bool,
}

impl Allowance {
    pub const USUAL: Self = Self {
        shares: 1,
        cpus_max: None,
        memory_max: None,
        jobs_max: None,
        members: BTreeSet::new(),
        is_privileged: false,
    };
}

/// Sets one field of an [`Allowance`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Setting {
    Shares(u32),
    CpusMax(Option<u64>),
    MemoryMax(Option<ByteSize>),
    JobsMax(Option<u64>),
    Members(BTreeSet<u32>),
    Privileged(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limited {
    Cpus,
    Memory,
    Jobs,
}

/// How a user or an account stands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShareInfo {
    pub holder: Holder,
    pub allowance: Allowance,
    /// What counts against the limits now.
    pub cpus: u64,
    pub memory_bytes: u64,
    pub jobs: u64,
    /// Means over the recent past, in which older use counts for less.
    pub recent_cpus: f64,
    pub recent_memory_bytes: u64,
}
