//! Bounds the costly requests that each user has under way, so that none crowds the others out.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Peer;

/// A response counts against its user's allowance only once it is whole.
const TURNS_A_USER: usize = 4;

/// Nodes and the administrator share one user's turns.
#[derive(Default)]
pub struct Turns(Mutex<HashMap<Option<u32>, Arc<Semaphore>>>);

impl Turns {
    pub fn of(&self, peer: &Peer) -> Arc<Semaphore> {
        let uid = if let Peer::User(user) = peer { Some(user.uid) } else { None };
        self.0.lock().entry(uid).or_insert_with(|| Semaphore::new(TURNS_A_USER).into()).clone()
    }
}
