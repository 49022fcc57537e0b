//! Serves programs' reads and seeks.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use sk_file_tree::Ranges;
use sk_protocol::storage::FileError;
use sk_storage_client::Session;
use tokio::sync::{RwLock, RwLockWriteGuard, Semaphore};

use crate::Result;
use crate::coherence::revalidator::Revalidator;
use crate::commit::Committer;
use crate::inode::handles::OpenFile;
use crate::inode::range_reader::RangeReader;
use crate::inode::{Inode, PageRequest};
use crate::kernel_cache::KernelCache;
use crate::kernel_cache::budget::Budget;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;
const SHRINK_PERIOD: Duration = Duration::from_millis(1);
/// The kernel takes no size during a `write` that extends the file, and that may be waiting for the read's page.
const SHRINK_TIMEOUT: Duration = Duration::from_secs(5);

/// Says whether there were more than `bytes`.
fn shorten(pieces: &mut Vec<Bytes>, bytes: u64) -> bool {
    let (mut left, mut was_longer) = (bytes as usize, false);
    pieces.retain_mut(|piece| {
        was_longer |= piece.len() > left;
        piece.truncate(left);
        left -= piece.len();
        !piece.is_empty()
    });
    was_longer
}

fn end_of(range: &Range<u64>, pieces: &[Bytes]) -> u64 {
    range.start + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>()
}

pub struct Reader {
    session: Session,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    revalidator: Arc<Revalidator>,
    /// A permit is a byte.
    in_flight: Semaphore,
    prefetched_bytes_max: usize,
    answering: RwLock<()>,
}

impl Reader {
    pub fn new(
        session: Session,
        kernel_cache: Arc<KernelCache>,
        committer: Arc<Committer>,
        revalidator: Arc<Revalidator>,
        budget: &Budget,
    ) -> Self {
        Self {
            session,
            kernel_cache,
            committer,
            revalidator,
            in_flight: Semaphore::new(budget.reads_in_flight_bytes as usize),
            prefetched_bytes_max: budget.prefetched_bytes as usize,
            answering: RwLock::default(),
        }
    }

