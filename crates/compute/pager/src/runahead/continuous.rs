//! Stays with a thread through a long loop.
//!
//! Idle CPUs extend its [`Prediction`] a *chunk* of the loop at a time, and each miss at the head of that makes the
//! next stretch due. Every page that a chunk passes is stamped with the time of its use, and leaves last until then.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use sk_cache::table::{Entry, PAGE, Page, Tick, aligned_around};
use sk_cache::{Geometry, Host, Prefetch, Presence};
use sk_protocol::page::SpaceId;
use sk_runahead::{Program, SliceRunner};

use super::prediction::Prediction;
use super::sites::{self, Route};
use super::view::View;
use super::{Context, Runahead, ThreadRunahead};
use crate::job::Job;

/// For how long a chunk may wait for pages that it has to read, before it goes on blindly.
const TIMEOUT: Duration = Duration::from_millis(3);
/// Their reads wait for the one agent, so more at once would gain nothing.
const MOST_CHUNKS: usize = 3;
const MOST_THREADS: usize = 16;
/// How much of an array is fetched when a chunk comes to an absent part of it.
const ARRAY_PAGES: u64 = 32;

pub struct Continuous {
    space: SpaceId,
    thread: u32,
    pub route: Route,
    state: Mutex<State>,
}

struct State {
    prediction: Prediction,
    /// Taken while it goes through a chunk.
    runner: Option<Box<SliceRunner>>,
    /// Its addresses come out of a table, so chunks are split off, and their loads are read in batches.
    splits: bool,
    chunks: usize,
    /// What each chunk from the oldest unfinished one on has found, as they may end out of order.
    findings: VecDeque<Option<Vec<Page>>>,
    /// How many chunks came before those.
    merged: usize,
    last_followed: Tick,
    is_ended: bool,
}

impl State {
    fn merge(&mut self, chunk: usize, absent: Vec<Page>) {
        self.findings[chunk - self.merged] = Some(absent);
        while let Some(Some(pages)) = self.findings.pop_front_if(|pages| pages.is_some()) {
            pages.into_iter().for_each(|page| self.prediction.add(page));
            self.merged += 1;
        }
    }
}

impl Continuous {
    /// `first` is the page at which its thread will next miss.
    pub fn new(thread: &ThreadRunahead, route: Route, first: Page, runner: SliceRunner, now: Tick) -> Self {
        let (prediction, runner) = (Prediction::starting_at(first), Some(Box::new(runner)));
        let state = State {
            prediction,
            runner,
            splits: false,
            chunks: 0,
            findings: VecDeque::new(),
            merged: 0,
            last_followed: now,
            is_ended: false,
        };
        Self { space: thread.space, thread: thread.id, route, state: Mutex::new(state) }
    }

    /// Lets idle CPUs help it, unless there are too many like it.
    pub fn enlist(self: &Arc<Self>, all: &Runahead) -> bool {
        let mut continuous = all.continuous.lock();
        continuous.retain(|other| !other.state.lock().is_ended);
        let has_room = continuous.len() < MOST_THREADS;
        continuous.extend(has_room.then(|| self.clone()));
        all.set_has_work(true);
        has_room
    }

    pub fn end(&self) {
        let mut state = self.state.lock();
        state.is_ended = true;
        state.runner = None;
    }

    pub fn is_over(&self, job: &Job) -> bool {
        let state = self.state.lock();
        let State { prediction, last_followed, is_ended, .. } = &*state;
        let is_over = *is_ended
            || prediction.is_used_up()
            || prediction.is_wrong()
            || last_followed.0 < job.cache.stream_horizon().0;
        drop(state);
        if is_over {
            self.end();
        }
        is_over
    }

    pub fn has_paid(&self, geometry: &Geometry) -> bool {
        self.state.lock().prediction.has_paid(geometry)
    }

    /// Says whether the thread's miss was foreseen.
    pub fn missed(&self, job: &Job, page: Page) -> bool {
        let (budget, mut state) = (job.cache.budget(), self.state.lock());
        let is_foreseen = state.prediction.missed(page, &budget.geometry());
        if is_foreseen {
            state.last_followed = budget.now();
        }
        is_foreseen
    }

    pub fn lead_if_it_wants_a_chunk(&self, job: &Job) -> Option<u64> {
        let state = self.state.lock();
        (state.runner.is_some() && state.chunks < MOST_CHUNKS && self.wants_a_chunk(job, &state))
            .then(|| state.prediction.len())
    }

