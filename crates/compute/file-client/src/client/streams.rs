//! Keeps a job from emptying an output file through a name such as `/dev/stdout`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sk_protocol::storage::{FileError, InodeId};

use crate::Result;
use crate::callers::reopening;
use crate::client::Client;

/// A truncation has its file locked, so a rename of that file can keep us from following the path.
const FOLLOWING_TIMEOUT: Duration = Duration::from_secs(8);

impl Client {
    pub fn is_open_as_output(&self, inode: InodeId) -> bool {
        self.inodes.get(inode).is_ok_and(|known| known.state.lock().handles.has_appender())
            && self.files.all().iter().any(|it| it.inode.id == inode && it.is_output.load(Ordering::Relaxed))
    }

    /// For a thread that asks to change the file's size. If so, it must be refused as it would be for a pipe.
    pub async fn is_truncating_a_stream(&self, inode: InodeId, thread: u32) -> Result<bool> {
        if !self.is_open_as_output(inode) {
            return Ok(false);
        }
        let following = reopening::is_by_a_descriptors_name(thread, false);
        tokio::time::timeout(FOLLOWING_TIMEOUT, following).await.map_err(|_| FileError::Locked)
    }
}
