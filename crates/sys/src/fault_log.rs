//! The registers of the last threads that faulted on one CPU.
//!
//! A userfaultfd does not give them, and ptrace would have to stop the thread. The kernel's `page-faults` event
//! writes them to a ring as the fault begins, and the program cannot tell.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

const HEADER_WORDS: usize = 512;
/// The kernel interrupts itself once for each time round.
const RING_WORDS: usize = 8 * 512;
const MAPPED_BYTES: usize = 8 * (HEADER_WORDS + RING_WORDS);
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

pub struct FaultLog {
    words: NonNull<AtomicU64>,
}

// SAFETY: it owns its mapping, and only makes atomic loads from it.
unsafe impl Send for FaultLog {}
// SAFETY: as above.
unsafe impl Sync for FaultLog {}

/// A record may be overwritten while it is read, so this is a hint and never a fact.
#[derive(Clone, Copy, Debug)]
pub struct Registers {
    /// Its id in our own pid namespace. It may be any thread on this machine.
    pub thread: i32,
    /// The byte that faulted.
    pub address: u64,
    pub instruction: u64,
    /// In the processor's order: `rax`, `rcx`, `rdx`, `rbx`, `rsp`...
    pub general: [u64; 16],
}

/// `perf_event_attr`, as of Linux 3.7.
#[derive(Default)]
#[repr(C)]
struct Attributes {
    kind: u32,
    size: u32,
    config: u64,
    sample_period: u64,
    sample_type: u64,
    read_format: u64,
    flags: u64,
    wakeup_watermark: u32,
    unused: [u32; 7],
    sample_regs_user: u64,
    stack: u64,
}

impl FaultLog {
    /// Logs the faults that user code takes on `cpu`, until it is dropped.
    pub fn open(cpu: usize) -> io::Result<Self> {
        let (software, page_faults) = (1, 2);
        let (thread, address, user_registers) = (1 << 1, 1 << 3, 1 << 12);
        let (exclude_kernel, watermark, close_on_exec) = (1 << 5, 1 << 14, 8);
        let attributes = Attributes {
            kind: software,
            size: size_of::<Attributes>() as u32,
            config: page_faults,
            sample_period: 1,
            sample_type: thread | address | user_registers,
            flags: exclude_kernel | watermark,
            wakeup_watermark: u32::MAX,
            sample_regs_user: REGISTER_MASK,
            ..Attributes::default()
        };
        // SAFETY: the kernel only reads the attributes, and returns a descriptor that nothing else knows of.
        let event = unsafe {
            match libc::syscall(libc::SYS_perf_event_open, &attributes, -1, cpu, -1, close_on_exec) {
                -1 => return Err(io::Error::last_os_error()),
                descriptor => OwnedFd::from_raw_fd(descriptor as i32),
            }
        };
        // SAFETY: a new mapping at an address that the kernel chooses. Being read-only makes the ring overwrite itself.
        let start = unsafe {
            libc::mmap(ptr::null_mut(), MAPPED_BYTES, libc::PROT_READ, libc::MAP_SHARED, event.as_raw_fd(), 0)
        };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        Ok(Self { words: NonNull::new(start.cast()).expect("mmap does not return null") })
    }

    /// Where the next fault will be logged.
    pub fn head(&self) -> u64 {
        self.words()[HEAD_WORD].load(Relaxed) / 8
    }

    /// The faults that were logged between two heads, the latest first.
    pub fn between(&self, older: u64, newer: u64) -> impl Iterator<Item = Registers> {
        let starts = (1..).map_while(move |back| {
            newer.checked_sub(back * RECORD_WORDS as u64).filter(|&start| start >= older)
        });
        starts.map_while(|start| self.registers(start as usize))
    }

    fn registers(&self, start: usize) -> Option<Registers> {
        let words = self.words();
        std::sync::atomic::fence(Acquire);
        let word = |index: usize| words[HEADER_WORDS + (start + index) % RING_WORDS].load(Relaxed);
        (word(0) as u32 == RECORD_SAMPLE && word(3) == ABI_64).then(|| Registers {
            thread: (word(1) >> 32) as i32,
            address: word(2),
            instruction: word(4 + INSTRUCTION_PLACE),
            general: PLACES.map(|place| word(4 + place)),
        })
    }

    fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is this long and lives as long as `self`. Relaxed loads work on read-only memory.
        unsafe { std::slice::from_raw_parts(self.words.as_ptr(), MAPPED_BYTES / 8) }
    }
}

impl Drop for FaultLog {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and no reference to it outlives `self`.
        unsafe { libc::munmap(self.words.as_ptr().cast(), MAPPED_BYTES) };
    }
}
