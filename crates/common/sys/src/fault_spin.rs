//! Has a thread spin at the start of its page faults, while another CPU installs the page.
//!
//! A BPF program on the thread's own `page-faults` event runs before the fault takes any lock. It posts the address and
//! the registers in a *mailbox*, and spins until it is released or its time is up. The fault then goes on as it always
//! does. If the page is there by then, the thread has been spared two context switches, and if not it sleeps as usual.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use crate::fault_log::Registers;
use crate::perf::{Attributes, PAGE_FAULTS, PAGE_WORDS, Ring, SOFTWARE};

/// If nobody has answered by then, the program closes the mailbox, so that the next faults do not wait.
pub const ANSWER_TIMEOUT: Duration = Duration::from_micros(30);
/// The thread's CPU takes no interrupt while it spins, so every TLB shootdown in its process waits for it.
pub const SPIN_TIMEOUT: Duration = Duration::from_micros(150);

// The mailbox's words. Those that the program writes have other cache lines than those that we write.
const POSTED: usize = 0;
const ADDRESS: usize = 1;
const CPU: usize = 2;
const REGISTERS: usize = 3;
const IS_OPEN: usize = 32;
const ANSWERED: usize = 48;
const RELEASED: usize = 49;
const TAKEN: usize = 64;

/// `pt_regs` from `r15` to `ip`, with which `bpf_perf_event_data` begins.
const REGISTER_WORDS: usize = 17;
const CONTEXT_ADDRESS: usize = 22;
/// Where each general register is among those, in the processor's order.
const PLACES: [usize; 16] = [10, 11, 12, 5, STACK_PLACE, 4, 13, 14, 9, 8, 7, 6, 3, 2, 1, 0];
/// The stack pointer is posted in the place of `orig_ax`.
const STACK_PLACE: usize = 15;
const CONTEXT_STACK: usize = 19;
const INSTRUCTION_PLACE: usize = 16;

/// A mailbox and its program, for one thread at a time.
pub struct Mailbox {
    memory: Ring,
    program: OwnedFd,
}

/// Counts a mailbox's faults, from 1.
pub type Ticket = u64;

impl Mailbox {
    /// It is closed at first. This needs `CAP_BPF` and `CAP_PERFMON`.
    pub fn new() -> io::Result<Self> {
        let (map_create, array, mappable) = (0, 2, 1 << 10);
        let map = bpf(map_create, &[pair(array, 4), pair(8 * PAGE_WORDS as u32, 1), mappable])?;
        let (code, program_load, perf_event) = (program(map.as_raw_fd()), 5, 7);
        let addresses = [code.as_ptr().expose_provenance(), c"".as_ptr().expose_provenance()];
        let program = bpf(
            program_load,
            &[pair(perf_event, code.len() as u32), addresses[0] as u64, addresses[1] as u64],
        )?;
        Ok(Self { memory: Ring::map_with(&map, 1, libc::PROT_READ | libc::PROT_WRITE)?, program })
    }

