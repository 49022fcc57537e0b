//! Runs the cases of a long check several at a time.

use std::sync::{Mutex, OnceLock};

use anyhow::Result;

/// How many of `cases` did not pass.
pub fn count_failures<T>(
    cases: impl Iterator<Item = T> + Send,
    at_a_time: usize,
    passes: impl Fn(T) -> bool + Sync,
) -> usize {
    let cases = Mutex::new(cases);
    let next = || cases.lock().expect("no thread panics").next();
    let work = || std::iter::from_fn(next).map(&passes).filter(|passed| !passed).count();
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..at_a_time.max(1)).map(|_| scope.spawn(work)).collect();
        workers.into_iter().map(|worker| worker.join().expect("no thread panics")).sum()
    })
}

/// Gives the first error, after which no further case begins.
pub fn try_all<T>(
    cases: impl Iterator<Item = T> + Send,
    at_a_time: usize,
    run: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    let failure = OnceLock::new();
    let cases = cases.take_while(|_| failure.get().is_none());
    count_failures(cases, at_a_time, |case| run(case).map_err(|error| failure.set(error)).is_ok());
    failure.into_inner().map_or(Ok(()), Err)
}
