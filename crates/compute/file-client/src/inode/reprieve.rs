//! Keeps a scratch file's writes that were sent early, for a checkpoint or a move, and then found no room.
//!
//! Left alone, the job might have deleted the file before it was sent. So the refusal goes to whoever hurried the writes,
//! and they get the time that they would have had.

use std::time::Duration;

use parking_lot::Mutex;
use sk_protocol::storage::FileError;
use tokio::sync::oneshot;

use super::Inode;

/// Most scratch files are deleted sooner than this, and so are never sent.
pub const SCRATCH_WRITE_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Reprieve(Mutex<Option<oneshot::Sender<FileError>>>);

impl Reprieve {
    /// The next refusal goes to the receiver, and loses no writes even if that has been dropped.
    pub fn grant(&self) -> oneshot::Receiver<FileError> {
        let (sender, receiver) = oneshot::channel();
        *self.0.lock() = Some(sender);
        receiver
    }

    pub fn withdraw(&self) {
        self.0.lock().take();
    }
}

impl Inode {
    /// Says whether writes that met this error should be sent again, and waits if so.
    pub async fn is_reprieved(&self, error: FileError) -> bool {
        if !matches!(error, FileError::OverQuota | FileError::NoSpace) {
            return false;
        }
        let Some(sender) = self.reprieve.0.lock().take() else { return false };
        _ = sender.send(error);
        tokio::time::sleep(SCRATCH_WRITE_DELAY).await;
        true
    }
}
