//! The job's process: threads that touch and check pages, and agents that make the pager's calls from inside.

use std::io::Read;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use anyhow::{Result, anyhow, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::{PidfdFlags, getpid, pidfd_open};
use sk_test_sys::pages::{PAGE_WORDS, PageFaults, Spans};
use zerocopy::TryFromBytes;

use super::board::{Board, LOCAL, Stage, word_of};
use super::links::Request;
use super::plan::Role;

pub fn run(board: &'static Board) -> Result<()> {
    let (plan, faults) = (&board.plan, &*Box::leak(Box::new(PageFaults::new()?)));
    faults.catch_missing(board.memory)?;
    faults.admit_moves(board.staging)?;
    board.faults.store(faults.0.as_raw_fd(), Relaxed);
    let mut threads = Vec::new();
    for lane in 0..plan.lanes {
        plan.spawn(Role::Agent, lane, move || agent(board, lane, faults))?;
        threads.push(plan.spawn(Role::Job, lane, move || touch_pages(board, lane))?);
    }
    threads.into_iter().for_each(|thread| thread.join().expect("a panic ends the process"));
    board.sleep_until(Stage::Checking);
    board.check(board.memory, 0..plan.pages() as u32, LOCAL)
}

fn touch_pages(board: &Board, lane: usize) -> Result<()> {
    let (plan, thread) = (&board.plan, &board.lanes[lane].thread.0);
    let mut walk = plan.walks[lane].iter().cycle().flat_map(|&unit| plan.pages_of(unit));
    let (mut random, mut touches) = (SmallRng::from_os_rng(), 0);
    thread.page.store(plan.pages() as u32, Relaxed);
    thread.id.store(rustix::thread::gettid().as_raw_pid(), Relaxed);
    board.ready.fetch_add(1, Release);
    board.sleep_until(Stage::Running);
    while !board.has_reached(Stage::Stopping) {
        let (page, is_store) = if plan.is_chase {
            (random.random_range(0..plan.pages() as u32), random.random())
        } else {
            (walk.next().expect("a walk never ends"), !plan.is_clean)
        };
        thread.page.store(page, Relaxed);
        touch(board, page, random.random_range(1..PAGE_WORDS), is_store)?;
        touches += 1;
        thread.touches.store(touches, Relaxed);
    }
    board.lanes[lane].has_stopped.0.store(1, Release);
    Ok(())
}

/// Checks that the page has every store that has been counted, and checks one of its other words.
fn touch(board: &Board, page: u32, index: usize, is_store: bool) -> Result<()> {
    let (words, stores) = (&board.memory[page as usize].0, &board.stores[page as usize]);
    let counted = u64::from(stores.load(Acquire));
    // A load comes first. For a store to a missing huge page, the kernel would clear a frame and then throw it away.
    let is_right = words[0].load(Acquire) >= counted && words[index].load(Relaxed) == word_of(page, index);
    ensure!(is_right, "WRONG DATA in page {page}");
    if is_store {
        words[0].fetch_add(1, Relaxed);
        stores.fetch_add(1, Release);
    }
    Ok(())
}

fn agent(board: &Board, lane: usize, faults: &PageFaults) -> Result<()> {
    let (links, call, staging) = (&board.links[lane], &board.lanes[lane].call.0, board.staging_of(lane));
    let (this_process, mut spans) = (pidfd_open(getpid(), PidfdFlags::empty())?, Spans::default());
    loop {
        let mut request = [0];
        (&links.bell.0).read_exact(&mut request)?;
        let mut units =
            call.units[..call.count.load(Acquire)].iter().map(|unit| board.unit(unit.load(Relaxed)));
        match Request::try_read_from_bytes(&request).map_err(|_| anyhow!("no such request"))? {
            Request::HoldAndDrop => {
                let held = spans.set(units.clone()).lend(&links.held.1)?;
                ensure!(spans.is_empty(), "the pipe is full");
                ensure!(spans.set(units).discard(&this_process)? == held, "some frames were not dropped");
            }
            Request::MoveToStaging => units.try_for_each(|unit| faults.move_frames(unit, staging))?,
            Request::MoveFromStaging => units.try_for_each(|unit| faults.move_frames(staging, unit))?,
        }
        call.count.store(0, Release);
    }
}
