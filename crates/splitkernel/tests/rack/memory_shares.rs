//! Jobs that take more of a memory node than their size suggests, by forking or by scattering their pages.

use std::process::Command;

use sk_memory_client::{JobPages, MemoryLost};
use sk_protocol::page::{PageNumber, SpaceId};
use sk_protocol::size::MIB;
use sk_testkit::stand_in::Pages;
use sk_testkit::{Finished, Rack, finish, wait_for};

use crate::memory_room::{PLENTY, assert_right, assert_within_capacity, lose, mebibyte, stand_in, write};

const PARENT: SpaceId = SpaceId(0);

#[test]
fn tables_of_many_forks_in_one_group_are_rebuilt_while_they_change() {
    let rack = Rack::up("--memory 3");
    let compute = stand_in(&rack);
    let job = compute.open_job(1, PLENTY);
    let inherited = Pages::new(0..512, 0);
    inherited.write(&job, PARENT);
    let fork = |child: u64| {
        let own = Pages::new([child % 512], child);
        job.fork(PARENT, SpaceId(child));
        own.write(&job, SpaceId(child));
        own
    };
    let mut all: Vec<_> = (1..2000).map(fork).chain([inherited]).collect();
    job.flush().unwrap();
    for first in [2000, 2500] {
        let nodes = rack.nodes().into_iter().filter(|node| node.role == "memory" && node.state == "up");
        let fullest = nodes.max_by_key(|node| node.used_bytes).unwrap().name;
        rack.kill(&fullest);
        all.extend((first..first + 500).map(fork));
        job.flush().unwrap();
        if first == 2000 {
            rack.wait_for_state(&fullest, "down");
            rack.wait_until_replicated();
        }
    }
    assert_right(&compute, &job, &all);
}

/// A table that loses these slots has nothing left to share with its parent's.
const SCATTERED: &[u64] = &[0, 64, 128, 192, 256, 320, 384, 448];

/// Its pages, and two more for each table, come to under 300M, as a compute node counts them.
fn fork_many_tables(hog: &JobPages, discarded_slots: &[u64]) {
    let slots = || (0..512).filter(|slot| slot % 64 < 10);
    Pages::new((0..64).flat_map(|region| slots().map(move |slot| region * 512 + slot)), 0).write(hog, PARENT);
    for child in (1..400).map(SpaceId) {
        hog.fork(PARENT, child);
        for page in (0..64).flat_map(|region| discarded_slots.iter().map(move |slot| region * 512 + slot)) {
            hog.discard(child, PageNumber(page)..PageNumber(page + 1));
        }
    }
}

#[test]
fn forks_that_each_change_a_page_of_every_region_have_room_for_their_tables_also_after_repair() {
    let rack = Rack::up("--memory 3 --node-memory 64M --node-spill 448M");
    let compute = stand_in(&rack);
    let job = compute.open_job(1, 300 * MIB);
    fork_many_tables(&job, &[0]);
    job.flush().unwrap();
    lose(&rack, "memory-0");
    rack.wait_until_replicated();
    let all: Vec<_> = (100..160).map(|index| mebibyte(index, 1, false)).collect();
    write(&job, &all).unwrap();
    assert_right(&compute, &job, &all);
    ["memory-1", "memory-2"].into_iter().for_each(|node| assert_within_capacity(&rack, node));
}

#[test]
fn a_job_whose_tables_fill_a_node_is_ended_and_the_one_that_waits_is_not() {
    let rack = Rack::up("--memory 2 --node-memory 64M --node-spill 448M");
    rack.reconfigure(|config| config.grace_seconds = 6);
    let compute = stand_in(&rack);
    let (hog, bystander) = (compute.open_job(1, 300 * MIB), compute.open_job(2, 100 * MIB));
    let (tell, told) = std::sync::mpsc::channel();
    hog.on_failure(move |lost| tell.send(lost).unwrap());
    fork_many_tables(&hog, SCATTERED);
    let all: Vec<_> = (0..90).map(|index| mebibyte(index, 1, false)).collect();
    let lost = wait_for("the job is ended", || {
        write(&bystander, &all).unwrap();
        told.try_recv().ok()
    });
    assert!(matches!(lost, MemoryLost::OverShare { .. }), "{lost}");
    assert_right(&compute, &bystander, &all);
}

