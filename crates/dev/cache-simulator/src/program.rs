//! The job's processes, whose threads load, store and make system calls at random.

use std::ops::Range;
use std::sync::Arc;

use sk_cache::Space;
use sk_cache::table::{Inheritance, Page, REGION, STRIPE};

use crate::checks;
use crate::contents::Value;
use crate::kernel::Access;
use crate::supervisor::{ROOM_TIMEOUT, Supervisor};
use crate::tasks::{self, Shared, may_be_preempted, one_in, one_of, up_to_about, wait_for, within};
use crate::world::World;

const MOST_PROCESSES: u64 = 4;

struct Process {
    world: Arc<World>,
    space: Arc<Space>,
    threads: Shared<u64>,
    /// The supervisor lets a process make one layout call at a time.
    is_in_call: Shared<bool>,
}

struct Thread {
    process: Arc<Process>,
    id: u32,
    /// Where it last was, since races need threads that come back to the same pages.
    recent: Page,
}

/// Runs a process to its end. One that is not forked first maps and writes its memory.
pub fn start(world: &Arc<World>, space: Arc<Space>, is_forked: bool) {
    world.progress.get().processes += 1;
    let (threads, is_in_call) = Default::default();
    let process = Arc::new(Process { world: world.clone(), space, threads, is_in_call });
    Thread::spawn(&process, move |first| {
        if is_forked {
            // The supervisor works in a child before it has its agent.
            (0..within(0..4)).for_each(|_| first.pin(1));
            first.supervisor().attach();
        } else {
            first.set_up();
        }
        (0..within(0..4)).for_each(|_| Thread::spawn(&first.process, move |other| other.work(is_forked)));
        first.work(is_forked);
        wait_for("its other threads", || *first.process.threads.get() == 1);
        first.exit();
    });
}

/// Values recur, so that a page often goes back to a version that it, or a relative's, has had before.
pub fn new_value() -> Value {
    if one_in(3) { within(0..3) } else { within(3..1 << 40) }
}

impl Thread {
    fn spawn(process: &Arc<Process>, body: impl FnOnce(&mut Thread) + Send + 'static) {
        let mut progress = process.world.progress.get();
        progress.last_thread += 1;
        let mut thread = Thread { process: process.clone(), id: progress.last_thread, recent: 0 };
        progress.threads.insert(thread.id, 0);
        *process.threads.get() += 1;
        tasks::spawn(format!("thread {}", thread.id), move || {
            body(&mut thread);
            *thread.process.threads.get() -= 1;
            thread.world().progress.get().threads.remove(&thread.id);
        });
    }

    fn world(&self) -> &World {
        &self.process.world
    }

