//! Keeps a virtual machine's cold memory out of the timings.
//!
//! A guest hands free 2 MiB blocks back to its host within seconds, and getting them again runs at about
//! 0.5 GB/s. That would tax native runs and memory nodes alike for something that real machines don't do.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use anyhow::Result;
use sk_protocol::size::MIB;
use sk_test_sys::ballast::Ballast;

use crate::harness::cpus::Cpus;
use crate::harness::procfs::huge_page_bytes;

const PIECE_BYTES: u64 = 32 * MIB;
/// Pieces that are freed at the start of a run, before anyone has shown a need.
const HEAD_START: usize = 8;

#[derive(Default)]
pub struct WarmMemory {
    /// One page of every MiB. The rest is free, but in blocks too small for the guest to hand back.
    pins: Vec<Ballast>,
    /// Huge pages cannot be both free and warm for long, so these are held until someone needs them.
    huge_pieces: Vec<Ballast>,
    huge_bytes: u64,
}

impl WarmMemory {
    /// Makes sure of this much in small pages, and as much again in huge ones.
    pub fn stock(&mut self, bytes: u64) -> Result<()> {
        let small = touch(bytes / PIECE_BYTES, false)?;
        small.iter().try_for_each(|piece| piece.thin_out(MIB as usize))?;
        self.pins.extend(small);
        self.huge_bytes = bytes;
        self.restock()
    }

    /// Runs `work`, freeing huge pages a little faster than the machine's processes take them.
    pub fn supply<T>(&mut self, work: impl FnOnce() -> T) -> Result<T> {
        let (working, finished) = mpsc::channel::<()>();
        let result = thread::scope(|scope| {
            self.huge_pieces.truncate(self.huge_pieces.len().saturating_sub(HEAD_START));
            scope.spawn(|| follow_demand(&mut self.huge_pieces, finished));
            let _until_done = working;
            work()
        });
        // At once, while what the run has just freed is still warm.
        self.restock()?;
        Ok(result)
    }

    fn restock(&mut self) -> Result<()> {
        let missing = (self.huge_bytes / PIECE_BYTES).saturating_sub(self.huge_pieces.len() as u64);
        self.huge_pieces.extend(touch(missing, true)?);
        Ok(())
    }
}

fn follow_demand(pieces: &mut Vec<Ballast>, finished: Receiver<()>) {
    let (mut in_use, mut owed) = (huge_page_bytes(), 0);
    while !pieces.is_empty()
        && finished.recv_timeout(Duration::from_millis(10)) == Err(RecvTimeoutError::Timeout)
    {
        owed += huge_page_bytes().saturating_sub(in_use) * 3 / 2;
        pieces.truncate(pieces.len().saturating_sub((owed / PIECE_BYTES) as usize));
        owed %= PIECE_BYTES;
        in_use = huge_page_bytes();
    }
}

fn touch(pieces: u64, huge_pages: bool) -> Result<Vec<Ballast>> {
    let threads = Cpus::allowed()?.count().min(8);
    let share = |thread| {
        let numbers = (thread as u64..pieces).step_by(threads);
        numbers.map(|_| Ballast::touch(PIECE_BYTES as usize, huge_pages)).collect::<Vec<_>>()
    };
    let touched: io::Result<_> = thread::scope(|scope| {
        let touching: Vec<_> = (0..threads).map(|thread| scope.spawn(move || share(thread))).collect();
        touching.into_iter().flat_map(|thread| thread.join().expect("a panic aborts")).collect()
    });
    Ok(touched?)
}
