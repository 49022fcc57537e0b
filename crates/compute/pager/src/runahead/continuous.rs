//! Stays with a thread through a long loop.
//!
//! Idle CPUs extend its [`Prediction`] a *chunk* of the loop at a time, and each miss at one of its markers makes another stretch due.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use sk_cache::forecast::{Forecast, Need, Prediction};
use sk_cache::table::{Entry, PAGE, Page, Tick, aligned_around};
use sk_cache::{Host, Prefetch};
use sk_protocol::page::SpaceId;
use sk_runahead::{Program, Prospect, SliceRunner};
use sk_time_budget::time;

use super::sites::Route;
use super::view::View;
use super::{Context, Engine, ThreadRunahead};
use crate::job::Job;

/// For how long a chunk may wait for pages that it has to read, before it goes on blindly.
const TIMEOUT: Duration = Duration::from_millis(3);
/// How much of an array is fetched when a chunk comes to an absent part of it.
const ARRAY_PAGES: u64 = 32;
/// Pages that are fetched early take room from others, so a stretch is a small part of the cache.
const STRETCHES_A_CACHE: u64 = 112;
const LONGEST_STRETCH: u64 = 512;
/// How many uses a strand may look ahead for each that its thread has passed. What lies beyond an unforeseen end is wasted work.
const COMPILED_BOLDNESS: f32 = 8.0;
const INTERPRETED_BOLDNESS: f32 = 0.5;

pub struct Continuous {
    space: SpaceId,
    thread: u32,
    pub route: Route,
    stretch: u64,
    fetched: AtomicU64,
    /// There is none once it has ended, so that it holds no page in the cache and no memory.
    state: Mutex<Option<State>>,
}

struct State {
    prediction: Prediction,
    /// One for each strand. It is taken while it goes through a chunk.
    runners: Vec<Option<SliceRunner>>,
    last_followed: Tick,
}

impl State {
    fn neediest_free_strand(&self) -> Option<(Need, usize)> {
        let free = self.prediction.needs().filter(|&(_, strand)| self.runners[strand].is_some());
        free.reduce(|a, b| if a < b { b } else { a })
    }
}

impl Continuous {
    /// Follows a loop, unless the job has too many already. `first` is the page at which the thread will next miss.
    pub fn begin(
        context: &Context,
        thread: &ThreadRunahead,
        route: Route,
        first: Page,
        runners: Vec<SliceRunner>,
    ) -> Option<Arc<Self>> {
        let (cache, space) = (&context.job.cache, thread.space);
        context.all.continuous.lock().retain(|other| !other.is_over(context.job));
        let stretch = (cache.budget().geometry().limit / STRETCHES_A_CACHE).min(LONGEST_STRETCH);
        let boldness = if runners.first()?.is_compiled() { COMPILED_BOLDNESS } else { INTERPRETED_BOLDNESS };
        let forecasts = runners.iter().map(|_| Forecast::new(cache, space)).collect::<Option<_>>()?;
        let state = Mutex::new(Some(State {
            prediction: Prediction::new(forecasts, first, stretch, boldness),
            runners: runners.into_iter().map(Some).collect(),
            last_followed: cache.budget().now(),
        }));
        let continuous =
            Arc::new(Self { space, thread: thread.id, route, stretch, fetched: 0.into(), state });
        context.all.continuous.lock().push(continuous.clone());
        context.all.set_has_work(true);
        Some(continuous)
    }

    pub fn end(&self) {
        *self.state.lock() = None;
    }

    pub fn is_over(&self, job: &Job) -> bool {
        let mut state = self.state.lock();
        let _ended =
            state.take_if(|it| it.prediction.is_over() || it.last_followed.0 < job.cache.stream_horizon().0);
        state.is_none()
    }

    /// Whether it has done more than a few episodes would have.
    pub fn has_paid(&self) -> bool {
        self.fetched.load(Relaxed) > 2 * self.stretch
    }