    /// The faults of this thread's own code come here until the result is dropped, or the thread calls `execve`. Its children
    /// inherit nothing. The first such event on a machine takes milliseconds to open.
    ///
    /// Spinning counts as the thread's CPU time, so this refuses one that has a limit on that.
    pub fn attach(&self, thread: i32) -> io::Result<OwnedFd> {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the kernel writes one `rlimit`, or fails and leaves it as it is.
        unsafe { libc::prlimit(thread, libc::RLIMIT_CPU, std::ptr::null(), &raw mut limit) };
        if limit.rlim_cur != libc::RLIM_INFINITY {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let (exclude_kernel, remove_on_exec, set_bpf) = (1 << 5, 1 << 36, 0x4004_2408);
        let flags = exclude_kernel | remove_on_exec;
        let attributes = Attributes {
            kind: SOFTWARE,
            config: PAGE_FAULTS,
            sample_period: 1,
            flags,
            ..Attributes::default()
        };
        let event = attributes.open_for_thread(thread)?;
        // SAFETY: `PERF_EVENT_IOC_SET_BPF` takes a descriptor, and no memory.
        match unsafe { libc::ioctl(event.as_raw_fd(), set_bpf, self.program.as_raw_fd()) } {
            0 => Ok(event),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Faults pass by a mailbox that is closed.
    pub fn set_open(&self, is_open: bool) {
        if self.word(IS_OPEN).load(Relaxed) != u64::from(is_open) {
            self.word(IS_OPEN).store(is_open.into(), Relaxed);
        }
    }

    /// Takes the latest fault, unless it has been taken already. Only one thread at a time may call this.
    pub fn take(&self) -> Option<Ticket> {
        let posted = self.word(POSTED).load(Acquire);
        (posted != self.word(TAKEN).load(Relaxed)).then(|| {
            self.word(TAKEN).store(posted, Relaxed);
            posted
        })
    }

    /// Those of the latest fault. The next may be overwriting them, so they are only a hint.
    pub fn registers(&self, process: i32, thread: i32) -> Registers {
        let register = |place| self.word(REGISTERS + place).load(Relaxed);
        let (address, instruction) = (self.word(ADDRESS).load(Relaxed), register(INSTRUCTION_PLACE));
        Registers { thread, process, address, instruction, general: PLACES.map(register) }
    }

    /// Where the latest fault was taken.
    pub fn cpu(&self) -> usize {
        self.word(CPU).load(Relaxed) as usize
    }

    /// Asks the fault to spin until it is released.
    pub fn hold(&self, ticket: Ticket) {
        self.word(ANSWERED).store(ticket, Release);
    }

    /// Lets the fault go on, if it has not already.
    pub fn release(&self, ticket: Ticket) {
        self.word(RELEASED).store(ticket, Release);
        self.hold(ticket);
    }

    fn word(&self, index: usize) -> &AtomicU64 {
        &self.memory.words()[index]
    }
}

fn pair(low: u32, high: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

/// For the commands of `bpf(2)` that make a descriptor.
fn bpf(command: u32, attributes: &[u64; 3]) -> io::Result<OwnedFd> {
    // SAFETY: these commands only read memory, and return a descriptor that nothing else knows of.
    unsafe {
        match libc::syscall(libc::SYS_bpf, command, attributes, size_of_val(attributes)) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

/// ```text
/// if !is_open { return }
/// post the registers, the address and the CPU; ticket = ++posted
/// while answered != ticket { if the time is up { is_open = false; return } }
/// while released != ticket { if the time is up { return } }
/// ```
fn program(map: i32) -> Vec<u64> {
    // Opcodes, helpers and registers, as RFC 9669 and `linux/bpf.h` number them.
    let [load, store, store_number, load_wide, copy, set, add, subtract] =
        [0x79, 0x7b, 0x7a, 0x18, 0xbf, 0xb7, 0x07, 0x1f];
    let [if_same, if_not, if_below, may_go_on, call, exit] = [0x1d, 0x55, 0xa5, 0xe5, 0x85, 0x95];
    let [nanoseconds, this_cpu] = [5, 8];
    let [result, scratch, map_value, mailbox, ticket, began] = [0, 1, 2, 6, 7, 8];
    let op = |code: u8, target: u8, source: u8, offset: i16, number: i32| {
        pair(
            u32::from(offset as u16) << 16 | u32::from(source << 4 | target) << 8 | u32::from(code),
            number as u32,
        )
    };
    let at = |word: usize| 8 * word as i16;
    let leave = [op(set, result, 0, 0, 0), op(exit, 0, 0, 0, 0)];
    // When the word has the ticket, this skips so many of the instructions that follow it.
    let wait_for = |word, timeout: Duration, skipped: i16| {
        [
            op(may_go_on, 0, 0, 5, 0),
            op(load, scratch, mailbox, at(word), 0),
            op(if_same, scratch, ticket, 3 + skipped, 0),
            op(call, 0, 0, 0, nanoseconds),
            op(subtract, result, began, 0, 0),
            op(if_below, result, 0, -6, timeout.as_nanos() as i32),
        ]
    };
    let mut code = vec![op(load_wide, mailbox, map_value, 0, map), 0];
    code.extend([op(load, result, mailbox, at(IS_OPEN), 0), op(if_not, result, 0, 2, 0)]);
    code.extend(leave);
    // Until the first call, the scratch register has the program's argument.
    let source = |place| if place == STACK_PLACE { CONTEXT_STACK } else { place };
    for (from, to) in (0..REGISTER_WORDS)
        .map(|place| (source(place), REGISTERS + place))
        .chain([(CONTEXT_ADDRESS, ADDRESS)])
    {
        code.extend([op(load, result, scratch, at(from), 0), op(store, mailbox, result, at(to), 0)]);
    }
    code.extend([op(call, 0, 0, 0, this_cpu), op(store, mailbox, result, at(CPU), 0)]);
    code.extend([
        op(load, ticket, mailbox, at(POSTED), 0),
        op(add, ticket, 0, 0, 1),
        op(store, mailbox, ticket, at(POSTED), 0),
    ]);
    code.extend([op(call, 0, 0, 0, nanoseconds), op(copy, began, result, 0, 0)]);
    code.extend(wait_for(ANSWERED, ANSWER_TIMEOUT, 3));
    code.push(op(store_number, mailbox, 0, at(IS_OPEN), 0));
    code.extend(leave);
    code.extend(wait_for(RELEASED, SPIN_TIMEOUT, 0));
    code.extend(leave);
    code
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::buffer::PageBuffer;

    #[test]
    fn a_fault_that_nobody_takes_is_posted_goes_on_and_closes_the_mailbox() {
        let (mailbox, mut pages) = (Mailbox::new().unwrap(), PageBuffer::new(3 * 4096));
        let _event = mailbox.attach(0).unwrap();
        // The first round takes the faults of this code itself.
        for (offset, opens) in [(0, false), (4096 + 5, true), (8192, false)] {
            if std::hint::black_box(opens) {
                mailbox.set_open(true);
            }
            *std::hint::black_box(&mut pages[offset]) = 1;
            std::hint::black_box(&pages);
        }
        assert_eq!([mailbox.take(), mailbox.take()], [Some(1), None]);
        let registers = mailbox.registers(0, 0);
        assert_eq!(registers.address, pages.as_ptr().addr() as u64 + 4096 + 5);
        assert!(registers.general[4].abs_diff((&raw const pages).addr() as u64) < 4096);
    }
}
