//! Picks from a recording the steps that lead to new pages, by going through it backwards.

use rustc_hash::FxHashSet;

use super::{Event, Recording};
use crate::PAGE_BYTES;
use crate::step::{Action, Address, Operand, Place, RSP, Register, Step, UNKNOWN, ZERO};

/// What the laps want at their start, the laps before must give at their end. Each pass goes that much further back.
const PASSES: usize = 3;

/// How much of a recorded step goes into the slice.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    None,
    /// Its address matters, and its result does not.
    Touch,
    Whole,
}

/// What later steps depend on.
#[derive(Default)]
struct Wanted {
    /// A bit for each [`Register`].
    registers: [u64; 4],
    flags: bool,
    /// Addresses, divided by 8.
    words: FxHashSet<u64>,
}

/// Replaces what is in `slice` with the steps to repeat.
pub fn slice(recording: &Recording, steps: &[Step], slice: &mut Vec<Step>) {
    let mut roles = goals(recording, steps);
    let mut wanted = Wanted::default();
    for _ in 0..PASSES {
        for (event, role) in recording.events.iter().zip(&mut roles).rev() {
            wanted.pass_back(&steps[event.index as usize], event, role);
        }
    }
    slice.clear();
    for (event, role) in recording.events.iter().zip(roles).filter(|(_, role)| *role != Role::None) {
        append(steps[event.index as usize], event, role, slice);
    }
}

/// A role for each event that is wanted for its own sake: a branch that may end the loop, or a lap's first use of
/// a page by a step that finds new ones.
fn goals(recording: &Recording, steps: &[Step]) -> Vec<Role> {
    let events = &recording.events;
    let finders: FxHashSet<u32> =
        events.iter().filter(|event| event.came_to_new_page).map(|event| event.index).collect();
    let outermost_stack = events.iter().map(|event| event.stack).max();
    let mut touched_in_lap = Vec::new();
    let role = |(place, event): (usize, &Event)| {
        let step = &steps[event.index as usize];
        if recording.lap_starts.contains(&place) {
            touched_in_lap.clear();
        }
        if matches!(step.action, Action::Branch(_)) {
            let may_end_loop = event.flags_were_known
                && Some(event.stack) == outermost_stack
                && step.predictor.is_used_to(event.held);
            return if may_end_loop { Role::Whole } else { Role::None };
        }
        let page = event.address.map(|address| address / PAGE_BYTES);
        let is_finder = event.index == recording.first_step() || finders.contains(&event.index);
        let is_same =
            |&(index, other): &(u32, _)| if page.is_some() { other == page } else { index == event.index };
        if !is_finder || touched_in_lap.iter().any(is_same) {
            return Role::None;
        }
        touched_in_lap.push((event.index, page));
        Role::Touch
    };
    events.iter().enumerate().map(role).collect()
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

    /// Says whether it was wanted. It is not, further back, since this step overwrites it.
    fn take(&mut self, register: Register) -> bool {
        let (word, bit) = (&mut self.registers[usize::from(register / 64)], 1 << (register % 64));
        std::mem::replace(word, *word & !bit) & bit != 0
    }
}

/// Adds a step to the slice. The stack pointer is not followed there, so its recorded value is put in.
fn append(mut step: Step, event: &Event, role: Role, slice: &mut Vec<Step>) {
    if step.address.base == RSP {
        step.address = Address {
            base: ZERO,
            displacement: step.address.displacement.wrapping_add(event.stack),
            ..step.address
        };
    }
    if [step.left.place, step.right.place].contains(&Place::Register(RSP)) {
        let (to, left) = (Operand::whole(RSP), Operand::constant(8));
        slice.push(Step { action: Action::Move, to, left, constant: event.stack, ..step });
    }
    match step.action {
        _ if role == Role::Touch => step.action = Action::Touch,
        // The recorded guess is as good as a new one.
        Action::Select(_) if !event.flags_were_known => {
            (step.action, step.left) = (Action::Move, if event.held { step.right } else { step.left });
        }
        _ => {}
    }
    step.predictor.is_needed = true;
    step.link = (event.held && matches!(step.action, Action::Branch(_))).into();
    slice.push(step.quickened());
}
