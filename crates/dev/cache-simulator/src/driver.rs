//! The threads that drive the cache. They do what the pager's do, in any order that its rules allow.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sk_cache::control::{self, fork};
use sk_cache::forecast::{Directory, Forecast};
use sk_cache::load::{self, Scheduler};
use sk_cache::policy::load::{Activity, Controller};
use sk_cache::table::{PAGE, Page};
use sk_cache::{Fault, FaultKind, Host, Lane, Prefetch, Presence, Space, Waiter, sharing};
use sk_protocol::page::PAGE_BYTES;

use crate::checks;
use crate::clock::{STEP, clock};
use crate::kernel::{self, Event};
use crate::memory_nodes::Fetcher;
use crate::tasks::{self, may_be_preempted, note, one_in, one_of, sleep, up_to_about, wait_for};
use crate::world::World;

pub fn start(world: &Arc<World>) {
    let spawn = |name: String, body: fn(&World)| {
        let world = world.clone();
        tasks::spawn(name, move || body(&world));
    };
    (0..world.scenario.lanes).for_each(|index| spawn(format!("lane {index}"), serve));
    (0..world.scenario.reclaimers).for_each(|index| spawn(format!("reclaimer {index}"), reclaim));
    spawn("file reader".into(), read_files);
    spawn("memory nodes".into(), acknowledge);
    spawn("housekeeping".into(), keep_house);
    spawn("auditor".into(), checks::audit);
    spawn("killer".into(), |world| {
        wait_for("a kill", || world.is_killed() || world.is_over());
        control::wake_pinned(&world.cache);
    });
}

struct EventLoop<'a> {
    world: &'a World,
    lane: Lane<Fetcher>,
    /// Reports that will be acted on again, each at some step.
    repeats: Vec<(u64, Arc<Space>, kernel::Fault, FaultKind)>,
    /// It keeps the pages of this loop's recent guesses awaited, which may be all of the cache.
    forecast: Option<Forecast>,
}

fn serve(world: &World) {
    let lane = Lane::new(world.cache.clone(), Fetcher::new(world.nodes.clone(), world.host.clone()));
    let mut event_loop = EventLoop { world, lane, repeats: Vec::new(), forecast: None };
    while !world.is_over() {
        wait_for("a fault", || event_loop.has_work() || world.is_over());
        event_loop.step();
        sleep(0);
    }
    let is_left = world.page_cache.get().is_some() && world.is_killed();
    assert!(event_loop.lane.is_idle() || is_left, "a fetch has outlived its space");
}

