//! Compiles a slice into a *dataflow graph*, which gives a round's addresses from nothing but the round's number.
//!
//! Most loops carry only counters and pointers that move by a fixed stride: their *induction variables*. The compiler finds those,
//! keeps the loop's variables out of memory, folds constants, and merges repeated work. What is left is evaluated a node at a time for
//! hundreds of rounds, as a vectorised query engine does. That needs no machine code, and any CPU can take any range of rounds.

mod compiler;
mod evaluator;

pub use self::compiler::compile;
pub use self::evaluator::{ROUNDS, Scratch};
use crate::PAGE_BYTES;
use crate::arithmetic::{Condition, Flags, Function, low_bytes, signed};

/// A loop with more independent parts than this is not split.
const MOST_STRANDS: usize = 4;

/// The index of a node. A node's inputs come before it.
type Id = usize;
/// A bit for each induction variable.
type Variables = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Node {
    /// `base + stride * round`.
    Linear {
        base: u64,
        stride: u64,
        variables: Variables,
    },
    /// Applies `operation` to the low `bytes` of two values, and keeps the low `result_bytes`.
    Apply {
        operation: Operation,
        left: Id,
        right: Id,
        bytes: u8,
        result_bytes: u8,
    },
    Select {
        condition: Id,
        no: Id,
        yes: Id,
    },
    /// From an array, which is read a page at a time.
    Load {
        address: Id,
        bytes: u8,
    },
    /// From all over the place. Many such words are read with one call.
    Gather {
        address: Id,
        bytes: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Operation {
    Add,
    Subtract,
    /// With its step's constant.
    Function(Function, u64),
    /// These ignore `right`.
    ExtendSign,
    HoldsOfResult(Condition),
    /// Each `Holds` gives 1 or 0.
    HoldsOfSum(Condition),
    HoldsOfDifference(Condition),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Effect {
    /// The thread uses this address.
    Touch(Id),
    /// The loop ends if this is not 0.
    Exit(Id),
    /// The same for a counter of all strands' laps, which says only roughly where any one of them ends.
    SharedExit(Id),
}

#[derive(Clone, Debug, Default)]
pub struct Graph {
    nodes: Vec<Node>,
    /// Those of one round, in order.
    effects: Vec<Effect>,
    /// The nodes that the effects need. Gathers that do not depend on each other are side by side.
    order: Vec<Id>,
}

impl Operation {
    #[inline(always)]
    fn apply(self, left: u64, right: u64, bytes: u8, result_bytes: u8) -> u64 {
        let result = match self {
            Self::Add => left.wrapping_add(right),
            Self::Subtract => left.wrapping_sub(right),
            Self::Function(function, constant) => function.apply(left, right, bytes, constant),
            Self::ExtendSign => signed(left, bytes) as u64,
            Self::HoldsOfResult(condition) => condition.holds(Flags::of_result(left, bytes)).into(),
            Self::HoldsOfSum(condition) => condition.holds(Flags::of_sum(left, right, bytes)).into(),
            Self::HoldsOfDifference(condition) => {
                condition.holds(Flags::of_difference(left, right, bytes)).into()
            }
        };
        low_bytes(result, result_bytes)
    }
}

impl Node {
    fn inputs(self) -> impl Iterator<Item = Id> {
        let (inputs, count) = match self {
            Self::Linear { .. } => ([0; 3], 0),
            Self::Load { address, .. } | Self::Gather { address, .. } => ([address; 3], 1),
            Self::Apply { left, right, .. } => ([left, right, 0], 2),
            Self::Select { condition, no, yes } => ([condition, no, yes], 3),
        };
        inputs.into_iter().take(count)
    }

    /// Whether, as an address, it stays on a page for several rounds.
    fn creeps(self) -> bool {
        matches!(self, Self::Linear { stride, .. } if (stride as i64).unsigned_abs() <= PAGE_BYTES / 2)
    }
}

impl Effect {
    fn node(self) -> Id {
        let (Self::Touch(node) | Self::Exit(node) | Self::SharedExit(node)) = self;
        node
    }
}

impl Graph {
    fn new(nodes: Vec<Node>, effects: Vec<Effect>) -> Self {
        let (mut is_needed, mut depths) = (vec![false; nodes.len()], Vec::<u32>::new());
        effects.iter().for_each(|effect| is_needed[effect.node()] = true);
        for (id, node) in nodes.iter().enumerate().rev() {
            node.inputs().for_each(|input| is_needed[input] |= is_needed[id]);
        }
        // Gathers get odd depths, and what is computed from them the next even one.
        for node in &nodes {
            let depth = node.inputs().map(|input| depths[input].next_multiple_of(2)).max().unwrap_or(0);
            depths.push(depth + u32::from(matches!(node, Node::Gather { .. })));
        }
        let mut order: Vec<Id> = (0..nodes.len()).filter(|&id| is_needed[id]).collect();
        order.sort_by_key(|&id| depths[id]);
        Self { nodes, effects, order }
    }

    /// Splits the loop into *strands* that share no induction variable.
    ///
    /// The two sides of a merge are such. The slice takes from them in a fixed ratio and the thread does not, so each must be
    /// followed at its own pace.
    pub fn strands(&self) -> Vec<Self> {
        let mut variables: Vec<Variables> = Vec::new();
        for node in &self.nodes {
            let own = if let Node::Linear { variables, .. } = node { *variables } else { 0 };
            variables.push(node.inputs().fold(own, |all, input| all | variables[input]));
        }
        let mut groups: Vec<Variables> = Vec::new();
        for effect in &self.effects {
            if matches!(effect, Effect::Touch(node) if !self.nodes[*node].creeps()) {
                let own = variables[effect.node()];
                let joined = groups.extract_if(.., |group| *group & own != 0).fold(own, |all, it| all | it);
                groups.push(joined);
            }
        }
        if !(2..=MOST_STRANDS).contains(&groups.len()) {
            return vec![self.clone()];
        }
        let all = groups.iter().fold(0, |all, group| all | group);
        let strand = |group: Variables| {
            let own = |&effect: &Effect| match effect {
                Effect::Exit(node) if variables[node] & all == 0 => Some(Effect::SharedExit(node)),
                _ => (variables[effect.node()] & group != 0).then_some(effect),
            };
            Self::new(self.nodes.clone(), self.effects.iter().filter_map(own).collect())
        };
        groups.into_iter().map(strand).collect()
    }
}
