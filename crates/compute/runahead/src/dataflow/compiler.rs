//! Takes a slice's steps with expressions in place of values.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Effect, Graph, Id, Node, Operation, Variables};
use crate::Program;
use crate::arithmetic::{Condition, Function, low_bytes, signed};
use crate::machine::Machine;
use crate::predictor::Predictor;
use crate::step::{Action, Address, Operand, Place, Register, Step};

const MOST_PASSES: usize = 5;
/// Bounds the memory that columns take.
const MOST_NODES: usize = 1024;
/// A 32-bit counter with a shorter stride than this is taken never to wrap.
const LONGEST_NARROW_STRIDE: u64 = 1 << 16;

/// What a register or a variable holds, in any round.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Term {
    Linear {
        base: u64,
        stride: u64,
        variables: Variables,
    },
    /// With how many of its low bytes may not be 0.
    Node(Id, u8),
    /// The interpreter would not know it either.
    Unknown,
    /// It depends on all the rounds before, as a random generator's state does.
    Recurrent,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Location {
    Register(Register),
    /// An address, and so many bytes there.
    Memory(Term, u8),
}

/// What the flags were last set from: how to test a condition, two operands, and their width.
type FlagSource = (fn(Condition) -> Operation, Term, Term, u8);
const UNKNOWN_FLAGS: FlagSource = (Operation::HoldsOfResult, Term::Unknown, Term::Unknown, 8);

const fn constant(base: u64) -> Term {
    Term::Linear { base, stride: 0, variables: 0 }
}

fn linear(base: u64, stride: u64, variables: Variables) -> Term {
    Term::Linear { base, stride, variables: if stride == 0 { 0 } else { variables } }
}

struct Compiler<'a, P> {
    machine: &'a mut Machine,
    program: &'a mut P,
    /// What each location that is read before it is written is assumed to hold at the start of a round.
    assumed: FxHashMap<Location, Term>,
    written: FxHashMap<Location, Term>,
    flags: FlagSource,
    nodes: Vec<Node>,
    ids: FxHashMap<Node, Id>,
    effects: Vec<Effect>,
    has_recurrent_address: bool,
}

/// Round 0 is the one that `machine` is about to begin. There is no graph if a scattered address depends on all the rounds before it.
pub fn compile(steps: &[Step], machine: &mut Machine, program: &mut impl Program) -> Option<Graph> {
    let (assumed, written, nodes, ids, effects, has_recurrent_address) = Default::default();
    let mut compiler = Compiler {
        machine,
        program,
        assumed,
        written,
        flags: UNKNOWN_FLAGS,
        nodes,
        ids,
        effects,
        has_recurrent_address,
    };
    // Everything is first assumed to be constant, and each pass weakens the assumptions that it disproves.
    (0..MOST_PASSES).find(|_| {
        compiler.begin(0);
        compiler.go_round(steps);
        !compiler.revise_assumptions()
    })?;
    // A round may use what the last one loaded. So that one is gone through too, and its effects are dropped.
    compiler.begin(1);
    compiler.go_round(steps);
    compiler.go_round(steps);
    let Compiler { nodes, mut effects, has_recurrent_address, .. } = compiler;
    let mut seen = FxHashSet::default();
    effects.retain(|&effect| seen.insert(effect));
    (!has_recurrent_address && !effects.is_empty() && nodes.len() <= MOST_NODES)
        .then(|| Graph::new(nodes, effects))
}

