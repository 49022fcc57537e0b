//! The few simple steps into which instructions are translated.

use crate::arithmetic::{Condition, Function};
use crate::predictor::Predictor;

/// The 16 general registers in the processor's own order, then the ones below, then the vector registers' lanes.
pub type Register = u8;

pub const RAX: Register = 0;
pub const RCX: Register = 1;
pub const RDX: Register = 2;
pub const RSP: Register = 4;
pub const RBP: Register = 5;
pub const RSI: Register = 6;
pub const RDI: Register = 7;
/// Always 0.
pub const ZERO: Register = 16;
/// Never known. To copy from it is to forget.
pub const UNKNOWN: Register = 17;
/// These two hold what one step of an instruction leaves for the next.
pub const SCRATCH: Register = 18;
pub const SECOND_SCRATCH: Register = 19;
/// Compilers move pointers through vector registers, so this many 8-byte lanes of each are followed.
pub const LANES: u8 = 4;
pub const FIRST_LANE: Register = 32;

/// An address with no code, and so the target of a jump that we cannot follow.
pub const NOWHERE: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Register(Register),
    /// The step's `constant`.
    Constant,
    /// At the step's `address`.
    Memory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operand {
    pub place: Place,
    pub bytes: u8,
}

impl Operand {
    pub const fn register(register: Register, bytes: u8) -> Self {
        Self { place: Place::Register(register), bytes }
    }

    pub const fn whole(register: Register) -> Self {
        Self::register(register, 8)
    }

    pub const fn memory(bytes: u8) -> Self {
        Self { place: Place::Memory, bytes }
    }

    pub const fn constant(bytes: u8) -> Self {
        Self { place: Place::Constant, bytes }
    }
}

/// `base + index * scale + displacement`.
#[derive(Clone, Copy, Debug)]
pub struct Address {
    pub base: Register,
    pub index: Register,
    pub scale: u8,
    pub displacement: u64,
}

impl Address {
    pub const fn at(base: Register) -> Self {
        Self { base, index: ZERO, scale: 1, displacement: 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// `to = left`, extended with zeros.
    Move,
    /// Three common moves of whole words, which are worth running without asking where their operands are.
    Copy {
        to: Register,
        from: Register,
    },
    Load(Register),
    Store(Register),
    /// `to = left`, extended with its sign.
    MoveSigned,
    /// `to = address`.
    LoadAddress,
    /// `to = left + right`, with flags.
    Add,
    /// `to = left - right`, with flags.
    Subtract,
    /// `to = function(left, right)`, with flags from the result alone.
    Logic(Function),
    /// The same, leaving the flags as they are.
    Compute(Function),
    /// `to = if condition { right } else { left }`.
    Select(Condition),
    /// Uses the memory at `address`, whose contents do not matter.
    Touch,
    ForgetFlags,
    /// Jumps to `constant` if the condition holds.
    Branch(Condition),
    /// Jumps to `left`, or if that is unknown, to where it last went. That is kept in `constant`.
    JumpIndirectly,
    /// Jumps to `constant`.
    Jump,
    /// A system call or a trap, beyond which we cannot see.
    Stop,
}

/// One action and its operands. Those in memory share one address, and the constant ones one constant.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub action: Action,
    pub to: Operand,
    pub left: Operand,
    pub right: Operand,
    pub predictor: Predictor,
    /// The index of the step that it last jumped to, or 0. In a slice, which is one straight line, it is 1 for
    /// a branch that is expected to be taken.
    pub link: u32,
    pub address: Address,
    pub constant: u64,
}

impl Action {
    pub fn sets_flags(self) -> bool {
        matches!(self, Self::Add | Self::Subtract | Self::Logic(_) | Self::ForgetFlags)
    }
}

impl Step {
    /// The same step, in its quickest form.
    pub fn quickened(self) -> Self {
        let action = match (self.to.place, self.left.place) {
            _ if self.action != Action::Move || self.to.bytes != 8 || self.left.bytes != 8 => self.action,
            (Place::Register(to), Place::Register(from)) => Action::Copy { to, from },
            (Place::Register(to), Place::Memory) => Action::Load(to),
            (Place::Memory, Place::Register(from)) => Action::Store(from),
            _ => self.action,
        };
        Self { action, ..self }
    }

    pub fn uses_address(&self) -> bool {
        matches!(self.action, Action::Touch | Action::LoadAddress)
            || [self.to.place, self.left.place, self.right.place].contains(&Place::Memory)
    }
}
