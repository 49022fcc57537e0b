//! Keeps a [database's index](crate::files::databases) in memory once it has found no room in the rack, or in a quota.
//!
//! Even a query stores to the index, and a store cannot be refused: its program could only be killed. But no other machine may
//! use the index meanwhile, and SQLite and LMDB set theirs up anew when its first user comes. So it need not be saved, if the
//! saved copy is erased. No job takes an index to another node, since one that maps a file for writing is neither moved nor saved.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::storage::{Change, FileError};

use super::Committer;
use crate::Result;
use crate::callers::quota::Quota;
use crate::inode::Inode;
use crate::inode::batch::{Batch, BatchKind};
use crate::inode::range_reader::RangeReader;

/// For all of one user's indexes. SQLite's has 32 KiB for each 4,096 pages of its log, so this is for 4 GiB of logs.
const KEPT_BYTES_MAX: u64 = 8 << 20;

/// The memory that kept indexes take, by their owners.
#[derive(Default)]
pub struct Allowances(Mutex<HashMap<u32, Arc<Quota>>>);

impl Allowances {
    fn of(&self, owner: u32) -> Arc<Quota> {
        let quota = self.0.lock().entry(owner).or_default().clone();
        quota.set(KEPT_BYTES_MAX);
        quota
    }
}

impl Committer {
    /// Commits the oldest batches, or keeps them if they are an index's and find no room. Gives their number.
    pub(super) async fn commit_or_keep_oldest(&self, inode: &Inode) -> Result<usize> {
        let (oldest, is_kept) = {
            let state = inode.state.lock();
            (state.pending.sealed()[0].batch.clone(), state.mapping.kept_index().is_some())
        };
        if oldest.kind == BatchKind::Append {
            return self.commit_oldest(inode).await;
        }
        if is_kept {
            return self.keep(inode, &oldest, FileError::NoSpace).await.map(|()| 1);
        }
        match self.commit_oldest(inode).await {
            Err(refusal @ (FileError::NoSpace | FileError::OverQuota)) if self.may_keep(inode).await => {
                self.keep(inode, &oldest, refusal).await?;
                tracing::warn!(inode = %inode.id, "a database's index has found no room, and is kept in memory");
                match self.erase_header(inode).await {
                    // With no room even for that, the saved index is as outdated as one that a dead node has left.
                    Ok(()) | Err(FileError::NoSpace) => Ok(1),
                    Err(error) => Err(error),
                }
            }
            outcome => outcome,
        }
    }

    /// Whether the file is an index in use here, which its database can set up anew.
    pub(super) async fn is_disposable_index(&self, inode: &Inode) -> bool {
        let is_only_here = inode.state.lock().is_index_only_here();
        is_only_here && self.has_index_format(inode).await == Ok(true)
    }

    async fn may_keep(&self, inode: &Inode) -> bool {
        let is_intact = inode.state.lock().check_index().is_ok();
        is_intact && self.is_disposable_index(inode).await
    }

    /// Fails with `refusal` if the index is too large.
    async fn keep(&self, index: &Inode, batch: &Batch, refusal: FileError) -> Result<()> {
        let (file, known) = {
            let state = index.state.lock();
            (state.attributes(), state.mapping.kept_index().map_or(0, |kept| kept.len()))
        };
        // A patch never changes a file's size. The first page is kept in any case, since the saved one is erased.
        let end = if batch.kind == BatchKind::Patch { batch.end().min(file.size) } else { batch.end() };
        let end = end.max(file.size.min(PAGE_BYTES as u64));
        if end > KEPT_BYTES_MAX {
            return Err(refusal);
        }
        let mut tail =
            RangeReader::committed(&self.session, index).read(known..end.max(known)).await?.concat();
        tail.resize(end.saturating_sub(known) as usize, 0);
        let allowance = self.allowances.of(file.uid);
        index.state.lock().keep_in_index(|kept| {
            kept.grow(known, &tail, |bytes| allowance.charge(bytes)).ok_or(refusal)?;
            kept.apply(batch);
            Ok(())
        })?;
        if end > file.size {
            let asked_at = Instant::now();
            let changed = self.session.change(Change::Extend { inode: index.id, size: end }).await?;
            index.state.lock().learn_own_commit(changed.attributes, asked_at);
        }
        Ok(())
    }
}
