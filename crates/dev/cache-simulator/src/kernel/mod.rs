//! A model of the kernel: page tables, copy-on-write, and a userfaultfd for each process.
//!
//! Beside each page it keeps what the program last stored there, which is what every load is checked against.

mod frames;
pub mod process;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use sk_cache::table::{Inheritance, Page, REGION, region_pages, regions_of};
use sk_protocol::page::SpaceId;

use self::frames::Frames;
use crate::contents::Value;

#[derive(Default)]
pub struct Kernel {
    /// Threads that hold the locks of address spaces while they wait for shared pages.
    pub lockers: u32,
    pub spaces: BTreeMap<SpaceId, AddressSpace>,
    frames: Frames,
    last_area: u32,
}

#[derive(Default)]
pub struct AddressSpace {
    pub pages: BTreeMap<Page, Mapped>,
    /// Threads that sleep in a fault, oldest first.
    pub faults: VecDeque<Fault>,
    /// What the thread in a `fork` or an `mremap` is waiting to have read.
    pub event: Option<Event>,
    /// Set until that thread has run again. Meanwhile the userfaultfd refuses everything.
    pub is_changing: bool,
    pub has_agent: bool,
    pub is_dead: bool,
    /// What the cache has promised not to evict.
    pub pins: Vec<Range<Page>>,
    /// The page that a device is writing to.
    pub in_transfer: Option<Page>,
    /// Pages whose protection has been lifted since the last audit.
    pub unprotected: Vec<Page>,
    staged: BTreeMap<u8, Vec<Value>>,
}

#[derive(Clone)]
pub struct Mapped {
    pub latest: Value,
    pub origin: Value,
    pub inheritance: Inheritance,
    /// Which of the kernel's mappings it is in.
    area: u32,
    pub is_registered: bool,
    is_writable: bool,
    frame: Option<u32>,
    /// A store keeps its frame. Linux can make a page so again after a fork or a huge page, but the model never does.
    is_exclusive: bool,
    pub is_protected: bool,
    is_poisoned: bool,
    /// The step at which it was last installed.
    pub filled: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub thread: u32,
    pub page: Page,
    pub is_protected: bool,
    pub is_read: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    Fork(SpaceId),
    Remap,
}

pub enum Access {
    Done,
    /// The page is unmapped, or read-only.
    Denied,
    Poisoned,
    Faulted(Fault),
}

impl Kernel {
    pub fn space(&mut self, id: SpaceId) -> &mut AddressSpace {
        self.spaces.get_mut(&id).expect("nothing is asked of a space that has been closed")
    }

    /// The job's memory on this node, in pages.
    pub fn used(&self) -> u64 {
        self.frames.used() + self.spaces.values().map(|space| space.staged.len() as u64 * REGION).sum::<u64>()
    }

    /// A load, or a store of `new`. After a fault the thread sleeps, for as long as it is in `faults`.
    pub fn access(&mut self, id: SpaceId, thread: u32, page: Page, new: Option<Value>) -> Access {
        let space = self.spaces.get_mut(&id).expect("its threads have not exited");
        let is_allowed = |mapped: &&mut Mapped| mapped.is_registered && (mapped.is_writable || new.is_none());
        let Some(mapped) = space.pages.get_mut(&page).filter(is_allowed) else { return Access::Denied };
        if mapped.is_poisoned {
            return Access::Poisoned;
        }
        let Some(frame) = mapped.frame.filter(|_| new.is_none() || !mapped.is_protected) else {
            let fault = Fault { thread, page, is_protected: mapped.frame.is_some(), is_read: false };
            space.faults.push_back(fault);
            return Access::Faulted(fault);
        };
        assert_eq!(self.frames.value(frame), mapped.latest, "a load from page {page} of {id:?} is wrong");
        if let Some(new) = new {
            (mapped.frame, mapped.latest) = (Some(self.frames.write(frame, new, mapped.is_exclusive)), new);
        }
        Access::Done
    }

    /// Ends a device's transfer, which no protection can stop.
    pub fn end_transfer(&mut self, id: SpaceId, new: Value) {
        let space = self.spaces.get_mut(&id).expect("its threads have not exited");
        let mapped = space.in_transfer.take().and_then(|page| space.pages.get_mut(&page));
        let mapped = mapped.expect("a transfer is under way");
        (mapped.frame, mapped.latest) =
            (mapped.frame.map(|frame| self.frames.write(frame, new, mapped.is_exclusive)), new);
    }

    /// Threads cannot use the pages until they are registered.
    pub fn map(&mut self, id: SpaceId, pages: &Range<Page>, origin: impl Fn(Page) -> Value) {
        self.unmap(id, pages);
        self.last_area += 1;
        let area = self.last_area;
        self.space(id).pages.extend(pages.clone().map(|page| (page, Mapped::new(origin(page), area))));
    }

    /// Stores to a page that is not registered yet.
    pub fn populate(&mut self, id: SpaceId, page: Page, value: Value) {
        let frame = self.frames.allocate(value);
        let mapped = self.space(id).pages.get_mut(&page).expect("it has just been mapped");
        (mapped.frame, mapped.latest) = (Some(frame), value);
    }

