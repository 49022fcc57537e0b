//! Errors that pass: a lack of space, memory or descriptors says nothing against a disk or what is on it.

use std::io;
use std::time::Duration;

use rustix::io::Errno;

/// Between one attempt and the next.
pub const PAUSE: Duration = Duration::from_millis(250);

pub fn is_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub fn is_shortage(error: &io::Error) -> bool {
    let others = [Errno::NOMEM, Errno::MFILE, Errno::NFILE];
    is_of_space(error) || Errno::from_io_error(error).is_some_and(|errno| others.contains(&errno))
}

/// What to tell an operator.
pub fn advice(error: &io::Error) -> String {
    match is_of_space(error) {
        true => "the disk is full, and the node waits for room; free space on it".into(),
        false => format!("the node waits until it can use its disk again ({error})"),
    }
}

/// Repeats `attempt` for as long as it meets a shortage, and tells of the first.
///
/// An attempt must write again all that it syncs, since the kernel may drop what a failed sync did not save.
pub fn outlast<T>(mut attempt: impl FnMut() -> io::Result<T>, tell: impl FnOnce(String)) -> io::Result<T> {
    let mut tell = Some(tell);
    loop {
        match attempt() {
            Err(error) if is_shortage(&error) => tell.take().map_or((), |tell| tell(advice(&error))),
            outcome => return outcome,
        }
        std::thread::sleep(PAUSE);
    }
}
