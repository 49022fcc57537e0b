//! Whose job comes next: that of whoever uses least for their shares.
//!
//! Accounts, and users who have none, are compared first, and then the users of the winning account. Use is the larger
//! of the parts that one has of the rack's CPUs and of its memory, as in dominant resource fairness. It adds the recent
//! mean to what is held now. The past alone would give a newcomer the whole rack, and the present alone would never
//! make up for a long wait.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use sk_protocol::ids::JobId;
use sk_protocol::sharing::{Association, Holder};

use super::ledger::{Balance, Holding, Ledger};
use super::limits::Excess;
use super::waiting::{InTurn, Line, OpenLane};
use crate::state::stored::Allowances;

/// How much the recent mean counts for, beside what is held now.
const WEIGHT_OF_THE_PAST: f64 = 256.0;

/// Everybody's use, with the jobs that one pass has started or kept room for.
pub(super) struct Standings<'a> {
    allowances: &'a Allowances,
    ledger: &'a Ledger,
    rack_cpus: f64,
    rack_memory_bytes: f64,
    accounts: BTreeMap<Holder, Balance>,
    added: BTreeMap<Association, Holding>,
    /// The same for the limits, where it includes the jobs that wait for an account's.
    added_for_limits: BTreeMap<Holder, Holding>,
    /// What the jobs want that wait for room, and meanwhile leave their limits to later jobs.
    lent_limits: BTreeMap<Holder, Holding>,
}

impl<'a> Standings<'a> {
    pub fn new(
        allowances: &'a Allowances,
        ledger: &'a Ledger,
        rack_cpus: u64,
        rack_memory_bytes: u64,
    ) -> Self {
        Self {
            allowances,
            ledger,
            rack_cpus: rack_cpus.max(1) as f64,
            rack_memory_bytes: rack_memory_bytes.max(1) as f64,
            accounts: ledger.sums(|association| association.account.clone().map(Holder::Account)),
            added: BTreeMap::new(),
            added_for_limits: BTreeMap::new(),
            lent_limits: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, association: &Association, wanted: Holding, lends_limits: bool) {
        let added = self.added.entry(association.clone()).or_default();
        *added = added.plus(wanted);
        if association.account.is_some() {
            let held = &mut self.accounts.entry(association.top_level()).or_default().held;
            *held = held.plus(wanted);
        }
        let sums = if lends_limits { &mut self.lent_limits } else { &mut self.added_for_limits };
        association.holders().for_each(|holder| add_to(sums, holder, wanted));
    }

    fn counted_for_limits(&self, holder: &Holder) -> Holding {
        self.ledger.held_by(holder).plus(self.added_for_limits.get(holder).copied().unwrap_or_default())
    }

    /// Whether the job is within its limits only while earlier ones wait for room.
    pub fn needs_lent_limits(&self, association: &Association, wanted: Holding) -> bool {
        let lent = |holder: &Holder| self.lent_limits.get(holder).copied().unwrap_or_default();
        self.allowances
            .excess(association, |holder| self.counted_for_limits(holder).plus(lent(holder)).plus(wanted))
            .is_some()
    }

    pub fn has_limits_for(&self, association: &Association, wanted: Holding) -> bool {
        self.allowances.excess(association, |holder| self.counted_for_limits(holder).plus(wanted)).is_none()
    }

    /// If it is not, the job counts against that limit from here on, so that smaller ones cannot keep it out for ever.
    pub fn is_within_limits(&mut self, association: &Association, wanted: Holding) -> bool {
        let held = |holder: &Holder| self.counted_for_limits(holder).plus(wanted);
        let Some(Excess { holder, .. }) = self.allowances.excess(association, held) else { return true };
        add_to(&mut self.added_for_limits, holder, wanted);
        false
    }

    fn rank_of_user(&self, association: &Association) -> Rank {
        let mut balance = self.ledger.balances().get(association).copied().unwrap_or_default();
        balance.held = balance.held.plus(self.added.get(association).copied().unwrap_or_default());
        self.rank(&Holder::User(association.uid), balance)
    }

    fn rank_of_top_level(&self, association: &Association) -> Rank {
        match association.top_level() {
            Holder::User(_) => self.rank_of_user(association),
            account => self.rank(&account, self.accounts.get(&account).copied().unwrap_or_default()),
        }
    }

    fn rank(&self, holder: &Holder, Balance { held, mean_cpus, mean_memory_bytes }: Balance) -> Rank {
        let cpus = (held.running_cpus as f64 + WEIGHT_OF_THE_PAST * mean_cpus) / self.rack_cpus;
        let memory =
            (held.memory_bytes as f64 + WEIGHT_OF_THE_PAST * mean_memory_bytes) / self.rack_memory_bytes;
        Rank((cpus.max(memory) / f64::from(self.allowances.of(holder).shares.max(1))).to_bits())
    }
}

fn add_to(sums: &mut BTreeMap<Holder, Holding>, holder: Holder, wanted: Holding) {
    let sum = sums.entry(holder).or_default();
    *sum = sum.plus(wanted);
}

/// Use for each share. The bits of floats that are not negative sort as their values do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank(u64);

/// The lowest rank first, and among equals the earliest job. The last number is a place in a list.
type ByRank = BinaryHeap<Reverse<(Rank, JobId, usize)>>;

/// Merges the lines of one class.
pub(super) struct FairOrder<'a> {
    lines: Vec<(&'a Association, InTurn<'a>)>,
    /// For each account, and each user who has none, its places in `lines`.
    groups: Vec<ByRank>,
    /// Places in `groups`.
    top_level: ByRank,
    /// The group and line of the last job. They are in no heap until that job's use has been added.
    last: Option<(usize, usize)>,
}

impl<'a> FairOrder<'a> {
    /// The lines of one account must be neighbours.
    pub fn new(lines: impl Iterator<Item = (&'a Association, &'a Line)>, standings: &Standings) -> Self {
        let mut order = Self { lines: Vec::new(), groups: Vec::new(), top_level: ByRank::new(), last: None };
        for (association, line) in lines {
            if order.lines.last().is_none_or(|(last, _)| last.top_level() != association.top_level()) {
                order.groups.push(ByRank::new());
            }
            order.lines.push((association, line.in_turn()));
            order.enter_line(order.groups.len() - 1, order.lines.len() - 1, standings);
        }
        (0..order.groups.len()).for_each(|group| order.enter_group(group, standings));
        order
    }

    pub fn next_job(&mut self, standings: &Standings) -> Option<(JobId, &'a Association, &mut OpenLane<'a>)> {
        if let Some((group, line)) = self.last.take() {
            self.enter_line(group, line, standings);
            self.enter_group(group, standings);
        }
        let Reverse((.., group)) = self.top_level.pop()?;
        let Reverse((.., line)) = self.groups[group].pop()?;
        self.last = Some((group, line));
        let (association, in_turn) = &mut self.lines[line];
        in_turn.next_job().map(|(id, open)| (id, *association, open))
    }

    fn enter_line(&mut self, group: usize, line: usize, standings: &Standings) {
        let (association, in_turn) = &mut self.lines[line];
        self.groups[group]
            .extend(in_turn.peek().map(|id| Reverse((standings.rank_of_user(association), id, line))));
    }

    fn enter_group(&mut self, group: usize, standings: &Standings) {
        if let Some(&Reverse((_, id, line))) = self.groups[group].peek() {
            self.top_level.push(Reverse((standings.rank_of_top_level(self.lines[line].0), id, group)));
        }
    }
}
