//! The second try of an `open` with `O_CREAT` that has lost the race for its name to a symbolic link or a FIFO.
//!
//! Only the kernel can open those, so the creation fails with `ESTALE`, and the kernel begins again. It does that only once. If
//! the name is free by then, the creation could lose again, so the second try's lookup makes the file itself.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{Attributes, FileError, Identity, NewInode, Place};

use crate::Result;
use crate::callers::system_calls::call_of;
use crate::client::Client;

const LIFETIME: Duration = Duration::from_secs(1);

/// By thread.
#[derive(Default)]
pub struct Retries(Mutex<HashMap<u32, Retry>>);

#[derive(Clone)]
pub struct Retry {
    place: Place,
    file: NewInode,
    call: (i64, [u64; 6]),
    since: Instant,
}

impl Retries {
    pub async fn expect(&self, thread: u32, place: Place, file: NewInode) {
        // The kernel will take the file for an old one, and check its permissions.
        if let Some(call) = call_of(thread).await.filter(|_| file.mode & 0o600 == 0o600) {
            self.0.lock().insert(thread, Retry { place, file, call, since: Instant::now() });
        }
    }

    pub fn find(&self, thread: u32, uid: Option<u32>, place: &Place) -> Option<Retry> {
        let mut retries = self.0.lock();
        retries.retain(|_, retry| retry.since.elapsed() < LIFETIME);
        retries.get(&thread).filter(|retry| retry.place == *place && Some(retry.file.uid) == uid).cloned()
    }
}

impl Retry {
    pub async fn look_up(self, client: &Client, thread: u32, user: Option<&Identity>) -> Result<Attributes> {
        let (parent, name) = &self.place;
        // One thread of io_uring's makes all kinds of calls.
        let is_same_call =
            call_of(thread).await == Some(self.call) && self.call.0 != libc::SYS_io_uring_enter;
        loop {
            match client.namespace.lookup(*parent, name).await {
                Err(FileError::NotFound) if is_same_call => {}
                outcome => return outcome,
            }
            match client.namespace.make(*parent, name.clone(), self.file.clone(), user).await {
                Err(FileError::Exists) => {}
                made => {
                    client.loans.note_creation(made?.inode, self.place, thread).await;
                    return made;
                }
            }
        }
    }
}
