//! Evaluates a graph for a range of rounds. Each node becomes a *column*, with its value in each round.

use std::ops::{Range, RangeInclusive};

use rustc_hash::FxHashMap;

use super::{Effect, Graph, Id, Node, Operation};
use crate::arithmetic::{Function, low_bytes};
use crate::shadow::PAGES_AHEAD;
use crate::{PAGE_BYTES, Program, Prospect};

/// Stands for a value that could not be read. If a program really has this one, a page is overlooked.
const UNKNOWN: u64 = 0x9d3f_61c8_a40b_e257;
const RECENT_PAGES: usize = 512;
/// Bounds the copies of arrays' pages.
const MOST_ARRAY_PAGES: usize = 64;
/// How many rounds are evaluated at once. Within these bounds, they have at most so many values, and go so far through an array.
pub const ROUNDS: RangeInclusive<u64> = 32..=512;
const MOST_VALUES: u64 = 1 << 16;
const MOST_ARRAY_BYTES: u64 = 16 * PAGE_BYTES;
/// So many values of a column cost as much as one step of the interpreter.
const VALUES_PER_STEP: usize = 6;
/// A gather is made from copies of whole pages if it spans no more than these, as one through a list of a vector's rows does.
const DENSE_PAGES: u64 = 4;
/// An unaligned address is taken to point into a string, which is used from this many bytes before it to this many after.
const STRING_MARGINS: [i64; 2] = [-32, 64];

type Column = Vec<u64>;
/// It has a word to spare, so that one can be loaded at any offset.
type PageCopy = Box<[u8; PAGE_BYTES as usize + 8]>;

/// The memory that evaluating needs, which is under 1 MiB. Any graph can use it next.
pub struct Scratch {
    columns: Vec<Column>,
    /// `None` stands for a page that could not be read.
    arrays: FxHashMap<u64, Option<PageCopy>>,
    /// Saves most repeated reports of a page.
    recent_pages: [u64; RECENT_PAGES],
    touches: u64,
}

impl Default for Scratch {
    fn default() -> Self {
        Self { columns: Vec::new(), arrays: FxHashMap::default(), recent_pages: [0; _], touches: 0 }
    }
}

impl Graph {
    /// What so many rounds cost, in steps of the interpreter.
    pub fn steps_in(&self, rounds: u64) -> u32 {
        ((self.order.len() + self.effects.len()) * rounds as usize).div_ceil(VALUES_PER_STEP) as u32
    }

    /// The most rounds that should be evaluated at once.
    pub fn most_rounds(&self) -> u64 {
        let stride = |&id: &Id| match self.nodes[id] {
            node @ Node::Linear { stride, .. } if node.creeps() => (stride as i64).unsigned_abs(),
            _ => 0,
        };
        let by_arrays = MOST_ARRAY_BYTES / self.order.iter().map(stride).fold(1, u64::max);
        by_arrays.min(MOST_VALUES / self.nodes.len() as u64).clamp(*ROUNDS.start(), *ROUNDS.end())
    }