impl EventLoop<'_> {
    fn has_work(&self) -> bool {
        self.lane.fetcher.has_answer()
            || self.world.cache.has_prefetches()
            || self.repeats.iter().any(|(due, ..)| *due <= tasks::now())
            || self.world.kernel.get().spaces.values().any(|space| space.is_readable())
    }

    fn step(&mut self) {
        let world = self.world;
        let hint = world.hints.get().pop_front();
        if let Some((space, fault)) =
            hint.and_then(|(id, it)| Some((world.spaces.get().get(&id)?.clone(), it)))
        {
            self.take(space, fault, FaultKind::Unknown);
        }
        // Some faults only a read can explain, so a poller reads now and then whatever its log has.
        if (hint.is_none() || one_in(4))
            && let Some((space, fault)) = self.read()
        {
            self.take(
                space,
                fault,
                if fault.is_protected { FaultKind::Protected } else { FaultKind::Missing },
            );
        }
        if let Some(index) = self.repeats.iter().position(|(due, ..)| *due <= tasks::now()) {
            let (_, space, fault, kind) = self.repeats.swap_remove(index);
            self.take(space, fault, kind);
        }
        self.lane.poll(clock());
        if self.lane.prefetches < 4 {
            self.lane.prefetch();
        }
        world.file_fills.get().append(&mut self.lane.file_fills);
        self.lane.ready.drain(..).for_each(|waiter| world.host.resume(waiter));
    }

    fn read(&self) -> Option<(Arc<Space>, kernel::Fault)> {
        let world = self.world;
        let is_readable = |space: &&Arc<Space>| world.kernel.get().space(space.id).is_readable();
        let readable: Vec<_> = world.spaces.get().values().filter(is_readable).cloned().collect();
        let space = (!readable.is_empty()).then(|| one_of(&readable))?;
        let _events = space.events.try_lock()?;
        let report = world.kernel.get().space(space.id).read()?;
        may_be_preempted();
        if let Err(Event::Fork(id)) = report {
            let child = world.new_space(id);
            world.spaces.get().insert(id, child.clone());
            fork::add_child(&world.cache, space.id, child).expect("every fork is announced");
        }
        Some((space.clone(), report.ok()?))
    }

    fn take(&mut self, space: Arc<Space>, fault: kernel::Fault, kind: FaultKind) {
        let (scenario, kernel::Fault { thread, page, .. }) = (&self.world.scenario, fault);
        if scenario.has_repeats && one_in(4) {
            self.repeats.push((tasks::now_plus(up_to_about(16384)), space.clone(), fault, kind));
        }
        let site = (kind == FaultKind::Unknown).then_some((thread.into(), page * PAGE));
        let waiter = Waiter { space: space.clone(), page, thread, since: clock(), is_delayed: false };
        let missed = self.lane.fault(Fault { waiter, kind, site });
        note("reports", format_args!("{:?} {page} {kind:?} by {thread}: {missed:?}", space.id));
        if scenario.has_runahead && one_in(16) {
            self.run_ahead(&space, page);
        }
    }

    /// Asks for pages at random, as a runahead that is often wrong would.
    fn run_ahead(&mut self, space: &Space, near: Page) {
        let cache = &self.world.cache;
        let reach = up_to_about(8192);
        let draw = |_| tasks::within(near.saturating_sub(reach)..near + reach);
        let (pages, mut absent): (Vec<Page>, _) = ((0..up_to_about(64)).map(draw).collect(), Vec::new());
        cache.begin_reading(space.id).map(|reading| reading.peek(pages[0] * PAGE, &mut [0; PAGE_BYTES]));
        if self.forecast.is_none() || one_in(32) {
            self.forecast = Forecast::new(cache, space.id);
        }
        self.forecast.iter_mut().for_each(|forecast| _ = forecast.extend(cache, &pages));
        Directory::new(space.id).foresee(cache, &pages, |index, presence| {
            absent.extend((presence == Presence::Absent || one_in(4)).then_some(pages[index]));
        });
        self.lane.land(space, pages[0]);
        match absent.is_empty() {
            true => {}
            false if one_in(2) => cache.prefetch([Prefetch::Scattered(space.id, absent)]),
            false => _ = self.lane.try_prefetch(&Prefetch::Scattered(space.id, absent)),
        }
    }
}

fn reclaim(world: &World) {
    while !world.is_over() {
        wait_for("work", || world.host.is_rung.swap(false, Relaxed) || world.is_over());
        while world.reclaimer.is_due(&world.cache) && !world.is_over() {
            let has_worked = match tasks::within(0..4) {
                0 => world.reclaimer.step(&world.cache),
                _ if world.reclaimer.examine(&world.cache, up_to_about(32) as usize) => true,
                _ => world.reclaimer.short_step(&world.cache),
            };
            sleep(if has_worked { 0 } else { 200 });
        }
    }
}

fn read_files(world: &World) {
    while !world.is_over() {
        wait_for("a file's pages", || !world.file_fills.get().is_empty() || world.is_over());
        let fill = world.file_fills.get().pop();
        fill.into_iter().for_each(|fill| fill.read_file_and_finish(&world.cache));
    }
}

fn acknowledge(world: &World) {
    while !world.is_over() {
        wait_for("a change", || !world.nodes.get().is_idle() || world.is_over());
        sleep(up_to_about(if world.scenario.has_slow_writes { 4096 } else { 32 }));
        let has_failed = world.nodes.get().step();
        if has_failed {
            world.host.kill_for_lost_memory();
        } else if !world.nodes.get().is_lost {
            world.cache.settle();
        }
    }
}

fn keep_house(world: &World) {
    let mut control = Controller::new(clock());
    while !world.is_over() {
        let wait = load::review(&world.cache, &world.reclaimer, &mut control, world, clock());
        if load::is_in_force(&world.cache) {
            tasks::count("reviews in a quantum");
        }
        if one_in(4) {
            sharing::recount(&world.cache);
        }
        sleep(wait.map_or(5000, |wait| (wait.as_nanos() / STEP.as_nanos()) as u64));
    }
}

impl Scheduler for World {
    fn cpus(&self) -> usize {
        self.scenario.lanes as usize
    }

    fn cpu_time(&self, thread: u32) -> Option<Duration> {
        self.progress.get().threads.get(&thread).map(|&accesses| Duration::from_nanos(100 * accesses))
    }

    fn activity(&self, thread: u32) -> Activity {
        let is_alive = self.progress.get().threads.contains_key(&thread);
        if is_alive { one_of(&[Activity::Busy, Activity::Busy, Activity::Blocked]) } else { Activity::Gone }
    }
}
