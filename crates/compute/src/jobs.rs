//! The attempts that this node holds, as the rest of the monitor sees them.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sk_protocol::compute::Attach;
use sk_protocol::ids::AttemptId;
use sk_protocol::job::{JobReport, JobState, VirtualNode};
use sk_transport::AsyncLink;
use tokio::sync::{Notify, oneshot, watch};

use crate::shim::Shim;

/// Why the rack ends a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stop {
    pub state: JobState,
    pub reason: String,
}

pub struct Job {
    pub node: VirtualNode,
    /// Taken by the first `run` command that attaches.
    pub attach: Mutex<Option<oneshot::Sender<(Attach, AsyncLink)>>>,
    pub running: OnceLock<Running>,
    fate: watch::Sender<Fate>,
}

#[derive(Default)]
struct Fate {
    stop: Option<Stop>,
    has_exited: bool,
}

pub struct Running {
    pub shim: Shim,
    pub since: Instant,
    pub pid_namespace: u64,
}

impl Running {
    pub fn report(&self) -> JobReport {
        JobReport { wall_seconds: self.since.elapsed().as_secs_f64(), ..self.shim.last_status().report }
    }
}

impl Job {
    pub fn new(node: VirtualNode, attach: oneshot::Sender<(Attach, AsyncLink)>) -> Self {
        Self {
            node,
            attach: Mutex::new(Some(attach)),
            running: OnceLock::new(),
            fate: watch::Sender::default(),
        }
    }

    /// Goes by this machine's monotonic clock, so it needs no manager, and no clock that is set can cut it short.
    pub fn limit_time(self: &Arc<Self>, limit: Duration) {
        let (job, mut fate) = (Arc::downgrade(self), self.fate.subscribe());
        tokio::spawn(async move {
            if tokio::time::timeout(limit, fate.wait_for(|fate| fate.has_exited)).await.is_err()
                && let Some(job) = job.upgrade()
            {
                job.stop(JobState::Timeout, "it reached its time limit; ask for more with --time".into());
            }
        });
    }

    /// The first reason stands. Any thread may call this.
    pub fn stop(&self, state: JobState, reason: String) {
        self.fate.send_modify(|fate| {
            if !(fate.has_exited && state == JobState::Failed) {
                fate.stop.get_or_insert(Stop { state, reason });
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

    pub fn stop_reason(&self) -> Option<Stop> {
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

pub fn pid_namespace_of(pid: i32) -> std::io::Result<u64> {
    Ok(std::fs::metadata(format!("/proc/{pid}/ns/pid"))?.ino())
}
