//! One job's shared files, and the requests that wait on them.
//!
//! The mount's threads serve all jobs, so they never wait: a request that needs the network or more room is
//! left for the volume's own threads.

mod budget;
mod request;
mod threads;

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;

use fuser::{Errno, FileAttr, INodeNo};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use sk_memory_client::MemoryClient;
use sk_pager::{Account, JobMemory, Usage};
use sk_protocol::page::SpaceId;

use self::budget::Budget;
use self::request::{Answer, Obstacle};
pub use self::request::{DataRequest, Kind};
use crate::LOCAL_INODE_BITS;
use crate::contents::{Contents, Fetched, PAGE};
use crate::page_cache::PageCache;
use crate::tree::Tree;

/// What a node or a name is charged, roughly what it takes here and in the kernel.
const NAME_BYTES: u64 = 1024;
/// Below this a volume has no threads.
const SMALL_BYTES: u64 = 256 << 10;

pub struct Volume {
    pub number: u64,
    pub size_bytes: u64,
    pub page_cache: Arc<PageCache>,
    memory: JobMemory,
    client: MemoryClient,
    account: Account,
    state: Mutex<State>,
    to_fetch: Condvar,
    to_send: Condvar,
    to_evict: Condvar,
    evicted: Condvar,
    /// Held by fetches. Memory nodes may not be told to replace a page while it is being read from them.
    fetching: RwLock<()>,
}

pub struct State {
    pub tree: Tree,
    pub contents: Contents,
    budget: Budget,
    /// Calls that write to pages behind the page tables. Dropping a page could lose that write, so while there
    /// are any, all pages stay.
    pub pins: u32,
    /// No eviction may begin, but reads must still wait for room.
    is_about_to_be_pinned: bool,
    /// What counts against the reservation.
    charged_bytes: u64,
    /// For the fetchers, which also try again what has waited.
    ready: VecDeque<DataRequest>,
    /// These wait for room. The kernel bounds them: one a thread, and a few write-backs.
    waiting: Vec<DataRequest>,
    /// These need lost pages. They are answered only when their processes have been killed.
    doomed: Vec<DataRequest>,
    has_threads: bool,
    is_abandoned: bool,
}

/// A file's number within its volume follows from its space's, which is never used twice.
pub fn space_of(ino: INodeNo) -> SpaceId {
    SpaceId((ino.0 % (1 << LOCAL_INODE_BITS)).wrapping_sub(1))
}

impl Volume {
    pub fn new(
        number: u64,
        memory: JobMemory,
        size_bytes: u64,
        client: MemoryClient,
        page_cache: Arc<PageCache>,
    ) -> Arc<Self> {
        let state = State {
            tree: Tree::new(INodeNo(number << LOCAL_INODE_BITS)),
            contents: Contents::new(memory.salt()),
            budget: Budget::new(memory.cache_bytes(), 0),
            pins: 0,
            is_about_to_be_pinned: false,
            charged_bytes: 0,
            ready: VecDeque::new(),
            waiting: Vec::new(),
            doomed: Vec::new(),
            has_threads: false,
            is_abandoned: false,
        };
        let (to_fetch, to_send, to_evict, evicted, fetching) = Default::default();
        let (account, state) = (memory.paged_account(), Mutex::new(state));
        Arc::new(Self {
            number,
            size_bytes,
            page_cache,
            memory,
            client,
            account,
            state,
            to_fetch,
            to_send,
            to_evict,
            evicted,
            fetching,
        })
    }

    pub fn root(&self) -> INodeNo {
        INodeNo(self.number << LOCAL_INODE_BITS)
    }

    pub fn new_inode(&self) -> Result<INodeNo, Errno> {
        let space = self.memory.new_space_id();
        if space.0 + 1 < 1 << LOCAL_INODE_BITS { Ok(self.inode_of(space)) } else { Err(Errno::ENOSPC) }
    }

    fn inode_of(&self, file: SpaceId) -> INodeNo {
        INodeNo(self.root().0 + file.0 + 1)
    }

    /// For work on names and attributes, which never waits.
    pub fn with_state<T>(self: &Arc<Self>, work: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = work(&mut state);
        self.settle(&mut state);
        result
    }

