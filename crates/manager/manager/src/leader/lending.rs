//! Lends urgent jobs the memory that suspended jobs have reserved and not used.
//!
//! A suspended job cannot grow. So the reservations may exceed what the rack can protect by as much as the suspended jobs
//! leave unused, as long as none of those resumes before that is back. Nothing records a loan: it follows from the sums.

use std::cmp::Reverse;

use sk_protocol::ids::JobId;
use sk_protocol::sharing::{LENDING_SINCE, Qos};

use super::preemption::may_be_suspended;
use crate::state::stored::{Phase, Start};
use crate::state::{Queue, RackState};

/// What can be lent, during one pass.
pub(super) struct Loans {
    /// What suspended jobs leave unused, less what is lent already. It is negative if the rack has shrunk.
    spare_bytes: i128,
    /// What the jobs that are being suspended may add to that.
    awaited_bytes: i128,
    /// The running jobs, each with the most that it may leave unused. The first choice is last.
    candidates: Vec<(JobId, u64)>,
    has_borrower: bool,
}

impl Loans {
    pub fn new(RackState { members, queue, .. }: &RackState) -> Self {
        let lent = queue.reserved_bytes.saturating_sub(members.reservable_bytes());
        let mut loans = Self {
            spare_bytes: -i128::from(lent),
            awaited_bytes: 0,
            candidates: Vec::new(),
            has_borrower: false,
        };
        let qos = |id| queue.terms_of(&queue.jobs[&id]).queueing.qos;
        for (_, id) in queue.running().filter(|_| members.view.version >= LENDING_SINCE) {
            loans.has_borrower |= qos(id) == Qos::Urgent;
            loans.spare_bytes += i128::from(lendable_bytes(queue, id));
            let Some((start, unused)) = unused_at_most(queue, id) else { continue };
            if matches!(start.phase(), Phase::Suspending | Phase::Frozen) {
                loans.awaited_bytes += i128::from(unused);
            } else if queue.head_of(id) == id
                && may_be_suspended(queue, id)
                // If its node gave no figure the last time, it might be suspended in vain again and again.
                && (start.suspension.is_none() || start.peak.is_some())
            {
                loans.candidates.push((id, unused));
            }
        }
        loans.candidates.retain(|&(_, unused)| unused > 0);
        loans.candidates.sort_by_key(|&(id, unused)| (qos(id), unused, Reverse(id)));
        loans
    }

    pub fn has(&self, bytes: u64) -> bool {
        i128::from(bytes) <= self.spare_bytes
    }

    /// Takes so much, and gives the jobs to suspend if it is not there yet. `None` if all together might not free it.
    ///
    /// What a job uses is known only once it is frozen, so later passes may suspend more, or give up.
    pub fn take(&mut self, bytes: u64) -> Option<Vec<JobId>> {
        let (mut awaited, mut left) = (self.awaited_bytes, self.candidates.len());
        while self.spare_bytes + awaited < i128::from(bytes) {
            left = left.checked_sub(1)?;
            awaited += i128::from(self.candidates[left].1);
        }
        self.spare_bytes -= i128::from(bytes);
        (self.awaited_bytes, self.has_borrower) = (awaited, true);
        Some(self.candidates.drain(left..).map(|(id, _)| id).collect())
    }

    /// Whether a suspended job can have all its reservation again. If so, that is no longer spare.
    pub fn reclaim(&mut self, queue: &Queue, head: JobId) -> bool {
        let bytes: u64 = queue.family_of(head).into_iter().map(|member| lendable_bytes(queue, member)).sum();
        let is_urgent = queue.terms_of(&queue.jobs[&head]).queueing.qos == Qos::Urgent;
        let may_resume = is_urgent || !self.has_borrower || self.has(bytes);
        self.spare_bytes -= if may_resume { i128::from(bytes) } else { 0 };
        may_resume
    }
}

/// Nothing, unless the job is suspended and has not run since its peak was measured.
pub(super) fn lendable_bytes(queue: &Queue, id: JobId) -> u64 {
    let is_measured = |start: &Start| {
        start.peak.zip(start.suspension.as_ref()).is_some_and(|(peak, it)| peak.order == it.order)
    };
    match unused_at_most(queue, id) {
        Some((start, unused))
            if start.is_suspended() && start.move_under_way().is_none() && is_measured(start) =>
        {
            unused
        }
        _ => 0,
    }
}

/// An urgent job lends nothing, so that it can always resume.
fn unused_at_most(queue: &Queue, id: JobId) -> Option<(&Start, u64)> {
    let (job, head) = (&queue.jobs[&id], &queue.jobs[&queue.head_of(id)]);
    let start = job
        .start
        .as_deref()
        .filter(|start| !start.is_borrowed && queue.terms_of(head).queueing.qos != Qos::Urgent)?;
    Some((start, queue.spec_of(job).reservation().0.saturating_sub(start.peak.map_or(0, |peak| peak.bytes))))
}
