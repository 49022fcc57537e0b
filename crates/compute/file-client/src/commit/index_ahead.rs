//! Takes a [database's index](crate::files::databases) out of use if it may tell of writes which the database has lost.
//!
//! Later transactions would go behind a hole in the log. SQLite and LMDB set their index up anew when its first user comes.

use std::sync::Arc;
use std::time::Instant;

use sk_protocol::page::PAGE_BYTES;
use sk_protocol::storage::{Change, FileError};

use super::Committer;
use crate::Result;
use crate::inode::Inode;
use crate::inode::range_reader::RangeReader;

/// The first word of SQLite's index and of LMDB's. Any other file that is locked like an index may be somebody's only copy.
const SQLITE: [u8; 4] = 3_007_000_u32.to_ne_bytes();
const LMDB: [u8; 4] = 0xBEEF_C0DE_u32.to_ne_bytes();
/// Where SQLite's header has `isInit`, without which no connection trusts the index: sqlite.org/walformat.html.
const SQLITE_IS_SET_UP: usize = 12;

impl Committer {
    /// For an index that this machine has just claimed, and that nobody here uses yet. Says whether it was erased.
    ///
    /// Its last machine may have died when the index was saved and the log was not. SQLite rebuilds an erased index from the log.
    pub async fn erase_inherited_index(&self, index: &Inode) -> Result<bool> {
        let header = self.header_of(index).await?;
        let is_trusted = header.starts_with(&SQLITE) && header.get(SQLITE_IS_SET_UP) == Some(&1);
        if is_trusted {
            self.erase_header(index).await?;
        }
        Ok(is_trusted)
    }

    /// Nobody may then use the index here until all its users have left, and another node finds it erased.
    pub async fn condemn_index(self: &Arc<Self>, index: &Arc<Inode>, error: FileError) -> Result<()> {
        if !self.has_index_format(index).await? {
            return Ok(());
        }
        tracing::warn!(inode = %index.id, "a database has lost writes, so all its users must close it");
        index.state.lock().losses.add(error);
        // SQLite's last user would copy from the log by the index, with no lock on that.
        self.kernel_cache.drop_all_pages(index).await;
        self.commit_all(index).await;
        self.erase_header(index).await
    }

    pub(super) async fn has_index_format(&self, file: &Inode) -> Result<bool> {
        let header = self.header_of(file).await?;
        Ok(header.starts_with(&SQLITE) || header.starts_with(&LMDB))
    }

    async fn header_of(&self, index: &Inode) -> Result<Vec<u8>> {
        // Unlike `read`, this is not stopped by a mark of lost stores, which must not keep the next user out.
        let reader = RangeReader::with_pending(&self.session, index);
        Ok(reader.read_with_sources(0..SQLITE_IS_SET_UP as u64 + 1).await?.0)
    }

    /// It needs no room on the disks.
    pub(super) async fn erase_header(&self, index: &Inode) -> Result<()> {
        let (hole, asked_at) =
            (Change::Punch { inode: index.id, offset: 0, length: PAGE_BYTES as u64 }, Instant::now());
        index.learn(self.session.change(hole).await?.attributes, asked_at);
        Ok(())
    }
}
