//! Reads for a thread that has nothing else to do meanwhile.

use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_protocol::memory::MAX_PAGES;
use sk_protocol::page::{PAGE_BYTES, PageVersion};

use super::fetch::{Buffers, Driver, ReadId};
use crate::{JobPages, MemoryLost, Urgency};

/// Sleeping and being woken costs about this much, so a nearer answer is worth spinning for.
const SPIN: Duration = Duration::from_micros(60);
const SPIN_ON_SPARE_CPU: Duration = Duration::from_micros(600);
/// A node looks up all of a request's pages before it sends the first.
const SPIN_PER_PAGE: Duration = Duration::from_nanos(150);

pub struct Reader {
    driver: Driver,
    urgency: Urgency,
    spin: Duration,
}

impl Reader {
    pub(crate) fn new(driver: Driver, urgency: Urgency) -> Self {
        Self { driver, urgency, spin: SPIN }
    }

    /// Says whether the caller has a CPU that nobody else wants, so that it need not sleep for an answer.
    pub fn set_cpu_is_spare(&mut self, is_spare: bool) {
        self.spin = if is_spare { SPIN_ON_SPARE_CPU } else { SPIN };
    }

    /// Fills `into` with exactly these versions, in this order, or says why the job cannot go on.
    ///
    /// Nodes find a version by its digest, so it needs no space.
    pub fn read(
        &mut self,
        job: &JobPages,
        wanted: &[PageVersion],
        into: &mut [u8],
    ) -> Result<(), MemoryLost> {
        assert_eq!(into.len(), wanted.len() * PAGE_BYTES);
        for (wanted, into) in wanted.chunks(MAX_PAGES).zip(into.chunks_mut(MAX_PAGES * PAGE_BYTES)) {
            self.driver.submit(job, self.urgency, wanted.to_vec());
            self.wait(self.spin + SPIN_PER_PAGE * wanted.len() as u32, Only(into))?;
        }
        Ok(())
    }

    fn wait(&mut self, spin: Duration, mut into: Only) -> Result<(), MemoryLost> {
        loop {
            let now = Instant::now();
            if let Some((_, outcome)) = self.driver.poll(now, &mut into) {
                return outcome;
            }
            if now > self.driver.last_activity() + spin {
                let deadline = self.driver.deadline().expect("a read is under way");
                let timeout = Timespec::try_from(deadline.saturating_duration_since(now)).ok();
                // Whatever ends the wait, the next poll finds out where things stand.
                let _ = poll(&mut [PollFd::new(&self.driver, PollFlags::IN)], timeout.as_ref());
            }
        }
    }
}

/// The buffer of the one read that is under way.
struct Only<'a>(&'a mut [u8]);

impl Buffers for Only<'_> {
    fn of(&mut self, _: ReadId) -> &mut [u8] {
        self.0
    }
}
