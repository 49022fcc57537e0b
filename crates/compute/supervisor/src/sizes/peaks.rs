//! What `ru_maxrss` should say: the peaks of processes and of their descendants, where the kernel's are too low.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use sk_sys::ptrace::Tracee;

use super::meter::Meter;

/// So many processes that had evicted pages can wait for their parents at once, and still report their true peaks.
const MOST_ENDED: usize = 8192;

/// All figures are in bytes, and zero where the kernel's is right.
#[derive(Default)]
pub struct Peaks {
    processes: HashMap<Tracee, Process>,
    /// The newest last. We do not see most waits, so they stay until they are pushed out.
    ended: VecDeque<Ended>,
}

#[derive(Default)]
struct Process {
    parent: Option<Tracee>,
    /// As the job sees it.
    pid: i32,
    /// Of its latest paged address space.
    meter: Option<Arc<Meter>>,
    /// Of the programs that it ran before that.
    earlier: u64,
    children: u64,
}

struct Ended {
    pid: i32,
    parent: Option<Tracee>,
    peak: u64,
}

impl Process {
    fn own(&self) -> u64 {
        self.earlier.max(self.meter.as_ref().map_or(0, |meter| meter.peak_bytes()))
    }
}

impl Peaks {
    /// `pid` is the child's as the job sees it.
    pub fn note_birth(&mut self, parent: Tracee, child: Tracee, pid: i32) {
        self.processes.entry(parent).or_default();
        self.processes.insert(child, Process { parent: Some(parent), pid, ..Process::default() });
    }

    /// Linux credits a parent only when it has waited for the child. Nearly every parent then does.
    pub fn note_death(&mut self, task: Tracee) {
        let Some(process) = self.processes.remove(&task) else { return };
        let (Process { pid, parent, .. }, peak) = (&process, process.own().max(process.children));
        if peak > 0 {
            let credited = parent.and_then(|parent| self.processes.get_mut(&parent));
            credited.into_iter().for_each(|parent| parent.children = parent.children.max(peak));
            self.ended.drain(..self.ended.len().saturating_sub(MOST_ENDED - 1));
            self.ended.push_back(Ended { pid: *pid, parent: *parent, peak });
        }
    }

    /// For a rebuilt process, before it has a meter.
    pub fn carry_over(&mut self, process: Tracee, own: u64, children: u64) {
        let process = self.processes.entry(process).or_default();
        (process.earlier, process.children) = (own, children);
    }

    /// Returns whether it is the process's first.
    pub(super) fn set_meter(&mut self, process: Tracee, meter: Arc<Meter>) -> bool {
        let process = self.processes.entry(process).or_default();
        process.earlier = process.own();
        process.meter.replace(meter).is_none()
    }

    pub(super) fn meter(&self, process: Tracee) -> Option<&Arc<Meter>> {
        self.processes.get(&process)?.meter.as_ref()
    }

    /// `thread` is one of the process's that has not exited.
    pub fn own(&self, process: Tracee, thread: Tracee) -> u64 {
        self.meter(process).inspect(|meter| meter.measure(thread.0));
        self.processes.get(&process).map_or(0, Process::own)
    }

    pub fn of_children(&self, process: Tracee) -> u64 {
        self.processes.get(&process).map_or(0, |process| process.children)
    }

    /// Of an ended child and its descendants.
    pub fn of_child(&self, parent: Tracee, pid: i32) -> u64 {
        let is_meant = |ended: &&Ended| ended.pid == pid && ended.parent == Some(parent);
        self.ended.iter().rev().find(is_meant).map_or(0, |ended| ended.peak)
    }
}
