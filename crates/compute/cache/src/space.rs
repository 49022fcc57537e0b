//! What all shards know of an address space.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use parking_lot::Mutex;
use sk_protocol::page::SpaceId;

use crate::lineage::Lineage;
use crate::process::Process;
use crate::table::{Layout, Page, overlaps};

/// One address space, as operations and drivers refer to it.
///
/// Aligned so that its count of references, which every fault changes, is on another cache line.
#[repr(align(128))]
pub struct Space {
    pub id: SpaceId,
    pub process: Arc<dyn Process>,
    /// A driver holds this from reading one of the kernel's events until it has passed on any fork that it tells of.
    ///
    /// Fills hold it too while a fork is under way. So none is half done when the child's table is copied.
    pub events: Mutex<()>,
    readers: AtomicU32,
}

impl Space {
    pub fn new(id: SpaceId, process: Arc<dyn Process>) -> Arc<Self> {
        Arc::new(Self { id, process, events: Mutex::new(()), readers: AtomicU32::new(0) })
    }

    pub(crate) fn is_being_read(&self) -> bool {
        self.readers.load(SeqCst) > 0
    }
}

/// Leave to [`Process::peek`]. The space neither changes nor closes while this lives.
///
/// A peek at a mapping that a change has yet to register would leave a page of zeros there.
pub struct Reading(Arc<Space>);

impl Reading {
    pub fn peek(&self, address: u64, into: &mut [u8]) -> bool {
        self.0.process.peek(address, into)
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.0.readers.fetch_sub(1, SeqCst);
    }
}

/// A thread that has to be woken, so that it tries its access again.
#[derive(Clone)]
pub struct Waiter {
    pub space: Arc<Space>,
    pub page: Page,
    pub thread: u32,
    pub since: Instant,
    /// A larger cache would have spared it this wait.
    pub is_delayed: bool,
}

pub type Spaces = BTreeMap<SpaceId, AddressSpace>;

/// What changes only behind the barrier, so that any one shard's lock is enough to rely on it.
pub struct AddressSpace {
    pub handle: Arc<Space>,
    pub layout: Layout,
    /// What a system call is changing.
    pub change: Option<Vec<Range<Page>>>,
    /// Pages that were taken for a stack's growth, and may not have been filled since.
    pub grown: Vec<Page>,
    pub fork: ForkState,
    pub pins: Vec<Range<Page>>,
    /// It has its agent, without which no page can leave it.
    pub is_attached: bool,
    pub is_closing: bool,
    pub peak: Peak,
    pub lineage: Lineage,
}

/// The most that a space has had, which is looked for just before it shrinks.
#[derive(Default)]
pub struct Peak {
    pub pages: u64,
    /// What the space may have given up since it was last counted. The peak can be too low by this much.
    pub unmeasured: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForkState {
    None,
    /// Earlier operations are ending, and no new one begins.
    Draining,
    /// The kernel may copy the pages at any moment. Nothing is evicted, and fills are of one page.
    UnderWay,
    Born(SpaceId),
}

impl AddressSpace {
    pub fn new(handle: Arc<Space>, layout: Layout, is_attached: bool) -> Self {
        let (change, grown, fork, pins) = (None, Vec::new(), ForkState::None, Vec::new());
        Self {
            handle,
            layout,
            change,
            grown,
            fork,
            pins,
            is_attached,
            is_closing: false,
            peak: Peak::default(),
            lineage: Lineage::default(),
        }
    }

    pub fn is_changing(&self, pages: &Range<Page>) -> bool {
        self.change.iter().flatten().any(|changing| overlaps(changing, pages))
    }

    pub fn is_forking(&self) -> bool {
        matches!(self.fork, ForkState::Draining | ForkState::UnderWay)
    }

    pub fn is_pinned(&self, page: Page) -> bool {
        self.pins.iter().any(|pin| pin.contains(&page))
    }

    /// Whether the supervisor has pinned a word there for an access of its own or of the kernel's. Such a page
    /// must not wait for room, nor be write-protected.
    pub fn is_in_hand(&self, pages: &Range<Page>) -> bool {
        self.pins.iter().any(|pin| pin.end - pin.start <= 2 && overlaps(pin, pages))
    }

    /// Whether work that no fault is waiting for may start here.
    pub fn takes_background_work(&self) -> bool {
        self.is_attached && !self.is_closing && !self.is_forking()
    }

    pub fn may_be_read(&self) -> bool {
        self.takes_background_work() && self.change.is_none()
    }

    pub fn begin_reading(&self) -> Option<Reading> {
        self.may_be_read().then(|| {
            self.handle.readers.fetch_add(1, SeqCst);
            Reading(self.handle.clone())
        })
    }
}
