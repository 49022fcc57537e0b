//! Runs a sleeping thread's code ahead of it, for as long as that pays, and prefetches what it finds.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashSet;
use sk_cache::policy::Heuristic;
use sk_cache::table::{Entry, Page};
use sk_cache::{Prefetch, Presence};
use sk_protocol::page::SpaceId;
use sk_runahead::{Interpreter, Mode};
use sk_sys::fault_log::Registers;

use super::continuous::Continuous;
use super::sites::Sites;
use super::view::View;
use super::{Context, ThreadRunahead};

/// How many steps the interpreter takes before we look at what it has cost.
const STRIDE: u32 = 128;
/// How many pages it may touch before we take the locks to look them up.
const TOUCHES_AT_ONCE: usize = 32;
/// A program may rewrite its code, so the interpreter starts afresh after this many episodes.
const EPISODES_PER_LIFE: u32 = 4096;
/// Its mappings change sooner.
const EPISODES_PER_SURVEY: u32 = 128;

/// One event loop's interpreter, which takes up to 1.5 MiB of the monitor's own allowance once it is used.
#[derive(Default)]
pub struct Engine {
    interpreter: Option<Box<Interpreter>>,
    present: FxHashSet<Page>,
    space: Option<SpaceId>,
    episodes: u32,
}

pub struct Episode {
    pub registers: Registers,
    pub mode: Mode,
    /// The most pages that it may find.
    pub depth: u32,
}

#[derive(Default)]
struct Findings {
    seen: FxHashSet<Page>,
    /// Absent pages that have not been handed out, in the order in which they will be wanted.
    absent: Vec<Page>,
    /// Some of these are on their way out, and can be fetched by the end of the episode.
    busy: Vec<Page>,
}

impl Engine {
    fn prepare(&mut self, space: SpaceId) -> (&mut Interpreter, &mut FxHashSet<Page>) {
        let (is_new, interpreter) =
            (self.space.replace(space) != Some(space), self.interpreter.get_or_insert_default());
        self.episodes = self.episodes.wrapping_add(1);
        if is_new || self.episodes.is_multiple_of(EPISODES_PER_LIFE) {
            interpreter.forget_code();
        }
        if is_new || self.episodes.is_multiple_of(EPISODES_PER_SURVEY) {
            self.present.clear();
        }
        (interpreter, &mut self.present)
    }
}

impl Episode {
    /// The thread must still be asleep, so that its stack and its registers agree.
    pub fn run(&self, context: &mut Context, thread: &ThreadRunahead) {
        let (job, route, mut engine) =
            (context.job, (self.registers.instruction, self.mode), std::mem::take(context.engine));
        let (interpreter, present) = engine.prepare(thread.space);
        if let Some((mut view, mut state)) =
            View::open(job, thread.space, present).zip(thread.state.try_lock())
        {
            interpreter.begin(&mut view, self.registers.instruction, &self.registers.general, self.mode);
            let mut findings = Findings::default();
            let is_cut_off =
                self.explore(context, thread.id, interpreter, &mut view, &state.sites, &mut findings);
            let (Findings { mut absent, mut busy, .. }, tally, now) =
                (findings, view.tally, job.cache.budget().now());
            drop(view);

            job.cache.count_predicted(thread.id, tally.found.into());
            let goes_on = is_cut_off
                && job.cache.policies().has(Heuristic::ContinuousRunahead)
                && state.sites.favours_continuing(route, tally.found);
            let is_probing = state.sites.returned(route, tally, absent.last().copied(), now);
            let probe = absent.pop_if(|_| is_probing);
            busy.retain(|&page| !job.cache.entry(thread.space, page).has(Entry::CACHED));
            absent.append(&mut busy);
            context.prefetch(thread.space, thread.id, &absent);
            if let Some((probe, runner)) =
                probe.filter(|_| goes_on).and_then(|probe| Some((probe, interpreter.runner()?)))
            {
                let continuous = Arc::new(Continuous::new(thread, route, probe, runner, now));
                state.continuous = Some(continuous).filter(|continuous| continuous.enlist(context.all));
                if !context.all.has_continued.swap(true, Relaxed) {
                    tracing::info!(job = %job.attempt.job, "runahead follows a job's long loop");
                }
            }
        }
        *context.engine = engine;
    }

    /// Goes as far as it pays to, and says whether that was cut off by its depth.
    fn explore(
        &self,
        context: &mut Context,
        thread: u32,
        interpreter: &mut Interpreter,
        view: &mut View,
        sites: &Sites,
        findings: &mut Findings,
    ) -> bool {
        let (cache, space) = (&context.job.cache, view.paged.space.id);
        loop {
            let steps = interpreter.advance(view, STRIDE);
            view.tally.steps += steps.unwrap_or(STRIDE);
            if view.touched.len() < TOUCHES_AT_ONCE && steps.is_some() && view.tally.may_go_on(self.depth) {
                continue;
            }
            findings.look_up(view, sites);
            if steps.is_none() || !view.tally.may_go_on(self.depth) || !cache.may_be_read(space) {
                return steps.is_some() && view.tally.found >= self.depth;
            }
            // The last is kept back, as it may be wanted for a probe.
            if findings.absent.len() > Prefetch::MOST_SCATTERED {
                context.prefetch(space, thread, findings.absent.drain(..Prefetch::MOST_SCATTERED).as_slice());
            }
        }
    }
}

impl Findings {
    /// Sorts what has been touched into what is here and what is to be fetched.
    fn look_up(&mut self, view: &mut View, sites: &Sites) {
        let mut presences = vec![Presence::Other; view.touched.len()];
        view.job
            .cache
            .foresee(view.paged.space.id, &view.touched, 0, |index, presence| presences[index] = presence);
        for (page, presence) in view.touched.drain(..).zip(presences) {
            match presence {
                Presence::Cached { is_recent: true } => view.tally.retraced += 1,
                Presence::Cached { is_recent: false } => view.tally.fresh += 1,
                Presence::Busy => self.busy.push(page),
                Presence::Absent if self.seen.insert(page) && !sites.is_probe(page) => {
                    self.absent.push(page);
                    view.tally.add_find();
                }
                Presence::Absent | Presence::Other => {}
            }
        }
    }
}
