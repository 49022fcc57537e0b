//! Changes, which pass in order down a group's chain of nodes, and the acknowledgements that come back.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{JobKey, MAX_MAPPINGS, MAX_PAGES};
use crate::checkpoints::Generation;
use crate::ids::{AttemptId, Epoch, NodeId, NodeName, Role};
use crate::page::{Digest, DigestKey, Mapping, PageNumber, PageVersion, SpaceId};
use crate::placement::GroupId;
use crate::rpc::Service;
use crate::typed_number;

/// A [`Hello`], then [`Downstream`] messages one way and [`Upstream`] messages the other.
pub const CHANGES: Service = Service::new("memory-changes").bulk();

typed_number! {
    /// Counts one job's changes to one group, from 1.
    ///
    /// Nodes apply them in this order and only once, so a late or repeated write cannot revive a stale page.
    Sequence(u64)
}

typed_number! {
    /// Rises with each connection that a writer makes. What arrives on a superseded one is ignored.
    Session(u64)
}

impl Sequence {
    /// For a monitor that closes a job whose changes another process has counted.
    pub const LAST: Self = Self(u64::MAX);
}

/// A process that sends changes: a monitor, or the one that serves a single job on a compute node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Writer {
    pub node: NodeId,
    /// It may change only this job, and only until its monitor closes that.
    pub job: Option<AttemptId>,
}

impl From<NodeId> for Writer {
    fn from(node: NodeId) -> Self {
        Self { node, job: None }
    }
}

