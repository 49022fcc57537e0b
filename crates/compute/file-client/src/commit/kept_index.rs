//! Keeps a [database's index](crate::files::databases) in memory while the rack has no room for it.
//!
//! Even a query stores to the index, and a store cannot be refused: its program could only be killed. But no other node may use
//! the index meanwhile, and SQLite and LMDB set theirs up anew when its first user comes. So it need not be saved, if the saved
//! file is erased. An older state of it would be trusted, and would hide the latest transactions. No job takes an index to
//! another node, since one that has mapped a file for writing is neither moved nor saved.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::storage::{CHUNK_BYTES_MAX, Change, CommitMode, Extent, FileError};

use super::{Committer, commit};
use crate::Result;
use crate::inode::Inode;
use crate::inode::batch::{Batch, BatchKind};
use crate::inode::range_reader::RangeReader;

/// For all files together. SQLite's index has 32 KiB for each 4,096 pages of its log.
pub const KEPT_BYTES_MAX: usize = 8 << 20;
/// The first word of SQLite's index and of LMDB's. Any other file that is locked like an index may be somebody's only copy.
const FORMATS: [u32; 2] = [3_007_000, 0xBEEF_C0DE];

fn is_known_format(bytes: &[u8]) -> bool {
    FORMATS.iter().any(|word| bytes.starts_with(&word.to_ne_bytes()))
}

impl Committer {
    /// For an index that may tell of writes which its database has lost. Later transactions would go behind a hole in the log.
    /// So nobody may use it here until all its users have left, and another node finds it erased.
    pub async fn condemn_index(self: &Arc<Self>, index: &Arc<Inode>, error: FileError) -> Result<()> {
        let start = RangeReader::with_pending(&self.session, index).read(0..size_of::<u32>() as u64).await?;
        if !is_known_format(&start.concat()) {
            return Ok(());
        }
        tracing::warn!(inode = %index.id, "a database has lost writes, so all its users must close it");
        index.state.lock().losses.add(error);
        // SQLite's last user would copy from the log by the index, with no lock on that.
        self.kernel_cache.drop_all_pages(index).await;
        self.commit_all(index).await;
        self.change_saved_index(
            index,
            Change::Punch { inode: index.id, offset: 0, length: PAGE_BYTES as u64 },
        )
        .await
    }

    /// Commits the oldest batches, or keeps them if they are an index's and find no room. Gives their number.
    pub(super) async fn commit_or_keep_oldest(&self, inode: &Inode) -> Result<usize> {
        let is_kept = {
            let state = inode.state.lock();
            state.mapping.kept_index().is_some() && state.pending.sealed()[0].batch.kind != BatchKind::Append
        };
        if is_kept {
            let count = self.keep(inode).await?.ok_or(FileError::NoSpace)?;
            return self.try_to_save_kept_index(inode).await.map(|()| count);
        }
        match self.commit_oldest(inode).await {
            Err(error @ (FileError::NoSpace | FileError::OverQuota)) => self.keep(inode).await?.ok_or(error),
            outcome => outcome,
        }
    }

    /// Puts the sealed batches into the kept index, and gives their number. Gives nothing if they cannot be kept.
    async fn keep(&self, inode: &Inode) -> Result<Option<usize>> {
        let (batches, kept, size) = {
            let state = inode.state.lock();
            if !state.mapping.is_own_index() || state.check_index().is_err() {
                return Ok(None);
            }
            let batches = state.pending.sealed().iter().map(|sealed| sealed.batch.clone());
            let batches: Vec<_> = batches.take_while(|batch| batch.kind != BatchKind::Append).collect();
            (batches, state.mapping.kept_index().cloned(), state.attributes().size)
        };
        let overwrites = batches.iter().filter(|batch| batch.kind == BatchKind::Overwrite);
        let end = overwrites.map(Batch::end).fold(size, u64::max);
        if batches.is_empty() || end > CHUNK_BYTES_MAX as u64 {
            return Ok(None);
        }
        let mut bytes = kept.as_deref().unwrap_or_default().to_vec();
        let known = bytes.len() as u64;
        bytes.extend(
            RangeReader::committed(&self.session, inode).read(known..size.max(known)).await?.concat(),
        );
        bytes.resize(end as usize, 0);
        batches.iter().flat_map(|batch| batch.segments(0..end)).for_each(|it| it.apply(&mut bytes, 0));
        let room =
            Arc::clone(&self.room_for_indexes).try_acquire_many_owned(end.saturating_sub(known) as u32);
        let Some(room) = room.ok().filter(|_| kept.is_some() || is_known_format(&bytes)) else {
            return Ok(None);
        };
        inode.state.lock().mapping.keep_index(bytes.into(), room);
        if kept.is_none() {
            tracing::warn!(inode = %inode.id, "a database's index has found no room, and is kept in memory");
            self.change_saved_index(inode, Change::Punch { inode: inode.id, offset: 0, length: end }).await?;
        }
        if end > size {
            self.change_saved_index(inode, Change::Extend { inode: inode.id, size: end }).await?;
        }
        Ok(Some(batches.len()))
    }

    async fn change_saved_index(&self, inode: &Inode, change: Change) -> Result<()> {
        let asked_at = Instant::now();
        let changed = self.session.change(change).await?;
        inode.state.lock().learn_own_commit(changed.attributes, asked_at);
        Ok(())
    }

    async fn try_to_save_kept_index(&self, inode: &Inode) -> Result<()> {
        let (bytes, owner, written_at) = {
            let state = inode.state.lock();
            let bytes = state.mapping.kept_index().map_or_else(Bytes::new, Bytes::clone);
            (bytes, state.attributes().uid, state.pending.sealed()[0].written_at)
        };
        // A refusal can take seconds.
        if bytes.is_empty() || self.session.is_short_of_room() || self.session.is_near_quota(owner) {
            return Ok(());
        }
        let saving = async {
            let length = bytes.len() as u32;
            let chunk = self.session.store(bytes).await?;
            let whole = Extent { offset: 0, length, chunk: chunk.id(), chunk_offset: 0 };
            commit(&self.session, inode, CommitMode::Overwrite, vec![whole], &[chunk], written_at).await
        };
        match saving.await {
            Err(FileError::NoSpace | FileError::OverQuota) => Ok(()),
            outcome => outcome.map(|()| inode.state.lock().mapping.note_index_saved()),
        }
    }
}