impl<P: Program> Compiler<'_, P> {
    fn begin(&mut self, rounds_early: u64) {
        self.nodes.clear();
        self.ids.clear();
        self.written.clear();
        self.flags = UNKNOWN_FLAGS;
        for (&location, &term) in &self.assumed {
            if let Term::Linear { base, stride: stride @ 1.., variables } = term {
                self.written
                    .insert(location, linear(base.wrapping_sub(stride * rounds_early), stride, variables));
            }
        }
    }

    fn go_round(&mut self, steps: &[Step]) {
        self.effects.clear();
        self.has_recurrent_address = false;
        steps.iter().for_each(|step| self.take(step));
    }

    /// Compares the end of a round with its start, and says whether any assumption had to change.
    fn revise_assumptions(&mut self) -> bool {
        let mut has_changed = false;
        for (location, &end) in &self.written {
            let Some(&Term::Linear { base, stride, .. }) = self.assumed.get(location) else { continue };
            let revised = match end {
                Term::Linear { base: next, stride: same, .. }
                    if (next, same) == (base.wrapping_add(stride), stride) =>
                {
                    continue;
                }
                Term::Linear { base: next, .. } if stride == 0 && next != base => {
                    self.induction_variable(base, next.wrapping_sub(base))
                }
                Term::Unknown => Term::Unknown,
                _ => Term::Recurrent,
            };
            self.assumed.insert(*location, revised);
            has_changed = true;
        }
        has_changed
    }

    /// Two that move together, close to each other, are copies of one variable.
    fn induction_variable(&self, base: u64, stride: u64) -> Term {
        let mut taken = 0;
        for &other in self.assumed.values() {
            let Term::Linear { base: other_base, stride: other_stride, variables } = other else { continue };
            if other_stride == stride && other_base.abs_diff(base) <= (stride as i64).unsigned_abs() {
                return linear(base, stride, variables);
            }
            taken |= variables;
        }
        linear(base, stride, 1 << taken.trailing_ones().min(63))
    }

    /// It mirrors [`Machine::take`].
    fn take(&mut self, step: &Step) {
        let bytes = step.left.bytes;
        let result = match step.action {
            Action::Stop | Action::Jump | Action::JumpIndirectly => return,
            Action::Branch(condition) => {
                let leaves = self.test(if step.link == 1 { condition.inverse() } else { condition });
                let exit = if leaves == constant(0) { None } else { self.id_of(leaves) };
                return self.effects.extend(exit.map(Effect::Exit));
            }
            Action::Touch => {
                self.address_in_use(step);
                return;
            }
            Action::ForgetFlags => return self.flags = UNKNOWN_FLAGS,
            Action::Move | Action::Copy { .. } | Action::Load(_) | Action::Store(_) => {
                self.get(step, step.left)
            }
            Action::MoveSigned => {
                let value = self.get(step, step.left);
                self.apply(Operation::ExtendSign, value, constant(0), bytes, step.to.bytes)
            }
            Action::LoadAddress => self.resolve(&step.address),
            Action::Add => self.with_flags(step, Operation::Add, Operation::HoldsOfSum),
            Action::Subtract => self.with_flags(step, Operation::Subtract, Operation::HoldsOfDifference),
            Action::Logic(function) | Action::Compute(function) => {
                let (left, right) = (self.get(step, step.left), self.get(step, step.right));
                let result = self.apply(
                    Operation::Function(function, step.constant),
                    left,
                    right,
                    bytes,
                    step.to.bytes,
                );
                if step.action.sets_flags() {
                    self.flags = (Operation::HoldsOfResult, result, constant(0), bytes);
                }
                result
            }
            Action::Select(condition) => self.select(step, condition),
        };
        let location = match step.to.place {
            Place::Register(register) => Location::Register(register),
            Place::Memory => Location::Memory(self.address_in_use(step), step.to.bytes),
            Place::Constant => return,
        };
        // A write of one or two bytes keeps the rest of a register, but compilers rely on that only when the rest is 0.
        let result = self.narrow(result, step.to.bytes);
        self.written.insert(location, result);
    }

    fn with_flags(&mut self, step: &Step, operation: Operation, holds: fn(Condition) -> Operation) -> Term {
        let (left, right) = (self.get(step, step.left), self.get(step, step.right));
        self.flags = (holds, left, right, step.left.bytes);
        self.apply(operation, left, right, step.left.bytes, step.to.bytes)
    }

    fn test(&mut self, condition: Condition) -> Term {
        let (holds, left, right, bytes) = self.flags;
        self.apply(holds(condition), left, right, bytes, 1)
    }

    fn select(&mut self, step: &Step, condition: Condition) -> Term {
        let holds = self.test(condition);
        if let Term::Linear { base, .. } = holds {
            return self.get(step, if base == 0 { step.left } else { step.right });
        }
        let (no, yes) = (self.get(step, step.left), self.get(step, step.right));
        match [holds, no, yes].map(|term| self.id_of(term)) {
            [Some(condition), Some(no), Some(yes)] => {
                Term::Node(self.add(Node::Select { condition, no, yes }), 8)
            }
            // The interpreter can guess, or knows one of the two.
            _ => Term::Recurrent,
        }
    }

    fn get(&mut self, step: &Step, operand: Operand) -> Term {
        let whole = match operand.place {
            Place::Register(register) => self.read(Location::Register(register)),
            Place::Constant => constant(step.constant),
            Place::Memory => match self.address_in_use(step) {
                address @ (Term::Unknown | Term::Recurrent) => address,
                address => self.read(Location::Memory(address, operand.bytes)),
            },
        };
        self.narrow(whole, operand.bytes)
    }

    fn read(&mut self, location: Location) -> Term {
        if let Some(&term) = self.written.get(&location).or_else(|| self.assumed.get(&location)) {
            return term;
        }
        let value = match location {
            Location::Register(register) => self.machine.registers.get(register, 8),
            Location::Memory(Term::Linear { base, stride: 0, .. }, bytes) => {
                let loaded = self.machine.shadow.load(self.program, &mut Predictor::default(), base, bytes);
                loaded.map(|value| low_bytes(value, bytes))
            }
            Location::Memory(address, bytes) => {
                let Some(address) = self.id_of(address) else { return Term::Unknown };
                let creeps = self.nodes[address].creeps();
                let node =
                    if creeps { Node::Load { address, bytes } } else { Node::Gather { address, bytes } };
                return Term::Node(self.add(node), bytes);
            }
        };
        *self.assumed.entry(location).or_insert(value.map_or(Term::Unknown, constant))
    }

    fn resolve(&mut self, address: &Address) -> Term {
        let [base, index] =
            [address.base, address.index].map(|register| self.read(Location::Register(register)));
        let scale = constant(address.scale.into());
        let scaled = self.apply(Operation::Function(Function::Multiply, 0), index, scale, 8, 8);
        let start = self.apply(Operation::Add, base, constant(address.displacement), 8, 8);
        self.apply(Operation::Add, start, scaled, 8, 8)
    }

    fn address_in_use(&mut self, step: &Step) -> Term {
        let term = self.resolve(&step.address);
        // One that only creeps, as the end of an output buffer does, can be left to the prefetcher for streams.
        self.has_recurrent_address |= term == Term::Recurrent && step.predictor.is_scattered();
        if !matches!(term, Term::Linear { stride: 0, .. }) {
            let id = self.id_of(term);
            self.effects.extend(id.map(Effect::Touch));
        }
        term
    }

    fn narrow(&mut self, term: Term, bytes: u8) -> Term {
        match term {
            _ if bytes >= 8 => term,
            Term::Linear { base, stride: 0, .. } => constant(low_bytes(base, bytes)),
            Term::Linear { base, stride, variables }
                if bytes == 4 && signed(stride, 4).unsigned_abs() < LONGEST_NARROW_STRIDE =>
            {
                linear(low_bytes(base, 4), signed(stride, 4) as u64, variables)
            }
            Term::Node(_, width) if width <= bytes => term,
            _ => self.emit(Operation::Add, term, constant(0), 8, bytes),
        }
    }

    /// Folds what it can.
    fn apply(&mut self, operation: Operation, left: Term, right: Term, bytes: u8, result_bytes: u8) -> Term {
        use Function::{Multiply, ShiftLeft};
        let apply = |left, right| operation.apply(left, right, bytes, 8);
        let folded = match (left, right) {
            (
                Term::Linear { base, stride, variables },
                Term::Linear { base: other, stride: step, variables: more },
            ) => {
                let stride = match operation {
                    _ if stride == 0 && step == 0 => Some(0),
                    Operation::Add | Operation::Subtract => Some(apply(stride, step)),
                    Operation::Function(Multiply | ShiftLeft, _) if step == 0 => Some(apply(stride, other)),
                    Operation::Function(Multiply, _) if stride == 0 => Some(apply(base, step)),
                    Operation::ExtendSign => Some(stride),
                    _ => None,
                };
                stride.map(|stride| linear(apply(base, other), stride, variables | more))
            }
            _ if operation == Operation::Add && right == constant(0) => Some(left),
            // A scan through a string adds 1 many times over.
            (Term::Node(id, _), Term::Linear { base: more, stride: 0, .. })
                if let Node::Apply { operation: Operation::Add, left, right, bytes: 8, result_bytes: 8 } =
                    self.nodes[id]
                    && let Node::Linear { base, stride: 0, .. } = self.nodes[right]
                    && (operation, bytes) == (Operation::Add, 8) =>
            {
                Some(self.apply(operation, Term::Node(left, 8), constant(base.wrapping_add(more)), 8, 8))
            }
            _ if matches!(operation, Operation::Function(Multiply, _)) && right == constant(1) => Some(left),
            _ => None,
        };
        match folded {
            Some(term) => self.narrow(term, result_bytes),
            None => self.emit(operation, left, right, bytes, result_bytes),
        }
    }

    fn emit(&mut self, operation: Operation, left: Term, right: Term, bytes: u8, result_bytes: u8) -> Term {
        match (self.id_of(left), self.id_of(right)) {
            (Some(left), Some(right)) => Term::Node(
                self.add(Node::Apply { operation, left, right, bytes, result_bytes }),
                result_bytes,
            ),
            _ if [left, right].contains(&Term::Unknown) => Term::Unknown,
            _ => Term::Recurrent,
        }
    }

    fn id_of(&mut self, term: Term) -> Option<Id> {
        match term {
            Term::Linear { base, stride, variables } => {
                Some(self.add(Node::Linear { base, stride, variables }))
            }
            Term::Node(id, _) => Some(id),
            Term::Unknown | Term::Recurrent => None,
        }
    }

    /// Equal nodes become one.
    fn add(&mut self, node: Node) -> Id {
        *self.ids.entry(node).or_insert_with(|| {
            self.nodes.push(node);
            self.nodes.len() - 1
        })
    }
}
