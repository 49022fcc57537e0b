//! One address space's pages, what is being done to them, and who waits for that.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use sk_protocol::page::SpaceId;

use crate::fill::Staging;
use crate::policy::readahead::Readahead;
use crate::policy::scouting::Scouting;
use crate::process::Process;
use crate::table::{Page, PageTable, REGION, overlap};

pub struct SpaceState {
    pub process: Arc<Process>,
    pub table: PageTable,
    pub operations: Vec<Operation>,
    pub staging: Staging,
    pub readahead: Readahead,
    pub scouting: Scouting,
    /// Scouts and relatives that may [`Process::peek`]. It may neither change nor close until they are done.
    pub readers: u32,
    /// What a system call is changing.
    pub change: Option<Vec<Range<Page>>>,
    pub fork: ForkState,
    pub pins: Vec<Range<Page>>,
    /// The length of all different `pins`.
    pub pinned_pages: u64,
    /// Faults that met an operation, a change or a fork.
    pub waiting: Vec<Waiter>,
    pub layout_published: bool,
    pub closing: bool,
    /// A page that the table calls cached, and how many times in a row it has faulted all the same.
    pub doubted: (Page, u32),
}

/// A fill, an eviction or a census that is under way without the lock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    pub pages: Range<Page>,
    /// It sets or clears write protection, so no other such operation may overlap it.
    pub protects: bool,
}

impl Operation {
    pub fn is_whole_fill(&self) -> bool {
        !self.protects && self.pages.end - self.pages.start > REGION / 2
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForkState {
    None,
    UnderWay,
    Born(SpaceId),
}

/// A thread that has to be woken so that it faults again.
#[derive(Clone)]
pub struct Waiter {
    pub process: Arc<Process>,
    pub page: Page,
    pub thread: u32,
    /// The instruction that faulted and the exact address, if we know them.
    pub site: Option<(u64, u64)>,
    pub since: Instant,
    /// A scout sets out once its page is in, so its stall does not end there.
    pub stays_asleep: bool,
}

impl SpaceState {
    pub fn new(process: Arc<Process>, table: PageTable) -> Self {
        Self {
            process,
            table,
            operations: Vec::new(),
            staging: Staging::new(),
            readahead: Readahead::default(),
            scouting: Scouting::default(),
            readers: 0,
            change: None,
            fork: ForkState::None,
            pins: Vec::new(),
            pinned_pages: 0,
            waiting: Vec::new(),
            layout_published: false,
            closing: false,
            doubted: (0, 0),
        }
    }

    pub fn is_changing(&self, pages: &Range<Page>) -> bool {
        self.change.iter().flatten().any(|changing| !overlap(changing, pages).is_empty())
    }

    pub fn operations_on(&self, pages: &Range<Page>) -> impl Iterator<Item = &Operation> {
        self.operations.iter().filter(|operation| !overlap(&operation.pages, pages).is_empty())
    }

    /// Whether the supervisor has pinned a word there for an access of its own or of the kernel's. Such a page
    /// must not wait for room, nor be write-protected.
    pub fn is_in_hand(&self, pages: &Range<Page>) -> bool {
        self.pins.iter().any(|pin| pin.end - pin.start <= 2 && !overlap(pin, pages).is_empty())
    }

    pub fn may_protect(&self, pages: &Range<Page>) -> bool {
        !self.is_changing(pages) && !self.operations_on(pages).any(|operation| operation.protects)
    }

    /// Whether work that no fault is waiting for may start here.
    pub fn takes_background_work(&self) -> bool {
        !self.closing && self.fork != ForkState::UnderWay && self.process.is_attached()
    }

    pub fn may_be_read(&self) -> bool {
        self.takes_background_work() && self.change.is_none()
    }

    pub fn begin(&mut self, pages: Range<Page>, protects: bool) -> Operation {
        self.operations.push(Operation { pages: pages.clone(), protects });
        Operation { pages, protects }
    }

    /// Returns the faults that may have been waiting for it.
    pub fn end(&mut self, operation: &Operation) -> Vec<Waiter> {
        let index = self.operations.iter().position(|other| other == operation).expect("it began");
        self.operations.swap_remove(index);
        self.waiting.extract_if(.., |waiter| operation.pages.contains(&waiter.page)).collect()
    }
}
