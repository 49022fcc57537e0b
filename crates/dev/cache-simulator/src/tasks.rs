//! Runs threads as coroutines, one at a time, in an order that follows from a seed. It is all the chance that there is.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::ops::Range;

use generator::{Generator, Gn};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const STACK_WORDS: usize = 32 << 10;
/// A run has hung if no program has got anywhere for this many steps.
const MOST_IDLE_STEPS: u64 = 2_000_000;

/// How often each thing happened, to show that the seeds reach it.
pub type Tally = BTreeMap<&'static str, u64>;

struct Task {
    name: String,
    /// Yields how many steps it sleeps for.
    body: Generator<'static, (), u64>,
    wakes: u64,
}

struct Scheduler {
    random: SmallRng,
    now: u64,
    progressed: u64,
    /// One chance of preemption in so many is taken, and one preemption in so many is long.
    preemption_odds: u64,
    stall_odds: u64,
    newborn: Vec<Task>,
    running: String,
    /// What each task that is blocked waits for.
    waits: BTreeMap<String, &'static str>,
    is_traced: bool,
    tally: Tally,
}

thread_local! {
    static SCHEDULER: RefCell<Option<Scheduler>> = const { RefCell::new(None) };
}

fn with<T>(work: impl FnOnce(&mut Scheduler) -> T) -> T {
    SCHEDULER.with_borrow_mut(|scheduler| work(scheduler.as_mut().expect("a run is under way")))
}

/// Runs `first`, and every task that comes of it, to their ends. Panics if they hang.
pub fn run(seed: u64, is_traced: bool, first: impl FnOnce() + Send + 'static) -> Tally {
    let mut random = SmallRng::seed_from_u64(seed);
    let (preemption_odds, stall_odds) = (1 << random.random_range(0..5), 8 << random.random_range(0..6));
    let (now, progressed, newborn, running, waits, tally) = Default::default();
    SCHEDULER.set(Some(Scheduler {
        random,
        now,
        progressed,
        preemption_odds,
        stall_odds,
        newborn,
        running,
        waits,
        is_traced,
        tally,
    }));
    spawn("main".into(), first);
    // Unwinding into a task that is half done would only hide the first failure.
    let mut tasks = std::mem::ManuallyDrop::new(Vec::new());
    while let Some(index) = with(|scheduler| scheduler.choose(&mut tasks)) {
        let task = &mut tasks[index];
        match task.body.resume().filter(|_| !task.body.is_done()) {
            Some(steps) => task.wakes = now_plus(steps),
            None => drop(tasks.swap_remove(index)),
        }
    }
    drop(std::mem::take(&mut *tasks));
    SCHEDULER.take().expect("it was just set").tally
}

impl Scheduler {
    fn choose(&mut self, tasks: &mut Vec<Task>) -> Option<usize> {
        tasks.append(&mut self.newborn);
        self.now = (self.now + 1).max(tasks.iter().map(|task| task.wakes).min()?);
        assert!(self.now - self.progressed < MOST_IDLE_STEPS, "it hangs: {:#?}", self.waits);
        let first = self.random.random_range(0..tasks.len());
        let index = (first..tasks.len()).chain(0..first).find(|&index| tasks[index].wakes <= self.now)?;
        self.running.clone_from(&tasks[index].name);
        Some(index)
    }
}

pub fn spawn(name: String, body: impl FnOnce() + Send + 'static) {
    let body = Gn::new_opt(STACK_WORDS, || {
        body();
        0
    });
    with(|scheduler| scheduler.newborn.push(Task { name, body, wakes: 0 }));
}

pub fn sleep(steps: u64) {
    // The other way needs a handle, which cannot be passed through the cache's calls.
    #[expect(deprecated)]
    generator::yield_with(steps);
}

/// Here a real thread could lose its CPU, for a moment or for long.
pub fn may_be_preempted() {
    let (preemption_odds, stall_odds) = with(|it| (it.preemption_odds, it.stall_odds));
    if one_in(preemption_odds) {
        sleep(if one_in(stall_odds) { up_to_about(4096) } else { 0 });
    }
}

pub fn wait_for(what: &'static str, mut has_come: impl FnMut() -> bool) {
    if has_come() {
        return;
    }
    with(|scheduler| scheduler.waits.insert(scheduler.running.clone(), what));
    for tries in 0.. {
        sleep(tries.min(64));
        if has_come() {
            break;
        }
    }
    with(|scheduler| scheduler.waits.remove(&scheduler.running));
}

pub fn now_plus(steps: u64) -> u64 {
    with(|scheduler| scheduler.now + steps)
}

pub fn now() -> u64 {
    now_plus(0)
}

pub fn note_progress() {
    with(|scheduler| scheduler.progressed = scheduler.now);
}

pub fn count(what: &'static str) {
    with(|scheduler| *scheduler.tally.entry(what).or_default() += 1);
}

/// Counts something, and prints it in a replay.
pub fn note(what: &'static str, details: Arguments) {
    count(what);
    with(|it| it.is_traced.then(|| println!("{:>9} {:<12} {what}: {details}", it.now, it.running)));
}

pub fn within(range: Range<u64>) -> u64 {
    with(|scheduler| scheduler.random.random_range(range))
}

pub fn one_in(odds: u64) -> bool {
    within(0..odds) == 0
}

/// From 1 to `most`, with each order of magnitude about as likely as the next.
pub fn up_to_about(most: u64) -> u64 {
    1 + within(0..(most >> within(0..u64::from(most.ilog2()) + 1)))
}

pub fn one_of<T: Clone>(choices: &[T]) -> T {
    choices[within(0..choices.len() as u64) as usize].clone()
}

/// State that tasks share. None may sleep while it has it.
#[derive(Default)]
pub struct Shared<T>(Mutex<T>);

impl<T> Shared<T> {
    #[track_caller]
    pub fn get(&self) -> MutexGuard<'_, T> {
        self.0.try_lock().expect("no task sleeps while it has shared state")
    }
}
