//! Spares a scratch file's writes that were sent early, as for a checkpoint or a move, and then found no room.
//!
//! Left alone, the job might have deleted the file before it was sent. So the refusal goes to whoever hurried the writes,
//! and they get the time that they would have had.

use std::time::{Duration, Instant};

use sk_protocol::storage::FileError;
use tokio::sync::oneshot;

use super::Inode;

/// Most scratch files are deleted sooner than this, and so are never sent.
pub const SCRATCH_WRITE_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Reprieve {
    listener: Option<oneshot::Sender<FileError>>,
    /// When the file's job was last known to be frozen, and so unable to delete it.
    frozen_at: Option<Instant>,
}

impl Reprieve {
    /// The next refusal goes to the receiver, and loses no writes even if that has been dropped.
    pub fn grant(&mut self) -> oneshot::Receiver<FileError> {
        let (sender, receiver) = oneshot::channel();
        self.listener = Some(sender);
        receiver
    }

    pub fn note_frozen_job(&mut self, now: Instant) {
        self.frozen_at = Some(now);
    }

    pub fn withdraw(&mut self) {
        self.listener = None;
    }

    /// Says whether there was a listener.
    fn tell(&mut self, error: FileError) -> bool {
        self.listener.take().map(|listener| listener.send(error)).is_some()
    }
}

impl Inode {
    /// Says whether writes that met this error should be sent again, and waits if so.
    pub async fn is_reprieved(&self, error: FileError) -> bool {
        let is_reprieved = {
            let reprieve = &mut self.state.lock().reprieve;
            let was_frozen = reprieve.frozen_at.is_some_and(|at| at.elapsed() < SCRATCH_WRITE_DELAY);
            is_for_lack_of_room(error) && (reprieve.tell(error) || was_frozen)
        };
        if is_reprieved {
            tokio::time::sleep(SCRATCH_WRITE_DELAY).await;
        }
        is_reprieved
    }
}

fn is_for_lack_of_room(error: FileError) -> bool {
    matches!(error, FileError::OverQuota | FileError::NoSpace)
}
