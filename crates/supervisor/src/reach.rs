//! The tracer's own loads and stores in a thread's memory.
//!
//! They fault like the thread's, and nothing that such a fault may wait for can be allowed to wait for the
//! tracer. So each pins its pages, which spares it the wait for room, and none enters memory that another
//! thread's call is replacing.

use std::io;
use std::ops::Range;

use sk_pager::{Pin, Space};
use sk_sys::ptrace::Tracee;

use crate::call::{PAGE, overlap, pages};

pub struct Reach {
    pub tracee: Tracee,
    /// If its memory is paged.
    pub space: Option<Space>,
    pub changing: Vec<Range<u64>>,
}

impl Reach {
    pub fn read(&self, address: u64, into: &mut [u8]) -> io::Result<()> {
        let _pin = self.pin(address, into.len() as u64)?;
        self.tracee.read(address, into)
    }

    pub fn read_words<const N: usize>(&self, address: u64) -> io::Result<[u64; N]> {
        let _pin = self.pin(address, 8 * N as u64)?;
        self.tracee.read_words(address)
    }

    pub fn write(&self, address: u64, bytes: &[u8]) -> io::Result<()> {
        let _pin = self.pin(address, bytes.len() as u64)?;
        self.tracee.write(address, bytes)
    }

    pub fn pin(&self, address: u64, bytes: u64) -> io::Result<Option<Pin>> {
        let touched = pages(address - address % PAGE, address % PAGE + bytes)
            .filter(|touched| self.changing.iter().all(|range| overlap(range, touched).is_none()))
            .ok_or(io::Error::from_raw_os_error(libc::EFAULT))?;
        Ok(self.space.as_ref().map(|space| space.pin(touched)))
    }
}
