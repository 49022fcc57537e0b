//! The registers of the last threads that faulted on one CPU.
//!
//! A userfaultfd does not give them, and ptrace would have to stop the thread. The kernel's `page-faults` event
//! writes them to a ring as the fault begins, and the program cannot tell.

use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use crate::perf::{Attributes, PAGE_FAULTS, PAGE_WORDS, Ring, SOFTWARE};

/// The kernel interrupts itself once for each time round.
const RING_PAGES: usize = 8;
/// Where `perf_event_mmap_page` has `data_head`.
const HEAD_WORD: usize = 128;
/// A header, the process and thread, the address, the registers' ABI, and the registers.
const RECORD_WORDS: usize = 4 + 17;
const RECORD_SAMPLE: u32 = 9;
const ABI_64: u64 = 2;
/// `ax` to `ip`, and `r8` to `r15`.
const REGISTER_MASK: u64 = 0xFF_01FF;
/// Where each general register is among those, in the processor's order.
const PLACES: [usize; 16] = [0, 2, 3, 1, 7, 6, 4, 5, 9, 10, 11, 12, 13, 14, 15, 16];
const INSTRUCTION_PLACE: usize = 8;

pub struct FaultLog(Ring);

/// A record may be overwritten while it is read, so this is a hint and never a fact.
#[derive(Clone, Copy, Debug)]
pub struct Registers {
    /// Its id in our own pid namespace. It may be any thread on this machine.
    pub thread: i32,
    pub process: i32,
    /// The byte that faulted.
    pub address: u64,
    pub instruction: u64,
    /// In the processor's order: `rax`, `rcx`, `rdx`, `rbx`, `rsp`...
    pub general: [u64; 16],
}

impl FaultLog {
    /// Logs the faults that user code takes on `cpu`, until it is dropped.
    pub fn open(cpu: usize) -> io::Result<Self> {
        let (thread, address, user_registers) = (1 << 1, 1 << 3, 1 << 12);
        let (exclude_kernel, watermark) = (1 << 5, 1 << 14);
        let attributes = Attributes {
            kind: SOFTWARE,
            config: PAGE_FAULTS,
            sample_period: 1,
            sample_type: thread | address | user_registers,
            flags: exclude_kernel | watermark,
            wakeup: u32::MAX,
            sample_regs_user: REGISTER_MASK,
            ..Attributes::default()
        };
        Ring::map(&attributes.open(cpu)?, RING_PAGES).map(Self)
    }

    /// Where the next fault will be logged.
    pub fn head(&self) -> u64 {
        self.0.words()[HEAD_WORD].load(Relaxed) / 8
    }

    /// The faults that were logged between two heads, the latest first.
    pub fn between(&self, older: u64, newer: u64) -> impl Iterator<Item = Registers> {
        let starts = (1..).map_while(move |back| {
            newer.checked_sub(back * RECORD_WORDS as u64).filter(|&start| start >= older)
        });
        starts.map_while(|start| self.registers(start as usize))
    }

    fn registers(&self, start: usize) -> Option<Registers> {
        let words = self.0.words();
        std::sync::atomic::fence(Acquire);
        let word =
            |index: usize| words[PAGE_WORDS + (start + index) % (RING_PAGES * PAGE_WORDS)].load(Relaxed);
        (word(0) as u32 == RECORD_SAMPLE && word(3) == ABI_64).then(|| Registers {
            thread: (word(1) >> 32) as i32,
            process: word(1) as i32,
            address: word(2),
            instruction: word(4 + INSTRUCTION_PLACE),
            general: PLACES.map(|place| word(4 + place)),
        })
    }
}