    /// No new read is answered until this is dropped.
    pub async fn hold_answers(&self) -> RwLockWriteGuard<'_, ()> {
        self.answering.write().await
    }

    /// Calls `answer` with consecutive pieces, which are short only at the end of the file.
    pub async fn read(
        &self,
        file: &OpenFile,
        range: Range<u64>,
        into_cache: bool,
        thread: u32,
        answer: impl FnOnce(Result<Vec<Bytes>>),
    ) {
        let inode = &file.inode;
        let _request = into_cache.then(|| PageRequest::begin(inode, range.clone()));
        if into_cache {
            let mut state = inode.state.lock();
            state.ceiling.note_read(&range, thread);
            state.twins.begin_read(&range);
            state.exposure.note_end_of_read(range.end);
            if state.handles.has_writer() {
                state.exposure.note_read(&range);
            }
        }
        drop(self.answering.read().await);
        self.place_appends(inode).await;
        if range.start == 0 && inode.is_shared() {
            self.session.prefetch_neighbours(inode.id, self.prefetched_bytes_max);
        }
        let _in_flight = self.in_flight.acquire_many((range.end - range.start) as u32).await;
        if into_cache {
            KernelCache::slow_down_if_stalled(inode).await;
            self.kernel_cache.wait_for_room().await;
        }
        let fills_shared_pages = into_cache && inode.is_shared();
        let settled = self
            .kernel_cache
            .may_have_pinned_pages(inode)
            .then(|| inode.state.lock().settled_contents())
            .flatten();
        let mut contents = match fills_shared_pages {
            true => self.fetch_pages(inode, &range, thread).await,
            false => RangeReader::with_pending(&self.session, inode).read(range.clone()).await,
        };
        if self.session.has_ended() {
            // What we have cached may be outdated by now.
            contents = Err(FileError::SessionEnded);
        }
        let is_padded =
            fills_shared_pages && contents.as_ref().is_ok_and(|it| end_of(&range, it) < range.end);
        let mut state = inode.state.lock();
        // The kernel would show zeros for lost bytes that its size still counts.
        let would_be_padded = into_cache && state.size() < range.end.min(state.kernel_size.get());
        let misses_lost_bytes = state.losses.are_missed_by(file) && (would_be_padded || !file.is_onlooker());
        if misses_lost_bytes || (into_cache && state.check_index().is_err()) {
            contents = contents.and(Err(FileError::Unreadable));
        }
        if into_cache && state.outdated_runners().next().is_some() {
            tracing::warn!(inode = %inode.id, "another node has overwritten a running program, which gets SIGBUS");
            contents = Err(FileError::Running);
        }
        if into_cache {
            let with_twins = state.keeps_twins(true);
            match contents.as_deref() {
                Ok([whole]) if with_twins => state.twins.fill(range.start, whole),
                Ok(pieces) if with_twins => state.twins.fill(range.start, &pieces.concat()),
                _ => {}
            }
            if let (Ok(pieces), Some(settled)) = (&contents, settled) {
                state.note_sources(range.start..end_of(&range, pieces), settled);
            }
            self.kernel_cache.record(&state, range, with_twins);
        }
        drop(state);
        answer(contents);
        if is_padded {
            inode.state.lock().ceiling.note_padding_sent();
        }
    }

    async fn place_appends(&self, inode: &Arc<Inode>) {
        if inode.state.lock().pending.has_appends() {
            self.committer.commit_all(inode).await;
        }
    }

    /// The kernel shows zeros from the end of a short answer up to its own size. It should lower that size then, but
    /// does not if anything has touched its attributes meanwhile. So the answer waits until the ceiling allows it.
    async fn fetch_pages(&self, inode: &Arc<Inode>, range: &Range<u64>, thread: u32) -> Result<Vec<Bytes>> {
        let mut waiting_since = None;
        let fetch = async || RangeReader::with_pending(&self.session, inode).read(range.clone()).await;
        let mut pieces = fetch().await?;
        loop {
            let (has_grown, is_below_ceiling) = {
                let mut state = inode.state.lock();
                // When its size grows, the kernel zeroes what it has beyond the old one. Against a twin, that would be a store.
                let limit = state.kernel_size.get().min(state.ceiling.limit_of_reads());
                if shorten(&mut pieces, limit.saturating_sub(range.start)) {
                    state.distrust_cache();
                }
                let end = end_of(range, &pieces);
                // Only a thread that asks for a single page holds on to it while it waits.
                let straggles = range.end - range.start <= PAGE_BYTES && end == range.start;
                if end == range.end || state.ceiling.try_to_pad(end..range.end, straggles.then_some(thread)) {
                    return Ok(pieces);
                }
                state.begin_short_read(range.clone());
                (end < state.size().min(limit), end < state.ceiling.size())
            };
            if has_grown {
                self.place_appends(inode).await;
            } else {
                if is_below_ceiling {
                    self.revalidator.correct_size(inode);
                }
                tokio::time::sleep(SHRINK_PERIOD).await;
            }
            inode.state.lock().end_short_read(range);
            if has_grown {
                pieces = fetch().await?;
            } else if inode.state.lock().mapping.is_resizing() {
                // That call waits for no page, and the kernel takes a size once it is over.
                waiting_since = None;
            } else if waiting_since.get_or_insert_with(Instant::now).elapsed() > SHRINK_TIMEOUT {
                return Err(FileError::InodeGone);
            }
        }
    }

    /// `SEEK_DATA` and `SEEK_HOLE`. Programs expect holes of whole blocks, so a page with any data counts as data.
    /// Gives `None` if there is nothing to find.
    pub async fn seek(&self, file: &OpenFile, start: u64, for_data: bool) -> Result<Option<u64>> {
        let inode = &file.inode;
        let may_have_dirty_pages = {
            let state = inode.state.lock();
            state.handles.may_be_mapped() || (!inode.is_shared() && state.handles.has_writer())
        };
        if may_have_dirty_pages {
            self.kernel_cache.collect_stores(inode).await;
        }
        // What was lost must not pass for a hole.
        self.committer.commit_all(inode).await;
        if inode.state.lock().losses.are_missed_by(file) && !file.is_onlooker() {
            return Err(FileError::Unreadable);
        }
        let reader = RangeReader::committed(&self.session, inode);
        let mut data_until = start / PAGE_BYTES * PAGE_BYTES;
        let mut searched_until = data_until;
        loop {
            let layout = reader.layout_at(searched_until).await?;
            let size = layout.attributes.size;
            if start >= size {
                return Ok(None);
            }
            let stored = layout.extents.iter().map(|extent| extent.offset..extent.end());
            let data: Ranges = stored.chain(layout.lost.iter().cloned()).collect();
            for part in data.within(searched_until..layout.complete_until) {
                let first_page = part.start / PAGE_BYTES * PAGE_BYTES;
                if for_data {
                    return Ok(Some(first_page.max(start)));
                }
                if first_page > data_until {
                    return Ok(Some(data_until.clamp(start, size)));
                }
                data_until = part.end.next_multiple_of(PAGE_BYTES);
            }
            searched_until = layout.complete_until;
            if searched_until == u64::MAX {
                return Ok((!for_data).then(|| data_until.clamp(start, size)));
            }
        }
    }
}
