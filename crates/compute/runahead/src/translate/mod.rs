//! Turns an instruction into steps. Whatever we do not follow makes its results unknown.

mod integer;
mod vector;

use iced_x86::{
    FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind, Register as Named,
};

use crate::Blame;
use crate::arithmetic::Condition;
use crate::predictor::{EVEN_ODDS, Predictor};
use crate::step::{
    Action, Address, FIRST_LANE, LANES, NOWHERE, Operand, Place, RSP, Register, SCRATCH, Step, UNKNOWN, ZERO,
};

/// As a result it is dropped, and as an operand it is ignored.
const NOTHING: Operand = Operand::constant(8);
/// Compilers put the handling of errors far away, so until we know better, such a branch is not taken.
const FAR_BYTES: u64 = 4096;

/// One instruction on its way to becoming steps.
pub struct Translation<'a> {
    instruction: &'a Instruction,
    steps: &'a mut Vec<Step>,
    /// Each step that is emitted gets these two as they are at that moment.
    address: Address,
    constant: u64,
}

pub fn stop() -> Step {
    let (to, left, right, address) = (NOTHING, NOTHING, NOTHING, Address::at(UNKNOWN));
    Step {
        action: Action::Stop,
        to,
        left,
        right,
        predictor: Predictor::default(),
        link: 0,
        address,
        constant: 0,
    }
}

pub fn jump_to(target: u64) -> Step {
    Step { action: Action::Jump, constant: target, ..stop() }
}

impl<'a> Translation<'a> {
    /// Adds the instruction's steps. Returns whether the instruction after it can be the next to run.
    pub fn append(
        instruction: &'a Instruction,
        info: &mut InstructionInfoFactory,
        steps: &'a mut Vec<Step>,
    ) -> bool {
        let constant = (0..instruction.op_count()).find_map(|index| instruction.try_immediate(index).ok());
        let mut this =
            Self { instruction, steps, address: address_of(instruction), constant: constant.unwrap_or(0) };
        match instruction.flow_control() {
            FlowControl::Next => {
                if !this.integer() && !this.vector() {
                    this.forget_results(info);
                }
                true
            }
            flow => this.transfer(flow),
        }
    }

    /// A jump, call or return. Says whether it can fall through to the next instruction.
    fn transfer(&mut self, flow: FlowControl) -> bool {
        let (instruction, target) = (self.instruction, self.instruction.near_branch_target());
        let scratch = Operand::whole(SCRATCH);
        match flow {
            FlowControl::ConditionalBranch if instruction.is_jcc_short_or_near() => {
                let action = Action::Branch(Condition::of(instruction.condition_code()));
                let odds = if target.abs_diff(instruction.ip()) > FAR_BYTES { 0 } else { EVEN_ODDS };
                self.steps.push(Step {
                    action,
                    predictor: Predictor::new(Blame::NOBODY, odds),
                    ..jump_to(target)
                });
                return true;
            }
            FlowControl::UnconditionalBranch => self.steps.push(jump_to(target)),
            FlowControl::Call if instruction.is_call_near() => {
                self.push_return_address();
                self.steps.push(jump_to(target));
            }
            FlowControl::IndirectBranch => self.jump_indirectly(self.operand(0)),
            FlowControl::IndirectCall => {
                self.copy(scratch, self.operand(0));
                self.push_return_address();
                self.jump_indirectly(scratch);
            }
            FlowControl::Return if instruction.mnemonic() == Mnemonic::Ret => {
                self.pop(scratch);
                self.jump_indirectly(scratch);
            }
            _ => self.steps.push(stop()),
        }
        false
    }

    fn push_return_address(&mut self) {
        self.constant = self.instruction.next_ip();
        self.push(Operand::constant(8));
    }

    fn push(&mut self, mut value: Operand) {
        if value.place == Place::Memory {
            self.copy(Operand::whole(SCRATCH), value);
            value = Operand::whole(SCRATCH);
        }
        self.address = Address { displacement: -8i64 as u64, ..Address::at(RSP) };
        self.copy(Operand::memory(8), value);
        self.emit(Action::LoadAddress, Operand::whole(RSP), NOTHING, NOTHING);
    }

