//! The attempts that this node holds, as the rest of the monitor sees them.

mod running;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use sk_file_client::Checkpoint;
use sk_protocol::checkpoints::Generation;
use sk_protocol::codec;
use sk_protocol::compute::Attach;
use sk_protocol::ids::{AttemptId, Epoch};
use sk_protocol::job::{JobSpec, JobState, Program, Progress, Recipients, Resources, VirtualNode};
use sk_protocol::manager::OrderNumber;
use sk_protocol::memory::JobKey;
use sk_protocol::size::ByteSize;
use sk_protocol::storage::FileError;
use sk_transport::{AsyncLink, LinkCredential, Peer};
use tokio::sync::{Notify, mpsc, oneshot, watch};

pub use self::running::Running;
use crate::control::{OutputMark, ToInit};
use crate::run_clock::RunClock;
use crate::sandbox::pid_namespace_of;
use crate::shim::Shim;
use crate::step_registry::Registry;
use crate::stop::Stop;

/// The way to a job's `run` command.
pub struct Links {
    /// The first link, and each that is to take its place.
    pub queue: mpsc::Receiver<AsyncLink>,
    pub credential: LinkCredential,
}

/// A job that has reached its time limit runs on for at most this long while the manager does not answer.
const OVERDUE_TIMEOUT: Duration = Duration::from_secs(1);
const WAITING_MESSAGES_MAX: usize = 64;

pub struct Job {
    pub node: VirtualNode,
    pub spec: Arc<JobSpec>,
    pub arrival: Arrival,
    /// Taken by the first `run` command that attaches.
    pub attach: Mutex<Option<oneshot::Sender<(Attach, Links)>>>,
    /// Taken by the first step that enters a sandbox. Until then the sandbox has no process, and costs its node nothing.
    pub launch_sandbox: Mutex<Option<oneshot::Sender<Program>>>,
    /// For a sandbox, or a step outside its job's nodes: the root of that job.
    pub shared_root: OnceLock<sk_protocol::steps::Root>,
    /// Only a job that has sandboxes has one.
    pub registry: OnceLock<Registry>,
    /// Held while a step's part is forked and admitted, since the job has only a few pids to spare for that.
    pub entrance: tokio::sync::Mutex<()>,
    /// It has one while it starts, too.
    pub shim: OnceLock<Shim>,
    pub running: OnceLock<Running>,
    pub clock: RunClock,
    pub wanted: watch::Sender<Wanted>,
    /// A move or a checkpoint holds the lock from before it freezes the job until it is over, so that no signal is left behind.
    pub presence: tokio::sync::Mutex<Presence>,
    /// What it did before it came here.
    pub earlier: OnceLock<Progress>,
    /// Why no node can restore it from its checkpoint, once that is proven.
    pub checkpoint_loss: OnceLock<String>,
    /// `scontrol update` can change it while the job runs.
    pub time_limit: watch::Sender<Option<Duration>>,
    /// Its reservation, which may have grown beyond the one in `node`.
    pub memory: watch::Sender<ByteSize>,
    /// What its shim has last asked for.
    pub wanted_memory: watch::Sender<Option<ByteSize>>,
    /// Signals and the like, on their way to pid 1. Whoever talks to it holds the lock.
    pub for_init: tokio::sync::Mutex<mpsc::Receiver<ToInit>>,
    to_init: mpsc::Sender<ToInit>,
    /// One for each `ToInit::Drain` that pid 1 has yet to answer, in order.
    drainers: Mutex<VecDeque<oneshot::Sender<OutputMark>>>,
    fate: watch::Sender<Fate>,
}

/// What the manager's latest order asks of a job.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Wanted {
    #[default]
    Running,
    Suspended {
        order: OrderNumber,
        unless_locking: bool,
    },
    /// If that fails, it is to run on.
    Moved {
        stay: u16,
    },
}

/// How a job comes to this node.
pub enum Arrival {
    Start,
    Move,
    /// See [`sk_protocol::job::Order::Restore`].
    Restore {
        from: JobKey,
        signals: Vec<(Recipients, i32)>,
    },
    /// A copy of a job of this node's, which only shows that the checkpoint in this folder can be rebuilt.
    Trial {
        folder: AttemptId,
    },
}