    /// Returns when the stretch that is due has been queued.
    ///
    /// It finds a little more than it fetches, so that the lead grows even if no CPU is idle.
    pub fn follow(&self, context: &mut Context, deadline: Instant) {
        let (job, stretch) = (context.job, sites::deepest(&context.job.cache.budget().geometry()));
        job.cache.count_predicted(self.thread, stretch);
        let goal = self.state.lock().prediction.reach() + stretch + stretch / 2;
        context.all.set_has_work(true);
        while Instant::now() < deadline && !job.signals.is_killed() {
            self.queue_due_pages(context);
            let state = self.state.lock();
            if !self.wants_a_chunk(job, &state)
                || (state.prediction.reach() >= goal && !state.prediction.owes_pages())
            {
                return;
            }
            drop(state);
            if (job.cache.has_prefetches() && context.advance()) || !self.run_chunk(context) {
                context.advance();
            }
        }
    }

    /// Says whether a runner was free to.
    pub fn run_chunk(&self, context: &mut Context) -> bool {
        let (job, mut present) = (context.job, FxHashSet::default());
        let Some(view) = View::open(job, self.space, &mut present) else { return false };
        let mut state = self.state.lock();
        let is_allowed = state.chunks < MOST_CHUNKS;
        let Some(mut runner) = state.runner.take_if(|_| is_allowed) else { return false };
        let (splits, listed) = (state.splits, state.prediction.len());
        let number = state.merged + state.findings.len();
        state.findings.push_back(None);
        state.chunks += 1;
        drop(state);

        let mut supplied = Supplied { view, context, deadline: None, strays: 0 };
        let steps = if splits {
            let chunk = runner.split_chunk(&mut supplied);
            self.state.lock().runner = Some(runner);
            supplied.context.all.set_has_work(true);
            let are_resident = |pages: &[Page]| job.cache.are_settled(self.space, pages);
            let words = supplied
                .view
                .paged
                .process
                .inside()
                .map(|inside| inside.read_words(&chunk.loads, are_resident));
            chunk.run(&mut supplied, words.unwrap_or_default())
        } else {
            let steps = runner.run_chunk(&mut supplied);
            self.state.lock().runner = Some(runner);
            supplied.context.all.set_has_work(true);
            steps
        };
        let Supplied { view: View { touched, mut tally, .. }, strays, .. } = supplied;
        tally.steps = steps.unwrap_or(0);
        // Every thread's fetches advance the clock.
        let lead =
            context.all.continuous.lock().len() as u64 * listed + job.cache.budget().geometry().grace();
        let mut is_absent = vec![false; touched.len()];
        job.cache.foresee(self.space, &touched, lead, |index, presence| {
            is_absent[index] = matches!(presence, Presence::Absent | Presence::Busy);
        });

        let mut state = self.state.lock();
        let absent: Vec<Page> =
            touched.into_iter().zip(is_absent).filter_map(|(page, is)| is.then_some(page)).collect();
        tally.found = absent.iter().filter(|page| !state.prediction.has(page)).count() as u32;
        state.merge(number, absent);
        (0..strays).for_each(|_| state.prediction.strayed());
        state.prediction.chunk_ended(&tally, steps.is_some());
        state.splits |= tally.is_mostly_reads();
        state.chunks -= 1;
        drop(state);
        self.queue_due_pages(context);
        true
    }

    fn wants_a_chunk(&self, job: &Job, state: &State) -> bool {
        !state.is_ended
            && state.prediction.wants_more(&job.cache.budget().geometry(), job.reclaimer.awaited_share())
            && job.cache.may_be_read(self.space)
    }

    fn queue_due_pages(&self, context: &Context) {
        let due = self.state.lock().prediction.take_due(Prefetch::MOST_SCATTERED);
        context.prefetch(self.space, self.thread, &due);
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
}

impl Supplied<'_, '_, '_> {
    fn read_fetching(&mut self, address: u64, into: &mut [u8], cluster: u64) -> bool {
        while !self.view.read(address, into) {
            let now = Instant::now();
            if now > *self.deadline.get_or_insert(now + TIMEOUT) || !self.supply(address / PAGE, cluster) {
                return false;
            }
        }
        true
    }

    /// Takes one step towards having the page and its neighbours. Says whether there is hope of that.
    fn supply(&mut self, page: Page, cluster: u64) -> bool {
        let (job, space) = (self.view.job, &self.view.paged.space);
        let entry = job.cache.entry(space.id, page);
        if job.signals.is_killed() || !entry.has(Entry::STORED) || !job.cache.may_be_read(space.id) {
            return false;
        }
        let mut ready = Vec::new();
        self.context.lanes.with(self.context.lane, &mut ready, |lane| {
            if entry.has(Entry::CACHED) {
                lane.land(space, page);
            } else {
                let is_started = lane
                    .try_prefetch(&Prefetch::Scattered(space.id, aligned_around(page, cluster).collect()));
                self.strays += u32::from(cluster == 1 && is_started == Some(true));
            }
        });
        self.context.lanes.take_over(Instant::now(), &mut ready);
        ready.into_iter().for_each(|waiter| job.signals.resume(waiter));
        self.context.advance();
        true
    }
}