    /// Says whether the thread's miss was foreseen. One that `is_lone` follows no other pattern either.
    pub fn missed(&self, job: &Job, page: Page, is_lone: bool) -> bool {
        let is_foreseen = self.with(|state| {
            let is_foreseen = state.prediction.missed(page);
            if is_foreseen {
                state.last_followed = job.cache.budget().now();
            } else if is_lone {
                state.prediction.missed_alone(page);
            }
            is_foreseen
        });
        is_foreseen == Some(true)
    }

    /// Why a chunk should be run now, if one should and can.
    pub fn need(&self, job: &Job) -> Option<Need> {
        let (need, _) = self.with(|state| state.neediest_free_strand())??;
        job.cache.may_be_read(self.space).then_some(need)
    }

    /// Queues the pages that are due. Returns how many prefetches lie beyond the next marker, and so need not be waited for.
    ///
    /// If idle CPUs have not kept the lead up, it also foresees more than the thread has passed.
    pub fn follow(&self, context: &mut Context, deadline: Instant) -> usize {
        let job = context.job;
        context.all.set_has_work(true);
        self.queue_due_pages(context);
        let is_pressing = |state: &mut State| {
            state.prediction.needs().any(|(need, strand)| {
                need == Need::Pages || (need == Need::CatchingUp && state.runners[strand].is_some())
            })
        };
        while self.with(is_pressing) == Some(true)
            && Instant::now() < deadline
            && !job.signals.is_killed()
            && job.cache.may_be_read(self.space)
        {
            // What is in flight must not wait for a whole chunk.
            if (context.lanes.is_idle(context.lane) || !context.advance()) && !self.run_chunk(context) {
                context.advance();
            }
        }
        self.with(|state| state.prediction.batches_beyond_marker()).unwrap_or(0)
    }

    /// Says whether there was one to run.
    pub fn run_chunk(&self, context: &mut Context) -> bool {
        let mut engine = std::mem::take(context.engine);
        let has_run = self.run_chunk_with(context, &mut engine).is_some();
        *context.engine = engine;
        has_run
    }

    fn run_chunk_with(&self, context: &mut Context, engine: &mut Engine) -> Option<()> {
        let ((interpreter, _, directory), mut present) = (engine.prepare(self.space), FxHashSet::default());
        let (job, view) = (context.job, View::open(context.job, self.space, &mut present, directory)?);
        let take_runner = |state: &mut State| {
            let (_, strand) = state.neediest_free_strand()?;
            Some((strand, state.runners[strand].take()?))
        };
        let (strand, mut runner) = self.with(take_runner)??;
        let mut timer = time!("runahead: chunks");
        let mut supplied = Supplied { view, context, deadline: None, strays: 0 };
        let (steps, prospect) = runner.run_chunk(&mut supplied, &mut interpreter.scratch);
        let Supplied { view: View { touched, mut tally, .. }, strays, .. } = supplied;
        (timer.pages, tally.steps) = (touched.len(), steps);

        let _timer = time!("runahead: list uses", touched.len());
        self.with(|state| {
            tally.found = state.prediction.extend(&job.cache, strand, &touched);
            state.prediction.credit(tally.misses_saved());
            match prospect {
                Prospect::GoesOn => {}
                Prospect::MayEnd => state.prediction.may_end(strand),
                Prospect::Ends => state.prediction.end(strand),
            }
            (0..strays).for_each(|_| state.prediction.strayed());
            state.runners[strand] = Some(runner);
        });
        context.all.set_has_work(true);
        self.queue_due_pages(context);
        Some(())
    }

    fn with<T>(&self, work: impl FnOnce(&mut State) -> T) -> Option<T> {
        self.state.lock().as_mut().map(work)
    }

