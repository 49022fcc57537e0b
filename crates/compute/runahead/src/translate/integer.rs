//! Instructions on the general registers.

use iced_x86::{ConditionCode, Mnemonic as M, OpKind, Register as Named};

use super::{NOTHING, Translation};
use crate::arithmetic::{Condition, Function};
use crate::step::Action::{self, Add, Compute, LoadAddress, Logic, MoveSigned, Select, Subtract};
use crate::step::{Address, Operand, Place, RAX, RBP, RCX, RDI, RDX, RSI, RSP, SCRATCH, ZERO};

/// Where the stack protector keeps its canary, in the thread's local storage.
const CANARY_OFFSET: u64 = 0x28;

/// An instruction's operands, and two registers of the same width as its first.
#[derive(Clone, Copy)]
struct Operands {
    count: u32,
    first: Operand,
    second: Operand,
    /// What the result is computed from. With three operands, the first is only written.
    left: Operand,
    right: Operand,
    zero: Operand,
    scratch: Operand,
}

/// Each function here that returns a `bool` says whether the instruction was one that it follows.
impl Translation<'_> {
    pub(super) fn integer(&mut self) -> bool {
        if (0..self.instruction.op_count()).any(|index| self.is_high_byte(index)) {
            return self.high_byte();
        }
        if self.instruction.is_string_instruction() {
            return self.string();
        }
        let operands = self.operands();
        self.movement(operands)
            || self.sum(operands)
            || self.product(operands)
            || self.bits(operands)
            || self.conditional(operands)
            || self.single_step(operands)
    }

    fn operands(&self) -> Operands {
        let (count, first, second) = (self.instruction.op_count(), self.operand(0), self.operand(1));
        let (left, right) = if count == 3 { (second, self.operand(2)) } else { (first, second) };
        let right = if right.place == Place::Constant { Operand::constant(left.bytes) } else { right };
        let [zero, scratch] = [ZERO, SCRATCH].map(|number| Operand::register(number, first.bytes));
        Operands { count, first, second, left, right, zero, scratch }
    }

    fn is_high_byte(&self, operand: u32) -> bool {
        matches!(self.instruction.op_register(operand), Named::AH | Named::BH | Named::CH | Named::DH)
    }

    /// Our registers have no name for their second byte, so we follow only the usual way to read it.
    fn high_byte(&mut self) -> bool {
        if self.instruction.mnemonic() != M::Movzx || !self.is_high_byte(1) {
            return false;
        }
        let (scratch, word) = (Operand::whole(SCRATCH), Operand { bytes: 2, ..self.operand(1) });
        self.emit_with_constant(Compute(Function::ShiftRight), scratch, word, 8);
        self.copy(self.operand(0), scratch);
        true
    }

    fn movement(&mut self, Operands { first, second, zero, scratch, .. }: Operands) -> bool {
        match self.instruction.mnemonic() {
            M::Nop | M::Endbr64 | M::Pause | M::Vzeroupper => {}
            M::Mov | M::Movzx | M::Movnti => self.copy(first, second),
            M::Movsx | M::Movsxd => self.emit(MoveSigned, first, second, NOTHING),
            M::Cdqe => self.emit(MoveSigned, Operand::whole(RAX), Operand::register(RAX, 4), NOTHING),
            M::Cdq => self.spread_sign(4),
            M::Cqo => self.spread_sign(8),
            M::Lea => self.emit(LoadAddress, first, NOTHING, NOTHING),
            M::Push => self.push(first),
            M::Pop => self.pop(first),
            M::Leave => {
                self.copy(Operand::whole(RSP), Operand::whole(RBP));
                self.pop(Operand::whole(RBP));
            }
            mnemonic @ (M::Xchg | M::Xadd) => {
                self.copy(scratch, first);
                self.emit(if mnemonic == M::Xadd { Add } else { Action::Move }, first, second, first);
                self.copy(second, scratch);
            }
            // Nobody competes with an interpreter, so the exchange succeeds.
            M::Cmpxchg => {
                self.copy(first, second);
                self.emit(Subtract, NOTHING, zero, zero);
            }
            _ => return false,
        }
        true
    }

    /// Additions, subtractions and comparisons.
    fn sum(&mut self, Operands { first, second, left, right, zero, scratch, .. }: Operands) -> bool {
        let is_canary =
            self.instruction.segment_prefix() == Named::FS && self.address.displacement == CANARY_OFFSET;
        match self.instruction.mnemonic() {
            // We cannot read the canary, but we know that the check passes.
            M::Sub | M::Xor | M::Cmp if is_canary => self.emit(Subtract, NOTHING, zero, zero),
            // This gives zero even if the register is unknown.
            M::Sub | M::Xor if first == second => self.emit(Subtract, first, zero, zero),
            M::Cmp => self.emit(Subtract, NOTHING, left, right),
            M::Neg => self.emit(Subtract, first, zero, first),
            M::Inc => self.emit_with_constant(Add, first, first, 1),
            M::Dec => self.emit_with_constant(Subtract, first, first, 1),
            mnemonic @ (M::Adc | M::Sbb) => {
                let action = if mnemonic == M::Adc { Add } else { Subtract };
                let (left, right) = if first == second { (zero, zero) } else { (left, right) };
                let constant = self.constant;
                self.emit_with_constant(Select(Condition::CARRY), scratch, zero, 1);
                self.constant = constant;
                self.emit(Add, scratch, scratch, right);
                self.emit(action, first, left, scratch);
            }
            _ => return false,
        }
        true
    }

    /// Multiplications and divisions that have two results.
    fn product(&mut self, Operands { count, first, second, right, .. }: Operands) -> bool {
        let [rax, rdx] = [RAX, RDX].map(|number| Operand::register(number, first.bytes));
        let (in_rax, in_rdx) = match self.instruction.mnemonic() {
            M::Mulx => {
                self.pair([(second, Function::Multiply), (first, Function::MultiplyHigh)], rdx, right);
                return true;
            }
            _ if count != 1 || first.bytes == 1 => return false,
            M::Mul => (Function::Multiply, Function::MultiplyHigh),
            M::Imul => (Function::Multiply, Function::MultiplyHighSigned),
            M::Div | M::Idiv => (Function::Divide, Function::Remainder),
            _ => return false,
        };
        self.pair([(rax, in_rax), (rdx, in_rdx)], rax, first);
        true
    }

    fn bits(&mut self, Operands { first, second, left, right, zero, scratch, .. }: Operands) -> bool {
        match self.instruction.mnemonic() {
            M::Test => self.emit(Logic(Function::And), NOTHING, left, right),
            M::Not => self.emit_with_constant(Compute(Function::Xor), first, first, u64::MAX),
            M::Crc32 => {
                self.constant = second.bytes.into();
                self.emit(Compute(Function::Crc32), first, first, second);
            }
            M::Bswap => self.emit(Compute(Function::SwapBytes), first, zero, first),
            M::Bt if first.place != Place::Memory => {
                self.emit(Compute(Function::ShiftRight), scratch, left, right);
                self.emit_with_constant(Compute(Function::And), scratch, scratch, 1);
                // This borrows if the bit is set, which puts it in the carry flag.
                self.emit(Subtract, NOTHING, zero, scratch);
            }
            mnemonic @ (M::Bsf | M::Bsr) => {
                let function =
                    if mnemonic == M::Bsf { Function::TrailingZeros } else { Function::HighestBit };
                self.emit(Subtract, scratch, second, zero);
                self.emit(Compute(function), first, zero, scratch);
            }
            _ => return false,
        }
        true
    }

    /// `setcc`, which has one operand, and `cmovcc`.
    fn conditional(&mut self, Operands { count, first, left, right, zero, .. }: Operands) -> bool {
        match self.instruction.condition_code() {
            ConditionCode::None => return false,
            code if count == 1 => self.emit_with_constant(Select(Condition::of(code)), first, zero, 1),
            code => self.emit(Select(Condition::of(code)), first, left, right),
        }
        true
    }

    /// The instructions that are just one action on their operands.
    fn single_step(&mut self, Operands { count, first, second, left, right, zero, .. }: Operands) -> bool {
        let mnemonic = self.instruction.mnemonic();
        match (binary(mnemonic), unary(mnemonic)) {
            // Its high result would go to `ah`.
            _ if mnemonic == M::Imul && count == 1 => return false,
            (Some(action), _) => self.emit(action, first, left, right),
            (_, Some(action)) => self.emit(action, first, zero, second),
            _ => return false,
        }
        true
    }

    /// Fills `rdx` with the sign of `rax`.
    fn spread_sign(&mut self, bytes: u8) {
        let (to, from) = (Operand::register(RDX, bytes), Operand::register(RAX, bytes));
        self.emit_with_constant(Compute(Function::ShiftRightSigned), to, from, 63);
    }

    /// Two results of the same operands, either of which may overwrite one.
    fn pair(&mut self, [first, second]: [(Operand, Function); 2], left: Operand, right: Operand) {
        let scratch = Operand::register(SCRATCH, left.bytes);
        self.emit(Compute(second.1), scratch, left, right);
        self.emit(Compute(first.1), first.0, left, right);
        self.copy(second.0, scratch);
    }

    /// A long copy or fill is a stream, which needs no interpreter. We only step over it.
    fn string(&mut self) -> bool {
        let instruction = self.instruction;
        if !instruction.has_rep_prefix() || instruction.op0_kind() != OpKind::MemoryESRDI {
            return false;
        }
        let is_copy = instruction.op1_kind() == OpKind::MemorySegRSI;
        for base in [RDI, RSI].into_iter().take(1 + usize::from(is_copy)) {
            self.address = Address::at(base);
            self.emit(Action::Touch, NOTHING, NOTHING, NOTHING);
            self.address =
                Address { index: RCX, scale: instruction.memory_size().size() as u8, ..self.address };
            self.emit(LoadAddress, Operand::whole(base), NOTHING, NOTHING);
        }
        self.copy(Operand::whole(RCX), Operand::whole(ZERO));
        true
    }
}

