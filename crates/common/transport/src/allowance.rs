//! Bounds the memory that one user can tie up in a node, however many connections they make.
//!
//! A user who runs out waits or is refused, and nobody else notices.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const BYTES_A_USER: usize = 384 << 20;
/// About what a connection's buffers take.
const BYTES_A_LINK: u32 = 96 << 10;

/// One listener's allowances, by user id.
#[derive(Default)]
pub(crate) struct Allowances(Mutex<HashMap<u32, Weak<Semaphore>>>);

/// One link's part of its user's allowance, and the means to draw on the rest.
pub(crate) struct Allowance(OwnedSemaphorePermit);

impl Allowances {
    /// Gives `None` if the user has no room for another link.
    pub fn for_link(&self, uid: u32) -> Option<Allowance> {
        let mut users = self.0.lock();
        users.retain(|_, bytes| bytes.strong_count() > 0);
        let bytes = users.get(&uid).and_then(Weak::upgrade);
        let bytes = bytes.unwrap_or_else(|| Arc::new(Semaphore::new(BYTES_A_USER)));
        users.insert(uid, Arc::downgrade(&bytes));
        bytes.try_acquire_many_owned(BYTES_A_LINK).ok().map(Allowance)
    }
}

impl Allowance {
    pub async fn draw(&self, bytes: u32) -> OwnedSemaphorePermit {
        self.0.semaphore().clone().acquire_many_owned(bytes).await.expect("an allowance is never closed")
    }
}
