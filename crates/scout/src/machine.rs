//! Runs steps.

use crate::arithmetic::{Condition, Flags, cut, signed};
use crate::habit::Habit;
use crate::shadow::Shadow;
use crate::step::{Action, Address, Operand, Place, RSP, Register, Step, ZERO};
use crate::{Blame, Program, Value};

pub struct Machine {
    /// An unknown register holds its [`Blame`].
    values: [u64; 256],
    /// How many of each register's low bytes are known.
    known_bytes: [u8; 256],
    flags: Option<Flags>,
    /// Whether the last condition held, or was guessed to.
    pub held: bool,
    pub shadow: Shadow,
    /// A load that was skipped, and whose value turned out to be part of an address.
    regretted: Blame,
}

impl Default for Machine {
    fn default() -> Self {
        let (values, known_bytes, shadow) = ([0; _], [0; _], Shadow::new());
        Self { values, known_bytes, flags: None, held: false, shadow, regretted: Blame::NOBODY }
    }
}

impl Machine {
    pub fn reset(&mut self, registers: &[u64; 16]) {
        self.values.fill(0);
        self.values[..16].copy_from_slice(registers);
        self.known_bytes.fill(0);
        self.known_bytes[..=ZERO as usize].fill(8);
        self.flags = None;
        self.shadow.clear();
    }

    pub fn stack(&self) -> u64 {
        self.values[RSP as usize]
    }

    pub fn knows_flags(&self) -> bool {
        self.flags.is_some()
    }

    /// The index of a step whose loads should not be skipped any more, or 0.
    pub fn take_regret(&mut self) -> usize {
        std::mem::take(&mut self.regretted).0.into()
    }

    /// Returns the address of the next instruction, unless it is the next step. There is none at 0.
    #[inline(always)]
    pub fn take(&mut self, program: &mut impl Program, step: &mut Step) -> Option<u64> {
        let bytes = step.left.bytes;
        let result = match step.action {
            Action::Stop => return Some(0),
            Action::Jump => return Some(step.constant),
            Action::Branch(condition) => {
                return self.decide(condition, &mut step.habit).then_some(step.constant);
            }
            Action::JumpIndirectly => {
                let target = self.get(program, step, step.left);
                return Some(target.inspect_err(|&blame| self.regret(blame)).unwrap_or(step.constant));
            }
            Action::Move => self.get(program, step, step.left),
            Action::Copy { to, from } => {
                self.values[to as usize] = self.values[from as usize];
                self.known_bytes[to as usize] = self.known_bytes[from as usize];
                return None;
            }
            Action::Load(to) => {
                let address = self.address_in_use(&step.address);
                let value =
                    address.and_then(|address| self.shadow.load(program, &mut step.habit, address, 8));
                self.set_register(to, 8, value);
                return None;
            }
            Action::Store(from) => {
                let (address, value) = (self.address_in_use(&step.address).ok()?, self.register(from, 8));
                self.shadow.store(program, &mut step.habit, address, 8, value);
                return None;
            }
            Action::MoveSigned => self.get(program, step, step.left).map(|value| signed(value, bytes) as u64),
            Action::LoadAddress => self.address(&step.address),
            Action::Add => {
                let both = self.get_both(program, step);
                self.flags = both.ok().map(|(left, right)| Flags::of_sum(left, right, bytes));
                both.map(|(left, right)| left.wrapping_add(right))
            }
            Action::Subtract => {
                let both = self.get_both(program, step);
                self.flags = both.ok().map(|(left, right)| Flags::of_difference(left, right, bytes));
                both.map(|(left, right)| left.wrapping_sub(right))
            }
            Action::Logic(function) => {
                let result = self
                    .get_both(program, step)
                    .map(|(left, right)| function.apply(left, right, bytes, step.constant));
                self.flags = result.ok().map(|result| Flags::of_result(result, bytes));
                result
            }
            Action::Compute(function) => self
                .get_both(program, step)
                .map(|(left, right)| function.apply(left, right, bytes, step.constant)),
            Action::Select(condition) => {
                let chosen = if self.decide(condition, &mut step.habit) { step.right } else { step.left };
                self.get(program, step, chosen)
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
        };
        self.set(program, step, result);
        None
    }

    #[inline(always)]
    fn decide(&mut self, condition: Condition, habit: &mut Habit) -> bool {
        self.held = match self.flags {
            Some(flags) => habit.learn(condition.holds(flags)),
            None => habit.guess(self.shadow.touches),
        };
        self.held
    }

    #[inline(always)]
    fn regret(&mut self, blame: Blame) {
        if blame != Blame::NOBODY {
            self.regretted = blame;
        }
    }

    #[inline(always)]
    fn register(&self, register: Register, bytes: u8) -> Value {
        let value = self.values[register as usize];
        match self.known_bytes[register as usize] {
            known if known >= bytes => Ok(value),
            0 => Err(Blame(value as u16)),
            _ => Err(Blame::NOBODY),
        }
    }

    #[inline(always)]
    pub fn address(&self, address: &Address) -> Value {
        let offset = self.register(address.index, 8)?.wrapping_mul(address.scale.into());
        Ok(self.register(address.base, 8)?.wrapping_add(offset).wrapping_add(address.displacement))
    }

    #[inline(always)]
    fn address_in_use(&mut self, address: &Address) -> Value {
        self.address(address).inspect_err(|&blame| self.regret(blame))
    }

    #[inline(always)]
    fn get(&mut self, program: &mut impl Program, step: &mut Step, operand: Operand) -> Value {
        let value = match operand.place {
            Place::Register(register) => self.register(register, operand.bytes),
            Place::Constant => Ok(step.constant),
            Place::Memory => {
                let address = self.address_in_use(&step.address)?;
                self.shadow.load(program, &mut step.habit, address, operand.bytes)
            }
        };
        value.map(|value| cut(value, operand.bytes))
    }

    #[inline(always)]
    fn get_both(&mut self, program: &mut impl Program, step: &mut Step) -> Result<(u64, u64), Blame> {
        let (left, right) = (self.get(program, step, step.left), self.get(program, step, step.right));
        Ok((left?, right?))
    }

    #[inline(always)]
    fn set(&mut self, program: &mut impl Program, step: &mut Step, value: Value) {
        let bytes = step.to.bytes;
        match step.to.place {
            Place::Register(register) => self.set_register(register, bytes, value),
            Place::Memory => {
                if let Ok(address) = self.address_in_use(&step.address) {
                    self.shadow.store(program, &mut step.habit, address, bytes, value);
                }
            }
            Place::Constant => {}
        }
    }

    #[inline(always)]
    fn set_register(&mut self, register: Register, bytes: u8, value: Value) {
        let (old, known) = (&mut self.values[register as usize], &mut self.known_bytes[register as usize]);
        (*old, *known) = match value {
            Ok(value) if bytes >= 4 => (cut(value, bytes), 8),
            Ok(value) => (*old ^ cut(*old ^ value, bytes), bytes.max(*known)),
            Err(blame) => (blame.0.into(), 0),
        };
    }
}
