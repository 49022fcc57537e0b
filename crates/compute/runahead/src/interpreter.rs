//! One episode: which step comes next.

use crate::code::Code;
use crate::dataflow::{Graph, ROUNDS, Scratch};
use crate::machine::Machine;
use crate::slice::{Event, Progress, Recording, Slice};
use crate::step::NOWHERE;
use crate::{Program, Prospect, SliceRunner};

/// Compiling a slice costs about as much as interpreting so many rounds of it, so it waits until the loop has lasted that long.
const ROUNDS_BEFORE_COMPILING: u32 = 12;

/// How an interpreter goes through the code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mode {
    /// Follows every instruction.
    Full,
    /// Walks a few laps of a loop, and then repeats only what the addresses depend on.
    Slice,
}

#[derive(Default)]
enum Stage {
    #[default]
    Walking,
    Recording,
    /// With how many more rounds come before it is compiled, unless that has failed.
    Repeating(Option<u32>),
    Compiled {
        graph: Graph,
        next_round: u64,
    },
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
    /// Runners may borrow it between episodes.
    pub scratch: Scratch,
    /// For measuring what compiling gains.
    pub never_compiles: bool,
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
        let taken = match &mut self.stage {
            Stage::Walking => (0..count).all(|_| self.walk(program)).then_some(count),
            Stage::Recording => self.record(program, count).then_some(count),
            Stage::Repeating(_) => self.repeat(program, count),
            Stage::Compiled { graph, next_round } => {
                // More rounds at once are cheaper, but overshoot more.
                let rounds = (*next_round / 4).clamp(*ROUNDS.start(), graph.most_rounds());
                *next_round += rounds;
                let prospect = graph.run(program, *next_round - rounds..*next_round, &mut self.scratch);
                (prospect == Prospect::GoesOn).then(|| graph.steps_in(rounds))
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

    /// A runner for each strand of the loop, if the interpreter is in the middle of a slice. They can go on from here.
    pub fn runners(&mut self, program: &mut impl Program) -> Vec<SliceRunner> {
        if let Stage::Repeating(Some(_)) = self.stage {
            self.compile(program);
        }
        match &self.stage {
            Stage::Walking | Stage::Recording => Vec::new(),
            Stage::Repeating(_) => vec![SliceRunner::interpreted(self.machine.clone(), self.slice.clone())],
            Stage::Compiled { graph, next_round } => {
                graph.strands().into_iter().map(|strand| SliceRunner::compiled(strand, *next_round)).collect()
            }
        }
    }

    fn repeat(&mut self, program: &mut impl Program, count: u32) -> Option<u32> {
        let rounds = self.slice.rounds_in(count);
        let steps = self.slice.repeat(&mut self.machine, program, rounds)?;
        match self.stage {
            Stage::Repeating(Some(left)) if left > rounds => {
                self.stage = Stage::Repeating(Some(left - rounds))
            }
            Stage::Repeating(Some(_)) => self.compile(program),
            _ => {}
        }
        Some(steps)
    }

    fn compile(&mut self, program: &mut impl Program) {
        let graph = if self.never_compiles { None } else { self.slice.compile(&mut self.machine, program) };
        self.stage = graph.map_or(Stage::Repeating(None), |graph| Stage::Compiled { graph, next_round: 0 });
        self.scratch.clear();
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
                    self.stage = Stage::Repeating(Some(ROUNDS_BEFORE_COMPILING));
                    return self.slice.renew(&self.recording, &self.code.steps);
                }
            }
        }
        true
    }
}
