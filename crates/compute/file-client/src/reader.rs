//! Serves programs' reads and seeks.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sk_protocol::storage::FileError;
use sk_storage_client::Session;
use tokio::sync::Semaphore;

use crate::Result;
use crate::budget::Budget;
use crate::commit::Committer;
use crate::handles::OpenFile;
use crate::inode::PageRequest;
use crate::kernel_cache::KernelCache;
use crate::range_reader::RangeReader;

const PAGE_BYTES: u64 = sk_protocol::page::PAGE_BYTES as u64;

pub struct Reader {
    session: Session,
    kernel_cache: Arc<KernelCache>,
    committer: Arc<Committer>,
    /// A permit is a byte.
    in_flight: Semaphore,
    prefetched_bytes_max: usize,
}

impl Reader {
    pub fn new(
        session: Session,
        kernel_cache: Arc<KernelCache>,
        committer: Arc<Committer>,
        budget: &Budget,
    ) -> Self {
        Self {
            session,
            kernel_cache,
            committer,
            in_flight: Semaphore::new(budget.reads_in_flight_bytes as usize),
            prefetched_bytes_max: budget.prefetched_bytes as usize,
        }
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
        let has_appends = {
            let mut state = inode.state.lock();
            if into_cache {
                state.exposure.note_end_of_read(range.end);
            }
            if into_cache && state.writing_handles > 0 {
                state.exposure.note_read(&range, thread);
            }
            state.pending.has_appends()
        };
        if has_appends {
            self.committer.commit_all(inode).await;
        }
        if range.start == 0 && inode.is_shared() {
            self.session.prefetch_neighbours(inode.id, self.prefetched_bytes_max);
        }
        let _in_flight = self.in_flight.acquire_many((range.end - range.start) as u32).await;
        if into_cache {
            self.kernel_cache.wait_for_room().await;
        }
        let mut contents = RangeReader::with_pending(&self.session, inode).read(range.clone()).await;
        let mut state = inode.state.lock();
        if state.losses.since(file.losses_at_open).is_err() {
            contents = contents.and(Err(FileError::Unreadable));
        }
        if into_cache {
            let with_twins = state.keeps_twins(true);
            match contents.as_deref() {
                Ok([whole]) if with_twins => state.twins.fill(range.start, whole),
                Ok(pieces) if with_twins => state.twins.fill(range.start, &pieces.concat()),
                _ => {}
            }
            self.kernel_cache.record(&state, range, with_twins);
        }
        drop(state);
        answer(contents);
    }

    /// `SEEK_DATA` and `SEEK_HOLE`. Programs expect holes of whole blocks, so a page with any data counts as data.
    /// Gives `None` if there is nothing to find.
    pub async fn seek(&self, file: &OpenFile, start: u64, for_data: bool) -> Result<Option<u64>> {
        let inode = &file.inode;
        let may_have_dirty_pages = {
            let state = inode.state.lock();
            state.mappable_handles > 0 || (!inode.is_shared() && state.writing_handles > 0)
        };
        if may_have_dirty_pages {
            // FUSE has no other way to ask the kernel for them.
            self.kernel_cache.drop_all_pages(inode).await;
        }
        // What was lost must not pass for a hole.
        self.committer.sync(file).await.or(Err(FileError::Unreadable))?;
        let reader = RangeReader::committed(&self.session, inode);
        let mut data_until = start / PAGE_BYTES * PAGE_BYTES;
        let mut searched_until = data_until;
        loop {
            let layout = reader.layout_at(searched_until).await?;
            let size = layout.attributes.size;
            if start >= size {
                return Ok(None);
            }
            for extent in layout.extents.iter().filter(|extent| extent.end() > searched_until) {
                let first_page = extent.offset / PAGE_BYTES * PAGE_BYTES;
                if for_data {
                    return Ok(Some(first_page.max(start)));
                }
                if first_page > data_until {
                    return Ok(Some(data_until.clamp(start, size)));
                }
                data_until = extent.end().next_multiple_of(PAGE_BYTES);
            }
            searched_until = layout.complete_until;
            if searched_until == u64::MAX {
                return Ok((!for_data).then(|| data_until.clamp(start, size)));
            }
        }
    }
}
