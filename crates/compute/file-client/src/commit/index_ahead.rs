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
const FORMATS: [u32; 2] = [3_007_000, 0xBEEF_C0DE];

impl Committer {
    /// Nobody may then use the index here until all its users have left, and another node finds it erased.
    pub async fn condemn_index(self: &Arc<Self>, index: &Arc<Inode>, error: FileError) -> Result<()> {
        let start = RangeReader::with_pending(&self.session, index).read(0..size_of::<u32>() as u64).await?;
        if !FORMATS.iter().any(|word| start.concat() == word.to_ne_bytes()) {
            return Ok(());
        }
        tracing::warn!(inode = %index.id, "a database has lost writes, so all its users must close it");
        index.state.lock().losses.add(error);
        // SQLite's last user would copy from the log by the index, with no lock on that.
        self.kernel_cache.drop_all_pages(index).await;
        self.commit_all(index).await;
        let (hole, asked_at) =
            (Change::Punch { inode: index.id, offset: 0, length: PAGE_BYTES as u64 }, Instant::now());
        index.learn(self.session.change(hole).await?.attributes, asked_at);
        Ok(())
    }
}
