//! The bounds that only the monitor can keep, since they concern its own memory or other jobs.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sk_protocol::job::JobState;

use crate::bounds::Bounds;
use crate::bounds::procfs::numbers_in;
use crate::bounds::stalls::{StallFinder, Stalls};
use crate::jobs::{Job, Jobs, Running};
use crate::silent_shim::SilentShim;
use crate::stop::Stop;

const INTERVAL: Duration = Duration::from_millis(250);
/// The monitor's records of a job's open files and folders may take this share of its bound, and so may its writes that wait there.
const FILE_RECORDS_SHARE: u64 = 2;
/// After this many rounds with no new status, the last one no longer counts, and we look at the job's threads ourselves.
const STALE_ROUNDS: u32 = 16;
/// That looks at all the machine's processes, so it is done only once in so many rounds.
const ROUNDS_A_LOOK: u32 = 4;
/// We cannot tell whether memory nodes explain such a job's faults, so what we find counts only after this many rounds.
const SILENT_ROUNDS_MAX: u32 = 120;
/// A job may keep another user waiting for this many rounds, in faults that no memory node explains.
const LINGERING_ROUNDS_MAX: u32 = 4;
/// It takes this many other rounds to make up for one of those, so that many short stalls count as a long one.
const ROUNDS_TO_FORGIVE: u32 = 40;
/// The same for a job that keeps a folder locked in any other way. Honest jobs do that too, so it gets longer.
const SLOW_ROUNDS_MAX: u32 = 40;
const ROUNDS_TO_FORGIVE_SLOWNESS: u32 = 4;

/// `grace` is how long a job may wait for memory nodes.
pub async fn keep_watching(
    job: &Job,
    running: &Running,
    shim_pid: u32,
    nodes_bounds: Bounds,
    jobs: &Jobs,
    grace: Duration,
) -> Infallible {
    let (mut answers, mut silent_rounds, mut stuck_rounds) = (0, 0, 0);
    let (mut debt, mut debt_for_slowness) = (0u32, 0u32);
    let (mut own_stalls, mut silent_shim, mut is_stuck_on_its_shim) = (StallFinder::default(), None, false);
    loop {
        let bounds = nodes_bounds.of_job(&job.resources());
        running.files.limit_waiting_writes(bounds.bytes / FILE_RECORDS_SHARE);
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
        if silent_rounds <= STALE_ROUNDS {
            (silent_shim, is_stuck_on_its_shim) = (None, false);
        } else if silent_rounds % ROUNDS_A_LOOK == 0 {
            let mut shim =
                silent_shim.take().unwrap_or_else(|| SilentShim::new(shim_pid, running.pid_namespace));
            let looked = tokio::task::spawn_blocking(move || (shim.job_keeps_a_lock(), shim)).await.ok();
            is_stuck_on_its_shim = silent_rounds > SILENT_ROUNDS_MAX && matches!(looked, Some((true, _)));
            silent_shim = looked.map(|(_, shim)| shim);
        }
        let stalls = if silent_rounds <= STALE_ROUNDS { status.stalls } else { Stalls::default() };
        stuck_rounds = if stalls.keeps_a_lock { stuck_rounds + 1 } else { 0 };
        let folders = stalls.folders;
        let keeps_a_folder = folders.is_slow_in_a_folder || folders.awaits_a_file;
        let is_suspect =
            stalls.lingers_with_a_lock || keeps_a_folder || stuck_rounds > 0 || is_stuck_on_its_shim;
        let others = if is_suspect { stalls_of_others(job, jobs) } else { Vec::new() };
        let is_victim =
            |(uid, stalls): &(u32, Stalls)| *uid != job.node.user.uid && stalls.surely_awaits_a_lock;
        let delays_another = stalls.lingers_with_a_lock && others.iter().any(is_victim);
        debt = if delays_another { debt + ROUNDS_TO_FORGIVE } else { debt.saturating_sub(1) };
        if debt > LINGERING_ROUNDS_MAX * ROUNDS_TO_FORGIVE {
            let reason = "it kept a file or folder locked in page faults, while another user's job waited";
            job.stop(JobState::Failed, reason.into());
        }
        let others_folders = others.iter().map(|(uid, stalls)| (*uid == job.node.user.uid, stalls.folders));
        debt_for_slowness = match others.iter().any(is_victim) && folders.is_to_blame(others_folders) {
            true => debt_for_slowness + ROUNDS_TO_FORGIVE_SLOWNESS,
            false => debt_for_slowness.saturating_sub(1),
        };
        if debt_for_slowness > SLOW_ROUNDS_MAX * ROUNDS_TO_FORGIVE_SLOWNESS {
            job.stop(
                JobState::Failed,
                "it kept a folder locked for over 10 s, while another user's job waited".into(),
            );
        }
        // We cannot see all who may wait.
        if INTERVAL * stuck_rounds > 2 * grace {
            job.stop(JobState::Failed, "it was stuck in a page fault with a file or folder locked".into());
        }
        if (stuck_rounds > 0 || is_stuck_on_its_shim) && others.iter().any(|(_, it)| it.awaits_a_lock) {
            let reason =
                "it was stuck in a page fault with a file or folder locked, while another job waited";
            job.stop(JobState::Failed, reason.into());
        } else if stuck_rounds == 0 {
            own_stalls = StallFinder::default();
        } else if own_stalls.look(&Vec::from_iter(numbers_in("/proc/self/task")), false).awaits_a_lock {
            // Our threads drop pages and names for every job.
            let reason = "it was stuck in a page fault with a file or folder locked, while its node waited";
            job.stop(JobState::Failed, reason.into());
        }
    }
}

/// Each with its job's user.
fn stalls_of_others(job: &Job, jobs: &Jobs) -> Vec<(u32, Stalls)> {
    let stalls_of = |other: Arc<Job>| {
        let shim = other.shim.get()?.clone();
        let stalls = shim.last_status().stalls;
        if other.running.get().is_none() {
            // Nobody else asks the shim of a job that is starting.
            tokio::spawn(async move { shim.refresh().await });
        }
        Some((other.node.user.uid, stalls))
    };
    jobs.all()
        .into_iter()
        .filter(|other| other.node.attempt != job.node.attempt)
        .filter_map(stalls_of)
        .collect()
}
