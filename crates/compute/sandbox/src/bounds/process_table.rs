//! A job's processes, as its pid 1 or its shim finds them in `/proc`. Neither sees any others there, but for the shim itself.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::time::Duration;

use nix::time::ClockId;
use sk_protocol::compute::{LiveStep, STEP_RELAY_NAME};
use sk_protocol::job::Usage;

use super::procfs::{numbers_in, read};

/// An `srun` has a thread with this name, followed by its step's number.
pub const STEP_THREAD_PREFIX: &str = "step-";
/// The parent of a step's part that has come from another node.
pub const STEP_KEEPER_NAME: &CStr = c"sk-step";
/// The unit of times in `/proc` (`USER_HZ`).
const TICKS_A_SECOND: u64 = 100;

pub struct Process {
    pub pid: i32,
    pub name: String,
    pub parent: i32,
    pub group: i32,
    /// In user mode and in the kernel, with the children that it has waited for.
    cpu_ticks: [u64; 2],
    start_ticks: u64,
    threads: u64,
}

impl Process {
    /// In user mode and in the kernel, with the children that it has waited for.
    pub fn cpu_ms(&self) -> [u64; 2] {
        self.cpu_ticks.map(|ticks| ticks * (1000 / TICKS_A_SECOND))
    }

    /// One of the pager's, which is not the job's own.
    pub fn is_agent(&self) -> bool {
        self.name == "sk-agent"
    }

    /// Whether it is the `srun` of a step's part that has come from another node.
    pub fn has_keeper_among(&self, processes: &[Self]) -> bool {
        processes.iter().any(|it| it.pid == self.parent && it.is_step_keeper())
    }

    /// Whether it stands for a step's tasks on another node.
    pub fn is_relay(&self) -> bool {
        self.name.as_bytes() == STEP_RELAY_NAME.to_bytes()
    }

    pub fn is_srun(&self) -> bool {
        self.name == "srun"
    }

    /// Whether it is a task or a relay of that `srun`, or an orphan of theirs. Those have left the process group of `srun`,
    /// unlike the children that its shell gave it before the `exec`, as for `srun program > >(tee log)`.
    pub fn is_step_child_of(&self, srun: &Self) -> bool {
        self.parent == srun.pid && self.group != srun.group && !self.is_agent()
    }

    fn is_step_keeper(&self) -> bool {
        self.name.as_bytes() == STEP_KEEPER_NAME.to_bytes()
    }

    /// The number of the step that it runs, if it is an `srun` that has started all its tasks.
    pub fn step(&self) -> Option<u32> {
        let number = |thread| {
            read(self.pid as u32, &format!("task/{thread}/comm"))
                .trim()
                .strip_prefix(STEP_THREAD_PREFIX)?
                .parse()
                .ok()
        };
        self.is_srun().then(|| numbers_in(&format!("/proc/{}/task", self.pid)).find_map(number))?
    }
}

/// It may wait for a process that is in `execve`.
pub fn processes() -> Vec<Process> {
    let describe = |pid: u32| {
        let stat = read(pid, "stat");
        let (name, _) = stat.split_once('(')?.1.rsplit_once(')')?;
        let rest: Vec<_> = sk_sys::procfs::stat_fields(&stat).collect();
        // The fields are numbered as in proc_pid_stat(5).
        let field = |number: usize| rest.get(number - 3)?.parse::<u64>().ok();
        Some(Process {
            pid: pid as i32,
            name: name.into(),
            parent: field(4)? as i32,
            group: field(5).unwrap_or(0) as i32,
            cpu_ticks: [field(14)? + field(16)?, field(15)? + field(17)?],
            start_ticks: field(22)?,
            threads: field(20)?,
        })
    };
    numbers_in("/proc").filter_map(describe).collect()
}

/// Groups the processes by the pid of the step's keeper that they descend from, if any. The keepers themselves are left out.
pub fn split_by_keeper(processes: Vec<Process>) -> BTreeMap<Option<i32>, Vec<Process>> {
    let parents: BTreeMap<_, _> = processes.iter().map(|it| (it.pid, it.parent)).collect();
    let (keepers, others): (Vec<_>, Vec<_>) = processes.into_iter().partition(Process::is_step_keeper);
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for process in others {
        // The list was not read at one moment, so it may show a cycle.
        let ancestors = std::iter::successors(Some(process.parent), |pid| parents.get(pid).copied());
        let keeper = ancestors.take(parents.len()).find(|&pid| keepers.iter().any(|it| it.pid == pid));
        groups.entry(keeper).or_default().push(process);
    }
    groups
}

/// The steps that have a task running.
pub fn steps() -> Vec<LiveStep> {
    let (processes, uptime) =
        (processes(), ClockId::CLOCK_BOOTTIME.now().map_or(Duration::ZERO, Duration::from));
    let describe = |srun: &Process| {
        let (number, task) = (srun.step()?, processes.iter().find(|task| task.is_step_child_of(srun))?);
        let began = Duration::from_millis(task.start_ticks * (1000 / TICKS_A_SECOND));
        Some(LiveStep {
            number,
            name: task.name.clone(),
            seconds_run: uptime.saturating_sub(began).as_secs(),
            is_relayed: srun.has_keeper_among(&processes),
        })
    };
    processes.iter().filter_map(describe).collect()
}

/// The threads that the job itself can see in its `/proc`. For the shim.
pub fn own_tasks() -> u64 {
    processes().iter().filter(|it| it.pid as u32 != std::process::id()).map(|it| it.threads).sum()
}

/// Of all but the calling process. As in `time`, it lacks the processes that nobody waited for.
pub fn cpu_time() -> Usage {
    let others: Vec<_> = processes().into_iter().filter(|it| it.pid as u32 != std::process::id()).collect();
    let seconds =
        |mode: usize| others.iter().map(|it| it.cpu_ticks[mode]).sum::<u64>() as f64 / TICKS_A_SECOND as f64;
    Usage { user_cpu_seconds: seconds(0), system_cpu_seconds: seconds(1), ..Usage::default() }
}
