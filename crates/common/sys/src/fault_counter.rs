//! Counts the page faults on one CPU, and wakes a thread after every so many.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd};

use crate::perf::{Attributes, PAGE_FAULTS, Ring, SOFTWARE};

pub struct FaultCounter {
    event: File,
    /// Only an event with a ring can be polled. Nobody reads it.
    _ring: Ring,
}

impl FaultCounter {
    /// It counts every process's faults, also those inside system calls. It is readable after each `period` of them.
    pub fn open(cpu: usize, period: u64) -> io::Result<Self> {
        let attributes = Attributes {
            kind: SOFTWARE,
            config: PAGE_FAULTS,
            sample_period: period,
            wakeup: 1,
            ..Attributes::default()
        };
        let event = attributes.open(cpu)?;
        Ok(Self { _ring: Ring::map(&event, 1)?, event: event.into() })
    }

    pub fn count(&self) -> io::Result<u64> {
        let mut count = [0; 8];
        (&self.event).read_exact(&mut count)?;
        Ok(u64::from_ne_bytes(count))
    }
}

impl AsFd for FaultCounter {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }
}
