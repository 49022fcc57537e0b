//! A node's scouts, which its jobs borrow for one trip at a time.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use sk_scout::Scout;
use sk_sys::ptrace::Tracee;

use crate::process::Process;
use crate::table::Page;

/// Each takes up to 1.5 MiB of the monitor's own allowance.
const MOST_SCOUTS: usize = 16;
/// And each of these up to 1 MiB.
const MOST_PATHFINDERS: usize = 12;
/// A program may rewrite its code, so a scout starts afresh after this many trips.
const TRIPS_PER_LIFE: u32 = 4096;
/// Its mappings and threads change sooner.
const TRIPS_PER_SURVEY: u32 = 128;

pub struct Scouts {
    idle: Mutex<Vec<Option<Box<Posted>>>>,
    permits: Permit,
}

/// Leave to keep one pathfinder.
#[derive(Clone, Default)]
pub struct Permit(Arc<()>);

/// A scout, and the process that it knows.
#[derive(Default)]
pub struct Posted {
    pub scout: Scout,
    /// Pages that we do not page, such as code, and that the process was seen to have.
    pub present: FxHashSet<Page>,
    /// Its threads' ids, in the job's pid namespace and in ours.
    threads: FxHashSet<(u32, i32)>,
    process: Weak<Process>,
    trips: u32,
}

impl Posted {
    /// Whether these are the ids of one thread. With another job's registers, a trip would give away its data.
    pub fn is_same_thread(&mut self, process: &Process, in_job: u32, here: i32) -> bool {
        let resolve = || Tracee(process.inside()?.agent.pid()).resolve(in_job as i32).ok();
        self.threads.contains(&(in_job, here))
            || (resolve() == Some(here) && self.threads.insert((in_job, here)))
    }
}

impl Scouts {
    /// None is made until it is needed.
    pub fn new() -> Self {
        Self { idle: Mutex::new((0..MOST_SCOUTS).map(|_| None).collect()), permits: Permit::default() }
    }

    pub fn permit(&self) -> Option<Permit> {
        Some(self.permits.clone()).filter(|permit| Arc::strong_count(&permit.0) <= 1 + MOST_PATHFINDERS)
    }

    pub fn lend(&self, process: &Arc<Process>) -> Option<Box<Posted>> {
        let process = Arc::downgrade(process);
        let mut idle = self.idle.lock();
        let has =
            |wanted: &dyn Fn(&Posted) -> bool| idle.iter().rposition(|it| it.as_deref().is_some_and(wanted));
        let best = has(&|posted| posted.process.ptr_eq(&process))
            .or_else(|| has(&|posted| posted.process.strong_count() == 0));
        let found = (!idle.is_empty()).then(|| idle.remove(best.unwrap_or(0)))?;
        drop(idle);
        let mut posted = found.unwrap_or_default();
        posted.trips = posted.trips.wrapping_add(1);
        if !posted.process.ptr_eq(&process) || posted.trips.is_multiple_of(TRIPS_PER_LIFE) {
            posted.scout.forget_code();
        }
        if !posted.process.ptr_eq(&process) || posted.trips.is_multiple_of(TRIPS_PER_SURVEY) {
            posted.present.clear();
            posted.threads.clear();
        }
        posted.process = process;
        Some(posted)
    }

    pub fn take_back(&self, posted: Box<Posted>) {
        self.idle.lock().push(Some(posted));
    }
}
