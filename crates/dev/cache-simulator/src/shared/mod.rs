//! Shared objects, beside a job's processes and in the same cache: their threads, and the driver's threads for them.

mod program;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sk_cache::shared::{Purpose, SharedObjects};
use sk_cache::table::{ALL_PAGES, SHARED_SPACE};
use sk_cache::{Lane, control};

use self::program::{File, Thread};
use crate::clock::clock;
use crate::memory_nodes::Fetcher;
use crate::page_cache::{Killed, PageCache};
use crate::tasks::{self, one_in, one_of, sleep, up_to_about, wait_for, within};
use crate::world::World;

pub fn start(world: &Arc<World>) {
    let (objects, (pages, pinned)) = (SharedObjects::new(world.cache.clone()), Default::default());
    world.page_cache.get_or_init(|| PageCache { objects, host: world.host.clone(), pages, pinned });
    world.host.may_be_outgrown.fetch_or(world.scenario.reservation < 1 << 30, Relaxed);
    world.progress.get().processes += 1;
    (0..world.scenario.lanes)
        .for_each(|index| spawn(world, format!("requests {index}"), |it| serve(it.world, it.kernel)));
    spawn(world, "reviewer".into(), |it| review(it.world, it.kernel));
    for purpose in [Purpose::Eviction, Purpose::Hole] {
        spawn(world, format!("{purpose:?}"), move |it| invalidate(it.world, it.kernel, purpose));
    }
    let owner = world.clone();
    spawn(world, "owner".into(), move |thread| {
        _ = use_files(&owner, &thread);
        owner.progress.get().processes -= 1;
    });
}

/// Once the objects are removed, nothing of them is left here or on the memory nodes.
pub fn close(world: &World) {
    let Some(kernel) = world.page_cache.get() else { return };
    assert_eq!((kernel.objects.used_pages(), kernel.used()), (0, 0));
    let nodes = world.nodes.get();
    assert!(
        nodes.is_lost || nodes.pages_of(SHARED_SPACE).is_empty(),
        "the memory nodes keep pages of an object that is gone"
    );
    drop(nodes);
    control::begin_closing(&world.cache, SHARED_SPACE);
    wait_for("its last operations", || control::is_quiet(&world.cache, SHARED_SPACE, &[ALL_PAGES]));
    control::close(&world.cache, SHARED_SPACE);
}

fn spawn(world: &Arc<World>, name: String, body: impl FnOnce(Thread) + Send + 'static) {
    let world = world.clone();
    tasks::spawn(name, move || {
        body(Thread { world: &world, kernel: world.page_cache.get().expect("it has started") })
    });
}

fn use_files(world: &Arc<World>, owner: &Thread) -> Result<(), Killed> {
    let size = |_| world.scenario.limit * one_of(&[1, 2, 4, 6]) / 4;
    let files: Arc<Vec<File>> =
        Arc::new((0..within(1..3)).map(size).map(|pages| File::new(owner.kernel, pages)).collect());
    for file in files.iter().filter(|_| !one_in(4)) {
        (0..file.pages)
            .step_by(32)
            .try_for_each(|first| owner.write(file, first..file.pages.min(first + 32), false))?;
    }
    for index in 0..within(1..6) {
        let files = files.clone();
        spawn(world, format!("sharer {index}"), move |thread| _ = work(&thread, &files));
    }
    wait_for("the sharers", || Arc::strong_count(&files) == 1);
    for file in files.iter() {
        (0..file.pages)
            .filter(|_| !world.is_killed())
            .try_for_each(|index| owner.access(file, index, false))?;
        owner.remove(file)?;
    }
    Ok(())
}

fn work(thread: &Thread, files: &[File]) -> Result<(), Killed> {
    for _ in (0..thread.world.scenario.actions / 2).take_while(|_| !thread.world.is_killed()) {
        if one_in(32) {
            // It gets the number of one that has gone, and nothing else of it.
            let file = File::new(thread.kernel, up_to_about(64));
            (0..within(1..8)).try_for_each(|_| thread.act(&file))?;
            thread.remove(&file)?;
        }
        thread.act(&files[within(0..files.len() as u64) as usize])?;
    }
    Ok(())
}

fn serve(world: &World, kernel: &PageCache) {
    let mut lane = Lane::new(world.cache.clone(), Fetcher::new(world.nodes.clone(), world.host.clone()));
    let objects = &kernel.objects;
    // A killed job's request may be tried again and again, until its shim ends.
    let is_closed = || world.is_over() && world.is_killed();
    while !is_closed() && (!world.is_over() || !lane.is_idle()) {
        let has_work = || world.host.has_requests.swap(false, Relaxed) || lane.fetcher.has_answer();
        wait_for("a request", || has_work() || world.is_over());
        while !is_closed()
            && (objects.step(&mut lane, clock()) || (lane.prefetches < 4 && objects.prefetch(&mut lane)))
        {
            sleep(0);
        }
        sleep(0);
    }
}

fn review(world: &World, kernel: &PageCache) {
    while !world.is_over() {
        sleep(250);
        if kernel.objects.must_review() {
            kernel.objects.review(&world.reclaimer, clock());
        }
        world
            .host
            .has_requests
            .fetch_or(kernel.objects.has_work() || kernel.objects.has_prefetches(), Relaxed);
    }
}

fn invalidate(world: &World, kernel: &PageCache, purpose: Purpose) {
    let is_called = &world.host.has_invalidations[purpose as usize];
    while !world.is_over() || is_called.load(Relaxed) {
        wait_for("pages to drop", || is_called.swap(false, Relaxed) || world.is_over());
        while kernel.objects.invalidate(purpose, kernel) {
            tasks::count(if purpose == Purpose::Hole {
                "drops of holes"
            } else {
                "evictions of shared pages"
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;

    use sk_cache::shared::Asker;
    use sk_cache::table::PAGE;

    use super::*;
    use crate::world::Scenario;

    /// No driver runs, as when every eviction waits for an agent that waits for this write-back.
    #[test]
    fn a_write_back_ends_with_room_for_its_pages_but_not_for_their_copies_too() {
        tasks::run(0, false, || {
            let world = World::new(Scenario { limit: 4096, reservation: 1 << 30, ..Scenario::draw() });
            let (objects, budget) = (SharedObjects::new(world.cache.clone()), world.cache.budget());
            let pages = budget.geometry().batch;
            let answers = Arc::new(AtomicU64::new(0));
            let asker = || {
                let answers = answers.clone();
                let reply = Box::new(move |_: &[u8]| _ = answers.fetch_add(1, Relaxed));
                Asker { thread: 1, since: clock(), is_urgent: false, reply }
            };
            let filled = 0..budget.room() as u64 - pages * 3 / 2;
            objects.expect(objects.create(), vec![filled], asker());
            objects.write_back(objects.create(), 0, &vec![1; (pages * PAGE) as usize], asker());
            assert_eq!(answers.load(Relaxed), 2);
        });
    }
}
