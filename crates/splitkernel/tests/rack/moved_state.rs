//! Kernel state that is easily lost in a move. It is kept, or else the move is refused by its name.
//!
//! Each case is a function of `moved_state.py`, which sets something up, yields, and then looks again.

use std::fs;
use std::process::Command;

use sk_testkit::{Rack, finish, wait_until};

use crate::batch::{field, submit};
use crate::suspending::log;

/// Runs the case as a job, and calls `meanwhile` with its id once it has yielded.
fn holds_across(rack: &Rack, case: &str, meanwhile: impl FnOnce(&str)) {
    let script = rack.files().join("cases.py");
    fs::write(&script, include_str!("moved_state.py")).unwrap();
    let id = submit(
        rack,
        "--private-network",
        &format!("exec /usr/bin/python3 /rack/cases.py {case} /rack/{case}"),
    );
    // So that a failure on the rack is not the test's fault.
    finish(Command::new("/usr/bin/python3").arg(script).arg(case)).succeeded();
    wait_until("it is ready", || !log(rack, &id).is_empty());
    assert_eq!(log(rack, &id), "ready\n");
    meanwhile(&id);
    fs::write(rack.files().join(case), "").unwrap();
    assert!(rack.cli(&format!("wait {id}")).status.success(), "{case}: {}", log(rack, &id));
}

/// It moves twice, so that a rebuilt job is described too.
fn is_kept(case: &str) {
    let rack = Rack::up("--compute 2");
    holds_across(&rack, case, |id| (0..2).for_each(|_| _ = rack.cli(&format!("move {id}")).succeeded()));
}

#[test]
fn bytes_that_a_connection_had_received_outlast_a_move_and_a_reset() {
    is_kept("received_bytes");
}

#[test]
fn a_suspension_that_ends_in_place_adds_nothing_to_a_fifo() {
    let rack = Rack::up("--compute 1");
    holds_across(&rack, "fifo_beside_a_lost_program", |id| {
        rack.cli(&format!("suspend {id}")).succeeded();
        assert_eq!(field(&rack, id, "node"), "compute-0");
        rack.cli(&format!("resume {id}")).succeeded();
    });
}

fn are_refused(cases: &[(&str, &str)]) {
    let rack = Rack::up("--compute 2");
    for (case, name) in cases {
        holds_across(&rack, case, |id| {
            let moved = rack.cli(&format!("move {id}"));
            assert!(moved.refusal().contains(name), "{case}: {moved:?}");
        });
    }
}

#[test]
fn a_pipe_that_would_not_be_the_same_refuses_the_move() {
    are_refused(&[("spliced_bytes", "spliced"), ("packets", "packets"), ("linked_fifo", "another name")]);
}
