//! Things to undo however a benchmark ends: racks outlive the process that started them.

use std::collections::BTreeMap;
use std::sync::Once;

use parking_lot::Mutex;

type Undo = Box<dyn FnOnce() + Send>;

static PENDING: Mutex<BTreeMap<u64, Undo>> = Mutex::new(BTreeMap::new());

/// Runs its action once: when dropped, or when the benchmark is interrupted or terminated.
pub struct Cleanup(u64);

impl Cleanup {
    pub fn new(undo: impl FnOnce() + Send + 'static) -> Self {
        static HANDLER: Once = Once::new();
        HANDLER.call_once(|| ctrlc::set_handler(undo_all_and_exit).expect("nothing else handles signals"));
        let mut pending = PENDING.lock();
        let key = pending.last_key_value().map_or(0, |(key, _)| key + 1);
        pending.insert(key, Box::new(undo));
        Self(key)
    }
}

impl Drop for Cleanup {
    fn drop(&mut self) {
        // The lock is held throughout, so that a signal cannot end the process halfway.
        let mut pending = PENDING.lock();
        if let Some(undo) = pending.remove(&self.0) {
            undo();
        }
    }
}

fn undo_all_and_exit() {
    let mut pending = PENDING.lock();
    while let Some((_, undo)) = pending.pop_last() {
        undo();
    }
    std::process::exit(130);
}
