//! Vector instructions, as far as they only move words about.

use iced_x86::{Mnemonic as M, OpKind, Register as Named};

use super::{Translation, lane};
use crate::step::{LANES, Operand, SCRATCH, ZERO};

impl Translation<'_> {
    /// Says whether it was one that we follow.
    pub(super) fn vector(&mut self) -> bool {
        let instruction = self.instruction;
        let count = instruction.op_count();
        let widest = (0..count).map(|index| instruction.op_register(index).size()).max().unwrap_or(0);
        let lanes = (widest / 8) as u8;
        if !(2..=LANES).contains(&lanes) || count < 2 || instruction.op_mask() != Named::None {
            return false;
        }
        let (left, right, zero) = (count - 2, count - 1, Operand::whole(ZERO));
        let is_loaded = instruction.op0_register().is_vector_register();
        match instruction.mnemonic() {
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
                for index in 0..lanes {
                    self.copy(self.lane_of(0, index), self.lane_of(1, index));
                    self.address.displacement = self.address.displacement.wrapping_add(8);
                }
            }
            M::Movq | M::Vmovq | M::Movd | M::Vmovd => {
                self.copy(self.operand(0), self.operand(1));
                if is_loaded {
                    self.copy(self.lane_of(0, 1), zero);
                }
            }
            M::Pxor | M::Vpxor | M::Xorps | M::Vxorps if self.operand(left) == self.operand(right) => {
                (0..lanes).for_each(|index| self.copy(self.lane_of(0, index), zero));
            }
            M::Punpcklqdq | M::Vpunpcklqdq | M::Movlhps | M::Movhps | M::Vmovhps
                if is_loaded && lanes == 2 =>
            {
                self.copy(Operand::whole(SCRATCH), self.operand(right));
                self.copy(self.operand(0), self.operand(left));
                self.copy(self.lane_of(0, 1), Operand::whole(SCRATCH));
            }
            _ => return false,
        }
        true
    }

    fn lane_of(&self, operand: u32, index: u8) -> Operand {
        match self.instruction.op_kind(operand) {
            OpKind::Register if self.instruction.op_register(operand).is_vector_register() => {
                lane(self.instruction.op_register(operand), index)
            }
            _ => self.operand(operand),
        }
    }
}
