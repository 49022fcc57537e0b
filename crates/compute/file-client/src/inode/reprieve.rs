//! Keeps a scratch file's writes that were sent early, for a checkpoint or a move, and then found no room.
//!
//! Left alone, the job might have deleted the file before it was sent. So the refusal goes to whoever hurried the writes,
//! and they get the time that they would have had.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::FileError;
use tokio::sync::oneshot;

use super::Inode;

/// Most scratch files are deleted sooner than this, and so are never sent.
pub const SCRATCH_WRITE_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Reprieve {
    listener: Mutex<Option<oneshot::Sender<FileError>>>,
    /// When the file's job was last known to be frozen, and so unable to delete it.
    frozen_at: Mutex<Option<Instant>>,
}

impl Reprieve {
    /// The next refusal goes to the receiver, and loses no writes even if that has been dropped.
    pub fn grant(&self) -> oneshot::Receiver<FileError> {
        let (sender, receiver) = oneshot::channel();
        *self.listener.lock() = Some(sender);
        receiver
    }

    pub fn note_frozen_job(&self) {
        *self.frozen_at.lock() = Some(Instant::now());
    }

    pub fn withdraw(&self) {
        self.listener.lock().take();
    }
}

impl Inode {
    /// Says whether writes that met this error should be sent again, and waits if so.
    pub async fn is_reprieved(&self, error: FileError) -> bool {
        if !matches!(error, FileError::OverQuota | FileError::NoSpace) {
            return false;
        }
        let was_frozen = self.reprieve.frozen_at.lock().is_some_and(|at| at.elapsed() < SCRATCH_WRITE_DELAY);
        let listener = self.reprieve.listener.lock().take();
        match listener {
            Some(listener) => _ = listener.send(error),
            None if was_frozen => {}
            None => return false,
        }
        tokio::time::sleep(SCRATCH_WRITE_DELAY).await;
        true
    }
}
