//! Takes a recording's steps one by one, and lets the cache finish all that each sets off.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sk_cache::control::{self, change, fork};
use sk_cache::policy::{Heuristic, Policies};
use sk_cache::reclaim::Reclaimer;
use sk_cache::table::{ALL_PAGES, Origin, PAGE, Page};
use sk_cache::trace::Event;
use sk_cache::{
    Cache, Fatal, Fault, FaultKind, Lane, Missed, Prefetch, Presence, Settings, Space, Traffic, Waiter,
};
use sk_protocol::page::{DigestKey, SpaceId};

use crate::kernel::{Access, Frames, Process};
use crate::network::{Fetcher, Store};
use crate::price::{Machine, Meter, cost};
use crate::recording::{Recording, Step, Use};

/// Runahead begins only after so many misses in a row that each brought at most so many pages.
const PATTERNLESS_MISSES: u32 = 4;
const FEW_PAGES: usize = 16;
/// An episode that finds fewer absent pages than this does not pay, and ends.
const USES_PER_FIND: usize = 12;
const MOST_TRIES: u32 = 1000;

pub struct Outcome {
    pub traffic: Traffic,
    pub seconds: f64,
}

struct Replay {
    cache: Arc<Cache>,
    reclaimer: Reclaimer,
    lane: Lane<Fetcher>,
    machine: Machine,
    meter: Meter,
    frames: Arc<Mutex<Frames>>,
    spaces: FxHashMap<SpaceId, (Arc<Space>, Arc<Process>)>,
    threads: FxHashMap<u32, Thread>,
    /// The cache wants a time with each fault, and only load control would look at it.
    epoch: Instant,
}

/// With a larger cache a thread misses less often, and each episode of runahead gets further.
#[derive(Default)]
struct Thread {
    patternless_misses: u32,
    /// How many pages the recorded episode has found so far, and how many more the replayed one may.
    depth: usize,
    credit: usize,
}

struct Host;

impl sk_cache::Host for Host {
    fn resume(&self, _: Waiter) {}

    fn has_work(&self) {}

    fn progressed(&self) {}

    fn contended(&self) {}

    fn kill(&self, reason: Fatal) {
        panic!("the cache killed the job: {reason:?}");
    }

    fn is_killed(&self) -> bool {
        false
    }
}

pub fn run(recording: &Recording, cache_bytes: u64, without: &[Heuristic], machine: Machine) -> Outcome {
    let settings = Settings {
        limit: cache_bytes / PAGE,
        reservation: 64 * recording.peak_bytes / PAGE,
        shards: 2 * machine.cpus - 1,
        digest_key: DigestKey([1; 16]),
        seed: 1,
        versions_a_bank: usize::MAX,
        policies: Policies::without(without),
        allocate: |bytes| Box::new(vec![0; bytes]),
    };
    let meter = Meter::new();
    let cache = Arc::new(Cache::new(settings, Arc::new(Host), Box::new(Store(meter.clone()))));
    let fetcher =
        Fetcher { meter: meter.clone(), round_trip_us: machine.round_trip_us, arrived: Default::default() };
    let (lane, (reclaimer, spaces, threads)) = (Lane::new(cache.clone(), fetcher), Default::default());
    let mut replay = Replay {
        cache,
        reclaimer,
        lane,
        machine,
        meter,
        frames: Frames::new(),
        spaces,
        threads,
        epoch: Instant::now(),
    };
    for (space, step) in &recording.steps {
        match step {
            Step::Missed { thread, used, site } => {
                replay.threads.entry(*thread).or_default().depth = 0;
                replay.access(*space, *thread, *used, *site);
            }
            Step::Predicted { thread, uses } => replay.follow_prediction(*space, *thread, uses),
            Step::Other(event) => replay.apply(*space, event),
        }
    }
    Outcome {
        traffic: replay.cache.traffic(),
        seconds: recording.native_seconds + replay.meter.finish(&machine),
    }
}