    /// Reports the pages of `rounds`.
    pub fn run(&self, program: &mut impl Program, mut rounds: Range<u64>, scratch: &mut Scratch) -> Prospect {
        let mut columns = std::mem::take(&mut scratch.columns);
        columns.resize_with(self.nodes.len(), Column::new);
        columns.iter_mut().for_each(Column::clear);
        let is_gather = |id: Id| matches!(self.nodes[id], Node::Gather { .. });
        let mut rest = &self.order[..];
        while let Some(&id) = rest.first() {
            if !is_gather(id) {
                let (inputs, later) = columns.split_at_mut(id);
                self.evaluate(id, inputs, &mut later[0], rounds.clone(), program, scratch);
                rest = &rest[1..];
                continue;
            }
            // Gathers are dear, so none is made for rounds that are already known to be beyond the loop's end.
            rounds.end = self.last_round(&columns).map_or(rounds.end, |last| rounds.start + last as u64 + 1);
            let is_ready = |id: Id| self.nodes[id].inputs().all(|input| !columns[input].is_empty());
            let count = rest.iter().take_while(|&&id| is_gather(id) && is_ready(id)).count().max(1);
            self.gather(&rest[..count], &mut columns, rounds.clone().count(), program, scratch);
            rest = &rest[count..];
        }
        let (last, touches) = (self.last_round(&columns), scratch.touches);
        self.report(&columns, last.map_or(rounds.count(), |last| last + 1), program, scratch);
        let may_end =
            self.effects.iter().any(|it| matches!(*it, Effect::SharedExit(id) if columns[id].contains(&1)));
        scratch.columns = columns;
        match last {
            None if scratch.touches > touches && may_end => Prospect::MayEnd,
            None if scratch.touches > touches => Prospect::GoesOn,
            _ => Prospect::Ends,
        }
    }

    /// The first round in which the loop is known to end.
    fn last_round(&self, columns: &[Column]) -> Option<usize> {
        let exits = self.effects.iter().filter(|effect| matches!(effect, Effect::Exit(_)));
        exits.filter_map(|exit| columns[exit.node()].iter().position(|&leaves| leaves == 1)).min()
    }

    fn evaluate(
        &self,
        id: Id,
        inputs: &[Column],
        into: &mut Column,
        rounds: Range<u64>,
        program: &mut impl Program,
        scratch: &mut Scratch,
    ) {
        match self.nodes[id] {
            Node::Linear { base, stride, .. } => {
                into.extend(rounds.map(|round| base.wrapping_add(stride.wrapping_mul(round))))
            }
            Node::Apply { operation, left, right, bytes, result_bytes } => {
                let pairs = inputs[left].iter().zip(&inputs[right]);
                // The commonest operations get loops of their own, in which nothing is left to decide.
                macro_rules! apply {
                    ($operation:expr) => {
                        into.extend(pairs.map(|(&left, &right)| {
                            let result = $operation.apply(left, right, bytes, result_bytes);
                            if left == UNKNOWN || right == UNKNOWN { UNKNOWN } else { result }
                        }))
                    };
                }
                match operation {
                    Operation::Add => apply!(Operation::Add),
                    Operation::Subtract => apply!(Operation::Subtract),
                    Operation::Function(Function::Multiply, _) => {
                        apply!(Operation::Function(Function::Multiply, 0))
                    }
                    _ => apply!(operation),
                }
            }
            Node::Select { condition, no, yes } => {
                let rows = inputs[condition].iter().zip(inputs[no].iter().zip(&inputs[yes]));
                into.extend(rows.map(|(&holds, (&no, &yes))| match holds {
                    UNKNOWN => UNKNOWN,
                    0 => no,
                    _ => yes,
                }))
            }
            Node::Load { address, bytes } => scratch.load(program, &inputs[address], bytes, into),
            Node::Gather { .. } => unreachable!("gathers are made together"),
        }
    }

    fn gather(
        &self,
        ids: &[Id],
        columns: &mut [Column],
        rounds: usize,
        program: &mut impl Program,
        scratch: &mut Scratch,
    ) {
        let (mut scattered, mut addresses) = (Vec::new(), Vec::new());
        for &id in ids {
            let Node::Gather { address, bytes } = self.nodes[id] else { continue };
            columns[address].truncate(rounds);
            let (inputs, later) = columns.split_at_mut(id);
            let (low, high) =
                known(&inputs[address]).fold((u64::MAX, 0), |(low, high), it| (low.min(it), high.max(it)));
            if high.saturating_sub(low) < DENSE_PAGES * PAGE_BYTES {
                scratch.load(program, &inputs[address], bytes, &mut later[0]);
            } else {
                addresses.extend(known(&inputs[address]));
                scattered.push((id, address, bytes));
            }
        }
        let mut words = program.gather(&addresses).into_iter();
        for (id, address, bytes) in scattered {
            let (inputs, later) = columns.split_at_mut(id);
            later[0].extend(inputs[address].iter().map(|&address| {
                let word = if address == UNKNOWN { None } else { words.next().flatten() };
                word.map_or(UNKNOWN, |word| low_bytes(word, bytes))
            }));
        }
    }

