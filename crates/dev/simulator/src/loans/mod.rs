//! The names and attributes that a compute node lends its kernel, under seeded schedules.
//!
//! Each inode's `LeaseState` is the shipped one. The [kernel] is a model, whose [threads] can be kept from their CPUs
//! between any two steps, above all between an answer and its effect. Other nodes change whatever is not leased. No call may
//! give a name or attributes that a change had replaced before the call began.

mod kernel;
mod threads;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sk_file_client::lease_state::{LeaseState, RecallStep, Standing};
use sk_protocol::storage::{InodeId, LEASE_TERM, Place};

use self::kernel::{Attributes, Kernel};
use self::threads::Thread;
use crate::Tally;

const FOLDERS: [InodeId; 2] = [InodeId(0), InodeId(1)];
const PROGRAMS: u32 = 3;
const TICK: Duration = Duration::from_millis(1);
const TICKS: u32 = 10_000;
const CACHED_NAMES: &str = "names from the kernel's cache";
const CACHED_ATTRIBUTES: &str = "attributes from the kernel's cache";
const WAITS_FOR_LENDER: &str = "waits for the lender";
const FENCES: &str = "fences";
#[cfg(test)]
pub const MUST_HAPPEN: [&str; 4] = [CACHED_NAMES, CACHED_ATTRIBUTES, WAITS_FOR_LENDER, FENCES];

type Check<T = ()> = Result<T, String>;

#[derive(Clone, Copy, PartialEq)]
enum Lease {
    None,
    Held,
    Recalled,
}

struct Inode {
    attributes: Attributes,
    /// The stamp of the last change that has returned to its caller.
    returned_stamp: u64,
    writers: u32,
    lease: Lease,
    state: LeaseState,
    /// The size in the first answer or the last forced `setattr`.
    kernel_size: Option<u64>,
    /// The file that last lost a name in this folder, by a change on this node.
    departed: Option<InodeId>,
}

pub struct World {
    now: Duration,
    random: SmallRng,
    is_traced: bool,
    tally: Tally,
    inodes: BTreeMap<InodeId, Inode>,
    /// All that each name has led to, the present last.
    names: BTreeMap<Place, Vec<Option<InodeId>>>,
    /// The names whose last change has not returned yet.
    changing: BTreeSet<Place>,
    kernel: Kernel,
    /// A change of names has the folders' locks.
    is_locked: bool,
    /// The names that a thread is looking up for the first time, with its folder's lock shared.
    in_lookup: BTreeSet<Place>,
    orders: Vec<InodeId>,
    /// The change for which another node is recalling leases: two names, and its kind.
    waiting_change: Option<(Place, Place, u32)>,
    /// A thread loses its CPU for long at one step in so many.
    steps_between_stalls: u32,
    leases_end: Duration,
    /// The node answers no request, and renews no lease.
    is_frozen: bool,
    /// Lifetimes count from when an answer is applied, so a frozen node may be stale for as long as one was delayed.
    stale_until: Duration,
}

