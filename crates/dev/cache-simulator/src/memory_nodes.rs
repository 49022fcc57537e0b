//! A model of the memory nodes, as strict as the real ones may be.
//!
//! Changes take effect late, and in order only within a group of regions. A read finds only what some space holds at
//! that moment: never a write that has yet to take effect, nor a version that has been replaced or discarded.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use sk_cache::{Chunk, Outgoing, PageStore};
use sk_protocol::page::{Bank, Digest, Mapping, PAGE_BYTES, PageNumber, PageVersion, SpaceId};

use crate::contents::{KEY, Value, decode, encode};
use crate::host::Host;
use crate::tasks::{self, Shared, may_be_preempted, note, one_in};

const GROUPS: usize = 2;

#[derive(Default)]
pub struct MemoryNodes {
    groups: [Group; GROUPS],
    layouts: BTreeMap<SpaceId, Vec<Mapping>>,
    pub is_lost: bool,
    /// Writes that failed.
    pub unsent: Vec<Arc<Outgoing>>,
}

#[derive(Default)]
struct Group {
    log: VecDeque<Edit>,
    applied: u64,
    spaces: BTreeMap<SpaceId, BTreeMap<PageNumber, (Digest, Value)>>,
}

#[derive(Clone)]
enum Edit {
    Write(SpaceId, Arc<Outgoing>),
    Discard(SpaceId, Range<PageNumber>),
    Fork(SpaceId, SpaceId),
    Drop(SpaceId),
}

fn group_of(number: PageNumber) -> usize {
    (number.region() + number.0 / Bank::PAGES) as usize % GROUPS
}

impl MemoryNodes {
    /// For each group, how many changes it will have applied once it has all that were made so far.
    pub fn mark(&self) -> [u64; GROUPS] {
        self.groups.each_ref().map(|group| group.applied + group.log.len() as u64)
    }

    pub fn has_passed(&self, mark: [u64; GROUPS]) -> bool {
        self.groups.iter().zip(mark).all(|(group, mark)| group.applied >= mark)
    }

    pub fn is_idle(&self) -> bool {
        self.has_passed(self.mark())
    }

    pub fn is_empty(&self) -> bool {
        self.groups.iter().all(|group| group.spaces.is_empty())
    }

    pub fn layout(&self, space: SpaceId) -> &[Mapping] {
        &self.layouts[&space]
    }

    pub fn pages_of(&self, space: SpaceId) -> BTreeMap<PageNumber, Value> {
        let pages = self.groups.iter().filter_map(|group| group.spaces.get(&space)).flatten();
        pages.map(|(&number, &(_, value))| (number, value)).collect()
    }

    /// Applies the next change of some group. Says whether that was a write that failed.
    pub fn step(&mut self) -> bool {
        let index = tasks::within(0..GROUPS as u64) as usize;
        let Group { log, applied, spaces } = &mut self.groups[index];
        let Some(edit) = log.pop_front() else { return false };
        *applied += 1;
        match edit {
            Edit::Write(_, pages) if self.is_lost => {
                self.unsent.push(pages);
                return true;
            }
            Edit::Write(space, pages) => {
                let versions = pages.versions().into_iter().enumerate();
                for (at, version) in versions.filter(|(_, version)| group_of(version.number) == index) {
                    let contents = pages.run(at, 1);
                    assert!(version.matches(KEY, contents), "{version:?} is written with other contents");
                    spaces
                        .entry(space)
                        .or_default()
                        .insert(version.number, (version.digest, decode(contents)));
                }
            }
            Edit::Discard(space, numbers) => {
                spaces.get_mut(&space).map(|pages| pages.extract_if(numbers, |_, _| true).count());
            }
            Edit::Fork(parent, child) => {
                spaces.insert(child, spaces.get(&parent).cloned().unwrap_or_default());
            }
            Edit::Drop(space) => drop(spaces.remove(&space)),
        }
        false
    }

    fn read(&self, version: &PageVersion) -> Value {
        let mut held = self.groups[group_of(version.number)].spaces.values();
        let found = held.find_map(|pages| pages.get(&version.number).filter(|it| it.0 == version.digest));
        found.unwrap_or_else(|| panic!("{version:?} is fetched, but no memory node has it")).1
    }
}

pub struct Store(pub Arc<Shared<MemoryNodes>>);

impl Store {
    fn queue(&self, edit: Edit) {
        may_be_preempted();
        self.0.get().groups.iter_mut().for_each(|group| group.log.push_back(edit.clone()));
    }
}

impl PageStore for Store {
    fn write(&self, space: SpaceId, pages: Arc<Outgoing>) {
        tasks::count("writes");
        if pages.versions().iter().any(|version| version.number.0 >= Bank::PAGES) {
            tasks::count("writes to other banks");
        }
        self.queue(Edit::Write(space, pages));
    }

    fn is_writing(&self) -> bool {
        self.0.get().groups.iter().flat_map(|group| &group.log).any(|edit| matches!(edit, Edit::Write(..)))
    }

    fn discard(&self, space: SpaceId, pages: Range<PageNumber>) {
        note("stored pages discarded", format_args!("{space:?} {pages:?}"));
        self.queue(Edit::Discard(space, pages));
    }

    fn fork(&self, parent: SpaceId, child: SpaceId) {
        self.queue(Edit::Fork(parent, child));
    }

    fn set_layout(&self, space: SpaceId, layout: Vec<Mapping>) {
        self.0.get().layouts.insert(space, layout);
    }

    fn drop_space(&self, space: SpaceId) {
        self.queue(Edit::Drop(space));
    }
}

pub struct Fetcher {
    nodes: Arc<Shared<MemoryNodes>>,
    host: Arc<Host>,
    /// Each with the step at which its answer comes.
    in_flight: Vec<(u64, Vec<PageVersion>, Chunk)>,
}

impl Fetcher {
    pub fn new(nodes: Arc<Shared<MemoryNodes>>, host: Arc<Host>) -> Self {
        Self { nodes, host, in_flight: Vec::new() }
    }

    pub fn has_answer(&self) -> bool {
        self.in_flight.iter().any(|(due, ..)| *due <= tasks::now())
    }
}

impl sk_cache::Fetcher for Fetcher {
    fn submit(&mut self, wanted: Vec<PageVersion>, chunk: Chunk, _: bool) {
        // A node may answer at any time from now on.
        let nodes = self.nodes.get();
        wanted.iter().filter(|_| !nodes.is_lost).for_each(|version| _ = nodes.read(version));
        tasks::count("fetches");
        let delay = tasks::up_to_about(if one_in(30) { 8192 } else { 32 });
        self.in_flight.push((tasks::now_plus(delay), wanted, chunk));
    }

    fn poll(&mut self, _: Instant) -> Option<Result<Chunk, Chunk>> {
        let index = self.in_flight.iter().position(|(due, ..)| *due <= tasks::now())?;
        let ((_, wanted, mut chunk), nodes) = (self.in_flight.swap_remove(index), self.nodes.get());
        if nodes.is_lost {
            self.host.kill_for_lost_memory();
            return Some(Err(chunk));
        }
        assert!(chunk.len() >= wanted.len() * PAGE_BYTES, "a chunk is too small for what it fetches");
        wanted.iter().zip(chunk.chunks_mut(PAGE_BYTES)).for_each(|(it, into)| encode(nodes.read(it), into));
        Some(Ok(chunk))
    }
}
