//! How much the state remembers of jobs that have ended.

use super::draft::Draft;
use crate::state::{Command, Queue};

const HISTORY_JOBS_MAX: usize = 20_000;
const HISTORY_BYTES_MAX: usize = 32 << 20;
/// Jobs that the archive lacks are kept beyond those bounds. At these, new work is refused. They leave room for a
/// full queue to be cancelled at once.
pub const UNARCHIVED_JOBS_TO_REFUSE: usize = 300_000;
const UNARCHIVED_BYTES_TO_REFUSE: usize = 320 << 20;
/// What was admitted goes on ending. At these the oldest records are given up, and `sacct` says so.
pub const UNARCHIVED_JOBS_MAX: usize = 2 * UNARCHIVED_JOBS_TO_REFUSE;
const UNARCHIVED_BYTES_MAX: usize = 2 * UNARCHIVED_BYTES_TO_REFUSE;
const RUNS_MAX: usize = 200_000;
const KINDS_MAX: usize = 16_384;

/// The runs that this adds are trimmed in the next entry.
pub(super) fn forget_excess(draft: &mut Draft) {
    let queue = &draft.state().queue;
    let submissions = excess_submissions(queue);
    let runs = queue.history.runs.len().saturating_sub(RUNS_MAX);
    let kinds = queue.experience.kinds().saturating_sub(KINDS_MAX);
    if submissions + runs + kinds > 0 {
        draft.decide(Command::Forget { submissions, runs, kinds });
    }
}

fn excess_submissions(queue: &Queue) -> usize {
    let history = &queue.history;
    let (mut jobs_left, mut bytes_left) = (history.jobs, history.bytes);
    let is_excess = |&&(id, jobs, bytes): &&(_, usize, usize)| {
        let is_over = |jobs_max, bytes_max| jobs_left > jobs_max || bytes_left > bytes_max;
        let must_go = is_over(UNARCHIVED_JOBS_MAX, UNARCHIVED_BYTES_MAX)
            || (is_over(HISTORY_JOBS_MAX, HISTORY_BYTES_MAX) && queue.is_archived(id));
        (jobs_left, bytes_left) = (jobs_left - jobs, bytes_left - bytes);
        must_go
    };
    history.submissions.iter().take_while(is_excess).count()
}

/// For new work, and for requeues that a user asks for.
pub(super) fn check_archive_keeps_up(queue: &Queue) -> Result<(), String> {
    let waiting = queue.unarchived().attempts();
    if waiting <= UNARCHIVED_JOBS_TO_REFUSE && queue.history.bytes <= UNARCHIVED_BYTES_TO_REFUSE {
        return Ok(());
    }
    Err(format!(
        "the records of {waiting} ended jobs wait to be archived, so no more are accepted; the storage nodes may be \
         down or full, see `splitkernel status`"
    ))
}
