//! How much the state remembers of jobs that have ended.

use super::draft::Draft;
use crate::state::Command;
use crate::state::history::History;

const HISTORY_JOBS_MAX: usize = 20_000;
const HISTORY_BYTES_MAX: usize = 32 << 20;
const RUNS_MAX: usize = 200_000;
const KINDS_MAX: usize = 16_384;

/// The runs that this adds are trimmed in the next entry.
pub(super) fn forget_excess(draft: &mut Draft) {
    let queue = &draft.state().queue;
    let submissions = excess_submissions(&queue.history);
    let runs = queue.history.runs.len().saturating_sub(RUNS_MAX);
    let kinds = queue.experience.kinds().saturating_sub(KINDS_MAX);
    if submissions + runs + kinds > 0 {
        draft.decide(Command::Forget { submissions, runs, kinds });
    }
}

fn excess_submissions(history: &History) -> usize {
    let (mut jobs_left, mut bytes_left) = (history.jobs, history.bytes);
    let is_excess = |&&(_, jobs, bytes): &&(_, usize, usize)| {
        let is_full = jobs_left > HISTORY_JOBS_MAX || bytes_left > HISTORY_BYTES_MAX;
        (jobs_left, bytes_left) = (jobs_left - jobs, bytes_left - bytes);
        is_full
    };
    history.submissions.iter().take_while(is_excess).count()
}