impl World {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let places = FOLDERS.into_iter().flat_map(|folder| [b"a", b"b"].map(|name| (folder, name.to_vec())));
        let mut world = Self {
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(seed),
            is_traced,
            tally: Tally::new(),
            inodes: BTreeMap::new(),
            names: places.map(|place| (place, vec![None])).collect(),
            changing: BTreeSet::new(),
            kernel: Kernel::default(),
            is_locked: false,
            in_lookup: BTreeSet::new(),
            orders: Vec::new(),
            waiting_change: None,
            steps_between_stalls: if seed.is_multiple_of(2) { 25 } else { 6 },
            leases_end: LEASE_TERM,
            is_frozen: false,
            stale_until: Duration::ZERO,
        };
        for folder in FOLDERS {
            world.make_inode();
            world.kernel.apply_attributes(folder, Attributes::default(), Duration::ZERO, 0);
        }
        world
    }

    pub fn run(mut self) -> Check<Tally> {
        let calm = [20, 100, 400][self.random.random_range(0..3)];
        let freezes_at = self.random.random_range(TICKS / 2..TICKS * 3 / 2);
        let world = RefCell::new(self);
        let mut threads: Vec<Pin<Box<dyn Future<Output = Check>>>> =
            vec![Box::pin(Thread::lender(&world).lend())];
        for id in 1..=PROGRAMS {
            threads.push(Box::pin(Thread::program(&world, id).make_calls()));
        }
        for tick in 0..TICKS {
            world.borrow_mut().tick(calm, tick == freezes_at);
            for thread in &mut threads {
                if let Poll::Ready(outcome) = thread.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                    outcome?;
                }
            }
        }
        drop(threads);
        Ok(world.into_inner().tally)
    }

    /// Other nodes want to change something once in `calm` ticks.
    fn tick(&mut self, calm: u32, freezes: bool) {
        self.now += TICK;
        if freezes {
            self.is_frozen = true;
            self.count(FENCES);
        }
        if (self.waiting_change.is_some() && !self.is_frozen) || self.random.random_ratio(1, calm) {
            self.change_elsewhere();
        }
        if self.is_frozen {
            return;
        }
        if self.random.random_ratio(1, 700) {
            self.leases_end = self.now + LEASE_TERM;
        }
        let place = self.choose_place();
        let id = self.find(&place).filter(|_| self.random.random_bool(0.8)).unwrap_or(place.0);
        let lease = self.inode(id).lease;
        match lease {
            Lease::None if self.waiting_change.is_none() && self.random.random_ratio(10, calm) => {
                self.inode(id).lease = Lease::Held
            }
            Lease::Recalled if self.step_recall(id) => self.inode(id).lease = Lease::None,
            Lease::Held
                if self.orders.is_empty()
                    && self.inode(id).kernel_size.is_some()
                    && self.random.random_ratio(1, 100) =>
            {
                let standing = self.standing(id);
                self.inode(id).state.order_in_idle_time(standing, true);
                self.orders.push(id);
            }
            _ => {}
        }
    }

    /// Says whether the recall is over.
    fn step_recall(&mut self, id: InodeId) -> bool {
        if let Some(file) = self.inode(id).departed {
            if self.step_recall(file) {
                self.inode(id).departed = None;
            }
            return false;
        }
        let Some(step) = self.inode(id).state.next_recall_step() else { return true };
        self.trace(format_args!("the recall of {id} takes the step {step:?}"));
        match step {
            RecallStep::AwaitLender => self.count(WAITS_FOR_LENDER),
            RecallStep::ExpireName(ticket) => {
                self.kernel.expire_by_handle(id);
                self.inode(id).state.note_name_expired(ticket);
            }
            RecallStep::DropAttributes(ticket) => {
                self.kernel.drop_attributes(id);
                self.inode(id).state.note_attributes_dropped(ticket);
                return true;
            }
        }
        false
    }

    fn change_elsewhere(&mut self) {
        let (from, to, kind) = self
            .waiting_change
            .take()
            .unwrap_or_else(|| (self.choose_place(), self.choose_place(), self.random.random_range(0..5)));
        let file = self.find(&from);
        let touched: Vec<_> = match file {
            Some(file) if kind == 0 => vec![file],
            _ => [from.0, to.0].into_iter().chain(file).chain(self.find(&to)).collect(),
        };
        let mut is_free = true;
        for &id in &touched {
            if self.inode(id).lease != Lease::None && !(self.is_frozen && self.now > self.leases_end) {
                (self.inode(id).lease, is_free) = (Lease::Recalled, false);
            }
        }
        if !is_free {
            self.waiting_change = Some((from, to, kind));
            return;
        }
        self.trace(format_args!("another node makes change {kind} of {from:?} and {to:?}"));
        match (file, kind) {
            (None, _) => {
                let new = self.make_inode();
                self.set_name(&from, Some(new));
            }
            (Some(file), 0) => self.inode(file).attributes.size += 1,
            (_, 1) => self.set_name(&from, None),
            (_, 2) => self.set_name(&to, file),
            _ => {
                self.set_name(&from, None);
                self.set_name(&to, file);
            }
        }
        for id in touched {
            let inode = self.inode(id);
            inode.attributes.stamp += 1;
            inode.returned_stamp = inode.attributes.stamp;
        }
    }

    fn standing(&mut self, id: InodeId) -> Standing {
        let (left, inode) = (self.leases_end.saturating_sub(self.now), self.inode(id));
        Standing {
            lease_left: if inode.lease == Lease::Held { left } else { Duration::ZERO },
            is_kernel_current: *inode.kernel_size.get_or_insert(inode.attributes.size)
                == inode.attributes.size,
            has_writer: inode.writers > 0,
        }
    }

    fn make_inode(&mut self) -> InodeId {
        let id = InodeId(self.inodes.len() as u64);
        let (attributes, state) = (Attributes::default(), LeaseState::new(FOLDERS.contains(&id)));
        self.inodes.insert(
            id,
            Inode {
                attributes,
                returned_stamp: 0,
                writers: 0,
                lease: Lease::None,
                state,
                kernel_size: None,
                departed: None,
            },
        );
        id
    }

    fn inode(&mut self, id: InodeId) -> &mut Inode {
        self.inodes.get_mut(&id).expect("no inode is destroyed")
    }

    fn choose_place(&mut self) -> Place {
        let index = self.random.random_range(0..self.names.len());
        self.names.keys().nth(index).expect("it is in range").clone()
    }

    fn find(&self, place: &Place) -> Option<InodeId> {
        *self.names[place].last()?
    }

    fn set_name(&mut self, place: &Place, inode: Option<InodeId>) {
        self.changing.remove(place);
        self.names.entry(place.clone()).or_default().push(inode);
    }

    fn count(&mut self, what: &'static str) {
        *self.tally.entry(what).or_default() += 1;
    }

    fn trace(&self, event: std::fmt::Arguments) {
        if self.is_traced {
            println!("{:?}: {event}", self.now);
        }
    }
}