    pub fn submit(self: &Arc<Self>, request: DataRequest<&[u8]>) {
        let mut state = self.state.lock();
        request.note_cached(&mut state);
        if state.has_threads && request.takes_room() && self.account.is_overdrawn() {
            state.ready.push_back(request.into_owned());
            return self.settle(&mut state);
        }
        match request.attempt(&mut state, &Fetched::default()) {
            Ok(answer) => self.answer(state, request, answer),
            Err(obstacle) => {
                match obstacle {
                    Obstacle::NoRoom => state.waiting.push(request.into_owned()),
                    Obstacle::Missing(_) => state.ready.push_back(request.into_owned()),
                }
                self.settle(&mut state);
            }
        }
    }

    fn answer(
        self: &Arc<Self>,
        mut state: MutexGuard<State>,
        request: DataRequest<impl AsRef<[u8]>>,
        answer: Answer,
    ) {
        self.settle(&mut state);
        drop(state);
        match answer {
            Answer::Cut { size, .. } if size % PAGE != 0 && request.offset < size.next_multiple_of(PAGE) => {
                self.reply_without_page(request.into_owned(), answer, size / PAGE);
            }
            _ => request.reply(answer),
        }
    }

    pub fn pin(self: &Arc<Self>) {
        let mut state = self.state.lock();
        // Or a stream of such calls would keep eviction from ever running.
        let excess = (state.contents.blocks.cached_pages * PAGE).saturating_sub(state.budget.kernel_bytes);
        for _ in 0..excess.div_ceil(state.budget.batch_bytes()) {
            if state.must_evict() && !state.is_abandoned {
                self.evicted.wait(&mut state);
            }
        }
        state.is_about_to_be_pinned = true;
        self.evicted.wait_while(&mut state, |state| state.contents.blocks.leaving_pages > 0);
        state.is_about_to_be_pinned = false;
        state.pins += 1;
        self.settle(&mut state);
    }

    pub fn abandon(&self) {
        let mut state = self.state.lock();
        state.is_abandoned = true;
        // Dropping a request answers it with an error.
        let State { ready, waiting, doomed, .. } = &mut *state;
        let unanswered = (take(ready), take(waiting), take(doomed));
        drop((state, unanswered));
        [&self.to_fetch, &self.to_send, &self.to_evict, &self.evicted]
            .iter()
            .for_each(|signal| _ = signal.notify_all());
    }

    /// After any change: frees what is dead, charges the job, and wakes whoever has work.
    fn settle(self: &Arc<Self>, state: &mut State) {
        for ino in take(&mut state.tree.dead) {
            state.contents.remove_file(space_of(ino));
        }
        let (names, blocks) = (state.tree.size() * NAME_BYTES, &state.contents.blocks);
        let local_bytes = names + blocks.cached_pages * PAGE + state.contents.buffered_bytes();
        let certain = names + blocks.stored_pages * PAGE;
        // Cached pages of holes may have been written to, or only read ahead. That doubt must kill no job.
        let used_by_others = self.memory.used_bytes().saturating_sub(state.charged_bytes);
        let headroom = self.size_bytes.saturating_sub(used_by_others + certain);
        state.charged_bytes = certain + ((blocks.used_pages - blocks.stored_pages) * PAGE).min(headroom / 2);
        self.account.set(Usage { local_bytes, total_bytes: state.charged_bytes });
        if !state.has_threads {
            if local_bytes <= SMALL_BYTES {
                return;
            }
            state.has_threads = true;
            self.start_threads();
        }
        let others = self.memory.cached_bytes().saturating_sub(local_bytes);
        state.budget = Budget::new(self.memory.cache_bytes().min(self.size_bytes), others + names);

        let mut waiting = take(&mut state.waiting);
        let admitted: Vec<_> = waiting.extract_if(.., |request| request.has_room(state)).collect();
        state.waiting = waiting;
        state.ready.extend(admitted);
        for (has_work, signal) in [
            (!state.ready.is_empty(), &self.to_fetch),
            (state.must_send() || !state.contents.releases.is_empty(), &self.to_send),
            (state.must_evict(), &self.to_evict),
        ] {
            if has_work {
                signal.notify_one();
            }
        }
    }
}

impl State {
    pub fn attributes(&mut self, ino: INodeNo) -> Result<FileAttr, Errno> {
        let blocks = self.contents.stored_bytes(space_of(ino)) / 512;
        Ok(FileAttr { blocks, ..self.tree.node(ino)?.attributes })
    }

    fn must_send(&self) -> bool {
        self.contents.buffered_bytes() > self.budget.buffer_bytes / 2
    }

    fn must_evict(&self) -> bool {
        let staying = self.contents.blocks.cached_pages - self.contents.blocks.leaving_pages;
        self.pins == 0 && !self.is_about_to_be_pinned && staying * PAGE > self.budget.eviction_start_bytes()
    }
}