    /// Reports pages in the order of their use. Only the last of the `rounds` can end the loop.
    fn report(&self, columns: &[Column], rounds: usize, program: &mut impl Program, scratch: &mut Scratch) {
        let (mut touches, mut length) = (Vec::<(&[u64], i64)>::new(), rounds);
        for &effect in &self.effects {
            let column = &columns[effect.node()];
            let Effect::Touch(id) = effect else {
                length = if matches!(effect, Effect::Exit(_)) && column.get(rounds - 1) == Some(&1) {
                    rounds - 1
                } else {
                    length
                };
                continue;
            };
            let is_string = !self.nodes[id].creeps() && known(column).take(8).any(|it| it % 2 == 1);
            let margins: &[i64] = if is_string { &STRING_MARGINS } else { &[0] };
            touches.extend(margins.iter().map(|&margin| (&column[..length.min(column.len())], margin)));
        }
        for round in 0..rounds {
            for &(column, margin) in &touches {
                if let Some(address) = column.get(round).filter(|&&address| address != UNKNOWN) {
                    scratch.touch(program, address.wrapping_add_signed(margin));
                }
            }
        }
    }
}

fn known(column: &Column) -> impl DoubleEndedIterator<Item = u64> {
    column.iter().copied().filter(|&value| value != UNKNOWN)
}

impl Scratch {
    /// Forgets what it has read and reported.
    pub(crate) fn clear(&mut self) {
        self.arrays.clear();
        self.recent_pages.fill(0);
    }

    #[inline(always)]
    fn touch(&mut self, program: &mut impl Program, address: u64) {
        let page = address / PAGE_BYTES;
        if std::mem::replace(&mut self.recent_pages[page as usize % RECENT_PAGES], page) != page {
            self.touches += 1;
            program.touch(page);
        }
    }

    /// For `addresses` that creep through an array. A value that lies across two pages is left unknown.
    fn load(&mut self, program: &mut impl Program, addresses: &Column, bytes: u8, into: &mut Column) {
        let direction = known(addresses).next_back().cmp(&known(addresses).next()) as i64;
        for group in addresses.chunk_by(|a, b| a / PAGE_BYTES == b / PAGE_BYTES) {
            let copy = match group[0] {
                UNKNOWN => None,
                address => self.array_page(program, address / PAGE_BYTES, direction),
            };
            let load = |address: &u64| {
                let offset = Some(address % PAGE_BYTES).filter(|it| it + u64::from(bytes) <= PAGE_BYTES)?;
                Some(low_bytes(u64::from_le_bytes(*copy?[offset as usize..].first_chunk()?), bytes))
            };
            into.extend(group.iter().map(|address| load(address).unwrap_or(UNKNOWN)));
        }
    }

    fn array_page(&mut self, program: &mut impl Program, page: u64, direction: i64) -> Option<&PageCopy> {
        if !self.arrays.contains_key(&page) {
            if self.arrays.len() == MOST_ARRAY_PAGES {
                self.arrays.clear();
            }
            let (address, mut copy): (_, PageCopy) = (page * PAGE_BYTES, Box::new([0; _]));
            let is_read = program.read_array(address, &mut copy[..PAGE_BYTES as usize]);
            self.arrays.insert(page, is_read.then_some(copy));
            for pages in 1..=PAGES_AHEAD {
                self.touch(program, address.wrapping_add_signed(direction * pages * PAGE_BYTES as i64));
            }
        }
        self.arrays[&page].as_ref()
    }
}
