//! One episode: which step comes next.

use crate::code::Code;
use crate::machine::Machine;
use crate::slice::{Event, Progress, Recording, Slice};
use crate::step::NOWHERE;
use crate::{Program, SliceRunner};

/// How an interpreter goes through the code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mode {
    /// Follows every instruction.
    Full,
    /// Walks a few laps of a loop, and then repeats only what the addresses depend on.
    Slice,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Walking,
    Recording,
    Repeating,
}

/// Runs ahead of one thread at a time.
///
/// Call [`begin`](Self::begin), and then [`advance`](Self::advance) until it returns `None` or has cost enough.
/// The pages come through [`Program::touch`]. Keep the interpreter for the same program's next episode: it has translated
/// the code, and learnt how its branches go.
#[derive(Default)]
pub struct Interpreter {
    code: Code,
    machine: Machine,
    stage: Stage,
    recording: Recording,
    slice: Slice,
    /// The index of the next step in the code.
    next: usize,
}

impl Interpreter {
    /// For when the program's code may have changed, or it is another program. It ends the episode.
    pub fn forget_code(&mut self) {
        self.code.clear();
        (self.stage, self.next) = (Stage::Walking, 0);
    }

    /// Begins an episode at `instruction`. The registers are in the processor's order: `rax`, `rcx`, `rdx`, `rbx`...
    pub fn begin(&mut self, program: &mut impl Program, instruction: u64, registers: &[u64; 16], mode: Mode) {
        self.machine.reset(registers);
        if self.code.is_full() {
            self.code.clear();
        }
        self.next = self.code.find(program, instruction) as usize;
        self.recording.begin(self.next as u32, self.machine.registers.stack_pointer());
        self.stage = if mode == Mode::Full { Stage::Walking } else { Stage::Recording };
    }

    /// Takes about `count` steps, each about an instruction. Returns how many, unless the episode has come to an end.
    pub fn advance(&mut self, program: &mut impl Program, count: u32) -> Option<u32> {
        let taken = match self.stage {
            Stage::Walking => (0..count).all(|_| self.walk(program)).then_some(count),
            Stage::Recording => self.record(program, count).then_some(count),
            Stage::Repeating => {
                let rounds = self.slice.rounds_in(count);
                self.slice.repeat(&mut self.machine, program, rounds)
            }
        };
        if let Some(step) = self.code.steps.get_mut(self.machine.take_regret()) {
            step.predictor.is_needed = true;
        }
        let taken = taken.filter(|_| !self.machine.shadow.is_full());
        if taken.is_none() {
            (self.stage, self.next) = (Stage::Walking, 0);
        }
        taken
    }

    /// One who can go on from here, if the interpreter is in the middle of a slice.
    pub fn runner(&self) -> Option<SliceRunner> {
        let is_repeating = matches!(self.stage, Stage::Repeating);
        is_repeating.then(|| SliceRunner::new(self.machine.clone(), self.slice.clone()))
    }

    /// Takes the next step. Says whether there is one after it.
    #[inline(always)]
    fn walk(&mut self, program: &mut impl Program) -> bool {
        let step = &mut self.code.steps[self.next];
        let Some(target) = self.machine.take(program, step) else {
            self.next += 1;
            return true;
        };
        // A jump remembers the step that it led to, which saves looking the address up.
        if step.link == 0 || step.constant != target {
            if target == NOWHERE {
                return false;
            }
            let link = self.code.find(program, target);
            let step = &mut self.code.steps[self.next];
            (step.link, step.constant) = (link, target);
        }
        self.next = self.code.steps[self.next].link as usize;
        self.next != 0
    }

    /// Walks and takes notes, until there are enough to make a slice. Says whether the episode goes on.
    fn record(&mut self, program: &mut impl Program, count: u32) -> bool {
        for _ in 0..count {
            let (index, machine) = (self.next, &self.machine);
            let step = &self.code.steps[index];
            let (stack, touches, flags_were_known) =
                (machine.registers.stack_pointer(), machine.shadow.touches, machine.knows_flags());
            let address =
                step.uses_address().then(|| machine.registers.resolve(&step.address).ok()).flatten();
            if !self.walk(program) {
                return false;
            }
            let (came_to_new_page, held) =
                (self.machine.shadow.touches != touches, self.machine.condition_held);
            let event =
                Event { index: index as u32, stack, address, came_to_new_page, flags_were_known, held };
            match self.recording.add(event, self.next as u32, self.machine.registers.stack_pointer()) {
                Progress::Recording => {}
                Progress::NoLoop => return false,
                Progress::Complete => {
                    self.stage = Stage::Repeating;
                    return self.slice.renew(&self.recording, &self.code.steps);
                }
            }
        }
        true
    }
}