impl From<JobKey> for Writer {
    fn from(job: JobKey) -> Self {
        Self { node: job.owner, job: Some(job.attempt) }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub node: NodeId,
    /// As in [`Writer`].
    pub job: Option<AttemptId>,
    pub session: Session,
}

impl Hello {
    pub fn writer(&self) -> Writer {
        Writer { node: self.node, job: self.job }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Downstream {
    /// A write's pages follow it on the wire.
    Change(Change),
    /// Gives an incoming node a part of one job's page tables in one group. It fetches the pages by itself.
    Tables {
        epoch: Epoch,
        group: GroupId,
        job: JobKey,
        tables: ShardImage,
    },
    /// All of the group's tables have been sent, and these are its jobs.
    TablesDone {
        epoch: Epoch,
        group: GroupId,
        jobs: Vec<JobKey>,
    },
    Ping,
}

impl Downstream {
    /// The map that it was sent under. A node must not handle it under an earlier one.
    pub fn epoch(&self) -> Epoch {
        match self {
            Self::Change(Change { epoch, .. })
            | Self::Tables { epoch, .. }
            | Self::TablesDone { epoch, .. } => *epoch,
            Self::Ping => Epoch(0),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub epoch: Epoch,
    pub job: JobKey,
    pub digest_key: DigestKey,
    pub reservation_bytes: u64,
    /// The groups that the edit is for. It leaves all others alone.
    pub steps: Vec<Step>,
    pub edit: Edit,
    /// Its writer has sent it before. So its pages were copied, and cannot have changed on the way by being lent.
    pub is_repeat: bool,
}

impl Change {
    /// Why no honest sender has made it, if so. Passed on, it could break a link that other jobs use.
    pub fn flaw(&self, from: Hello) -> Option<&'static str> {
        let is_its_own = from.node == self.job.owner && from.job.is_none_or(|job| job == self.job.attempt);
        if from.node.name.role != Role::Memory && !is_its_own {
            Some("it changes another's job")
        } else if !self.steps.is_sorted_by(|one, next| one.group < next.group) {
            Some("its groups are out of order")
        } else if self.edit.pages().len() > MAX_PAGES {
            Some("it has too many pages")
        } else if matches!(&self.edit, Edit::SetLayout { layout, .. } if layout.len() > MAX_MAPPINGS) {
            Some("it has too many mappings")
        } else if self
            .edit
            .source()
            .is_some_and(|from| from.attempt.at_stay(0) != self.job.attempt.at_stay(0))
        {
            Some("it inherits from another job")
        } else {
            None
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Step {
    pub group: GroupId,
    pub sequence: Sequence,
    /// Every earlier change was acknowledged. If a node lacks some, they are lost, and it must not wait.
    pub is_oldest: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    Write {
        spaces: Vec<SpaceId>,
        pages: Vec<PageVersion>,
    },
    Fork {
        parent: SpaceId,
        child: SpaceId,
    },
    Discard {
        space: SpaceId,
        pages: Range<PageNumber>,
    },
    SetLayout {
        space: SpaceId,
        layout: Arc<[Mapping]>,
    },
    DropSpace {
        space: SpaceId,
    },
    /// Frees everything, fences the job's own writer, and needs no earlier change to have arrived.
    Close,
    /// Frees all of the owner's other jobs. The heir to a lost group may have missed their end.
    KeepOnly {
        jobs: Vec<AttemptId>,
    },
    /// The first change of a job that is moving. It gets all the spaces that it has on its old node, which stay as they
    /// are and share their frames with it. Nothing may change those until this has been acknowledged.
    Inherit {
        from: JobKey,
    },
    /// Gives a checkpoint a copy of every live space.
    Keep(Generation),
    /// Drops the job's checkpoints.
    Forget {
        except: Option<Generation>,
    },
    /// Like `Inherit`, but the job gets the spaces of a checkpoint. A node that lacks that answers [`Upstream::NotKept`].
    Restore {
        from: JobKey,
        generation: Generation,
    },
}

impl Edit {
    /// The earlier stay whose pages this gives to a job.
    pub fn source(&self) -> Option<JobKey> {
        match self {
            Self::Inherit { from } | Self::Restore { from, .. } => Some(*from),
            _ => None,
        }
    }

    /// Changes nothing, and so only asks whether a group that has lost its last holder still has all of the job.
    pub const ROLL_CALL: Self = Self::Discard { space: SpaceId(0), pages: PageNumber(0)..PageNumber(0) };

    pub fn is_roll_call(&self) -> bool {
        matches!(self, Self::Discard { pages, .. } if pages.is_empty())
    }

    pub fn pages(&self) -> &[PageVersion] {
        match self {
            Self::Write { pages, .. } => pages,
            _ => &[],
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Upstream {
    /// The sender and everyone after it in these groups' chains hold exactly these changes.
    Held {
        job: JobKey,
        steps: Vec<(GroupId, Sequence)>,
    },
    /// A link further down broke, or a page arrived damaged. Whatever these groups have not acknowledged must be sent again.
    Resend {
        groups: Vec<GroupId>,
    },
    /// The node is full, and this job has more there than it reserved in all.
    OverReservation {
        job: JobKey,
    },
    Pong,
    /// One of this job's pages has failed its digest on arrival, and again when it was sent once more.
    Damaged {
        job: JobKey,
    },
    /// A node of this group's chain stays full, and this job must end: it takes more than its share there, or
    /// else one of its writes has been refused for the whole grace time.
    NoRoom {
        job: JobKey,
        group: GroupId,
        node: NodeName,
        overdraft: Option<Overdraft>,
    },
    /// A node of this group's chain has lost or dropped the checkpoint from which the job was to be restored.
    NotKept {
        job: JobKey,
        group: GroupId,
    },
    /// No node that is left of this group has some of the changes that the job had been told were held.
    LostChanges {
        job: JobKey,
        group: GroupId,
    },
    /// No node that is left of this group has these pages, which the job's tables name. Its writer may still have them.
    LostPages {
        job: JobKey,
        group: GroupId,
        pages: Vec<PageVersion>,
    },
}

/// What a job takes of a full node, and what its reservation gives it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overdraft {
    pub pages_bytes: u64,
    /// Its page tables and layouts, which cannot leave DRAM.
    pub records_bytes: u64,
    pub share_bytes: u64,
    /// How much of its share may be records.
    pub records_share_bytes: u64,
}

/// One message's worth of what a job has in one group, without the contents of its pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardImage {
    /// From 0.
    pub part: u64,
    pub is_last: bool,
    pub digest_key: DigestKey,
    pub reservation_bytes: u64,
    pub applied: Sequence,
    pub has_gaps: bool,
    pub layouts: Vec<SharedLayout>,
    pub regions: Vec<(u64, Vec<TableImage>)>,
}

/// A layout, and the spaces that forks have given it to.
pub type SharedLayout = (Vec<SpaceId>, Arc<[Mapping]>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableImage {
    pub spaces: Vec<SpaceId>,
    pub slots: Vec<(u16, Digest)>,
}
