//! One job's shared files, and the requests that wait on them.
//!
//! The mount's threads never wait: a request that needs the network or more room is
//! left for the volume's own threads.

mod budget;
mod file;
mod request;
mod state;
mod threads;

use std::sync::Arc;

use fuser::{Errno, INodeNo};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use sk_memory_client::MemoryClient;
use sk_pager::{Account, JobMemory, Usage};

use self::budget::Budget;
use self::request::{Answer, Obstacle};
pub use self::request::{DataRequest, Kind};
pub use self::state::State;
use crate::contents::{Contents, Fetched, PAGE};
use crate::numbering::{fits, inode_of, root_of};
use crate::page_cache::PageCache;
use crate::tree::Tree;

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
    /// These three wake the threads of those names.
    to_fetch: Condvar,
    to_send: Condvar,
    to_evict: Condvar,
    /// Tells [`Volume::pin`] that a batch has been evicted.
    evicted: Condvar,
    /// Held by fetches. Memory nodes may not be told to replace a page while it is being read from them.
    fetching: RwLock<()>,
}

impl Volume {
    pub fn new(
        number: u64,
        memory: JobMemory,
        size_bytes: u64,
        client: MemoryClient,
        page_cache: Arc<PageCache>,
    ) -> Arc<Self> {
        let (tree, contents) = (Tree::new(root_of(number)), Contents::new(memory.digest_key()));
        let state = State::new(tree, contents, Budget::new(memory.cache_bytes(), 0));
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
        root_of(self.number)
    }

    pub fn new_inode(&self) -> Result<INodeNo, Errno> {
        let space = self.memory.new_space_id();
        if fits(space) { Ok(inode_of(self.number, space)) } else { Err(Errno::ENOSPC) }
    }

    /// For work on names and attributes, which never waits.
    pub fn with_state<T>(self: &Arc<Self>, work: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = work(&mut state);
        self.settle(&mut state);
        result
    }

    /// Answers at once if it can, and otherwise leaves the request for the volume's threads.
    pub fn submit(self: &Arc<Self>, request: DataRequest<&[u8]>) {
        let mut state = self.state.lock();
        request.note_cached(&mut state);
        if state.has_threads && self.must_wait_for_private_memory(&request) {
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
            Answer::ShortWrite { size, .. }
                if size % PAGE != 0 && request.offset < size.next_multiple_of(PAGE) =>
            {
                self.reply_without_page(request.into_owned(), answer, size / PAGE);
            }
            _ => request.reply(answer),
        }
    }

    /// Stops eviction, once it has caught up.
    pub fn pin(self: &Arc<Self>) {
        let mut state = self.state.lock();
        // Without this wait, a stream of pins would keep eviction from ever running.
        let excess = (state.contents.blocks.cached_pages * PAGE).saturating_sub(state.budget.kernel_bytes);
        for _ in 0..excess.div_ceil(state.budget.batch_bytes()) {
            if state.must_evict() {
                self.evicted.wait(&mut state);
            }
        }
        state.is_about_to_be_pinned = true;
        self.evicted.wait_while(&mut state, |state| state.contents.blocks.leaving_pages > 0);
        state.is_about_to_be_pinned = false;
        state.pins += 1;
        self.settle(&mut state);
    }

    /// After any change: frees what is dead, charges the job, and wakes whoever has work.
    fn settle(self: &Arc<Self>, state: &mut State) {
        state.free_dead_files();
        let local_bytes = state.local_bytes();
        self.charge(state);
        if !state.has_threads {
            if local_bytes <= SMALL_BYTES {
                return;
            }
            state.has_threads = true;
            self.start_threads();
        }
        let others = self.memory.cached_bytes().saturating_sub(local_bytes);
        state.budget =
            Budget::new(self.memory.cache_bytes().min(self.size_bytes), others + state.name_bytes());
        state.admit_waiting();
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

    fn charge(&self, state: &mut State) {
        let blocks = &state.contents.blocks;
        let certain = state.name_bytes() + blocks.stored_pages * PAGE;
        // Cached pages of holes may have been written to, or only read ahead. That doubt must kill no job.
        let doubtful = (blocks.used_pages - blocks.stored_pages) * PAGE;
        let used_by_others = self.memory.used_bytes().saturating_sub(state.charged_bytes);
        let headroom = self.size_bytes.saturating_sub(used_by_others + certain);
        state.charged_bytes = certain + doubtful.min(headroom / 2);
        self.account.set(Usage { local_bytes: state.local_bytes(), total_bytes: state.charged_bytes });
    }
}
