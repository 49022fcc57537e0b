//! Tells our filter's traps from those of a filter that a program has added.
//!
//! A program can have no tracer but us, so its own `SECCOMP_RET_TRACE` must refuse the call with `ENOSYS` (seccomp(2)).
//! The kernel reports the data of the newest filter that traps, so any but our tag shows that. A program's filter can
//! return our tag too, so for that tag we run its filters ourselves.

use std::io;

use libc::*;
use linux_raw_sys::ptrace::AUDIT_ARCH_X86_64;
use sk_sys::ptrace::{Registers, Tracee};
use sk_sys::seccomp::Instruction;

use super::bpf::TAG;
use super::later;
use crate::procfs;
use crate::registers::arguments;

/// `struct seccomp_data`.
type Data = [u32; 16];

/// Whether the task has a seccomp filter besides ours and those that it inherited from the monitor.
pub fn has_own_filter(pid: i32) -> io::Result<bool> {
    Ok(procfs::later_filters(pid)? > later::required().len())
}

/// Whether a filter of the program's own has trapped the call at which the thread is stopped.
pub fn has_trapped(tracee: Tracee, entry: &Registers) -> io::Result<bool> {
    if tracee.event_message()? != u64::from(TAG) {
        return Ok(true);
    }
    Ok(actions(tracee, entry).any(|action| action == SECCOMP_RET_TRACE))
}

/// Whether the program's own filters, if it has any, let the thread make a call of ours.
pub fn allows(tracee: Tracee, call: &Registers) -> bool {
    let own = procfs::later_filters(tracee.0).map(|all| all.saturating_sub(later::required().len()));
    own.is_ok_and(|own| own == 0 || actions(tracee, call).eq(std::iter::repeat_n(SECCOMP_RET_ALLOW, own)))
}

/// What each of the program's own filters would do. The kernel shows none to a tracer that is itself under a filter.
fn actions(tracee: Tracee, call: &Registers) -> impl Iterator<Item = u32> {
    // Ours are the oldest, since a process is paged before it adds one.
    let filters = (1 + later::required().len()..).map_while(move |index| tracee.seccomp_filter(index).ok());
    let data = describe(call);
    filters.map(move |filter| run(&filter, &data) & SECCOMP_RET_ACTION_FULL)
}

fn describe(entry: &Registers) -> Data {
    let wide = [entry.rip].into_iter().chain(arguments(entry)).flat_map(|it| [it as u32, (it >> 32) as u32]);
    let mut words = [entry.orig_rax as u32, AUDIT_ARCH_X86_64].into_iter().chain(wide);
    std::array::from_fn(|_| words.next().expect("two words and seven pairs"))
}

/// Runs classic BPF that the kernel has accepted as a seccomp filter, so every jump and load is within bounds.
fn run(filter: &[Instruction], data: &Data) -> u32 {
    let (mut a, mut x, mut memory, mut next) = (0u32, 0u32, [0; BPF_MEMWORDS as usize], 0);
    loop {
        let Instruction { code, jt, jf, k } = filter[next];
        let (class, mode, operation) =
            (u32::from(code) & 0x07, u32::from(code) & 0xe0, u32::from(code) & 0xf0);
        let operand = if u32::from(code) & BPF_X != 0 { x } else { k };
        next += 1;
        match class {
            BPF_LD | BPF_LDX => {
                *(if class == BPF_LD { &mut a } else { &mut x }) = match mode {
                    BPF_ABS => data[k as usize / 4],
                    BPF_MEM => memory[k as usize],
                    BPF_LEN => size_of::<Data>() as u32,
                    _ => k,
                }
            }
            BPF_ST => memory[k as usize] = a,
            BPF_STX => memory[k as usize] = x,
            BPF_ALU if operation == BPF_DIV && operand == 0 => return 0,
            BPF_ALU => a = calculate(operation, a, operand),
            BPF_JMP if operation == BPF_JA => next += k as usize,
            BPF_JMP => next += usize::from(if compare(operation, a, operand) { jt } else { jf }),
            BPF_RET => return if u32::from(code) & BPF_A != 0 { a } else { k },
            _ if u32::from(code) == BPF_MISC | BPF_TAX => x = a,
            _ => a = x,
        }
    }
}

fn calculate(operation: u32, a: u32, operand: u32) -> u32 {
    match operation {
        BPF_ADD => a.wrapping_add(operand),
        BPF_SUB => a.wrapping_sub(operand),
        BPF_MUL => a.wrapping_mul(operand),
        BPF_DIV => a / operand,
        BPF_AND => a & operand,
        BPF_OR => a | operand,
        BPF_XOR => a ^ operand,
        BPF_LSH => a.wrapping_shl(operand),
        BPF_RSH => a.wrapping_shr(operand),
        _ => a.wrapping_neg(),
    }
}

fn compare(operation: u32, a: u32, operand: u32) -> bool {
    match operation {
        BPF_JEQ => a == operand,
        BPF_JGT => a > operand,
        BPF_JGE => a >= operand,
        _ => a & operand != 0,
    }
}
