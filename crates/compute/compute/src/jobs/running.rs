//! What an attempt has once its processes run, and the report on those.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use sk_file_client::JobFiles;
use sk_protocol::job::{JobReport, LockHolder, Usage};

use crate::control::Launch;
use crate::run_clock::RunClock;
use crate::shim::{Shim, Status};

pub struct Running {
    pub shim: Shim,
    pub since: Instant,
    pub clock: RunClock,
    pub pid_namespace: u64,
    /// A visitor is started much as the job was.
    pub launch: Arc<Launch>,
    pub files: JobFiles,
    /// For its stays on other nodes.
    pub earlier_report: Option<JobReport>,
    /// How many of its processes have been killed here for want of memory, and the reason for the latest.
    pub oom_kills: Mutex<(u32, Option<String>)>,
    /// It is set once the managers know that this sandbox has had such a kill.
    pub oom_kill_is_recorded: tokio::sync::OnceCell<()>,
    /// The rack had [`JobReport::DETAILS_SINCE`] when the job came here.
    pub has_detailed_report: bool,
    pub lock_holder: Mutex<Option<LockHolder>>,
    /// See [`JobReport::log_is_empty`].
    pub log_is_empty: std::sync::atomic::AtomicBool,
}

impl Running {
    pub fn check_holds_no_locks(&self) -> anyhow::Result<()> {
        anyhow::ensure!(!self.files.holds_locks(), "it holds a lock on one of the rack's files");
        Ok(())
    }

    pub fn report(&self) -> JobReport {
        let wall_seconds = self.clock.elapsed().as_secs_f64();
        let Status { report, delays, largest_cache_bytes, .. } = self.shim.last_status();
        let (file_read_bytes, file_written_bytes) = self.files.bytes_read_and_written();
        let detail = |seconds: f64| if self.has_detailed_report { seconds.min(wall_seconds) } else { 0.0 };
        let here = JobReport {
            lock_wait_seconds: detail(self.files.waited_for_locks().as_secs_f64()),
            lock_holder: self.lock_holder.lock().map(Box::new),
            cpu_wait_seconds: detail(report.cpu_wait_seconds),
            delay_seconds: delays.delay_with(0).min(wall_seconds),
            miss_curve: delays.points_from(largest_cache_bytes),
            wall_seconds,
            // The shim and pid 1 both tell of each kill, and either may be first.
            oom_kills: self.oom_kills.lock().0.max(report.oom_kills),
            file_wait_seconds: self.files.waited().as_secs_f64(),
            usage: report.usage.map(|usage| Usage { file_read_bytes, file_written_bytes, ..usage }),
            ..report
        };
        self.earlier_report.iter().fold(here, JobReport::after)
    }
}
