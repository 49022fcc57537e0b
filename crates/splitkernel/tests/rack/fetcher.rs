//! Many reads at once from real memory nodes, by a caller that sleeps whenever it may.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Instant;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_memory_client::{Fetcher, JobPages, Urgency};
use sk_protocol::page::{PAGE_BYTES, SpaceId};
use sk_testkit::Rack;
use sk_testkit::stand_in::{Pages, StandIn};

const PAGES: usize = 2048;

/// A buffer that knows which of the job's pages belong in it.
struct Chosen {
    indexes: Vec<usize>,
    bytes: Vec<u8>,
}

impl Deref for Chosen {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl DerefMut for Chosen {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

struct Caller {
    fetcher: Fetcher<Chosen>,
    job: JobPages,
    pages: Arc<Pages>,
    random: StdRng,
    _compute: StandIn,
}

impl Caller {
    fn new(rack: &Rack) -> Self {
        rack.kill("compute-0");
        let compute = StandIn::join(rack.dir(), "compute-0");
        let (job, pages) = (compute.open_job(1, 1 << 40), Pages::new((0..PAGES as u64).map(|n| n * 32), 1));
        pages.write(&job, SpaceId(1)).recv().unwrap().unwrap();
        Self {
            fetcher: compute.client.fetcher(),
            job,
            pages,
            random: StdRng::seed_from_u64(1),
            _compute: compute,
        }
    }

    fn submit(&mut self, urgency: Urgency, count: usize) {
        let indexes: Vec<_> = (0..count).map(|_| self.random.random_range(0..PAGES)).collect();
        let wanted = indexes.iter().map(|&index| self.pages.versions[index]).collect();
        self.fetcher.submit(
            &self.job,
            urgency,
            wanted,
            Chosen { indexes, bytes: vec![0; count * PAGE_BYTES] },
        );
    }

    fn submit_every_size(&mut self) {
        for count in [1, 1, 1, 2, 3, 8, 15, 16, 40, 64, 200, 512].repeat(3) {
            Urgency::ALL.into_iter().for_each(|urgency| self.submit(urgency, count));
        }
    }

    /// Checks the next read that comes back, and gives its size.
    fn next(&mut self) -> usize {
        loop {
            if let Some(fetched) = self.fetcher.poll(Instant::now()) {
                fetched.outcome.unwrap();
                for (&index, page) in fetched.into.indexes.iter().zip(fetched.into.chunks(PAGE_BYTES)) {
                    assert!(page == &self.pages.contents[index * PAGE_BYTES..][..PAGE_BYTES]);
                }
                return fetched.into.indexes.len();
            }
            let left = self.fetcher.deadline().unwrap().saturating_duration_since(Instant::now());
            let _ = poll(
                &mut [PollFd::new(&self.fetcher, PollFlags::IN)],
                Timespec::try_from(left).ok().as_ref(),
            );
        }
    }

    fn finish(&mut self) {
        while !self.fetcher.is_idle() {
            self.next();
        }
    }
}

#[test]
fn reads_in_flight_outlive_a_frozen_node_and_a_dead_one() {
    for options in ["--memory 3", "--memory 3 --encrypt"] {
        let rack = Rack::up(options);
        let mut caller = Caller::new(&rack);
        ["manager-0", "manager-1", "manager-2"].into_iter().for_each(|node| rack.freeze(node));
        let faults: [&dyn Fn(); 4] =
            [&|| (), &|| rack.freeze("memory-0"), &|| rack.resume("memory-0"), &|| rack.kill("memory-1")];
        for fault in faults {
            caller.submit_every_size();
            caller.next();
            fault();
            caller.submit_every_size();
            caller.finish();
        }
    }
}
