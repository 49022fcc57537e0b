//! Runs a promise of `workloads/semantics` while its job is moved again and again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use sk_testkit::{Rack, wait_until};

use crate::batch::{field, submit};
use crate::suspending::log;

/// `main.c` waits for these.
const MOVES_BEFORE_A_PROMISE: u32 = 2;

pub fn run_while_moving(rack: &Rack, options: &str, program: &str, promise: &str) {
    let script = format!("MOVES=1 exec {program} {promise}");
    let id = submit(rack, &format!("{options} --private-network"), &script);
    wait_until("it is ready", || log(rack, &id).starts_with("ready"));
    let (mut moves, mut pause, mut refusals) = (0, Duration::ZERO, BTreeSet::new());
    let mut move_and_wait = || {
        let began = Instant::now();
        let moved = rack.cli(&format!("move {id}"));
        if moved.status.success() {
            moves += 1;
        } else if moves >= MOVES_BEFORE_A_PROMISE {
            // After any other refusal, the promise goes on waiting for its move.
            if names_what_the_job_holds(&moved.stderr) {
                std::fs::write(rack.files().join("refused"), "").unwrap();
            }
            refusals.insert(moved.stderr);
        }
        // Each move empties the cache, so a large job gets to its end only if it has ever more time in between.
        if moves >= MOVES_BEFORE_A_PROMISE {
            pause += began.elapsed();
        }
        let (next, has_ended) = (Instant::now() + pause, || field(rack, &id, "state") != "RUNNING");
        wait_until("the next move is due", || Instant::now() >= next || has_ended());
        has_ended()
    };
    // A long promise prints as it gets on.
    let mut has_ended = false;
    while !has_ended {
        let printed = log(rack, &id).len();
        wait_until("the job ends or prints", || {
            has_ended = move_and_wait();
            has_ended || log(rack, &id).len() > printed
        });
    }
    let output = log(rack, &id);
    eprintln!("{promise}: {moves} moves, {refusals:?} {output:?}");
    rack.cli(&format!("wait {id}")).succeeded();
    assert!(moves >= MOVES_BEFORE_A_PROMISE);
    // A promise may hold what no move can take along. But whatever has been saved must be rebuilt.
    assert!(!refusals.iter().any(|it| it.contains("on compute-")));
}

/// As in "process 7 (name) has a seccomp filter of its own".
fn names_what_the_job_holds(refusal: &str) -> bool {
    ["moved: it has ", ") has ", ") uses "].iter().any(|words| refusal.contains(words))
}
