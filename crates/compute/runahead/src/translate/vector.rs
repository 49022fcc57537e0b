//! Vector instructions, as far as they move words about, hash keys, or search a hash table's tags.

use iced_x86::{Mnemonic as M, OpKind, Register as Named};

use super::{Translation, lane};
use crate::arithmetic::Function;
use crate::step::Action::Compute;
use crate::step::{LANES, Operand, SCRATCH, SECOND_SCRATCH, ZERO};

const ZEROS: Operand = Operand::whole(ZERO);
const SPARE: Operand = Operand::whole(SCRATCH);

#[derive(Clone, Copy)]
struct Shape {
    /// How many 8-byte lanes the widest operand has.
    lanes: u8,
    /// Which operands are the sources. With only two operands, the first is the result too.
    left: u32,
    right: u32,
}

/// Each function here that returns a `bool` says whether the instruction was one that it follows.
impl Translation<'_> {
    pub(super) fn vector(&mut self) -> bool {
        self.shape().is_some_and(|shape| {
            self.word_movement(shape)
                || self.byte_movement(shape)
                || self.aes_round(shape)
                || self.lane_by_lane(shape)
        })
    }

    /// `None` if it is no vector instruction, is wider than we follow, or uses a mask register.
    fn shape(&self) -> Option<Shape> {
        let instruction = self.instruction;
        let has_immediate = instruction.op_kinds().any(|kind| kind == OpKind::Immediate8);
        let count = instruction.op_count() - u32::from(has_immediate);
        let widest = (0..count).map(|index| instruction.op_register(index).size()).max().unwrap_or(0);
        let lanes = (widest / 8) as u8;
        let is_masked = instruction.op_mask() != Named::None || instruction.op0_register().is_k();
        if !(2..=LANES).contains(&lanes) || count < 2 || is_masked {
            return None;
        }
        Some(Shape { lanes, left: count - 2, right: count - 1 })
    }

    fn word_movement(&mut self, Shape { lanes, left, right }: Shape) -> bool {
        let is_to_vector = self.instruction.op0_register().is_vector_register();
        match self.instruction.mnemonic() {
            M::Movups
            | M::Movaps
            | M::Movdqu
            | M::Movdqa
            | M::Vmovups
            | M::Vmovaps
            | M::Vmovdqu
            | M::Vmovdqa
            | M::Vmovdqu64
            | M::Vmovdqa64 => {
                self.each_lane(lanes, |this, at| this.copy(this.lane_of(0, at), this.lane_of(1, at)))
            }
            M::Movq | M::Vmovq | M::Movd | M::Vmovd => {
                self.copy(self.operand(0), self.operand(1));
                if is_to_vector {
                    self.copy(self.lane_of(0, 1), ZEROS);
                }
            }
            M::Punpcklqdq | M::Vpunpcklqdq | M::Movlhps | M::Movhps | M::Vmovhps
                if is_to_vector && lanes == 2 =>
            {
                self.join(left, right);
            }
            M::Pinsrq | M::Vpinsrq if self.constant == 1 => self.join(left, right),
            M::Pextrq | M::Vpextrq => self.copy(self.operand(0), self.lane_of(1, self.constant as u8 & 1)),
            _ => return false,
        }
        true
    }

    /// How a hash table spreads a tag over a vector, and gathers which bytes matched.
    fn byte_movement(&mut self, Shape { lanes, left, right }: Shape) -> bool {
        let instruction = self.instruction;
        match instruction.mnemonic() {
            M::Pmovmskb | M::Vpmovmskb => {
                self.copy(SPARE, ZEROS);
                (0..lanes).rev().for_each(|at| {
                    self.emit(Compute(Function::AppendSigns), SPARE, SPARE, self.lane_of(1, at))
                });
                self.copy(self.operand(0), SPARE);
            }
            M::Vpbroadcastb => {
                self.shuffle(SPARE, [self.operand(1), ZEROS], [0; 8]);
                (0..lanes).for_each(|at| self.copy(self.lane_of(0, at), SPARE));
            }
            M::Punpcklbw | M::Vpunpcklbw if lanes == 2 => {
                let sources = [self.operand(left), self.operand(right)];
                self.shuffle_both(sources, [[0, 8, 1, 9, 2, 10, 3, 11], [4, 12, 5, 13, 6, 14, 7, 15]]);
            }
            M::Pshuflw | M::Vpshuflw if lanes == 2 && instruction.op1_kind() == OpKind::Register => {
                let (order, sources) = (self.constant as u8, [self.lane_of(1, 0), self.lane_of(1, 1)]);
                self.shuffle_both(sources, [chosen(order, 2), [8, 9, 10, 11, 12, 13, 14, 15]]);
            }
            M::Pshufd | M::Vpshufd if lanes == 2 && instruction.op1_kind() == OpKind::Register => {
                let (order, sources) = (self.constant as u8, [self.lane_of(1, 0), self.lane_of(1, 1)]);
                self.shuffle_both(sources, [chosen(order, 4), chosen(order >> 4, 4)]);
            }
            _ => return false,
        }
        true
    }

    /// Go's maps hash their keys with this.
    fn aes_round(&mut self, Shape { lanes, left: state, right: key }: Shape) -> bool {
        if !matches!(self.instruction.mnemonic(), M::Aesenc | M::Vaesenc) || lanes != 2 {
            return false;
        }
        let (low, high) = (self.lane_of(state, 0), self.lane_of(state, 1));
        let mixed = [SPARE, Operand::whole(SECOND_SCRATCH)];
        self.emit(Compute(Function::AesRound), mixed[0], low, high);
        self.emit(Compute(Function::AesRound), mixed[1], high, low);
        self.each_lane(2, |this, at| {
            let (to, key) = (this.lane_of(0, at), this.lane_of(key, at));
            this.emit(Compute(Function::Xor), to, mixed[usize::from(at)], key);
        });
        true
    }

    fn lane_by_lane(&mut self, Shape { lanes, left, right }: Shape) -> bool {
        let Some(function) = function_of_lanes(self.instruction.mnemonic()) else { return false };
        // Such as `pxor xmm0, xmm0`, whose result is known even if the register is not.
        let gives_constant =
            self.operand(left) == self.operand(right) && !matches!(function, Function::And | Function::Or);
        self.each_lane(lanes, |this, at| {
            let [left, right] =
                [left, right].map(|index| if gives_constant { ZEROS } else { this.lane_of(index, at) });
            this.emit(Compute(function), this.lane_of(0, at), left, right);
        });
        true
    }

    /// Moves the address on with the lanes, for an operand in memory.
    fn each_lane(&mut self, lanes: u8, translate: impl Fn(&mut Self, u8)) {
        for at in 0..lanes {
            translate(self, at);
            self.address.displacement = self.address.displacement.wrapping_add(8);
        }
    }

    /// The result is the first word of operand `low`, and then that of `high`.
    fn join(&mut self, low: u32, high: u32) {
        self.copy(SPARE, self.operand(high));
        self.copy(self.operand(0), self.operand(low));
        self.copy(self.lane_of(0, 1), SPARE);
    }

    /// Each of `bytes` is a place in the two sources, laid end to end.
    fn shuffle(&mut self, to: Operand, [low, high]: [Operand; 2], bytes: [u8; 8]) {
        // A source that is not used must not make the result unknown.
        let low = if bytes.iter().any(|&byte| byte < 8) { low } else { ZEROS };
        let high = if bytes.iter().any(|&byte| byte >= 8) { high } else { ZEROS };
        self.constant = u64::from_le_bytes(bytes);
        self.emit(Compute(Function::Shuffle), to, low, high);
    }

    fn shuffle_both(&mut self, sources: [Operand; 2], [low, high]: [[u8; 8]; 2]) {
        self.shuffle(SPARE, sources, low);
        self.shuffle(self.lane_of(0, 1), sources, high);
        self.copy(self.lane_of(0, 0), SPARE);
    }

    fn lane_of(&self, operand: u32, at: u8) -> Operand {
        match self.instruction.op_register(operand) {
            register if register.is_vector_register() => lane(register, at),
            _ => self.operand(operand),
        }
    }
}

/// The bytes of a word whose elements of `size` bytes are each chosen by two bits of `order`.
fn chosen(order: u8, size: u8) -> [u8; 8] {
    std::array::from_fn(|byte| (order >> (2 * (byte as u8 / size)) & 3) * size + byte as u8 % size)
}

fn function_of_lanes(mnemonic: M) -> Option<Function> {
    Some(match mnemonic {
        M::Pxor | M::Vpxor | M::Xorps | M::Vxorps => Function::Xor,
        M::Pand | M::Vpand => Function::And,
        M::Pandn | M::Vpandn => Function::AndNot,
        M::Por | M::Vpor => Function::Or,
        // Wider ones are nearly always there to make all ones.
        M::Pcmpeqb | M::Vpcmpeqb | M::Pcmpeqd | M::Vpcmpeqd => Function::EqualBytes,
        _ => return None,
    })
}