impl Replay {
    fn access(&mut self, id: SpaceId, thread: u32, Use { page, is_store }: Use, site: Option<(u64, u16)>) {
        // Shared memory's space is never adopted.
        let Some((space, process)) = self.spaces.get(&id) else { return };
        let Some(mut kind) = fault_of(process.access(page, is_store)) else { return };
        let (space, process) = (space.clone(), process.clone());
        let site = site.map(|(instruction, offset)| (instruction, page * PAGE + u64::from(offset)));
        for _ in 0..MOST_TRIES {
            let waiter = Waiter { space: space.clone(), page, thread, since: self.epoch, is_delayed: false };
            let (lane, epoch) = (&mut self.lane, self.epoch);
            let missed = self.meter.stalling(thread, || {
                self.meter.spend(cost::FAULT);
                let missed = lane.fault(Fault { waiter, kind, site });
                while lane.poll(epoch) {}
                missed
            });
            self.meter.count_fault(&self.machine);
            if let Missed::Fill { pages, .. } = missed {
                let it = self.threads.entry(thread).or_default();
                it.patternless_misses = if pages <= FEW_PAGES { it.patternless_misses + 1 } else { 0 };
            }
            let next = fault_of(process.access(page, is_store));
            self.work_in_background();
            let Some(next) = next else { return };
            kind = next;
        }
        panic!("a fault at page {page:#x} is never served");
    }

    fn follow_prediction(&mut self, id: SpaceId, thread: u32, uses: &[Use]) {
        self.threads.entry(thread).or_default().depth += uses.len();
        let mut rest = uses;
        while let Some(&used) = rest.first() {
            let pages: Vec<Page> = rest.iter().map(|used| used.page).collect();
            let it = self.threads.entry(thread).or_default();
            if it.credit == 0 || it.patternless_misses < PATTERNLESS_MISSES {
                let before = it.patternless_misses;
                self.access(id, thread, used, None);
                let it = self.threads.entry(thread).or_default();
                if it.patternless_misses > before && self.cache.policies().has(Heuristic::Runahead) {
                    it.credit = it.depth;
                }
                rest = &rest[1..];
                continue;
            }
            let mut absent = Vec::new();
            self.cache
                .foresee(id, &pages, |at, it| absent.extend((it == Presence::Absent).then_some(pages[at])));
            it.credit = if absent.len() * USES_PER_FIND < pages.len() {
                0
            } else {
                it.credit.saturating_sub(absent.len())
            };
            self.meter.stalling(thread, || self.meter.spend(cost::PAGE_PREDICTED * pages.len() as f64));
            self.cache.prefetch(
                absent.chunks(Prefetch::MOST_SCATTERED).map(|it| Prefetch::Scattered(id, it.into())),
            );
            self.work_in_background();
            return rest.iter().for_each(|&used| self.access(id, thread, used, None));
        }
    }

    fn work_in_background(&mut self) {
        while self.lane.poll(self.epoch)
            || self.lane.prefetch()
            || (self.reclaimer.is_due(&self.cache) && self.reclaimer.step(&self.cache))
        {}
        self.lane.ready.clear();
    }

    fn apply(&mut self, id: SpaceId, event: &Event) {
        if *event == Event::Adopted {
            let space = self.add(id, Process::new(self.frames.clone(), self.meter.clone()));
            return control::adopt(&self.cache, space);
        }
        let (cache, Some((space, process))) = (&*self.cache.clone(), self.spaces.get(&id).cloned()) else {
            return;
        };
        // This lands what is parked there.
        let quieten =
            |pages: &std::ops::Range<Page>| control::is_quiet(cache, id, std::slice::from_ref(pages));
        match event {
            Event::Forked(child) => {
                fork::begin(cache, id);
                quieten(&ALL_PAGES);
                fork::prepare(cache, id);
                fork::add_child(cache, id, self.add(*child, process.fork())).expect("the fork has begun");
                fork::end(cache, &space);
                control::attach(cache, *child);
            }
            Event::Closed => {
                quieten(&ALL_PAGES);
                control::close(cache, id);
                process.discard(&ALL_PAGES);
                self.spaces.remove(&id);
            }
            Event::Mapped(pages) => {
                self.apply(id, &Event::Unmapped(pages.clone()));
                change::mapped(cache, id, pages.clone(), Origin::Zero, &[]);
            }
            Event::Unmapped(pages) | Event::Discarded(pages) => {
                quieten(pages);
                process.discard(pages);
                (if let Event::Unmapped(_) = event { change::unmapped } else { change::discarded })(
                    cache, id, pages,
                );
            }
            Event::Moved(from, to) => {
                quieten(from);
                process.relocate(from, *to);
                change::moved(cache, id, from, *to);
            }
            _ => unreachable!("uses are steps of their own"),
        }
        self.work_in_background();
    }