#[test]
fn a_memory_node_too_small_to_stay_within_its_capacity_does_not_start() {
    let rack = Rack::empty();
    let refused = rack.cli("up --node-memory 24M");
    assert!(!refused.status.success() && refused.stderr.contains("at least 32M"), "{refused:?}");
}

/// Forks workers one by one. Each has 2 MiB of its own at the same addresses. It fills them, after its parent has if
/// they are "inherited". If they are "refilled", its parent does it just before the fork.
const POOL: &str = r#"
#include <stdint.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
enum { REGION = 2 << 20, WORDS = REGION / 8, WORKERS = 64 };
static uint64_t mix(uint64_t x) { x = (x ^ x >> 31) * 0x9e3779b97f4a7c15; x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9; return x ^ x >> 32; }
int main(int argc, char **argv) {
  char *mapping = mmap(0, 16 * REGION, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), byte = 0;
  volatile uint64_t *buffer = (void *)(mapping + -(uintptr_t)mapping % REGION + 8 * REGION);
  int done[2], go[2], status, failed = 0;
  if (pipe(done) || pipe(go)) return 2;
  for (uint64_t i = 0; argc > 1 && i < WORDS; i++) buffer[i] = mix(i);
  for (uint64_t me = 1; me <= WORKERS; me++) {
    int is_refilled = argc > 1 && *argv[1] == 'r';
    for (uint64_t i = 0; is_refilled && i < WORDS; i++) buffer[i] = mix(me << 40 | i);
    if (fork() == 0) {
      for (uint64_t i = 0; !is_refilled && i < WORDS; i++) buffer[i] = mix(me << 40 | i);
      close(go[1]), write(done[1], &byte, 1), read(go[0], &byte, 1);
      for (uint64_t i = 0; i < WORDS; i++) if (buffer[i] != mix(me << 40 | i)) _exit(1);
      _exit(0);
    }
    read(done[0], &byte, 1);
  }
  close(go[1]);
  while (wait(&status) > 0) failed |= status;
  return failed != 0;
}"#;

/// The pool is within its reservation, and larger than any one memory node.
fn run_pool(arguments: &[&str]) -> Finished {
    let rack = Rack::up("--memory 10 --node-memory 48M --node-spill 48M");
    rack.reconfigure(|config| config.grace_seconds = 6);
    let (source, program) = (rack.dir().join("pool.c"), rack.dir().join("pool"));
    std::fs::write(&source, POOL).unwrap();
    finish(Command::new("cc").args(["-O2", "-w"]).arg(source).arg("-o").arg(&program)).succeeded();
    rack.run("--mem 200M --cache 32M", &[&[&*rack.install(program)], arguments].concat())
}

#[test]
fn workers_that_fill_the_same_addresses_are_spread_over_the_memory_nodes() {
    run_pool(&[]).succeeded();
}

#[test]
fn workers_that_overwrite_what_they_inherited_are_spread_over_the_memory_nodes() {
    run_pool(&["inherited"]).succeeded();
}

#[test]
fn what_a_parent_puts_in_one_buffer_for_each_of_its_workers_is_spread_over_the_memory_nodes() {
    run_pool(&["refilled"]).succeeded();
}

mod known_issues {
    use super::*;

    #[test]
    fn a_job_within_its_reservation_has_room_for_its_page_tables() {
        let rack = Rack::up("--memory 2 --node-memory 64M --node-spill 448M");
        rack.reconfigure(|config| config.grace_seconds = 3);
        let compute = stand_in(&rack);
        let job = compute.open_job(1, 300 * MIB);
        fork_many_tables(&job, SCATTERED);
        // A node counts its records once a second, so the first writes may get by.
        let deadline = std::time::Instant::now() + sk_testkit::TIMEOUT;
        sk_testkit::must_fail_with("OverShare", || {
            while std::time::Instant::now() < deadline {
                write(&job, &[mebibyte(100, 1, false)]).unwrap();
            }
        });
    }
}
