//! The bounds that only the monitor can keep, since they concern its own memory or other jobs.

use std::convert::Infallible;
use std::time::Duration;

use sk_protocol::job::JobState;

use crate::bounds::Bounds;
use crate::bounds::procfs::numbers_in;
use crate::bounds::stalls::StallFinder;
use crate::jobs::{Job, Jobs, Running};
use crate::stop::Stop;

const INTERVAL: Duration = Duration::from_millis(250);
/// The monitor's records of a job's open files and folders may take this share of its bound, and so may its writes that wait there.
const FILE_RECORDS_SHARE: u64 = 2;
/// A shim that is silent for this many rounds cannot say that its job is stuck, and may be what it is stuck on.
const SILENT_ROUNDS_MAX: u32 = 120;

/// `grace` is how long a job may wait for memory nodes.
pub async fn keep_watching(
    job: &Job,
    running: &Running,
    bounds: Bounds,
    jobs: &Jobs,
    grace: Duration,
) -> Infallible {
    let (mut answers, mut silent_rounds, mut stuck_rounds) = (0, 0, 0);
    let mut own_stalls = StallFinder::default();
    running.files.limit_waiting_writes(bounds.bytes / FILE_RECORDS_SHARE);
    loop {
        tokio::time::sleep(INTERVAL).await;
        if running.files.record_bytes() > bounds.bytes / FILE_RECORDS_SHARE
            || running.files.had_too_many_waiting_writes()
        {
            let Stop { state, reason } = bounds.out_of_memory();
            job.stop(state, reason);
        }
        let status = running.shim.last_status();
        let has_answered = std::mem::replace(&mut answers, status.number) != status.number;
        silent_rounds = if has_answered { 0 } else { silent_rounds + 1 };
        stuck_rounds = if status.stalls.keeps_a_lock { stuck_rounds + 1 } else { 0 };
        // We cannot see all who may wait, such as a job that is starting.
        if INTERVAL * stuck_rounds > 2 * grace {
            job.stop(JobState::Failed, "it was stuck in a page fault with a file or folder locked".into());
        }
        if (stuck_rounds > 0 || silent_rounds > SILENT_ROUNDS_MAX) && another_waits(job, jobs) {
            let reason =
                "it was stuck in a page fault with a file or folder locked, while another job waited";
            job.stop(JobState::Failed, reason.into());
        } else if stuck_rounds == 0 {
            own_stalls = StallFinder::default();
        } else if own_stalls.look(&Vec::from_iter(numbers_in("/proc/self/task"))).awaits_a_lock {
            // Our threads drop pages and names for every job.
            let reason = "it was stuck in a page fault with a file or folder locked, while its node waited";
            job.stop(JobState::Failed, reason.into());
        }
    }
}

fn another_waits(job: &Job, jobs: &Jobs) -> bool {
    let others = jobs.all().into_iter().filter(|other| other.node.attempt != job.node.attempt);
    let mut statuses = others.filter_map(|other| Some(other.running.get()?.shim.last_status()));
    statuses.any(|status| status.stalls.awaits_a_lock)
}