    pub fn unmap(&mut self, id: SpaceId, pages: &Range<Page>) {
        self.discard(id, pages);
        self.space(id).pages.extract_if(pages.clone(), |_, _| true).for_each(drop);
    }

    pub fn discard(&mut self, id: SpaceId, pages: &Range<Page>) {
        let space = self.spaces.get_mut(&id).expect("it exists");
        for (_, mapped) in space.pages.range_mut(pages.clone()) {
            mapped.empty(&mut self.frames);
            mapped.latest = mapped.origin;
        }
    }

    pub fn remap(&mut self, id: SpaceId, from: &Range<Page>, to: Page) {
        self.unmap(id, &(to..to + (from.end - from.start)));
        let space = self.space(id);
        let moved: Vec<_> = space.pages.extract_if(from.clone(), |_, _| true).collect();
        space.pages.extend(moved.into_iter().map(|(page, mapped)| (to + (page - from.start), mapped)));
        (space.event, space.is_changing) = (Some(Event::Remap), true);
        let space = self.spaces.get_mut(&id).expect("it exists");
        space.collapse_and_split(&(to..to + (from.end - from.start)), &self.frames);
    }

    /// As `mprotect`, which splits a mapping and tells the cache nothing.
    pub fn set_writable(&mut self, id: SpaceId, pages: &Range<Page>, is_writable: bool) {
        self.last_area += 1;
        let area = self.last_area;
        for (_, mapped) in self.space(id).pages.range_mut(pages.clone()) {
            (mapped.area, mapped.is_writable) = (area, is_writable);
        }
    }

    /// The part of a fork that has its effect even if the call then fails.
    pub fn begin_fork(&mut self, id: SpaceId) {
        self.space(id).pages.values_mut().for_each(|mapped| mapped.is_exclusive = false);
    }

    pub fn fork(&mut self, id: SpaceId, child: SpaceId) {
        let parent = self.space(id);
        (parent.event, parent.is_changing) = (Some(Event::Fork(child)), true);
        let inherit = |(&page, mapped): (&Page, &Mapped)| match mapped.inheritance {
            Inheritance::Copy => Some((page, mapped.clone())),
            Inheritance::Wipe => {
                let (inheritance, empty) = (Inheritance::Wipe, Mapped::new(0, mapped.area));
                Some((page, Mapped { inheritance, is_registered: true, ..empty }))
            }
            Inheritance::Omit => None,
        };
        let pages: BTreeMap<_, _> = parent.pages.iter().filter_map(inherit).collect();
        pages.values().filter_map(|mapped| mapped.frame).for_each(|frame| self.frames.share(frame));
        self.spaces.insert(child, AddressSpace { pages, ..AddressSpace::default() });
    }

    pub fn remove(&mut self, id: SpaceId) {
        self.unmap(id, &(0..Page::MAX));
        let space = self.spaces.remove(&id).expect("it exists");
        assert!(space.staged.is_empty(), "a huge page was staged and forgotten");
    }
}

impl AddressSpace {
    /// The kernel may make a huge page of any region that has all its pages, and splitting that can leave the zero page.
    /// It can do neither while a frame there is held, and the model assumes that it does both at every other chance.
    fn collapse_and_split(&mut self, around: &Range<Page>, frames: &Frames) {
        for region in regions_of(around).map(region_pages) {
            if self.pages.range(region.clone()).take_while(|(_, it)| it.is_present()).count() as u64 == REGION
            {
                for (_, mapped) in self.pages.range_mut(region) {
                    mapped.is_exclusive &= mapped.frame.is_some_and(|frame| frames.is_held(frame));
                }
            }
        }
    }

    pub fn is_asleep(&self, thread: u32) -> bool {
        self.faults.iter().any(|fault| fault.thread == thread)
    }

    /// Faults are read before events.
    pub fn read(&mut self) -> Option<Result<Fault, Event>> {
        let Some(fault) = self.faults.iter_mut().find(|fault| !fault.is_read) else {
            return self.event.take().map(Err);
        };
        fault.is_read = true;
        Some(Ok(*fault))
    }

    pub fn is_readable(&self) -> bool {
        self.event.is_some() || self.faults.iter().any(|fault| !fault.is_read)
    }
}

impl Mapped {
    fn new(origin: Value, area: u32) -> Self {
        Self {
            latest: origin,
            origin,
            inheritance: Inheritance::Copy,
            area,
            is_registered: false,
            is_writable: true,
            frame: None,
            is_exclusive: false,
            is_protected: false,
            is_poisoned: false,
            filled: 0,
        }
    }

    pub fn is_present(&self) -> bool {
        self.frame.is_some()
    }

    fn empty(&mut self, frames: &mut Frames) {
        self.frame.take().into_iter().for_each(|frame| frames.release(frame));
        (self.is_protected, self.is_poisoned) = (false, false);
    }
}
