//! Watches the calls that change a job's address spaces, and keeps the pager in step with them.
//!
//! A job starts like this:
//!
//! 1. Its first process, single-threaded and still root, waits.
//! 2. The job's shim calls [`Supervisor::start`], and the process is let go on.
//! 3. The process calls [`enter`], drops its privileges, and executes the program.
//!
//! From then on the `filter` makes the kernel stop some calls, and the `tracer` handles each stop. A small process is
//! *light*, and is left almost alone. A large one is *adopted*: it gets a userfaultfd, and an *agent*, which is a hidden
//! task that makes calls in its address space for us. What we then know and do about that space is in `paged`.
//!
//! `docs/internals/supervisor.md` explains the design.

mod addresses;
mod batch;
mod call;
mod core_file;
mod description;
mod filter;
mod futex_words;
mod identity;
mod inject;
mod job;
mod live_core;
mod loader;
mod oom;
mod opens;
mod output_files;
mod paged;
mod paging_scope;
mod peers;
mod pids;
mod procfs;
mod punch;
mod registers;
mod remote_write;
mod requests;
mod restart;
mod resumed;
mod segments;
mod shared_futex;
mod site_folders;
mod sizes;
mod socket_options;
mod standby;
mod stops;
mod subreapers;
mod system_files;
mod thread_memory;
mod timers;
mod tracer;
mod tripwires;
mod uncached_mounts;
mod vdso;
mod working_folder;

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use sk_manifest::Refusal;
use sk_pager::JobMemory;
use sk_shared_memory::SharedFiles;
use sk_sys::alarm::Waker;
use sk_sys::ptrace::Tracee;

pub use crate::description::{Checkpoint, Description, Spare};
pub use crate::filter::Extras;
use crate::job::Job;
pub use crate::oom::{OomKill, Victim};
pub use crate::paging_scope::PagingScope;
use crate::pids::Pids;
pub use crate::pids::{PidRange, PidRequest};
pub use crate::requests::Hold;
use crate::requests::{Purpose, Requests};
pub use crate::site_folders::SiteFolder;
pub use crate::sizes::ProcFolders;
use crate::sizes::Sizes;
pub use crate::standby::{Standby, Void};
pub use crate::system_files::is_execute_only;
use crate::tracer::Tracer;

/// A tracer that has not answered by then is busy, and so puts no scan off.
const SCAN_PATIENCE: Duration = Duration::from_millis(20);

/// The virtual node, as its programs see it.
#[derive(Clone, Debug)]
pub struct Machine {
    /// The real numbers of its CPUs.
    pub cpus: Vec<usize>,
    pub proc_folders: ProcFolders,
    /// With more processes and threads than this, agents included, the job is killed.
    pub most_tasks: u64,
    /// Its `--cache`.
    pub pinned_cache_bytes: Option<u64>,
    pub site_folders: Vec<SiteFolder>,
}

/// The sender is told when the processes in that scope are paged, or why that cannot be.
type PagingRequest = (PagingScope, SyncSender<Result<(), String>>);

/// Puts the calling process, and all that it starts, under the supervisor that is already tracing it.
pub fn enter(extras: Extras) -> io::Result<()> {
    let _notifications = sk_sys::seccomp::install(&filter::program(extras))?;
    // At this first trapped call the tracer takes its copy of the notification descriptor, by which it passes files to agents.
    rustix::system::sysinfo();
    Ok(())
}

/// The thread that traces one job. If it ends for any reason, the kernel kills the job's processes.
pub struct Supervisor {
    requests: Requests,
    paging_requests: SyncSender<PagingRequest>,
    rebuilt: Mutex<Receiver<Result<(), String>>>,
}

impl Supervisor {
    /// Returns once `host_pid` is traced. The job's pid 1 answers `pid_requests`.
    ///
    /// With a `checkpoint`, the job is rebuilt from that process as soon as it tries to execute a program.
    pub fn start(
        host_pid: i32,
        memory: JobMemory,
        shared_files: SharedFiles,
        machine: Machine,
        pid_requests: UnixStream,
        checkpoint: Option<Checkpoint>,
        standby: Standby,
    ) -> io::Result<Self> {
        let pids = Pids::new(Tracee(host_pid), pid_requests)?;
        let sizes = Sizes::new(Tracee(host_pid), machine.proc_folders.clone())?;
        let job = Job::new(memory, shared_files, machine, pids, sizes, standby, filter::for_agent())?;
        paged::allow_growing_stacks()?;
        let (paging_requests, to_page) = mpsc::sync_channel(4);
        let (report, seized) = mpsc::sync_channel(1);
        let (report_rebuilt, rebuilt) = mpsc::sync_channel(1);
        let cpus = job.cpu_set();
        let seize = move || {
            let (requests, received) = Requests::to(Waker::for_this_thread());
            Tracer::seize(host_pid, job, received, to_page).map(|tracer| (tracer, requests))
        };
        let trace = move || match seize() {
            Ok((tracer, requests)) => {
                let _ = report.send(Ok(requests));
                // A stopped thread leaves its CPU free. On any other we would wait behind another job.
                let _ = rustix::thread::sched_setaffinity(None, &cpus);
                // Every supervised call waits for us, so we must not get one share among the job's busy threads.
                let _ =
                    rustix::process::setpriority_process(Some(rustix::thread::gettid()), sk_pager::NICENESS);
                tracer.run(checkpoint, &report_rebuilt);
            }
            Err(error) => drop(report.send(Err(error))),
        };
        thread::Builder::new().name("supervisor".into()).spawn(trace)?;
        Ok(Self {
            requests: seized.recv().map_err(io::Error::other)??,
            paging_requests,
            rebuilt: rebuilt.into(),
        })
    }