    fn pop(&mut self, to: Operand) {
        self.address = Address::at(RSP);
        self.copy(to, Operand::memory(8));
        self.address.displacement = 8;
        self.emit(Action::LoadAddress, Operand::whole(RSP), NOTHING, NOTHING);
    }

    fn jump_indirectly(&mut self, to: Operand) {
        self.constant = NOWHERE;
        self.emit(Action::JumpIndirectly, NOTHING, to, NOTHING);
    }

    /// For an instruction that we do not follow: its memory is touched, and whatever it writes becomes unknown.
    fn forget_results(&mut self, info: &mut InstructionInfoFactory) {
        let info = info.info(self.instruction);
        let is_written =
            |access| !matches!(access, OpAccess::Read | OpAccess::CondRead | OpAccess::NoMemAccess);
        if let Some(used) = info.used_memory().first() {
            let bytes = used.memory_size().size();
            match bytes {
                1..=8 if is_written(used.access()) => self.forget(Operand::memory(bytes as u8)),
                _ => self.emit(Action::Touch, NOTHING, NOTHING, NOTHING),
            }
        }
        let written = info.used_registers().iter().filter(|used| is_written(used.access()));
        for register in written.map(|used| used.register()).take(4) {
            if register.is_gpr() {
                self.forget(Operand::whole(register.full_register().number() as Register));
            } else if register.is_vector_register() {
                (0..LANES.min(register.size() as u8 / 8))
                    .for_each(|index| self.forget(lane(register, index)));
            }
        }
        if self.instruction.rflags_modified() != 0 {
            self.emit(Action::ForgetFlags, NOTHING, NOTHING, NOTHING);
        }
    }

    fn emit(&mut self, action: Action, to: Operand, left: Operand, right: Operand) {
        let predictor = Predictor::new(Blame(self.steps.len() as u16), EVEN_ODDS);
        let (address, constant) = (self.address, self.constant);
        self.steps.push(Step { action, to, left, right, predictor, link: 0, address, constant }.quickened());
    }

    /// Emits a step whose right operand is `constant`.
    fn emit_with_constant(&mut self, action: Action, to: Operand, left: Operand, constant: u64) {
        self.constant = constant;
        self.emit(action, to, left, Operand::constant(left.bytes));
    }

    fn copy(&mut self, to: Operand, from: Operand) {
        self.emit(Action::Move, to, from, NOTHING);
    }

    fn forget(&mut self, operand: Operand) {
        self.copy(operand, Operand::whole(UNKNOWN));
    }

    /// An integer operand, or the lowest lane of a vector.
    fn operand(&self, index: u32) -> Operand {
        let register = self.instruction.op_register(index);
        match self.instruction.op_kind(index) {
            OpKind::Register if register.is_vector_register() => lane(register, 0),
            OpKind::Register if register.is_gpr() => {
                Operand::register(register.full_register().number() as Register, register.size() as u8)
            }
            OpKind::Memory => Operand::memory(self.instruction.memory_size().size().clamp(1, 8) as u8),
            _ if self.instruction.try_immediate(index).is_ok() => Operand::constant(8),
            _ => Operand::whole(UNKNOWN),
        }
    }
}

fn lane(vector: Named, lane: u8) -> Operand {
    Operand::whole(FIRST_LANE + vector.number() as u8 * LANES + lane)
}

fn address_of(instruction: &Instruction) -> Address {
    let number = |register: Named| match register {
        Named::None | Named::RIP => ZERO,
        _ if register.is_gpr() => register.full_register().number() as Register,
        _ => UNKNOWN,
    };
    // We are not told where the thread's local storage is.
    let is_local = matches!(instruction.segment_prefix(), Named::FS | Named::GS);
    Address {
        base: if is_local { UNKNOWN } else { number(instruction.memory_base()) },
        index: number(instruction.memory_index()),
        scale: instruction.memory_index_scale() as u8,
        displacement: instruction.memory_displacement64(),
    }
}
