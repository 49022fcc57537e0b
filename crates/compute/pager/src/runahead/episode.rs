//! Runs a sleeping thread's code ahead of it, for as long as that pays, and prefetches what it finds.

use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashSet;
use sk_cache::policy::Heuristic;
use sk_cache::table::{Entry, Page};
use sk_cache::{Prefetch, Presence};
use sk_runahead::{Interpreter, Mode};
use sk_sys::fault_log::Registers;
use sk_time_budget::time;

use super::continuous::Continuous;
use super::sites::Sites;
use super::view::View;
use super::{Context, ThreadRunahead};

/// How many steps the interpreter takes before we look at what it has cost.
const STRIDE: u32 = 128;
/// How many pages it may touch before we take the locks to look them up.
const TOUCHES_AT_ONCE: usize = 32;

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

impl Episode {
    /// The thread must still be asleep, so that its stack and its registers agree.
    pub fn run(&self, context: &mut Context, thread: &ThreadRunahead) {
        let (job, route, mut engine) =
            (context.job, (self.registers.instruction, self.mode), std::mem::take(context.engine));
        engine.count_episode();
        let (interpreter, present, directory) = engine.prepare(thread.space);
        interpreter.never_compiles = !job.cache.policies().has(Heuristic::CompiledSlices);
        let mut timer = match self.mode {
            Mode::Full => time!("runahead: episodes in full"),
            Mode::Slice => time!("runahead: sliced episodes"),
        };
        if let Some((mut view, mut state)) =
            View::open(job, thread.space, present, directory).zip(thread.state.try_lock())
        {
            interpreter.begin(&mut view, self.registers.instruction, &self.registers.general, self.mode);
            let mut findings = Findings::default();
            let is_cut_off =
                self.explore(context, thread.id, interpreter, &mut view, &state.sites, &mut findings);
            let (Findings { mut absent, mut busy, .. }, tally, now) =
                (findings, view.tally, job.cache.budget().now());
            timer.pages = tally.found as usize;
            job.cache.count_predicted(thread.id, tally.found.into());
            let goes_on = is_cut_off
                && job.cache.policies().has(Heuristic::ContinuousRunahead)
                && state.sites.favours_continuing(route, tally.found);
            let runners = if goes_on { interpreter.runners(&mut view) } else { Vec::new() };
            drop(view);

            let is_probing = state.sites.returned(route, tally, absent.last().copied(), now);
            let probe = absent.pop_if(|_| is_probing);
            busy.retain(|&page| !job.cache.entry(thread.space, page).has(Entry::CACHED));
            absent.append(&mut busy);
            context.prefetch(thread.space, thread.id, &absent);
            if let Some(probe) = probe
                .filter(|_| runners.first().is_some_and(|it| state.sites.accepts(route, it.is_compiled())))
            {
                state.continuous = Continuous::begin(context, thread, route, probe, runners);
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
        view.directory.foresee(&view.job.cache, &view.touched, |index, presence| presences[index] = presence);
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