fn binary(mnemonic: M) -> Option<Action> {
    Some(match mnemonic {
        M::Add => Add,
        M::Sub => Subtract,
        M::And => Logic(Function::And),
        M::Andn => Logic(Function::AndNot),
        M::Or => Logic(Function::Or),
        M::Xor => Logic(Function::Xor),
        M::Shl | M::Sal => Logic(Function::ShiftLeft),
        M::Shr => Logic(Function::ShiftRight),
        M::Sar => Logic(Function::ShiftRightSigned),
        M::Imul => Logic(Function::Multiply),
        M::Bzhi => Logic(Function::KeepLowBits),
        M::Shlx => Compute(Function::ShiftLeft),
        M::Shrx => Compute(Function::ShiftRight),
        M::Sarx => Compute(Function::ShiftRightSigned),
        M::Rol => Compute(Function::RotateLeft),
        M::Ror | M::Rorx => Compute(Function::RotateRight),
        _ => return None,
    })
}

fn unary(mnemonic: M) -> Option<Action> {
    Some(match mnemonic {
        M::Tzcnt => Logic(Function::TrailingZeros),
        M::Lzcnt => Logic(Function::LeadingZeros),
        M::Popcnt => Logic(Function::CountOnes),
        M::Blsr => Logic(Function::ClearLowestBit),
        M::Movbe => Compute(Function::SwapBytes),
        _ => return None,
    })
}
