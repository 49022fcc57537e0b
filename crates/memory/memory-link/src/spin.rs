//! Waits for another thread without sleeping, since a sleep would cost both of them more than the wait does.

use std::time::{Duration, Instant};

/// Longer than sending a write takes. Beyond it, the other thread has probably lost its CPU.
const PATIENCE: Duration = Duration::from_micros(50);

/// Repeats the attempt until it gives something, for a short time at most.
pub fn spin_for<T>(mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    let mut began = None;
    loop {
        match attempt() {
            None if began.get_or_insert_with(Instant::now).elapsed() < PATIENCE => std::hint::spin_loop(),
            outcome => return outcome,
        }
    }
}
