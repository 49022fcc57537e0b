//! For work that may wait for the mount's own threads, and so must not be done by one of them.

use std::sync::mpsc;

/// If there is no thread to be had, the caller does the work after all. Dropping it would leave a seal unchecked.
pub fn in_background(name: &str, work: impl FnOnce() + Send + 'static) {
    sk_colocation::unpin();
    let (give, given) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
    _ = std::thread::Builder::new().name(name.into()).spawn(move || given.recv().map(|work| work()));
    if let Err(refused) = give.send(Box::new(work)) {
        refused.0();
    }
}
