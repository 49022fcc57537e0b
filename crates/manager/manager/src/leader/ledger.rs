//! What each user and account holds now, and what it has used of late.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use sk_protocol::ids::JobId;
use sk_protocol::job::{JobSpec, Timestamp};
use sk_protocol::sharing::{Association, Holder, ShareInfo};

use crate::state::stored::{MeanUse, RecentUse};
use crate::state::{ROOT, RackState};

/// Use that is this old counts for half. With a few hours, much of a flood would be forgiven on the same day.
const HALF_LIFE: Duration = Duration::from_secs(48 * 3600);
/// An association that holds nothing is dropped once its mean is under this.
const NEGLIGIBLE_CPUS: f64 = 1e-8;

/// What some jobs that have started hold together.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Holding {
    /// Those of suspended jobs too, or a user could pass a limit by suspending jobs and resuming them.
    pub cpus: u64,
    pub running_cpus: u64,
    pub memory_bytes: u64,
    pub jobs: u64,
}

impl Holding {
    pub fn wanted(spec: &JobSpec) -> Self {
        let cpus = spec.resources.total_cpus(spec.nodes());
        Self {
            cpus,
            running_cpus: cpus,
            memory_bytes: spec.reservation().0,
            jobs: spec.parent.is_none().into(),
        }
    }

    pub fn plus(self, other: Self) -> Self {
        self.with(other, u64::saturating_add)
    }

    fn with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            cpus: combine(self.cpus, other.cpus),
            running_cpus: combine(self.running_cpus, other.running_cpus),
            memory_bytes: combine(self.memory_bytes, other.memory_bytes),
            jobs: combine(self.jobs, other.jobs),
        }
    }
}

/// What somebody holds, and the moving average of that.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Balance {
    pub held: Holding,
    pub mean_cpus: f64,
    pub mean_memory_bytes: f64,
}

#[derive(Default)]
pub(crate) struct Ledger {
    as_of: Timestamp,
    balances: BTreeMap<Association, Balance>,
    charges: HashMap<JobId, (Association, Holding)>,
}

impl Ledger {
    /// It takes the jobs that run now to have run ever since the use was last noted.
    pub fn new(state: &RackState) -> Self {
        let balance = |&MeanUse { ref association, nano_cpus, memory_bytes }| {
            let (mean_cpus, mean_memory_bytes) = (nano_cpus as f64 / 1e9, memory_bytes as f64);
            (association.clone(), Balance { held: Holding::default(), mean_cpus, mean_memory_bytes })
        };
        let RecentUse { as_of, means } = &state.recent_use;
        let mut ledger =
            Self { as_of: *as_of, balances: means.iter().map(balance).collect(), ..Self::default() };
        state.queue.running().for_each(|(_, id)| ledger.follow(state, id));
        ledger
    }

    /// A clock that leaps ahead only makes the past count for less, and one that goes back changes nothing.
    pub fn advance(&mut self, now: Timestamp) {
        let last = std::mem::replace(&mut self.as_of, now);
        if now <= last {
            return;
        }
        // A rack that has never noted any use has no past.
        let elapsed = Duration::from_millis(if last.0 == 0 { 0 } else { now.0 - last.0 });
        let kept = (-elapsed.div_duration_f64(HALF_LIFE)).exp2();
        self.balances.retain(|_, Balance { held, mean_cpus, mean_memory_bytes }| {
            *mean_cpus = *mean_cpus * kept + held.running_cpus as f64 * (1.0 - kept);
            *mean_memory_bytes = *mean_memory_bytes * kept + held.memory_bytes as f64 * (1.0 - kept);
            *mean_cpus > NEGLIGIBLE_CPUS || *held != Holding::default()
        });
    }

    /// Call it whenever the job may have started, ended, or been suspended or resumed.
    pub fn follow(&mut self, state: &RackState, id: JobId) {
        if let Some((association, charge)) = self.charges.remove(&id) {
            let held = &mut self.balances.entry(association).or_default().held;
            *held = held.with(charge, u64::saturating_sub);
        }
        if let Some((association, charge)) = charge_for(state, id) {
            let held = &mut self.balances.entry(association.clone()).or_default().held;
            *held = held.plus(charge);
            self.charges.insert(id, (association, charge));
        }
    }

    pub fn balances(&self) -> &BTreeMap<Association, Balance> {
        &self.balances
    }

    /// Adds up the associations' balances, each for those that `holders` gives for it.
    pub fn sums<I: IntoIterator<Item = Holder>>(
        &self,
        holders: impl Fn(&Association) -> I,
    ) -> BTreeMap<Holder, Balance> {
        let mut sums = BTreeMap::<_, Balance>::new();
        for (association, balance) in &self.balances {
            for holder in holders(association) {
                let sum = sums.entry(holder).or_default();
                sum.held = sum.held.plus(balance.held);
                sum.mean_cpus += balance.mean_cpus;
                sum.mean_memory_bytes += balance.mean_memory_bytes;
            }
        }
        sums
    }

    pub fn held_by(&self, holder: &Holder) -> Holding {
        let own =
            self.balances.iter().filter(|(association, _)| association.holders().any(|it| it == *holder));
        own.fold(Holding::default(), |sum, (_, balance)| sum.plus(balance.held))
    }

    pub fn to_stored(&self) -> RecentUse {
        let mean = |(association, balance): (&Association, &Balance)| MeanUse {
            association: association.clone(),
            nano_cpus: (balance.mean_cpus * 1e9) as u64,
            memory_bytes: balance.mean_memory_bytes as u64,
        };
        RecentUse { as_of: self.as_of, means: self.balances.iter().map(mean).collect() }
    }
}

fn charge_for(RackState { queue, allowances, .. }: &RackState, id: JobId) -> Option<(Association, Holding)> {
    let job = queue.jobs.get(&id).filter(|job| !job.state.has_ended())?;
    let (start, spec) = (job.start.as_ref()?, &queue.sized_spec_of(job));
    let cpus = start.shares().map(|(_, share)| u64::from(share.cpus)).sum();
    let charge = Holding {
        cpus,
        running_cpus: if start.is_suspended() { 0 } else { cpus },
        memory_bytes: if start.is_borrowed { 0 } else { spec.reservation().0 },
        ..Holding::wanted(spec)
    };
    Some((allowances.association_of(spec), charge))
}

impl RackState {
    /// Of everybody who has settings or recent use, as far as the user may know.
    pub fn shares(&self, now: Timestamp, uid: u32) -> Vec<ShareInfo> {
        let mut ledger = Ledger::new(self);
        ledger.advance(now);
        let mut sums = ledger.sums(Association::holders);
        self.allowances.holders().for_each(|holder| _ = sums.entry(holder).or_default());
        sums.retain(|holder, _| match holder {
            _ if uid == ROOT => true,
            Holder::User(user) => *user == uid,
            Holder::Account(name) => self.allowances.admits(name, uid),
        });
        let describe = |(holder, Balance { held, mean_cpus, mean_memory_bytes })| ShareInfo {
            allowance: self.allowances.of(&holder).clone(),
            holder,
            cpus: held.cpus,
            memory_bytes: held.memory_bytes,
            jobs: held.jobs,
            recent_cpus: mean_cpus,
            recent_memory_bytes: mean_memory_bytes as u64,
        };
        sums.into_iter().map(describe).collect()
    }
}
