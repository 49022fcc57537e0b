//! Boils a loop down to the steps that its addresses depend on.
//!
//! A comparison in a sort takes some 300 steps, of which a dozen say where the next records are. So a few laps are
//! recorded, sliced backwards from the accesses that came to new pages, and then repeated as one straight line. That
//! takes every lap to go the way of those few, except that it heeds the branches that look like the loop's end.

use rustc_hash::FxHashSet;

use crate::PAGE_BYTES;
use crate::step::{Action, Address, Operand, Place, RSP, Register, Step, UNKNOWN, ZERO};

const MOST_LAPS: u32 = 8;
/// No lap begins after this many steps, and none may end after twice as many.
const ENOUGH_STEPS: usize = 2000;

/// One step as it was taken.
pub struct Event {
    pub index: u32,
    pub stack: u64,
    /// Of its memory operand, or of the word that it pushed or popped.
    pub address: Option<u64>,
    pub came_to_new_page: bool,
    pub flags_were_known: bool,
    /// For a branch or a selection, whether its condition held.
    pub held: bool,
}

/// Watches for a trip to come back to where it began.
#[derive(Default)]
pub struct Recording {
    start: (u32, u64),
    laps: u32,
    events: Vec<Event>,
    lap_starts: Vec<usize>,
}

pub enum Progress {
    Recording,
    Complete,
    NoLoop,
}

/// What later steps depend on.
#[derive(Default)]
struct Wanted {
    registers: [u64; 4],
    flags: bool,
    words: FxHashSet<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    None,
    Touch,
    Whole,
}

impl Recording {
    pub fn begin(&mut self, index: u32, stack: u64) {
        (self.start, self.laps) = ((index, stack), 0);
        self.events.clear();
        self.lap_starts.clear();
    }

    /// Takes a step, and where the next one is.
    pub fn add(&mut self, event: Event, next: u32, stack: u64) -> Progress {
        self.events.push(event);
        if (next, stack) != self.start {
            return if self.events.len() < 2 * ENOUGH_STEPS { Progress::Recording } else { Progress::NoLoop };
        }
        self.laps += 1;
        if self.laps == 1 {
            // Every page was new in the first lap.
            self.events.clear();
        } else if self.laps > MOST_LAPS || self.events.len() >= ENOUGH_STEPS {
            return Progress::Complete;
        }
        self.lap_starts.push(self.events.len());
        Progress::Recording
    }

    /// How many laps the slice stands for.
    pub fn laps(&self) -> u32 {
        self.laps.saturating_sub(1).max(1)
    }

    /// The steps to repeat. A branch among them has 1 as its `link` if it is expected to be taken.
    pub fn slice(&self, steps: &[Step], into: &mut Vec<Step>) {
        let mut roles = self.roots(steps);
        let mut wanted = Wanted::default();
        // What one lap wants at its start, the lap before must give at its end.
        for _ in 0..3 {
            for (event, role) in self.events.iter().zip(&mut roles).rev() {
                wanted.pass_back(&steps[event.index as usize], event, role);
            }
        }
        into.clear();
        for (event, role) in self.events.iter().zip(roles).filter(|(_, role)| *role != Role::None) {
            rewrite(steps[event.index as usize], event, role, into);
        }
    }

    fn roots(&self, steps: &[Step]) -> Vec<Role> {
        let finders: FxHashSet<u32> =
            self.events.iter().filter(|event| event.came_to_new_page).map(|event| event.index).collect();
        let outermost = self.events.iter().map(|event| event.stack).max();
        let mut in_this_lap = Vec::new();
        let role = |(place, event): (usize, &Event)| {
            let step = &steps[event.index as usize];
            if self.lap_starts.contains(&place) {
                in_this_lap.clear();
            }
            if matches!(step.action, Action::Branch(_)) {
                let is_exit = event.flags_were_known
                    && Some(event.stack) == outermost
                    && step.habit.is_used_to(event.held);
                return if is_exit { Role::Whole } else { Role::None };
            }
            let page = event.address.map(|address| address / PAGE_BYTES);
            let repeats = |&(index, other): &(u32, _)| {
                if page.is_some() { other == page } else { index == event.index }
            };
            if !(event.index == self.start.0 || finders.contains(&event.index))
                || in_this_lap.iter().any(repeats)
            {
                return Role::None;
            }
            in_this_lap.push((event.index, page));
            Role::Touch
        };
        self.events.iter().enumerate().map(role).collect()
    }
}

impl Wanted {
    /// Goes from after a step to before it. The step is kept if it gives something that is wanted.
    fn pass_back(&mut self, step: &Step, event: &Event, role: &mut Role) {
        let word = event.address.map(|address| address / 8);
        let gives_flags = step.action.sets_flags() && std::mem::take(&mut self.flags);
        let gives_value = match step.to.place {
            Place::Register(register) => self.take(register),
            Place::Memory if self.words.is_empty() => false,
            Place::Memory if step.to.bytes == 8 => word.is_some_and(|word| self.words.remove(&word)),
            Place::Memory => word.is_some_and(|word| self.words.contains(&word)),
            Place::Constant => false,
        };
        if gives_flags || gives_value {
            *role = Role::Whole;
        }
        if *role == Role::None {
            return;
        }
        if step.uses_address() {
            self.add(step.address.base);
            self.add(step.address.index);
        }
        if *role == Role::Whole {
            self.flags |=
                matches!(step.action, Action::Branch(_) | Action::Select(_)) && event.flags_were_known;
            for operand in [step.left, step.right] {
                match operand.place {
                    Place::Register(register) => self.add(register),
                    Place::Memory => self.words.extend(word),
                    Place::Constant => {}
                }
            }
        }
    }

    fn add(&mut self, register: Register) {
        // The stack pointer is the same in every lap, and the other two never change.
        if !matches!(register, RSP | ZERO | UNKNOWN) {
            self.registers[usize::from(register / 64)] |= 1 << (register % 64);
        }
    }

    fn take(&mut self, register: Register) -> bool {
        let (word, bit) = (&mut self.registers[usize::from(register / 64)], 1 << (register % 64));
        std::mem::replace(word, *word & !bit) & bit != 0
    }
}

fn rewrite(mut step: Step, event: &Event, role: Role, into: &mut Vec<Step>) {
    if step.address.base == RSP {
        step.address = Address {
            base: ZERO,
            displacement: step.address.displacement.wrapping_add(event.stack),
            ..step.address
        };
    }
    if [step.left.place, step.right.place].contains(&Place::Register(RSP)) {
        let (to, left) = (Operand::whole(RSP), Operand::constant(8));
        into.push(Step { action: Action::Move, to, left, constant: event.stack, ..step });
    }
    match step.action {
        _ if role == Role::Touch => step.action = Action::Touch,
        Action::Select(_) if !event.flags_were_known => {
            (step.action, step.left) = (Action::Move, if event.held { step.right } else { step.left });
        }
        _ => {}
    }
    step.habit.is_needed = true;
    into.push(
        Step { link: (event.held && matches!(step.action, Action::Branch(_))).into(), ..step }.quickened(),
    );
}