    fn supervisor(&self) -> Supervisor<'_> {
        Supervisor { world: self.world(), space: &self.process.space }
    }

    fn set_up(&mut self) {
        let memory = self.world().scenario.memory;
        while self.mapped() < memory * 3 / 4 && !self.world().is_killed() {
            let pages = self.unmapped_range((memory / within(1..5)).min(memory - self.mapped()));
            self.supervisor().map(pages.clone(), false);
            pages.for_each(|page| _ = self.access(page, Some(new_value()), false));
        }
    }

    fn work(&mut self, may_end_early: bool) {
        let (call_odds, actions) = (self.world().scenario.call_odds, self.world().scenario.actions);
        let share = if may_end_early { up_to_about(actions) } else { actions };
        for _ in 0..share {
            let mut progress = self.world().progress.get();
            if progress.actions >= actions || self.world().is_killed() {
                return;
            }
            progress.actions += 1;
            self.world().nodes.get().is_lost |=
                self.world().scenario.loss == Some(actions - progress.actions);
            drop(progress);
            if one_in(call_odds) {
                self.call()
            } else {
                self.compute()
            }
            tasks::note_progress();
        }
    }

    /// One burst of accesses.
    fn compute(&mut self) {
        let scenario = &self.world().scenario;
        let (limit, stores) = (scenario.limit, one_in(scenario.store_odds));
        let (mut page, pattern) = (self.some_page(), within(0..6));
        let (stride, length) = match pattern {
            0 | 1 => (1, up_to_about(limit).max(up_to_about(limit))),
            2 => (-1, up_to_about(limit)),
            3 => (up_to_about(64) as i64, up_to_about(64)),
            _ => (0, up_to_about(64)),
        };
        let (centre, reach) = (page, up_to_about(64));
        for _ in 0..length {
            page = match pattern {
                4 => self.some_page(),
                5 => within(centre.saturating_sub(reach)..centre + reach),
                _ => page.saturating_add_signed(stride),
            };
            self.access(page, (stores && !one_in(4)).then(new_value), false);
        }
        self.recent = page;
    }

    /// The real meter gives up after a while. That matters only where the room must come from a child that has yet to get its agent.
    fn wait_for_room_for_copies(&self) {
        let (world, deadline) = (self.world(), tasks::now_plus(ROOM_TIMEOUT));
        let gives_up =
            || tasks::now() > deadline && !world.kernel.get().space(self.process.space.id).has_agent;
        wait_for("room for copies", || world.reclaimer.make_room_for_copies(&world.cache) || gives_up());
    }

    /// Says whether it was allowed. No signal interrupts an access that the supervisor makes.
    fn access(&self, page: Page, new: Option<Value>, is_supervisors: bool) -> bool {
        let (world, id) = (self.world(), self.process.space.id);
        // A job that has been killed runs on until the signal comes.
        while is_supervisors || !(world.is_killed() && one_in(8)) {
            may_be_preempted();
            let before = world.kernel.get().used();
            let access = world.kernel.get().access(id, self.id, page, new);
            let fault = match access {
                Access::Faulted(fault) => fault,
                Access::Done => {
                    world.progress.get().threads.entry(self.id).and_modify(|accesses| *accesses += 1);
                    checks::is_within_limit(world);
                    let copies = world.kernel.get().used() - before;
                    if copies > 0 && world.scenario.has_meter {
                        world.cache.budget().charge_faults(copies);
                        tasks::count(if world.cache.budget().discount() > 0 {
                            "metered copies"
                        } else {
                            "prepaid copies"
                        });
                        self.wait_for_room_for_copies();
                    }
                    tasks::note_progress();
                    return true;
                }
                Access::Denied => return false,
                Access::Poisoned => {
                    assert!(world.is_killed(), "page {page} is poisoned in a job that lives");
                    return false;
                }
            };
            tasks::note("faults", format_args!("{id:?} {fault:?}"));
            world.hints.get().extend((world.scenario.has_hints && !one_in(4)).then_some((id, fault)));
            let is_signalled = world.scenario.has_signals && !is_supervisors && one_in(8);
            let signal = if is_signalled { tasks::now_plus(up_to_about(256)) } else { u64::MAX };
            wait_for(if is_supervisors { "a pinned page" } else { "a page" }, || {
                // The worst time for it, as no signal will end the supervisor's wait.
                if is_supervisors && world.cache.is_short_of_room() && world.scenario.loss.is_some() {
                    world.nodes.get().is_lost = true;
                    world.host.kill_for_lost_memory();
                }
                let is_interrupted = tasks::now() >= signal || (world.is_killed() && !is_supervisors);
                is_interrupted || !world.kernel.get().space(id).is_asleep(self.id)
            });
            world.kernel.get().space(id).faults.retain(|fault| fault.thread != self.id);
        }
        // A long burst of accesses that the signal ends is no hang.
        tasks::note_progress();
        false
    }

    fn call(&mut self) {
        let (process, memory) = (self.process.clone(), self.world().scenario.memory);
        wait_for("another call", || !std::mem::replace(&mut *process.is_in_call.get(), true));
        let (world, id, first) = (&process.world, process.space.id, self.some_page());
        let (supervisor, pages) = (self.supervisor(), first..first + up_to_about(memory / 4));
        let (length, room) = (pages.end - pages.start, memory.saturating_sub(self.mapped()));
        match within(0..14) {
            0..3 if length <= room => supervisor.map(self.unmapped_range(room.min(4 * length)), false),
            3 if length <= room => supervisor.map(pages, true),
            4 => supervisor.unmap(pages),
            5 => supervisor.discard(pages),
            6 | 7 if one_in(2) => self.replace(pages),
            6 => supervisor.remap(pages, self.unmapped_range(length).start, false),
            7 => supervisor.remap(pages, self.some_page(), true),
            8 if one_in(2) => world.kernel.get().set_writable(id, &pages, !one_in(3)),
            8 => supervisor.advise(pages, one_of(&[Inheritance::Copy, Inheritance::Wipe, Inheritance::Omit])),
            9 => self.pin(if one_in(2) { 1 } else { up_to_about(64).max(up_to_about(64)) }),
            10 if world.scenario.has_transfers => self.transfer(first),
            11 if world.scenario.has_resizing => supervisor.resize(),
            12 | 13 => self.fork(),
            _ => {}
        }
        *process.is_in_call.get() = false;
    }

    /// As an allocator does, moves pages to where others have just been, and where faults may still be reported.
    fn replace(&self, pages: Range<Page>) {
        let from = self.some_page();
        self.supervisor().unmap(pages.clone());
        tasks::sleep(up_to_about(4096));
        self.supervisor().remap(from..from + (pages.end - pages.start), pages.start, false);
    }

    fn pin(&self, length: u64) {
        let first = self.some_page();
        self.supervisor().while_pinned(first..first + length, || {
            (first..first + length).for_each(|page| _ = self.access(page, one_in(2).then(new_value), true));
            tasks::sleep(up_to_about(1024));
        });
    }

    /// The kernel writes to a page behind the page tables, as in `process_vm_writev`.
    fn transfer(&self, page: Page) {
        let (world, id) = (self.world(), self.process.space.id);
        self.supervisor().while_pinned(page..page + up_to_about(4), || {
            if self.access(page, Some(new_value()), false) {
                tasks::note("transfers", format_args!("{id:?} {page}"));
                world.kernel.get().space(id).in_transfer = Some(page);
                world.kernel.get().set_writable(id, &(page..page + 1), one_in(2));
                tasks::sleep(up_to_about(1 << 16));
                world.kernel.get().end_transfer(id, new_value());
            }
        });
    }

    fn fork(&self) {
        let world = &self.process.world;
        let mut progress = world.progress.get();
        if progress.forks < world.scenario.forks && progress.processes < MOST_PROCESSES {
            progress.forks += 1;
            let id = sk_protocol::page::SpaceId(progress.forks);
            drop(progress);
            self.supervisor().fork(id).into_iter().for_each(|child| start(world, child, true));
        }
    }

    fn exit(&self) {
        let (world, id) = (self.world(), self.process.space.id);
        if one_in(2) {
            self.supervisor().flush();
            checks::is_stored(world, id);
        } else if one_in(2) {
            let pages: Vec<Page> = world.kernel.get().space(id).pages.keys().copied().collect();
            pages.into_iter().for_each(|page| _ = self.access(page, None, false));
        }
        self.supervisor().close();
        world.progress.get().processes -= 1;
    }

    fn mapped(&self) -> u64 {
        self.world().kernel.get().space(self.process.space.id).pages.len() as u64
    }

    fn some_page(&self) -> Page {
        let mut kernel = self.world().kernel.get();
        let space = kernel.space(self.process.space.id);
        let near = match space.faults.back() {
            Some(fault) if one_in(4) => fault.page,
            _ if one_in(4) => self.recent,
            _ => within(0..self.world().scenario.addresses),
        };
        let mut following = space.pages.range(near..).chain(&space.pages).map(|(&page, _)| page);
        let first = following.next().unwrap_or(near);
        // Most addresses lie in the gaps.
        if first == near {
            near
        } else {
            first + within(0..self.world().scenario.memory / 3 + 1) * within(0..2)
        }
    }

    /// Often it is next to another mapping or across the edge of a stripe, or where one was until lately.
    fn unmapped_range(&self, length: u64) -> Range<Page> {
        let mut start = match within(0..4) {
            0 => (within(1..4) * STRIPE).saturating_sub(within(0..length + 1)),
            1 => self.some_page().saturating_sub(within(0..length + 1)),
            2 => self.recent.saturating_sub(within(0..length + 1)),
            _ => within(0..self.world().scenario.addresses / REGION) * REGION,
        };
        let mut kernel = self.world().kernel.get();
        let pages = &kernel.space(self.process.space.id).pages;
        while let Some((taken, _)) = pages.range(start..start + length).next_back() {
            start = taken + 1;
        }
        start..start + length
    }
}
