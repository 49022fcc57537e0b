//! A compute node's side of the memory service.

use std::ops::Range;
use std::sync::Arc;

use sk_protocol::ids::{AttemptId, NodeName};
use sk_protocol::page::{Mapping, PageNumber, PageVersion, Salt, SpaceId};

/// The contents of a batch's pages. They must not change until the write is done.
pub trait PageSource: Send + Sync {
    fn page(&self, index: usize) -> &[u8];
}

pub struct WriteBatch {
    /// All of these get the pages, and share their frames.
    pub spaces: Vec<SpaceId>,
    /// In ascending order.
    pub pages: Vec<PageVersion>,
    pub data: Arc<dyn PageSource>,
}

pub type Done = Box<dyn FnOnce(Result<(), MemoryLost>) + Send>;

#[derive(Clone, Debug, thiserror::Error)]
#[error("memory nodes {nodes:?} failed")]
pub struct MemoryLost {
    nodes: Vec<NodeName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Demand,
    Prefetch,
}

#[derive(Clone)]
pub struct MemoryClient;

impl MemoryClient {
    pub fn open_job(&self, _attempt: AttemptId, _salt: Salt, _reservation_bytes: u64) -> JobPages {
        JobPages
    }

    pub fn reader(&self, _urgency: Urgency) -> Reader {
        Reader
    }
}

#[derive(Clone)]
pub struct JobPages;

impl JobPages {
    pub fn write(&self, _batch: WriteBatch, done: Done) {
        done(Err(MemoryLost { nodes: Vec::new() }));
    }
    pub fn fork(&self, _parent: SpaceId, _child: SpaceId) {}
    pub fn discard(&self, _space: SpaceId, _pages: Range<PageNumber>) {}
    pub fn set_layout(&self, _space: SpaceId, _layout: Vec<Mapping>) {}
    pub fn drop_space(&self, _space: SpaceId) {}
    pub fn flush(&self) -> Result<(), MemoryLost> {
        Ok(())
    }
    pub fn close(&self) {}
}

pub struct Reader;

impl Reader {
    pub fn read(
        &mut self,
        _job: &JobPages,
        _space: SpaceId,
        _wanted: &[PageVersion],
        _into: &mut [u8],
    ) -> Result<(), MemoryLost> {
        Err(MemoryLost { nodes: Vec::new() })
    }
}
