//! A volume's own threads: they fetch pages, send pages, and make the kernel drop pages.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::MutexGuard;
use sk_memory_client::{MemoryLost, PageSource, Reader, Urgency, WriteBatch};
use sk_pager::KillReason;
use sk_protocol::page::PAGE_BYTES;
use sk_sys::scheduling::is_own_thread;

use super::Volume;
use super::request::{Answer, DataRequest, Kind, Obstacle};
use crate::contents::{Fetched, Outgoing, PAGE, Release};
use crate::numbering::inode_of;

const FETCHERS: usize = 3;
const SEND_BATCH_PAGES: usize = 256;
/// The budget changes with the rest of the job, also while no shared page is touched.
const BUDGET_REVIEW: Duration = Duration::from_millis(50);
/// How long a request waits for private memory to give way. Not for ever, since evicting that can need a lock which
/// the waiting thread holds.
const PATIENCE_FOR_PRIVATE_MEMORY: Duration = Duration::from_millis(20);
/// See [`Volume::reply_without_page`].
const PATIENCE_FOR_A_LOCK: Duration = Duration::from_millis(200);

impl PageSource for Outgoing {
    fn page(&self, index: usize) -> &[u8] {
        &*self.pages[index]
    }
}

impl Volume {
    pub(super) fn start_threads(self: &Arc<Self>) {
        let start = |name, work: fn(Arc<Self>)| {
            let volume = self.clone();
            if let Err(error) = self.memory.spawn_thread(name, move || work(volume)) {
                self.memory
                    .kill(KillReason::Supervision(format!("its shared memory got no thread: {error}")));
            }
        };
        (0..FETCHERS).for_each(|_| start("shm-fetch", Self::fetch));
        start("shm-send", Self::send);
        start("shm-evict", Self::evict);
    }

    fn fetch(self: Arc<Self>) {
        let mut reader = self.client.reader(Urgency::Demand);
        let mut state = self.state.lock();
        loop {
            match state.ready.pop_front() {
                Some(request) => MutexGuard::unlocked(&mut state, || self.complete(request, &mut reader)),
                None => self.to_fetch.wait(&mut state),
            }
        }
    }

    /// The pager reads our files to fill their private mappings. It is what makes room, so it never waits for that.
    pub(super) fn must_wait_for_private_memory(&self, request: &DataRequest<impl AsRef<[u8]>>) -> bool {
        request.takes_room() && self.account.is_overdrawn() && !is_own_thread(request.thread)
    }

    /// Tries the request, fetches what it lacked, and tries again until it has an answer or must wait for room.
    fn complete(self: &Arc<Self>, request: DataRequest, reader: &mut Reader) {
        if self.must_wait_for_private_memory(&request) {
            self.account.wait_for_room(PATIENCE_FOR_PRIVATE_MEMORY);
        }
        let mut fetched = Fetched::default();
        loop {
            let _fetching = self.fetching.read();
            let mut state = self.state.lock();
            let versions = match request.attempt(&mut state, &fetched) {
                Ok(answer) => {
                    if !matches!(request.kind, Kind::Write { is_write_back: true, .. }) {
                        self.account.record_stall(
                            request.thread,
                            request.since.elapsed(),
                            fetched.bytes.len() as u64,
                        );
                    }
                    return self.answer(state, request, answer);
                }
                Err(Obstacle::NoRoom) => return state.waiting.push(request),
                Err(Obstacle::Missing(versions)) => versions,
            };
            if !state.ready.is_empty() {
                self.to_fetch.notify_one();
            }
            drop(state);
            fetched = Fetched { bytes: vec![0; versions.len() * PAGE_BYTES], versions };
            let pages = self.memory.pages();
            if let Err(lost) = reader.read(pages, &fetched.versions, &mut fetched.bytes) {
                // An error would reach the program before the kill does, so the request gets no answer yet.
                self.memory.kill(lost.into());
                return self.state.lock().doomed.push(request);
            }
        }
    }

    fn send(self: Arc<Self>) {
        let mut state = self.state.lock();
        loop {
            let releases = std::mem::take(&mut state.contents.releases);
            let outgoing = state.must_send().then(|| state.contents.take_unsent(SEND_BATCH_PAGES)).flatten();
            if releases.is_empty() && outgoing.is_none() {
                self.to_send.wait(&mut state);
                continue;
            }
            MutexGuard::unlocked(&mut state, || {
                // Fetches that start from now on know of these changes, and ask for nothing that they replace.
                drop(self.fetching.write());
                for release in releases {
                    match release {
                        Release::Pages(file, numbers) => self.memory.pages().discard(file, numbers),
                        Release::File(file) => self.memory.pages().drop_space(file),
                    }
                }
                if let Some(outgoing) = outgoing {
                    self.write_back(Arc::new(outgoing));
                }
            });
        }
    }

    fn write_back(self: &Arc<Self>, outgoing: Arc<Outgoing>) {
        let batch = WriteBatch {
            spaces: vec![outgoing.file],
            pages: outgoing.versions.clone(),
            data: outgoing.clone(),
        };
        self.account.record_write_back(outgoing.pages.len() as u64 * PAGE);
        let volume = self.clone();
        let done = move |result: Result<(), MemoryLost>| match result {
            Ok(()) => volume.with_state(|state| state.contents.acknowledge(&outgoing)),
            Err(lost) => volume.memory.kill(lost.into()),
        };
        self.memory.pages().write(batch, Box::new(done));
    }

    fn evict(self: Arc<Self>) {
        let mut state = self.state.lock();
        loop {
            if !state.must_evict() {
                self.evicted.notify_all();
                self.to_evict.wait_for(&mut state, BUDGET_REVIEW);
                self.settle(&mut state);
                continue;
            }
            let batch_pages = state.budget.batch_bytes() / PAGE;
            let victims = state.contents.blocks.begin_eviction(batch_pages);
            self.settle(&mut state);
            for victim in victims {
                let bytes = victim.pages.start * PAGE..victim.pages.end * PAGE;
                let evict = || self.page_cache.evict(inode_of(self.number, victim.file), bytes);
                MutexGuard::unlocked(&mut state, evict);
                state.contents.blocks.end_eviction(&victim);
                self.settle(&mut state);
            }
            self.evicted.notify_all();
        }
    }

    /// Evicts a page before answering a write that fell short in it.
    ///
    /// After such a write the kernel takes the page to be invalid, and would read it again over any stores through a
    /// mapping. Evicting writes those back first. But if the page never was valid, the write holds its lock, and the
    /// eviction waits for our answer. So the answer does not wait long.
    pub(super) fn reply_without_page(self: &Arc<Self>, request: DataRequest, answer: Answer, page: u64) {
        let (volume, ino, (evicting, evicted)) = (self.clone(), request.ino, mpsc::channel::<()>());
        _ = self.memory.spawn_thread("shm-evict", move || {
            volume.page_cache.evict(ino, page * PAGE..(page + 1) * PAGE);
            drop(evicting);
        });
        _ = self.memory.spawn_thread("shm-reply", move || {
            _ = evicted.recv_timeout(PATIENCE_FOR_A_LOCK);
            request.reply(answer);
        });
    }
}
