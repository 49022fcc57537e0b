//! Copies a missed page from a relative that has it cached, which saves the round trip.
//!
//! Forked workers often read the same heap, and write to it only to put things back. The copy is checked against the
//! borrower's own digest like any fetched page, so it does not matter what the relative is doing to it.

use std::sync::Arc;

use sk_protocol::page::{PAGE_BYTES, SpaceId};

use super::claim::Fill;
use crate::job::Job;
use crate::process::Process;
use crate::state::{JobState, SpaceState};
use crate::table::{PAGE, REGION};

/// They are looked at under the job's lock.
const MOST_RELATIVES: usize = 8;
/// Each costs a system call, and one wrong page spoils them all.
const MOST_PAGES: usize = 3;

/// Counts among the lender's readers until it is ended.
pub struct Loan(Arc<Process>);

impl Loan {
    pub fn seek(state: &mut JobState, borrower: SpaceId, fill: &Fill) -> Option<Self> {
        if fill.pages.len() > MOST_PAGES || fill.versions.contains(&None) {
            return None;
        }
        let has_all = |space: &SpaceState| {
            let Some(region) = space.table.regions.get(&(fill.pages[0] / REGION)) else { return false };
            fill.pages.iter().zip(&fill.versions).all(|(&page, version)| {
                region.entry(page).is_settled()
                    && region.digest(page) == version.map(|version| version.digest)
            })
        };
        // Those that were forked just before or after it are the likeliest.
        let (earlier, later) = (state.spaces.range(..borrower).rev(), state.spaces.range(borrower..).skip(1));
        let mut relatives = later.take(MOST_RELATIVES / 2).chain(earlier.take(MOST_RELATIVES / 2));
        let (&id, _) = relatives.find(|(_, space)| has_all(space) && space.may_be_read())?;
        let lender = state.space(id).0;
        lender.readers += 1;
        Some(Self(lender.process.clone()))
    }

    /// Says whether `buffer` now holds exactly the versions that the fill wants.
    pub fn take(&self, job: &Job, fill: &Fill, buffer: &mut [u8]) -> bool {
        let mut pages = fill.pages.iter().zip(&fill.versions).zip(buffer.chunks_mut(PAGE_BYTES));
        pages.all(|((&page, version), into)| {
            self.0.peek(page * PAGE, into)
                && version.is_some_and(|version| version.matches(job.digest_key, into))
        })
    }

    pub fn end(self, job: &Job, state: &mut JobState) {
        state.space(self.0.id).0.readers -= 1;
        job.progress.notify_all();
    }
}
