//! Takes steps, one at a time.

use crate::arithmetic::{Condition, Flags, Function, low_bytes, signed};
use crate::predictor::Predictor;
use crate::registers::Registers;
use crate::shadow::Shadow;
use crate::step::{Action, Address, NOWHERE, Operand, Place, Step};
use crate::{Blame, Program, Value};

/// The thread as the interpreter imagines it, some way ahead of where it really is.
#[derive(Clone, Default)]
pub struct Machine {
    pub registers: Registers,
    /// `None` if they come from an unknown value.
    flags: Option<Flags>,
    /// Whether the last condition held, or was guessed to.
    pub condition_held: bool,
    pub shadow: Shadow,
    /// A load that was left out, and whose value turned out to be part of an address.
    regretted: Blame,
}

impl Machine {
    pub fn reset(&mut self, registers: &[u64; 16]) {
        self.registers.reset(registers);
        self.flags = None;
        self.shadow.clear();
    }

    pub fn knows_flags(&self) -> bool {
        self.flags.is_some()
    }

    /// The index of a step whose loads should not be left out any more, or 0.
    pub fn take_regret(&mut self) -> usize {
        std::mem::take(&mut self.regretted).0.into()
    }

    /// Returns the address that the step jumps to, if it does. A jump to [`NOWHERE`] ends the episode.
    ///
    /// This is the interpreter's inner loop. It stays one `match`, so that a step costs one indirect jump.
    #[inline(always)]
    pub fn take(&mut self, program: &mut impl Program, step: &mut Step) -> Option<u64> {
        let bytes = step.left.bytes;
        let result = match step.action {
            Action::Stop => return Some(NOWHERE),
            Action::Jump => return Some(step.constant),
            Action::Branch(condition) => {
                return self.decide(condition, &mut step.predictor).then_some(step.constant);
            }
            Action::JumpIndirectly => return Some(self.indirect_target(program, step)),

            Action::Copy { to, from } => {
                self.registers.copy(to, from);
                return None;
            }
            Action::Load(to) => {
                let value = self.load(program, step, 8);
                self.registers.set(to, 8, value);
                return None;
            }
            Action::Store(from) => {
                self.store(program, step, 8, self.registers.get(from, 8));
                return None;
            }
            Action::Touch => {
                let address = self.address_in_use(&step.address).ok()?;
                self.shadow.touch(program, address);
                return None;
            }
            Action::ForgetFlags => {
                self.flags = None;
                return None;
            }

            Action::Move => self.get(program, step, step.left),
            Action::MoveSigned => self.get(program, step, step.left).map(|value| signed(value, bytes) as u64),
            Action::LoadAddress => self.registers.resolve(&step.address),
            Action::Add => self.with_flags(program, step, u64::wrapping_add, Flags::of_sum),
            Action::Subtract => self.with_flags(program, step, u64::wrapping_sub, Flags::of_difference),
            Action::Logic(function) => {
                let result = self.compute(program, step, function);
                self.flags = result.ok().map(|result| Flags::of_result(result, bytes));
                result
            }
            Action::Compute(function) => self.compute(program, step, function),
            Action::Select(condition) => {
                let chosen = if self.decide(condition, &mut step.predictor) { step.right } else { step.left };
                self.get(program, step, chosen)
            }
        };
        self.set_result(program, step, result);
        None
    }

    /// Whether the condition holds: from the flags if they are known, and otherwise by a guess.
    #[inline(always)]
    fn decide(&mut self, condition: Condition, predictor: &mut Predictor) -> bool {
        self.condition_held = match self.flags {
            Some(flags) => predictor.learn(condition.holds(flags)),
            None => predictor.guess(self.shadow.touches),
        };
        self.condition_held
    }

    #[inline(always)]
    fn indirect_target(&mut self, program: &mut impl Program, step: &mut Step) -> u64 {
        self.get(program, step, step.left).inspect_err(|&blame| self.regret(blame)).unwrap_or(step.constant)
    }

    #[inline(always)]
    fn compute(&mut self, program: &mut impl Program, step: &mut Step, function: Function) -> Value {
        let bytes = step.left.bytes;
        self.get_both(program, step).map(|(left, right)| function.apply(left, right, bytes, step.constant))
    }

    #[inline(always)]
    fn with_flags(
        &mut self,
        program: &mut impl Program,
        step: &mut Step,
        result_of: impl Fn(u64, u64) -> u64,
        flags_of: impl Fn(u64, u64, u8) -> Flags,
    ) -> Value {
        let bytes = step.left.bytes;
        let both = self.get_both(program, step);
        self.flags = both.ok().map(|(left, right)| flags_of(left, right, bytes));
        both.map(|(left, right)| result_of(left, right))
    }

    #[inline(always)]
    fn regret(&mut self, blame: Blame) {
        if blame != Blame::NOBODY {
            self.regretted = blame;
        }
    }

    /// An address that the program goes to. If it is unknown, we wish we had read what it comes from.
    #[inline(always)]
    fn address_in_use(&mut self, address: &Address) -> Value {
        self.registers.resolve(address).inspect_err(|&blame| self.regret(blame))
    }

    #[inline(always)]
    fn load(&mut self, program: &mut impl Program, step: &mut Step, bytes: u8) -> Value {
        let address = self.address_in_use(&step.address)?;
        self.shadow.load(program, &mut step.predictor, address, bytes)
    }

    /// A store to an unknown address is dropped.
    #[inline(always)]
    fn store(&mut self, program: &mut impl Program, step: &mut Step, bytes: u8, value: Value) {
        if let Ok(address) = self.address_in_use(&step.address) {
            self.shadow.store(program, &mut step.predictor, address, bytes, value);
        }
    }

    #[inline(always)]
    fn get(&mut self, program: &mut impl Program, step: &mut Step, operand: Operand) -> Value {
        let value = match operand.place {
            Place::Register(register) => self.registers.get(register, operand.bytes),
            Place::Constant => Ok(step.constant),
            Place::Memory => self.load(program, step, operand.bytes),
        };
        value.map(|value| low_bytes(value, operand.bytes))
    }

    /// Gets `right` even if `left` is unknown, since its page is wanted either way.
    #[inline(always)]
    fn get_both(&mut self, program: &mut impl Program, step: &mut Step) -> Result<(u64, u64), Blame> {
        let (left, right) = (self.get(program, step, step.left), self.get(program, step, step.right));
        Ok((left?, right?))
    }

    #[inline(always)]
    fn set_result(&mut self, program: &mut impl Program, step: &mut Step, value: Value) {
        let bytes = step.to.bytes;
        match step.to.place {
            Place::Register(register) => self.registers.set(register, bytes, value),
            Place::Memory => self.store(program, step, bytes, value),
            Place::Constant => {}
        }
    }
}
