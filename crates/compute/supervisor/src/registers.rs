//! Reads and changes a system call through a stopped thread's registers. See syscall(2).

use sk_sys::ptrace::Registers;

pub const SYSCALL_INSTRUCTION: [u8; 2] = [0x0f, 0x05];
/// A function may keep data in so many bytes below its stack pointer.
pub const RED_ZONE: u64 = 128;

pub fn arguments(registers: &Registers) -> [u64; 6] {
    [registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9]
}

/// `registers`, changed to ask for another call. Arguments that are not given stay.
pub fn replaced(registers: &Registers, number: i64, given: &[u64]) -> Registers {
    let mut all = arguments(registers);
    all[..given.len()].copy_from_slice(given);
    let [rdi, rsi, rdx, r10, r8, r9] = all;
    Registers { orig_rax: number as u64, rdi, rsi, rdx, r10, r8, r9, ..*registers }
}

/// `registers`, changed so that the trapped call is skipped and gives `result`.
pub fn answered(registers: &Registers, result: i64) -> Registers {
    Registers { orig_rax: u64::MAX, rax: result as u64, ..*registers }
}

/// `entry`, changed so that the trapped call is skipped, and made again once the thread has taken its signals.
pub fn postponed(entry: &Registers) -> Registers {
    Registers { rip: call_site(entry), ..answered(entry, entry.orig_rax as i64) }
}

/// The result of a call that fails with `errno`.
pub const fn failure(errno: i32) -> i64 {
    -(errno as i64)
}

/// Where the `syscall` instruction is, for a thread that is stopped in a call. From there it makes another.
pub fn call_site(registers: &Registers) -> u64 {
    registers.rip - SYSCALL_INSTRUCTION.len() as u64
}