    fn queue_due_pages(&self, context: &Context) {
        let taken = self.with(|state| (state.prediction.take_due(), state.prediction.fetched()));
        if let Some((mut stretches, fetched)) = taken.filter(|(stretches, _)| !stretches.is_empty()) {
            context.with_lane(|lane| stretches.iter_mut().for_each(|it| lane.sort_by_source(self.space, it)));
            let due = stretches.concat();
            self.fetched.store(fetched, Relaxed);
            context.job.cache.count_predicted(self.thread, due.len() as u64);
            context.prefetch(self.space, self.thread, &due);
        }
    }
}

/// A view of the process that fetches the pages that it cannot do without.
struct Supplied<'a, 'b, 'c> {
    view: View<'a>,
    context: &'b mut Context<'c>,
    /// Set at the chunk's first wait.
    deadline: Option<Instant>,
    /// Pages that it had to fetch by themselves.
    strays: u32,
}

impl Program for Supplied<'_, '_, '_> {
    fn touch(&mut self, page: Page) {
        self.view.touch(page);
    }

    fn read(&mut self, address: u64, into: &mut [u8]) -> bool {
        self.read_fetching(address, into, 1)
    }

    fn read_array(&mut self, address: u64, into: &mut [u8]) -> bool {
        self.read_fetching(address, into, ARRAY_PAGES)
    }

    fn gather(&mut self, addresses: &[u64]) -> Vec<Option<u64>> {
        let (mut words, space) = (self.view.gather(addresses), self.view.paged.space.id);
        let unread: Vec<usize> = (0..words.len()).filter(|&index| words[index].is_none()).collect();
        let mut pages: Vec<Page> = unread.iter().map(|&index| addresses[index] / PAGE).collect();
        pages.sort_unstable();
        pages.dedup();
        // They are asked for together, so that each batch waits for only one round trip.
        for batch in pages.chunks(Prefetch::MOST_SCATTERED) {
            let prefetch = Prefetch::Scattered(space, batch.into());
            while self.may_wait() && self.start(&prefetch).is_none() {
                self.context.advance();
            }
            for &page in batch {
                while self.may_wait()
                    && !self.view.job.cache.entry(space, page).is_settled()
                    && self.supply(page, 1)
                {}
            }
        }
        let again = self.view.gather(&unread.iter().map(|&index| addresses[index]).collect::<Vec<_>>());
        unread.into_iter().zip(again).for_each(|(index, word)| words[index] = word);
        words
    }
}

impl Supplied<'_, '_, '_> {
    fn read_fetching(&mut self, address: u64, into: &mut [u8], cluster: u64) -> bool {
        while !self.view.read(address, into) {
            if !self.may_wait() || !self.supply(address / PAGE, cluster) {
                return false;
            }
        }
        true
    }

    fn may_wait(&mut self) -> bool {
        let now = Instant::now();
        now <= *self.deadline.get_or_insert(now + TIMEOUT)
    }

    /// Starts a prefetch ahead of the queue. Says whether any of it was left to do, unless there is no room.
    fn start(&self, prefetch: &Prefetch) -> Option<bool> {
        self.context.with_lane(|lane| lane.try_prefetch(prefetch))
    }

    /// Takes one step towards having the page and its neighbours. Says whether there is hope of that.
    fn supply(&mut self, page: Page, cluster: u64) -> bool {
        let (job, space) = (self.view.job, &self.view.paged.space);
        let entry = job.cache.entry(space.id, page);
        if job.signals.is_killed() || !entry.has(Entry::STORED) || !job.cache.may_be_read(space.id) {
            return false;
        }
        let (_timer, mut ready) = (time!("runahead: wait for a page to read"), Vec::new());
        if entry.has(Entry::CACHED) {
            self.context.lanes.with(self.context.lane, &mut ready, |lane| lane.land(space, page));
        } else {
            let is_started =
                self.start(&Prefetch::Scattered(space.id, aligned_around(page, cluster).collect()));
            self.strays += u32::from(cluster == 1 && is_started == Some(true));
        }
        self.context.lanes.take_over(Instant::now(), &mut ready);
        ready.into_iter().for_each(|waiter| job.signals.resume(waiter));
        self.context.advance();
        true
    }
}
