//! Instructions on the general registers.

use iced_x86::{ConditionCode, Mnemonic as M, OpKind, Register as Named};

use super::{NOTHING, Translation};
use crate::arithmetic::{Condition, Function};
use crate::step::Action::{self, Add, Compute, LoadAddress, Logic, MoveSigned, Select, Subtract};
use crate::step::{Address, Operand, Place, RAX, RBP, RCX, RDI, RDX, RSI, RSP, SCRATCH, ZERO};

/// Where the stack protector keeps its canary, in the thread's local storage.
const CANARY_OFFSET: u64 = 0x28;

impl Translation<'_> {
    /// Says whether it was one that we follow.
    pub(super) fn integer(&mut self) -> bool {
        let instruction = self.instruction;
        let count = instruction.op_count();
        let is_high_byte =
            |index| matches!(instruction.op_register(index), Named::AH | Named::BH | Named::CH | Named::DH);
        if instruction.mnemonic() == M::Movzx && is_high_byte(1) {
            let (scratch, word) = (Operand::whole(SCRATCH), Operand { bytes: 2, ..self.operand(1) });
            self.with_constant(Compute(Function::ShiftRight), scratch, word, 8);
            self.copy(self.operand(0), scratch);
            return true;
        }
        if (0..count).any(is_high_byte) {
            return false;
        }
        if instruction.is_string_instruction() {
            return self.string();
        }
        let (first, second) = (self.operand(0), self.operand(1));
        // With three operands the first is only written.
        let (left, right) = if count == 3 { (second, self.operand(2)) } else { (first, second) };
        let right = if right.place == Place::Constant { Operand::constant(left.bytes) } else { right };
        let [zero, scratch, rax, rdx] =
            [ZERO, SCRATCH, RAX, RDX].map(|number| Operand::register(number, first.bytes));
        let is_canary =
            instruction.segment_prefix() == Named::FS && self.address.displacement == CANARY_OFFSET;
        match instruction.mnemonic() {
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
            M::Sub | M::Xor | M::Cmp if is_canary => self.emit(Subtract, NOTHING, zero, zero),
            M::Sub | M::Xor if first == second => self.emit(Subtract, first, zero, zero),
            M::Cmp => self.emit(Subtract, NOTHING, left, right),
            M::Test => self.emit(Logic(Function::And), NOTHING, left, right),
            M::Neg => self.emit(Subtract, first, zero, first),
            M::Inc => self.with_constant(Add, first, first, 1),
            M::Dec => self.with_constant(Subtract, first, first, 1),
            M::Not => self.with_constant(Compute(Function::Xor), first, first, u64::MAX),
            M::Crc32 => {
                self.constant = second.bytes.into();
                self.emit(Compute(Function::Crc32), first, first, second);
            }
            M::Bswap => self.emit(Compute(Function::SwapBytes), first, zero, first),
            M::Adc | M::Sbb => {
                let action = if instruction.mnemonic() == M::Adc { Add } else { Subtract };
                let (left, right) = if first == second { (zero, zero) } else { (left, right) };
                let constant = self.constant;
                self.with_constant(Select(Condition::CARRY), scratch, zero, 1);
                self.constant = constant;
                self.emit(Add, scratch, scratch, right);
                self.emit(action, first, left, scratch);
            }
            M::Bt if first.place != Place::Memory => {
                self.emit(Compute(Function::ShiftRight), scratch, left, right);
                self.with_constant(Compute(Function::And), scratch, scratch, 1);
                self.emit(Subtract, NOTHING, zero, scratch);
            }
            M::Xchg | M::Xadd => {
                self.copy(scratch, first);
                self.emit(
                    if instruction.mnemonic() == M::Xadd { Add } else { Action::Move },
                    first,
                    second,
                    first,
                );
                self.copy(second, scratch);
            }
            // Nobody competes with a scout.
            M::Cmpxchg => {
                self.copy(first, second);
                self.emit(Subtract, NOTHING, zero, zero);
            }
            M::Mul | M::Imul | M::Div | M::Idiv if count == 1 => {
                let (low, high) = match instruction.mnemonic() {
                    _ if first.bytes == 1 => return false,
                    M::Mul => (Function::Multiply, Function::MultiplyHigh),
                    M::Imul => (Function::Multiply, Function::MultiplyHighSigned),
                    _ => (Function::Divide, Function::Remainder),
                };
                self.pair([(rax, low), (rdx, high)], rax, first);
            }
            M::Mulx => self.pair([(second, Function::Multiply), (first, Function::MultiplyHigh)], rdx, right),
            M::Bsf | M::Bsr => {
                let function = if instruction.mnemonic() == M::Bsf {
                    Function::TrailingZeros
                } else {
                    Function::HighestBit
                };
                self.emit(Subtract, scratch, second, zero);
                self.emit(Compute(function), first, zero, scratch);
            }
            _ if instruction.condition_code() != ConditionCode::None => {
                let select = Select(Condition::of(instruction.condition_code()));
                if count == 1 {
                    self.with_constant(select, first, zero, 1)
                } else {
                    self.emit(select, first, left, right)
                }
            }
            mnemonic => match (binary(mnemonic), unary(mnemonic)) {
                (Some(action), _) => self.emit(action, first, left, right),
                (_, Some(action)) => self.emit(action, first, zero, second),
                _ => return false,
            },
        }
        true
    }

    fn with_constant(&mut self, action: Action, to: Operand, left: Operand, constant: u64) {
        self.constant = constant;
        self.emit(action, to, left, Operand::constant(left.bytes));
    }

    fn spread_sign(&mut self, bytes: u8) {
        let (to, from) = (Operand::register(RDX, bytes), Operand::register(RAX, bytes));
        self.with_constant(Compute(Function::ShiftRightSigned), to, from, 63);
    }

    /// Two results of the same operands, either of which may overwrite one.
    fn pair(&mut self, [first, second]: [(Operand, Function); 2], left: Operand, right: Operand) {
        let scratch = Operand::register(SCRATCH, left.bytes);
        self.emit(Compute(second.1), scratch, left, right);
        self.emit(Compute(first.1), first.0, left, right);
        self.copy(second.0, scratch);
    }

    /// A long copy or fill is a stream, which needs no scout. We only step over it.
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