#[derive(Default)]
pub struct Presence {
    /// False while it is rehearsed, and once it has moved away. This node then does not speak for it.
    pub is_here: bool,
    /// It has been told that its time limit is near.
    pub is_warned: bool,
    /// It is suspended in place, or its owner has frozen it.
    pub is_paused: bool,
    /// The stay of a move that another node may be rehearsing.
    pub offered_for: Option<u16>,
    /// A view that lists this stay among those that may have checkpoints.
    pub listed_since: Option<Epoch>,
    /// Its latest checkpoint, or the one from which it is being restored. It may be void.
    pub checkpoint: Option<(Checkpoint, Generation)>,
    pub tries: Tries,
}

impl Presence {
    pub fn generation(&self) -> Option<Generation> {
        self.checkpoint.as_ref().map(|&(_, generation)| generation)
    }
}

/// How the latest try to take a standby checkpoint went.
#[derive(Clone, Copy, Default)]
pub struct Tries {
    /// By the job's clock.
    pub ended_at: Duration,
    pub cost: Duration,
    pub setbacks: u32,
}

#[derive(Default)]
struct Fate {
    /// The job has been asked to end, and is not yet being killed.
    termination: Option<Stop>,
    stop: Option<Stop>,
    has_exited: bool,
    /// Nothing more runs here, for whatever reason.
    is_over: bool,
}

impl Job {
    pub fn new(node: VirtualNode, spec: Arc<JobSpec>, arrival: Arrival) -> Self {
        let (to_init, for_init) = mpsc::channel(WAITING_MESSAGES_MAX);
        Self {
            memory: watch::Sender::new(node.resources.memory),
            wanted_memory: watch::Sender::default(),
            node,
            for_init: for_init.into(),
            to_init,
            drainers: Mutex::default(),
            attach: Mutex::default(),
            launch_sandbox: Mutex::default(),
            shared_root: OnceLock::new(),
            registry: OnceLock::new(),
            entrance: Default::default(),
            shim: OnceLock::new(),
            running: OnceLock::new(),
            clock: RunClock::default(),
            presence: Presence { is_here: matches!(arrival, Arrival::Start), ..Presence::default() }.into(),
            earlier: OnceLock::new(),
            checkpoint_loss: OnceLock::new(),
            wanted: watch::Sender::default(),
            time_limit: watch::Sender::new(spec.time_limit()),
            fate: watch::Sender::default(),
            spec,
            arrival,
        }
    }

    /// As they are now.
    pub fn resources(&self) -> Resources {
        Resources { memory: *self.memory.borrow(), ..self.node.resources.clone() }
    }

    pub fn raise_memory(&self, memory: ByteSize) {
        self.memory.send_modify(|old| *old = memory.max(*old));
    }

    /// The attempt whose steps run here: this one, or the one whose sandbox it is.
    pub fn head(&self) -> AttemptId {
        self.spec.sandbox_of.unwrap_or(self.node.attempt)
    }

    /// For a job that has yet to be rebuilt.
    pub fn go_on_from(&self, progress: Progress) {
        self.clock.set(progress.time_run);
        _ = self.earlier.set(progress);
    }

    /// What a frozen job has done so far, without its orphans.
    pub fn progress(
        &self,
        running: &Running,
        presence: &Presence,
        output_mark: Option<&OutputMark>,
    ) -> Progress {
        Progress {
            first_node: self.earlier.get().map_or(self.node.compute.name, |it| it.first_node),
            time_run: self.clock.elapsed(),
            is_warned: presence.is_warned || self.earlier.get().is_some_and(|it| it.is_warned),
            report: running.report(),
            orphans: Default::default(),
            generation: None,
            made_names: Default::default(),
            read_files: Default::default(),
            code: Vec::new(),
            boot_time: self
                .earlier
                .get()
                .and_then(|it| it.boot_time)
                .or_else(crate::machine_files::boot_time),
            was_protected: presence.checkpoint.is_some()
                || self.earlier.get().is_some_and(|it| it.was_protected),
            output_mark: output_mark.map(|mark| codec::encode(mark).into()),
        }
    }

