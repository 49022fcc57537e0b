//! One trip: which step comes next.

use crate::Program;
use crate::code::Code;
use crate::machine::Machine;
use crate::shortcut::{Event, Progress, Recording, slice};
use crate::step::{NOWHERE, Step};

/// A shortcut ends when it has come to no new page for this many rounds. A round is several laps of the loop.
const MOST_IDLE_ROUNDS: u32 = 4;

/// How a scout goes through the code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Gait {
    /// Follows every instruction.
    Walk,
    /// Walks a few laps of a loop, and then repeats only what the addresses depend on.
    Shortcut,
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
/// Call [`set_out`](Self::set_out), and then [`advance`](Self::advance) until it returns `None` or has cost enough.
/// The pages come through [`Program::touch`]. Keep the scout for the same program's next trip: it has translated
/// the code, and learnt how its branches go.
#[derive(Default)]
pub struct Scout {
    code: Code,
    machine: Machine,
    stage: Stage,
    recording: Recording,
    shortcut: Vec<Step>,
    /// The index of the next step in the code.
    next: usize,
    /// For how many rounds the shortcut has come to no new page.
    idle_rounds: u32,
    laps: u32,
}

impl Scout {
    /// For when the program's code may have changed, or it is another program. It ends the trip.
    pub fn forget_code(&mut self) {
        self.code.clear();
        (self.stage, self.next) = (Stage::Walking, 0);
    }

    /// Begins a trip at `instruction`. The registers are in the processor's order: `rax`, `rcx`, `rdx`, `rbx`...
    pub fn set_out(
        &mut self,
        program: &mut impl Program,
        instruction: u64,
        registers: &[u64; 16],
        gait: Gait,
    ) {
        self.machine.reset(registers);
        self.laps = 0;
        if self.code.is_full() {
            self.code.clear();
        }
        self.next = self.code.find(program, instruction) as usize;
        self.recording.begin(self.next as u32, self.machine.registers.stack_pointer());
        self.stage = if gait == Gait::Walk { Stage::Walking } else { Stage::Recording };
    }

    /// Takes about `count` steps, each about an instruction. Returns how many, unless the trip has come to an end.
    pub fn advance(&mut self, program: &mut impl Program, count: u32) -> Option<u32> {
        let taken = match self.stage {
            Stage::Walking => (0..count).all(|_| self.walk(program)).then_some(count),
            Stage::Recording => self.record(program, count).then_some(count),
            Stage::Repeating => self.repeat(program, count),
        };
        if let Some(step) = self.code.steps.get_mut(self.machine.take_regret()) {
            step.habit.is_needed = true;
        }
        taken.filter(|_| !self.machine.shadow.is_full())
    }

    /// How many laps of its loop a shortcut has repeated.
    pub fn laps(&self) -> u32 {
        self.laps
    }

    /// Hurries along a shortcut up to about that lap, with no scattered loads and no reports. Says whether it got there.
    pub fn skip_to(&mut self, program: &mut impl Program, lap: u32) -> bool {
        self.machine.shadow.set_skipping(true);
        let mut goes_on = true;
        while goes_on && self.laps + self.recording.laps() <= lap {
            goes_on = self.is_repeating() && !self.machine.shadow.is_full() && self.go_round(program);
        }
        self.machine.shadow.set_skipping(false);
        goes_on
    }

    /// Whether it has found its shortcut.
    pub fn is_repeating(&self) -> bool {
        matches!(self.stage, Stage::Repeating)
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

    /// Walks and takes notes, until there are enough to make a shortcut. Says whether the trip goes on.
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
                    slice(&self.recording, &self.code.steps, &mut self.shortcut);
                    (self.stage, self.idle_rounds) = (Stage::Repeating, 0);
                    return !self.shortcut.is_empty();
                }
            }
        }
        true
    }

    /// Goes round the shortcut a whole number of times.
    fn repeat(&mut self, program: &mut impl Program, count: u32) -> Option<u32> {
        let rounds = (count as usize).div_ceil(self.shortcut.len());
        for _ in 0..rounds {
            let touches = self.machine.shadow.touches;
            if !self.go_round(program) {
                return None;
            }
            self.idle_rounds = if self.machine.shadow.touches == touches { self.idle_rounds + 1 } else { 0 };
            if self.idle_rounds >= MOST_IDLE_ROUNDS {
                return None;
            }
        }
        Some((rounds * self.shortcut.len()) as u32)
    }

    /// Takes each step of the shortcut once. Says whether the loop goes on, as it does unless a branch is known to go
    /// the other way than it was recorded.
    fn go_round(&mut self, program: &mut impl Program) -> bool {
        self.laps += self.recording.laps();
        self.shortcut.iter_mut().all(|step| {
            let is_taken = self.machine.take(program, step).is_some();
            is_taken == (step.link == 1) || !self.machine.knows_flags()
        })
    }
}
