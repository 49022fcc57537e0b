//! Makes a process's size count all of its memory, wherever that is.
//!
//! Programs spill to disk, or report their use, by figures in which the kernel counts only the cached pages. So when a
//! process becomes paged, we mount files of our own over those in the job's `/proc` that have such figures, and begin to
//! trap its `getrusage`. The shim and the monitor read other mounts of `/proc`, which go on showing what is cached.

mod counters;
mod meter;
mod pagemap;
mod peaks;
mod readers;
mod server;
mod shared;
mod snapshot;
mod texts;

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use sk_manifest::{Counters, CpuTimes};
use sk_shared_memory::SharedFiles;
use sk_sys::ptrace::{PidNamespace, Tracee};

use self::counters::CounterOffsets;
pub use self::counters::Subject;
pub use self::meter::Meter;
use self::peaks::Peaks;
use self::server::{Cover, Covers};
use self::shared::SharedMappings;
pub use self::texts::Kind;
use crate::procfs;

const SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// Each takes three mounts, which slow its exit down and show in `/proc/mounts`.
const MOST_COVERED_THREADS: usize = 256;

#[derive(Clone, Debug)]
pub struct ProcFolders {
    /// Where we see the job's `/proc`.
    pub jobs: PathBuf,
    /// Where our file system may be mounted, out of the job's sight.
    pub covers: PathBuf,
}

pub struct Sizes {
    pub peaks: Peaks,
    pub counters: CounterOffsets,
    folders: ProcFolders,
    namespace: PidNamespace,
    /// It is there once the server has started.
    covers: Option<Covers>,
    last_inode: u64,
    /// The threads of paged processes at the last scan, and whether each is covered.
    threads: HashMap<Tracee, bool>,
    last_scan: Instant,
}

impl Sizes {
    pub fn new(first_process: Tracee, folders: ProcFolders) -> io::Result<Self> {
        let (namespace, last_scan) = (first_process.pid_namespace()?, Instant::now());
        let (peaks, counters, covers, threads) = Default::default();
        Ok(Self { peaks, counters, folders, namespace, covers, last_inode: 1, threads, last_scan })
    }

    /// The process has become paged, perhaps again after an `execve`.
    pub fn watch(
        &mut self,
        process: Tracee,
        meter: &Arc<Meter>,
        files: &SharedFiles,
        agent: i32,
    ) -> io::Result<()> {
        meter.include(SharedMappings { files: files.clone(), process, agent });
        if self.peaks.set_meter(process, meter.clone()) {
            self.cover_the_rest(Subject::whole(process), &Kind::ALL)?;
        }
        if let Some(covers) = &self.covers {
            let mut covers = covers.lock();
            covers
                .values_mut()
                .filter(|it| it.process == process)
                .for_each(|it| it.meter = Some(meter.clone()));
        }
        Ok(())
    }

    /// The process's only thread has just opened this file, in place of the kernel's, and is to go on reading `text`.
    pub fn hand_down(&self, thread: Tracee, kind: Kind, text: &[u8]) {
        let Some(covers) = &self.covers else { return };
        let mut covers = covers.lock();
        let own = covers
            .values_mut()
            .filter(|it| it.process == thread && it.kind == kind && !it.path.contains("task"));
        own.for_each(|cover| cover.snapshot.hand_down(thread.0, text));
    }