    /// Call it before anything reaches the job from outside, which a resumed job would have missed. No checkpoint is taken
    /// until the guard is dropped.
    pub async fn void_checkpoint(&self, reason: &str) -> tokio::sync::MutexGuard<'_, Presence> {
        let presence = self.presence.lock().await;
        if let Some((checkpoint, _)) = presence.checkpoint.as_ref().filter(|_| presence.is_here) {
            checkpoint.void(reason).await;
        }
        presence
    }

    /// Goes by this machine's monotonic clock, so it needs no manager, and no clock that is set can cut it short.
    /// `is_limit_current` tells the manager once the limit is reached, since an order to extend it may be on its way.
    pub fn limit_time<Answer: Future<Output = bool> + Send + 'static>(
        self: &Arc<Self>,
        kill_wait: Duration,
        is_limit_current: impl Fn(Duration) -> Answer + Send + 'static,
    ) {
        let (job, mut fate, clock) = (Arc::downgrade(self), self.fate.subscribe(), self.clock.clone());
        let limit = self.time_limit.clone();
        tokio::spawn(async move {
            // Each wait fails early once the job is gone.
            let mut outlasts = async |grace| {
                tokio::select! {
                    () = clock.reaches_moment_of(&limit, move |limit| limit + grace) => true,
                    _ = fate.wait_for(|_| false) => false,
                }
            };
            let has_exited = || job.upgrade().is_some_and(|job| job.fate.borrow().has_exited);
            // A job whose first process has exited in time is only ending. But it can make even that hang.
            while outlasts(Duration::ZERO).await && (!has_exited() || outlasts(kill_wait).await) {
                let Some(reached) = *limit.borrow() else { continue };
                let answer =
                    tokio::time::timeout(OVERDUE_TIMEOUT, tokio::spawn(is_limit_current(reached))).await;
                if !matches!(answer, Ok(Ok(false))) {
                    let report = job.upgrade().and_then(|job| job.running.get().map(Running::report));
                    let stop =
                        Stop { state: JobState::Timeout, reason: report.unwrap_or_default().why_overdue() };
                    return job.upgrade().into_iter().for_each(|job| job.terminate(stop.clone(), kill_wait));
                }
                _ = tokio::time::timeout(
                    OVERDUE_TIMEOUT,
                    limit.subscribe().wait_for(|&it| it != Some(reached)),
                )
                .await;
            }
        });
    }

    /// For a frozen job. Returns once all that it has printed is in its log.
    pub async fn drain_output(&self) -> OutputMark {
        let place = self.to_init.reserve().await.expect("the receiver is this job's own");
        let printed_bytes = self.running.get().map(|it| it.files.printed_bytes()).unwrap_or_default();
        let (reply, mark) = oneshot::channel();
        {
            let mut drainers = self.drainers.lock();
            drainers.push_back(reply);
            place.send(ToInit::Drain { printed_bytes });
        }
        mark.await.expect("the sender is this job's own")
    }

    pub fn note_drained(&self, mark: OutputMark) {
        _ = self.drainers.lock().pop_front().map(|drainer| drainer.send(mark));
    }

    /// The kernel too merges signals that come faster than they are taken.
    pub fn tell_init(&self, message: ToInit) {
        _ = self.to_init.try_send(message);
    }

    /// Gives a job that has begun to run `kill_wait` to end by itself, and then stops it.
    pub fn terminate(self: &Arc<Self>, stop: Stop, kill_wait: Duration) {
        if self.running.get().is_none() {
            return self.stop(stop.state, stop.reason);
        }
        self.fate.send_modify(|fate| {
            if fate.stop.is_none() {
                fate.termination.get_or_insert(stop.clone());
            }
        });
        let job = Arc::downgrade(self);
        tokio::spawn(async move {
            tokio::time::sleep(kill_wait).await;
            job.upgrade().inspect(|job| job.stop(stop.state, stop.reason));
        });
    }

    pub async fn terminated(&self) -> Stop {
        let mut fate = self.fate.subscribe();
        let fate = fate.wait_for(|fate| fate.termination.is_some()).await;
        fate.ok().and_then(|fate| fate.termination.clone()).expect("the sender is this job's own")
    }

    /// Kills the job at once. The first reason stands. Any thread may call this.
    pub fn stop(&self, state: JobState, reason: String) {
        self.fate.send_modify(|fate| {
            if !(fate.has_exited && state == JobState::Failed) {
                fate.stop.get_or_insert(fate.termination.clone().unwrap_or(Stop { state, reason }));
            }
        });
    }

    /// The first process has ended by itself. Killing what it left behind kills the pager's agents too, which
    /// is then no failure, even if the pager has been quicker to call it one.
    pub fn note_exit(&self) {
        self.fate.send_modify(|fate| {
            fate.has_exited = true;
            fate.stop.take_if(|stop| stop.state == JobState::Failed);
        });
    }

    pub fn note_over(&self) {
        self.fate.send_modify(|fate| fate.is_over = true);
    }

    /// Waits until the job has been told to end, has ended, or has left.
    pub async fn ending(&self) {
        let is_ending =
            |it: &Fate| it.termination.is_some() || it.stop.is_some() || it.has_exited || it.is_over;
        _ = self.fate.subscribe().wait_for(is_ending).await;
    }

    pub fn stop_reason(&self) -> Option<Stop> {
        let fate = self.fate.borrow();
        fate.stop.clone().or_else(|| fate.termination.clone())
    }

    /// Unlike [`Self::stop_reason`], it gives nothing while the job has time to end by itself.
    pub fn kill_reason(&self) -> Option<Stop> {
        self.fate.borrow().stop.clone()
    }

    pub async fn stopped(&self) -> Stop {
        let mut fate = self.fate.subscribe();
        let stop = fate.wait_for(|fate| fate.stop.is_some()).await.ok().and_then(|fate| fate.stop.clone());
        stop.expect("the sender is this job's own")
    }
}

