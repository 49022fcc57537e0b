//! Keeps a virtual machine's cold memory out of the timings.
//!
//! A guest hands free 2 MiB blocks back to its host within seconds, and the next touch of one costs several
//! times a page fault. That would slow a native run, which touches all its memory, more than a small cache.

use std::io;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use sk_protocol::size::MIB;
use sk_sys::measuring::Ballast;

use crate::cpus::Cpus;

const PIECES: usize = 32;

/// While this is held, the kernel has `bytes` of warm free memory in blocks too small to hand back.
pub fn small_pages(bytes: u64) -> Result<Vec<Ballast>> {
    let pieces = touch(bytes, false)?;
    pieces.iter().try_for_each(|piece| piece.thin_out(MIB as usize))?;
    Ok(pieces)
}

/// Runs `work` with a supply of warm huge pages. Free ones soon cool, so they are let go a few at a time.
pub fn with_huge_pages<T>(bytes: u64, work: impl FnOnce() -> T) -> Result<T> {
    let mut pieces = touch(bytes, true)?;
    pieces.truncate(PIECES * 3 / 4);
    let (running, finished) = std::sync::mpsc::channel::<()>();
    thread::spawn(move || {
        while pieces.pop().is_some() && finished.recv_timeout(Duration::from_millis(250)).is_err() {}
    });
    let result = work();
    running.send(()).ok();
    Ok(result)
}

fn touch(bytes: u64, huge_pages: bool) -> Result<Vec<Ballast>> {
    let piece = (bytes / PIECES as u64).next_multiple_of(2 * MIB) as usize;
    let threads = if Cpus::allowed()?.count() >= 8 { 8 } else { 2 };
    let share = || (0..PIECES / threads).map(|_| Ballast::touch(piece, huge_pages)).collect::<Vec<_>>();
    let pieces: io::Result<_> = thread::scope(|scope| {
        let touching: Vec<_> = (0..threads).map(|_| scope.spawn(share)).collect();
        touching.into_iter().flat_map(|thread| thread.join().expect("a panic aborts")).collect()
    });
    Ok(pieces?)
}