    /// Covers the files of threads that have lasted since the last scan, and forgets those of tasks that have been reaped.
    ///
    /// `threads` lists the job's, each with its process. It may leave them out until the job has evicted a page.
    pub fn scan(&mut self, now: Instant, threads: impl Iterator<Item = (Tracee, Tracee)>) -> io::Result<()> {
        let Some(covers) = self.covers.as_ref().filter(|_| now - self.last_scan >= SCAN_INTERVAL) else {
            return Ok(());
        };
        self.last_scan = now;
        let is_reaped = |task: Tracee| Pid::from_raw(task.0).map(test_kill_process) == Some(Err(Errno::SRCH));
        covers.lock().retain(|_, cover| !is_reaped(cover.thread));
        let earlier = std::mem::take(&mut self.threads);
        let mut room = MOST_COVERED_THREADS - earlier.values().filter(|&&is_covered| is_covered).count();
        for (thread, process) in threads {
            if self.peaks.meter(process).is_none() {
                continue;
            }
            let is_due = room > 0 && earlier.get(&thread) == Some(&false);
            if is_due {
                room -= 1;
                self.cover_the_rest(Subject { process, thread: Some(thread) }, &Kind::OF_THREADS)?;
            }
            self.threads.insert(thread, is_due || earlier.get(&thread) == Some(&true));
        }
        Ok(())
    }

    /// Has the `stat` and `status` of a rebuilt process or thread go on from the `saved` figures.
    pub fn continue_stat(
        &mut self,
        subject: Subject,
        saved: Option<Counters>,
        own: CpuTimes,
    ) -> io::Result<()> {
        let Some(saved) = saved else { return Ok(()) };
        self.counters.carry_over(subject, saved, own)?;
        subject.thread.into_iter().for_each(|thread| self.counters.carry_over_switches(thread, own));
        self.cover(subject, &Kind::OF_THE_REBUILT)
    }

    /// The same for the `io` and `schedstat` of a rebuilt process.
    pub fn continue_tallies(&mut self, process: Tracee, saved: [Counters; 2]) -> io::Result<()> {
        for (kind, offsets) in Kind::TALLIES.into_iter().zip(saved) {
            self.counters.set_for_file(process, kind, offsets);
            if std::fs::exists(format!("/proc/self/{}", kind.name()))? {
                self.cover(Subject::whole(process), &[kind])?;
            }
        }
        Ok(())
    }

    /// `times` are all that the ended children of a rebuilt process had used before they were rebuilt.
    pub fn credit_children(&mut self, process: Tracee, times: CpuTimes) {
        let Some(covers) = &self.covers else { return };
        for cover in covers.lock().values_mut().filter(|it| it.process == process && it.kind == Kind::Stat) {
            let subject = Subject { process, thread: cover.path.contains("task").then_some(cover.thread) };
            self.counters.credit(subject, times);
            cover.offsets = self.counters.of(subject);
        }
    }

    /// Leaves out what has been covered since the subject was rebuilt.
    fn cover_the_rest(&mut self, subject: Subject, kinds: &[Kind]) -> io::Result<()> {
        let is_covered =
            |kind: &Kind| Kind::OF_THE_REBUILT.contains(kind) && self.counters.was_rebuilt(subject);
        let kinds: Vec<_> = kinds.iter().copied().filter(|kind| !is_covered(kind)).collect();
        self.cover(subject, &kinds)
    }

    fn cover(&mut self, subject @ Subject { process, thread }: Subject, kinds: &[Kind]) -> io::Result<()> {
        let task = thread.unwrap_or(process);
        let (Ok(pid), Ok(tid)) = (self.namespace.id_of(process.0), self.namespace.id_of(task.0)) else {
            return Ok(());
        };
        let folder = thread.map_or(pid.to_string(), |_| format!("{pid}/task/{tid}"));
        let covers = match &self.covers {
            Some(covers) => covers,
            None => self.covers.insert(server::start(self.folders.clone())?),
        };
        for &kind in kinds {
            self.last_inode += 1;
            let path = format!("{folder}/{}", kind.name());
            let (source, target) =
                (self.folders.covers.join(self.last_inode.to_string()), self.folders.jobs.join(&path));
            let cover = Cover {
                path,
                kind,
                process,
                thread: task,
                meter: self.peaks.meter(process).cloned(),
                offsets: self.counters.for_file(subject, kind),
                snapshot: Default::default(),
            };
            covers.lock().insert(self.last_inode, cover);
            match rustix::mount::mount_bind(source, &target) {
                Err(error) if !procfs::has_exited(task.0) => {
                    return Err(io::Error::other(format!("cannot mount over {}: {error}", target.display())));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