#[derive(Default)]
pub struct Jobs {
    by_attempt: Mutex<BTreeMap<AttemptId, Arc<Job>>>,
    added: Notify,
}

impl Jobs {
    /// Returns false if the attempt is here already.
    pub fn add(&self, job: Arc<Job>) -> bool {
        let mut jobs = self.by_attempt.lock();
        let is_new = Arc::ptr_eq(jobs.entry(job.node.attempt).or_insert_with(|| job.clone()), &job);
        self.added.notify_waiters();
        is_new
    }

    pub fn remove(&self, attempt: AttemptId) {
        self.by_attempt.lock().remove(&attempt);
    }

    pub fn get(&self, attempt: AttemptId) -> Option<Arc<Job>> {
        self.by_attempt.lock().get(&attempt).cloned()
    }

    /// The attempt may have ended.
    pub fn want(&self, attempt: AttemptId, wanted: Wanted) {
        self.get(attempt).inspect(|job| _ = job.wanted.send_replace(wanted));
    }

    /// `run` may hear of a start before this node does.
    pub async fn wait_for(&self, attempt: AttemptId) -> Arc<Job> {
        loop {
            let added = self.added.notified();
            match self.get(attempt) {
                Some(job) => return job,
                None => added.await,
            }
        }
    }

    pub fn all(&self) -> Vec<Arc<Job>> {
        self.by_attempt.lock().values().cloned().collect()
    }

    /// The job of a process or thread. A job can neither leave its pid namespace nor make another.
    pub fn of_process(&self, pid: i32) -> Option<Arc<Job>> {
        let namespace = pid_namespace_of(pid).ok()?;
        let is_inside =
            |job: &&Arc<Job>| job.running.get().is_some_and(|running| running.pid_namespace == namespace);
        // The kernel gives a dead namespace's number away again, so the newest job has the best claim.
        let jobs = self.by_attempt.lock();
        jobs.values()
            .filter(is_inside)
            .max_by_key(|job| job.running.get().map(|running| running.since))
            .cloned()
    }
}

pub fn lost_files(error: FileError) -> String {
    format!("its last changes to files could not be saved: {error}")
}

pub fn may_see(peer: &Peer, owner: u32) -> bool {
    match peer {
        Peer::User(user) => user.uid == owner || user.uid == 0,
        Peer::Admin | Peer::Node(_) => true,
    }
}

#[cfg(test)]
pub mod tests {
    use sk_protocol::ids::{Incarnation, JobId, NodeId};
    use sk_protocol::job::User;

    use super::*;

    pub fn virtual_node() -> VirtualNode {
        VirtualNode {
            other_nodes: Vec::new(),
            attempt: AttemptId { job: JobId(1), attempt: 0 },
            compute: NodeId { name: "compute-0".parse().unwrap(), incarnation: Incarnation(1) },
            user: User { uid: 1, gid: 1, groups: Vec::new() },
            resources: Resources::default(),
            is_need_known: false,
            stay: 0,
            resumes: None,
            submitted: None,
        }
    }

    #[tokio::test]
    async fn a_job_that_hangs_as_it_ends_still_meets_its_time_limit() {
        let spec = JobSpec::new(String::new(), virtual_node().user, Resources::default());
        let job = Arc::new(Job::new(virtual_node(), spec.into(), Arrival::Start));
        job.time_limit.send_replace(Some(Duration::from_millis(1)));
        job.limit_time(Duration::from_millis(1), |_| async { true });
        job.note_exit();
        job.clock.set_running(true);
        let stop = tokio::time::timeout(Duration::from_secs(60), job.stopped()).await;
        assert_eq!(stop.unwrap().state, JobState::Timeout);
    }
}
