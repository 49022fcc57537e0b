//! Compiles rules about system calls to classic BPF.

use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_RET, BPF_W};
use linux_raw_sys::general::__X32_SYSCALL_BIT;
use linux_raw_sys::ptrace::AUDIT_ARCH_X86_64;
use sk_sys::seccomp::Instruction;

/// The data that our traps carry. Any value would do that programs' own filters rarely use.
pub const TAG: u16 = 0xb75c;

/// A 32-bit field of `struct seccomp_data`, by its offset.
#[derive(Clone, Copy)]
pub struct Word(u32);

const NUMBER: Word = Word(0);
const ARCHITECTURE: Word = Word(4);
pub const CALLER_LOW: Word = Word(8);
pub const CALLER_HIGH: Word = Word(12);

/// The low half of an argument, which is all of an `int`.
pub const fn argument(index: u32) -> Word {
    Word(16 + 8 * index)
}

pub const fn argument_high(index: u32) -> Word {
    Word(20 + 8 * index)
}

#[derive(Clone, Copy)]
pub struct Test {
    word: Word,
    comparison: u32,
    operand: u32,
    holds: bool,
}

impl Word {
    pub fn is(self, value: i32) -> Test {
        Test { word: self, comparison: BPF_JEQ, operand: value as u32, holds: true }
    }

    /// Compares without sign.
    pub fn is_at_least(self, value: u32) -> Test {
        Test { word: self, comparison: BPF_JGE, operand: value, holds: true }
    }

    pub fn has_any(self, bits: i32) -> Test {
        Test { word: self, comparison: BPF_JSET, operand: bits as u32, holds: true }
    }
}

impl std::ops::Not for Test {
    type Output = Self;

    fn not(self) -> Self {
        Self { holds: !self.holds, ..self }
    }
}

#[derive(Clone, Copy)]
pub enum Verdict {
    Allow,
    Trap,
    /// Wait at the notification descriptor.
    Notify,
    Refuse(i32),
}

/// Gives its verdict if all of its tests hold.
pub type Clause = (Vec<Test>, Verdict);

/// For each call, clauses that are tried in order. What none of them decides gets the verdict `otherwise`.
///
/// The kernel notices which calls have no clauses, and never runs the filter for those.
pub fn compile(rules: &[(i64, Vec<Clause>)], otherwise: Verdict) -> Vec<Instruction> {
    let mut program = Vec::new();
    // Other calling conventions number their calls differently.
    program.extend(clause(&[!ARCHITECTURE.is(AUDIT_ARCH_X86_64 as i32)], Verdict::Refuse(libc::ENOSYS)));
    program.extend(clause(&[NUMBER.is_at_least(__X32_SYSCALL_BIT)], Verdict::Refuse(libc::ENOSYS)));
    for (number, clauses) in rules {
        let mut body: Vec<_> = clauses.iter().flat_map(|(tests, verdict)| clause(tests, *verdict)).collect();
        if clauses.last().is_none_or(|(tests, _)| !tests.is_empty()) {
            body.push(finish(otherwise));
        }
        program.push(skip_unless(NUMBER.is(*number as i32), body.len()));
        program.extend(body);
    }
    program.push(finish(otherwise));
    program
}

fn clause(tests: &[Test], verdict: Verdict) -> Vec<Instruction> {
    let mut code = Vec::new();
    for (index, test) in tests.iter().enumerate() {
        code.push(instruction(BPF_LD | BPF_W | BPF_ABS, test.word.0));
        code.push(skip_unless(*test, 2 * (tests.len() - index) - 1));
    }
    code.push(finish(verdict));
    code
}

/// Applies `test` to the word that was last loaded.
fn skip_unless(test: Test, distance: usize) -> Instruction {
    let distance = u8::try_from(distance).expect("a call's clauses fit one jump");
    let (jt, jf) = if test.holds { (0, distance) } else { (distance, 0) };
    Instruction { jt, jf, ..instruction(BPF_JMP | test.comparison | BPF_K, test.operand) }
}

fn finish(verdict: Verdict) -> Instruction {
    let action = match verdict {
        Verdict::Allow => libc::SECCOMP_RET_ALLOW,
        Verdict::Trap => libc::SECCOMP_RET_TRACE | u32::from(TAG),
        Verdict::Notify => libc::SECCOMP_RET_USER_NOTIF,
        Verdict::Refuse(errno) => libc::SECCOMP_RET_ERRNO | errno as u32,
    };
    instruction(BPF_RET | BPF_K, action)
}

fn instruction(code: u32, k: u32) -> Instruction {
    Instruction { code: code as u16, jt: 0, jf: 0, k }
}