    /// Call this before sending the job's processes a signal from outside, and drop the result afterwards.
    ///
    /// The signal then acts on all of a process's threads at once, as on Linux. Gives nothing after `timeout`.
    pub fn expect_signal(&self, signal: i32, timeout: Duration) -> Option<Hold> {
        self.requests.hold(Purpose::Signal(signal), timeout)
    }

    /// Call it after making the job's cache smaller, so that its light processes are looked at in time.
    pub fn note_smaller_cache(&self) {
        self.requests.wake();
    }

    /// Parks every thread of the job until the result is dropped.
    ///
    /// Gives nothing, and lets all go on, if one has not paused within `timeout`. Ask for one freeze at a time.
    pub fn freeze(&self, timeout: Duration) -> Option<Hold> {
        self.requests.hold(Purpose::Freeze, timeout)
    }

    /// Pages a frozen job's processes in this `scope`, and describes it. It must stay frozen until the description has been written.
    pub fn describe(&self, scope: PagingScope, timeout: Duration) -> Result<Description, Refusal> {
        let (reply, description) = mpsc::sync_channel(1);
        self.requests.hold(Purpose::Describe(scope, reply), timeout);
        description
            .try_recv()
            .map_err(|_| Refusal::NotNow("it has ended, or took too long to describe".into()))?
    }

    /// Waits until a job that was started from a checkpoint is whole. It has run nothing yet. Call it once.
    pub fn await_rebuilding(&self) -> Result<(), String> {
        self.rebuilt.lock().recv().map_err(|_| "it has no checkpoint")?
    }

    /// Lets a rebuilt job run, and says whether that was done within `timeout`.
    pub fn release(&self, timeout: Duration) -> bool {
        self.requests.hold(Purpose::Release, timeout).is_some()
    }

    /// Traces a *visitor*: a process that was forked into the job's namespaces from outside, and has yet to call [`enter`].
    pub fn admit_visitor(&self, visitor: Tracee, timeout: Duration) -> io::Result<()> {
        let (reply, admitted) = mpsc::sync_channel(1);
        self.requests.hold(Purpose::Visit(visitor, reply), timeout);
        admitted.try_recv().map_err(|_| io::Error::other("it has ended, or its supervisor is too busy"))?
    }

    /// For a job that is out of memory. `announce` is called just before a kill. Gives nothing after `timeout`.
    pub fn kill_largest_process(
        &self,
        announce: impl FnOnce(Victim) + Send + 'static,
        timeout: Duration,
    ) -> Option<OomKill> {
        let (reply, outcome) = mpsc::sync_channel(1);
        self.requests.hold(Purpose::KillLargest(Box::new(announce), reply), timeout);
        outcome.try_recv().ok()
    }

    /// The bytes of each address space, wherever its pages are, with one of its processes. Gives nothing after `timeout`.
    pub fn sizes(&self, timeout: Duration) -> Option<Vec<(Tracee, u64)>> {
        let (reply, sizes) = mpsc::sync_channel(1);
        self.requests.hold(Purpose::Sizes(reply), timeout);
        sizes.try_recv().ok()
    }

    /// Writes `core.PID` to the process's working directory. The job must be frozen and paged.
    pub fn dump_core(&self, process: Tracee, timeout: Duration) -> io::Result<()> {
        live_core::write(process, timeout, |core| {
            self.requests.hold(Purpose::WriteCore(core), timeout).is_some()
        })
    }

    /// Hands the light processes in this `scope` to the pager, so that a flush covers their memory.
    ///
    /// Says why if that could harm the job, or was not done within `timeout`. It works on stopped processes.
    /// Those that a running job starts meanwhile are left out.
    pub fn page_processes(&self, scope: PagingScope, timeout: Duration) -> Result<(), String> {
        let (report, done) = mpsc::sync_channel(1);
        let answer = self
            .paging_requests
            .try_send((scope, report))
            .ok()
            .inspect(|()| drop(self.requests.hold(Purpose::Scan, SCAN_PATIENCE)))
            .and_then(|()| done.recv_timeout(timeout).ok());
        answer.unwrap_or_else(|| Err("its processes did not hold still to be paged; try again".into()))
    }
}