    fn add(&mut self, id: SpaceId, process: Process) -> Arc<Space> {
        let process = Arc::new(process);
        let space = Space::new(id, process.clone());
        self.spaces.insert(id, (space.clone(), process));
        space
    }
}

fn fault_of(access: Access) -> Option<FaultKind> {
    match access {
        Access::Done => None,
        Access::Missing => Some(FaultKind::Missing),
        Access::Protected => Some(FaultKind::Protected),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    const PAGES: u64 = 40_000;
    const MACHINE: Machine = Machine { cpus: 4, round_trip_us: 10.0, bytes_per_us: 5000.0 };

    /// A process fills its memory, forks, and its child goes through it in order and then at random.
    fn recording() -> Recording {
        let missed =
            |space, page| (SpaceId(space), Event::Missed { thread: 1, page: PAGES + page, site: None });
        let start = [Event::Adopted, Event::Mapped(PAGES..2 * PAGES)].map(|event| (SpaceId(0), event));
        let parent = start.into_iter().chain((0..PAGES).map(|page| missed(0, page)));
        let child = (0..PAGES).chain((0..PAGES).map(|step| step * step % PAGES)).map(|page| missed(1, page));
        Recording::of(parent.chain([(SpaceId(0), Event::Forked(SpaceId(1)))]).chain(child), PAGES * PAGE, 1.0)
    }

    #[test]
    fn a_replay_gives_the_same_result_every_time() {
        let [first, second] = [(); 2].map(|()| run(&recording(), PAGES * PAGE / 4, &[], MACHINE));
        assert_eq!(
            (first.seconds, first.traffic.fetched_pages),
            (second.seconds, second.traffic.fetched_pages)
        );
    }

    fn one_thread_touching(pages: impl Iterator<Item = u64>) -> Recording {
        let missed = |page| (SpaceId(0), Event::Missed { thread: 1, page: PAGES + page, site: None });
        let start = [Event::Adopted, Event::Mapped(PAGES..2 * PAGES)].map(|event| (SpaceId(0), event));
        Recording::of(start.into_iter().chain(pages.map(missed)), PAGES * PAGE, 1.0)
    }

    #[test]
    fn a_job_that_nearly_fits_does_not_fetch_in_bulk() {
        let scattered = (0..4 * PAGES).map(|step| (step.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % PAGES);
        let recording = one_thread_touching((0..PAGES).chain(scattered));
        let traffic = run(&recording, PAGES * PAGE / 100 * 101, &[], MACHINE).traffic;
        assert!(traffic.fetched_pages < PAGES, "{traffic:?}");
    }

    #[test]
    fn neighbours_are_not_fetched_when_the_pages_that_they_push_out_are_as_likely_to_be_wanted() {
        let mut random = SmallRng::seed_from_u64(1);
        let pages = (0..PAGES).chain((0..8 * PAGES).map(|_| random.random_range(0..PAGES)));
        let traffic = run(&one_thread_touching(pages), PAGES * PAGE / 100 * 85, &[], MACHINE).traffic;
        assert!(traffic.fetched_pages < 2 * traffic.misses, "{traffic:?}");
    }

    #[test]
    fn the_cache_learns_to_keep_part_of_a_loop_that_does_not_fit() {
        let lap = (0..PAGES).map(|step| step * 7919 % PAGES);
        let recording = one_thread_touching((0..PAGES).chain(lap.cycle().take(8 * PAGES as usize)));
        let misses = |without| run(&recording, PAGES * PAGE / 100 * 60, without, MACHINE).traffic.misses;
        let [learnt, unlearnt] =
            [&[Heuristic::Clusters][..], &[Heuristic::Clusters, Heuristic::HitDensity]].map(misses);
        assert!(learnt < unlearnt / 10 * 9, "{learnt} against {unlearnt}");
    }

    #[test]
    fn a_smaller_cache_a_longer_link_or_no_streams_each_cost_time() {
        let seconds =
            |share: u64, without, machine| run(&recording(), PAGES * PAGE / share, without, machine).seconds;
        let usual = seconds(2, &[], MACHINE);
        assert!(seconds(8, &[], MACHINE) > usual);
        assert!(seconds(2, &[], Machine { round_trip_us: 100.0, ..MACHINE }) > usual);
        assert!(seconds(2, &[Heuristic::Streams, Heuristic::Clusters], MACHINE) > usual);
    }
}
