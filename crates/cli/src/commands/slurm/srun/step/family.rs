//! All the processes that one `srun` has started on its node, and those that they have started in turn.

use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use sk_compute::process_table::{Process, processes};
use sk_compute::step_signals::{self, Pids};
use sk_protocol::compute::Relayed;
use sk_protocol::job::TaskUsage;
use sk_sys::launch::try_reap;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// No signal comes if our caller has blocked `SIGCHLD`.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(1);

pub struct Family {
    /// Our children that run, each with its rank, or with `None` for the relay of another node's tasks.
    children: Vec<(i32, Option<u32>)>,
    /// The children that we had before the step, from a shell that has made way for us by `exec`.
    strangers: Pids,
    /// Tokio's own way to wait takes a pidfd, with which the job could be neither moved nor given a checkpoint.
    deaths: Signal,
    /// As of the last [`Family::reap`].
    is_childless: bool,
}

pub struct End {
    /// `None` for a relay.
    pub rank: Option<u32>,
    pub status: ExitStatus,
    pub usage: TaskUsage,
}

impl Family {
    /// Makes us a subreaper, so that no process can leave the step by becoming an orphan.
    pub fn new() -> io::Result<Self> {
        let deaths = signal(SignalKind::child())?;
        let mut this = Self { children: Vec::new(), strangers: Pids::new(), deaths, is_childless: false };
        this.reap();
        if !this.is_childless {
            this.strangers =
                processes().iter().filter(|it| it.parent == own_pid()).map(|it| it.pid).collect();
        }
        rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
        Ok(this)
    }

    pub fn add(&mut self, pid: i32, rank: Option<u32>) {
        self.children.push((pid, rank));
        self.is_childless = false;
    }

    pub fn has_tasks(&self) -> bool {
        self.children.iter().any(|(_, rank)| rank.is_some())
    }

    pub fn has_tasks_or_relays(&self) -> bool {
        !self.children.is_empty()
    }

    /// Returns when a child may have ended, or after `pause`.
    pub async fn await_death(&mut self, pause: Duration) {
        _ = tokio::time::timeout(pause, self.deaths.recv()).await;
    }

    /// Gives the tasks and relays that have ended since the last call.
    pub fn reap(&mut self) -> Vec<End> {
        let mut ends = Vec::new();
        loop {
            let reaped = try_reap();
            self.is_childless = reaped.as_ref().is_err_and(|it| it.raw_os_error() == Some(libc::ECHILD));
            let Ok(Some((pid, status, usage))) = reaped else { return ends };
            self.strangers.remove(&pid);
            if let Some(place) = self.children.iter().position(|&(child, _)| child == pid) {
                let (_, rank) = self.children.swap_remove(place);
                ends.push(End { rank, status, usage: rank.map(|_| usage_of(&usage)).unwrap_or_default() });
            }
        }
    }

    /// Sends the signal to the step's processes on all nodes.
    pub fn signal(&self, signal: i32) {
        let processes = processes();
        let members = self.members(&processes);
        match signal {
            libc::SIGKILL => kill(&processes, members),
            _ => step_signals::pass_on(&processes, members, signal),
        }
    }

    /// Whether the tasks have left any process behind on this node. With `kills`, those get `SIGKILL`.
    ///
    /// None can slip past the search. While any is there, we have a child, which stays ours until we reap it.
    pub fn has_leftovers(&self, kills: bool) -> bool {
        let processes = if self.is_childless { Vec::new() } else { processes() };
        let mut leftovers = self.members(&processes);
        leftovers.retain(|&pid| !self.children.contains(&(pid, None)));
        let has_any = !leftovers.is_empty();
        if kills && has_any {
            kill(&processes, leftovers);
        }
        has_any
    }

    fn members(&self, processes: &[Process]) -> Pids {
        let Some(own) = processes.iter().find(|it| it.pid == own_pid()) else { return Pids::new() };
        // Even a task that has joined our process group is the step's.
        let is_started = |pid| self.children.iter().any(|&(child, _)| child == pid);
        let is_ours = |it: &&Process| is_started(it.pid) || it.is_step_child_of(own);
        let children = processes.iter().filter(is_ours).map(|it| it.pid);
        step_signals::with_descendants(processes, children.filter(|pid| !self.strangers.contains(pid)))
    }
}

impl End {
    /// As a shell gives it.
    pub fn code(&self) -> u8 {
        self.status.code().or(self.status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8
    }

    /// What to tell of a task's failure. Another node has told of its own.
    pub fn complaint(&self) -> Option<String> {
        let has_failed = !self.status.success() && self.status.signal() != Some(libc::SIGPIPE);
        self.rank.filter(|_| has_failed).map(|rank| format!("task {rank} failed with {}", self.status))
    }
}

fn own_pid() -> i32 {
    std::process::id() as i32
}

fn kill(processes: &[Process], targets: Pids) {
    step_signals::send(processes, targets, libc::SIGKILL, Relayed::ToAll { signal: libc::SIGKILL as u8 });
}

fn usage_of(task: &libc::rusage) -> TaskUsage {
    let ms = |time: libc::timeval| (time.tv_sec * 1000 + time.tv_usec / 1000) as u64;
    let bytes = (task.ru_maxrss as u64) << 10;
    TaskUsage {
        user_ms: ms(task.ru_utime),
        system_ms: ms(task.ru_stime),
        largest_bytes: bytes,
        total_bytes: bytes,
    }
}
