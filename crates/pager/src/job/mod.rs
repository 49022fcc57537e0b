//! What all of the pager's threads share of one job: its lock, and the ways to wake each other.

mod memory;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use memory::{Demand, JobMemory};
use parking_lot::{Condvar, Mutex, MutexGuard};
use sk_memory_client::JobPages;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::VirtualNode;
use sk_protocol::page::{DigestKey, SpaceId};

use crate::chores::Chores;
use crate::fill::{Errands, FaultLogs, expedition};
use crate::handler::Inbox;
use crate::policy::Geometry;
use crate::process::Process;
use crate::state::{ForkState, JobState, Operation, Waiter};
use crate::table::PAGE;
use crate::{KillReason, Node, worker};

/// The job's threads wait for ours, so ours go first. They use the job's CPUs, and take from no other job.
pub const NICENESS: i32 = -10;
/// About 300 µs, which outlasts the choice of a batch of victims.
const LOCK_SPINS: u32 = 2000;
const PAUSES_PER_SPIN: u32 = 4;
const LOCK_NAP: Duration = Duration::from_micros(20);

pub struct Job {
    pub(crate) node: Arc<Node>,
    pub attempt: AttemptId,
    pub pages: JobPages,
    pub digest_key: DigestKey,
    pub cpu_count: u32,
    pub cpus: OnceLock<Vec<usize>>,
    pub state: Mutex<JobState>,
    pub fault_logs: FaultLogs,
    pub errands: Errands,
    pub chores: Chores,
    /// There may be work for a worker.
    pub work: Condvar,
    /// An operation has ended, or a buffer has come back.
    pub progress: Condvar,
    inbox: Mutex<Option<Arc<Inbox>>>,
    next_space: AtomicU64,
    killed: AtomicBool,
    on_kill: Box<dyn Fn(KillReason) + Send + Sync>,
}

impl Job {
    fn new(node: Arc<Node>, granted: &VirtualNode, kill: Box<dyn Fn(KillReason) + Send + Sync>) -> Self {
        let (digest_key, resources) = (DigestKey(rand::random()), &granted.resources);
        Self {
            pages: node.client.open_job(granted.attempt, digest_key, resources.memory.0),
            node,
            attempt: granted.attempt,
            digest_key,
            cpu_count: resources.cpus,
            cpus: OnceLock::new(),
            state: Mutex::new(JobState::new(Geometry::new(0), resources.memory.0 / PAGE)),
            fault_logs: FaultLogs::default(),
            errands: Errands::default(),
            chores: Chores::default(),
            work: Condvar::new(),
            progress: Condvar::new(),
            inbox: Mutex::new(None),
            next_space: AtomicU64::new(0),
            killed: AtomicBool::new(false),
            on_kill: kill,
        }
    }

    pub fn new_space_id(&self) -> SpaceId {
        SpaceId(self.next_space.fetch_add(1, Ordering::Relaxed))
    }

    pub fn kill(&self, reason: KillReason) {
        if !self.killed.swap(true, Ordering::Relaxed) {
            (self.on_kill)(reason);
        }
    }

    pub fn is_killed(&self) -> bool {
        self.killed.load(Ordering::Relaxed)
    }

    /// Has the handlers serve `process`, and starts the job's threads if it is the first.
    pub fn listen_to(self: &Arc<Self>, process: &Process) -> io::Result<()> {
        let mut slot = self.inbox.lock();
        if slot.is_none() {
            *slot = Some(Inbox::open(self)?);
            worker::start(self)?;
        } else if self.state.lock().spaces.len() == 2 {
            // One of the workers now has samples to take.
            self.work.notify_all();
        }
        slot.as_ref().expect("it was just made").add(process)
    }

    pub fn stop_listening_to(&self, process: &Process) {
        if let Some(inbox) = &*self.inbox.lock() {
            inbox.remove(process);
        }
    }

    /// Starts a thread on the job's CPUs.
    pub fn spawn(
        self: &Arc<Self>,
        name: &str,
        body: impl FnOnce(Arc<Job>) + Send + 'static,
    ) -> io::Result<()> {
        let job = self.clone();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            if let Some(cpus) = job.cpus.get() {
                confine_to(cpus);
            }
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
            body(job);
        });
        thread.map(drop)
    }

    /// Locks for a thread that serves a fault. Sleeping would cost it more than the lock is ever held for.
    ///
    /// It never queues. The lock is handed to those who do, and a poller might then not run for milliseconds.
    pub fn lock_urgently(&self) -> MutexGuard<'_, JobState> {
        loop {
            for _ in 0..LOCK_SPINS {
                if let Some(state) = self.state.try_lock() {
                    return state;
                }
                (0..PAUSES_PER_SPIN).for_each(|_| std::hint::spin_loop());
            }
            std::thread::sleep(LOCK_NAP);
        }
    }

    pub fn wait_for_room(&self, patience: Duration) {
        // Nothing is evicted from a space that forks, and our caller may be the one to end the fork.
        let forks = |state: &JobState| state.spaces.values().any(|space| space.fork == ForkState::UnderWay);
        let is_full = |state: &mut JobState| state.room() < 0 && !forks(state) && !self.is_killed();
        self.progress.wait_while_for(&mut self.state.lock(), is_full, patience);
    }

    /// Ends an operation on a space, and unlocks.
    pub fn finish(&self, mut state: MutexGuard<JobState>, space: SpaceId, operation: &Operation) {
        let waiters = state.space(space).0.end(operation);
        self.progress.notify_all();
        self.settle_waking(state, waiters);
    }

    /// Unlocks after a change of state, and tells whoever can go on because of it.
    pub fn settle(&self, state: MutexGuard<JobState>) {
        self.settle_waking(state, Vec::new());
    }

    pub fn settle_waking(&self, mut state: MutexGuard<JobState>, mut waiters: Vec<Waiter>) {
        state.record_peaks();
        self.errands.set_for_expeditions(expedition::has_work(&state));
        if !state.waiting_for_room.is_empty() && state.room() >= state.geometry.batch as i64 {
            for waiter in std::mem::take(&mut state.waiting_for_room) {
                state.statistics.record_delay(waiter.thread, waiter.since.elapsed());
                waiters.push(waiter);
            }
        }
        waiters.iter().for_each(|waiter| state.statistics.record_stall(waiter.since.elapsed()));
        // Each worker that wakes takes a CPU from the job, so the first calls the next if there is more to do.
        let has_work =
            worker::is_needed(self, &state) && !std::mem::replace(&mut state.worker_is_called, true);
        // A job with no adopted space has no worker to notice this.
        let outgrown =
            (state.others.total_bytes / PAGE > state.reserved).then(|| worker::out_of_memory(&state));
        drop(state);
        if has_work {
            self.work.notify_one();
        }
        waiters.iter().for_each(|waiter| waiter.process.wake(&(waiter.page..waiter.page + 1)));
        if let Some(reason) = outgrown {
            self.kill(reason);
        }
    }
}

/// Keeps the calling thread on `cpus`, if the kernel lets it.
pub fn confine_to(cpus: &[usize]) {
    let _ = sk_sys::cpus::confine_to(cpus.iter().copied());
}
