//! The second try of an `open` with `O_CREAT` that has lost the race for its name to a symbolic link or a FIFO.
//!
//! Only the kernel can open those, so the creation fails with `ESTALE`, and the kernel begins again. It does that only once. If
//! the name is free by then, the creation could lose again, so the second try's lookup makes the file itself. It still answers that the
//! name is free, since the kernel would check an old file's permissions, and the creation that follows opens that file.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{Attributes, FileError, Identity, NewInode, Place};

use crate::Result;
use crate::callers::system_calls::call_of;
use crate::client::Client;
use crate::files::Made;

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
    made: Option<Made>,
}

impl Retries {
    pub async fn expect(&self, thread: u32, place: Place, file: NewInode) {
        // One thread of io_uring's makes all kinds of calls, so its next lookup need not be a second try.
        if let Some(call) = call_of(thread).await.filter(|call| call.0 != libc::SYS_io_uring_enter) {
            self.0.lock().insert(thread, Retry { place, file, call, since: Instant::now(), made: None });
        }
    }

    pub fn find(&self, thread: u32, uid: Option<u32>, place: &Place) -> Option<Retry> {
        let mut retries = self.0.lock();
        retries.retain(|_, retry| retry.since.elapsed() < LIFETIME);
        retries.get(&thread).filter(|retry| retry.place == *place && Some(retry.file.uid) == uid).cloned()
    }

    pub async fn look_up(
        &self,
        retry: Retry,
        client: &Client,
        thread: u32,
        user: Option<&Identity>,
    ) -> Result<Attributes> {
        let (parent, name) = &retry.place;
        if call_of(thread).await != Some(retry.call) {
            self.0.lock().remove(&thread);
            return client.namespace.lookup(*parent, name).await;
        }
        let mut made = retry.made.clone();
        while made.is_none() {
            match client.namespace.lookup(*parent, name).await {
                Err(FileError::NotFound) => {}
                outcome => return outcome,
            }
            made = match client.files.make(*parent, name.clone(), retry.file.clone(), user).await {
                Err(FileError::Exists) => None,
                outcome => Some(outcome?),
            };
        }
        self.0.lock().insert(thread, Retry { made, since: Instant::now(), ..retry });
        Err(FileError::NotFound)
    }

    /// For a creation, which ends the thread's call unless it fails.
    pub fn take_made(&self, thread: u32, place: &Place) -> Option<Made> {
        self.0.lock().remove(&thread).filter(|retry| retry.place == *place)?.made
    }
}
