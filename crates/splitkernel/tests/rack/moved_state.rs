//! Kernel state that is easily lost in a move. It is kept, or else the move is refused by its name.
//!
//! Each case is a function of `moved_state.py`, which sets something up, yields, and then looks again.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use sk_testkit::{Rack, finish, wait_until};

use crate::batch::submit;
use crate::suspending::log;

/// Runs the case as a job, and calls `meanwhile` with its id once it has yielded.
fn holds_across(rack: &Rack, case: &str, meanwhile: impl FnOnce(&str)) {
    let script = rack.files().join("cases.py");
    fs::write(&script, include_str!("moved_state.py")).unwrap();
    let id = submit(
        rack,
        "--private-network --mem 256M --cache 256M",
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
fn timers_keep_their_clocks_over_a_move_and_a_deleted_one_sends_nothing() {
    is_kept("timers");
}

#[test]
fn a_job_whose_timer_keeps_ticking_can_be_moved() {
    is_kept("awaited_ticks");
}

#[test]
fn a_move_keeps_socket_options_and_listeners_that_share_a_port() {
    is_kept("socket_options");
}

#[test]
fn a_move_keeps_rare_settings_and_the_user_for_files() {
    is_kept("settings_and_rights");
}

#[test]
fn moved_children_keep_their_users_peaks_and_signalfds_and_can_still_be_given_a_group() {
    is_kept("children");
}

#[test]
fn a_move_repeats_no_edge_of_a_connection() {
    is_kept("edge_of_a_connection");
}

#[test]
fn a_move_keeps_the_numa_policies_and_names_of_mappings() {
    is_kept("mappings_settings");
}

#[test]
fn a_move_keeps_the_names_of_hard_links_in_shared_memory() {
    is_kept("links_in_shared_memory");
}

#[test]
fn a_locked_segment_is_still_locked_after_a_move() {
    is_kept("locked_segment");
}

#[test]
fn the_id_of_a_removed_ipc_object_names_no_other_after_a_move() {
    is_kept("removed_ipc_objects");
}

#[test]
fn an_open_file_in_shared_memory_keeps_its_times_over_a_move() {
    is_kept("times_in_shared_memory");
}

#[test]
fn a_move_charges_no_job_for_a_mapped_file_that_it_has_only_read() {
    is_kept("read_mapping");
}

fn outlasts_a_suspension(case: &str, meanwhile: impl FnOnce(&Rack)) {
    let rack = Rack::up("--compute 1");
    holds_across(&rack, case, |id| {
        rack.cli(&format!("suspend {id}")).succeeded();
        meanwhile(&rack);
        rack.cli(&format!("resume {id}")).succeeded();
    });
}

#[test]
fn a_signal_that_comes_in_a_freeze_goes_to_the_thread_that_awaits_it() {
    outlasts_a_suspension("awaited_alarm", |_| sleep(Duration::from_secs(2)));
}

#[test]
fn a_resumed_jobs_uptime_follows_its_own_clock() {
    outlasts_a_suspension("uptime", |_| sleep(Duration::from_secs(2)));
}

#[test]
fn a_job_resumes_though_a_file_that_it_has_mapped_is_shorter() {
    outlasts_a_suspension("shortened_file", |rack| {
        fs::write(rack.files().join("shortened_file.input"), [0; 5000]).unwrap()
    });
}

#[test]
fn a_suspension_that_ends_in_place_adds_nothing_to_a_fifo() {
    outlasts_a_suspension("fifo_beside_a_lost_program", |rack| {
        assert_eq!(rack.cli("squeue -h -o %N").succeeded(), "compute-0\n")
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

#[test]
fn state_that_the_kernel_does_not_show_refuses_the_move() {
    are_refused(&[
        ("overruns", "POSIX timer"),
        ("zero_copy", "SO_ZEROCOPY"),
        ("socket_filter", "socket option"),
        ("keyring", "keyrings"),
        ("unlisted_prctl", "prctl"),
        ("sleep_on_cpu_time", "CPU time"),
    ]);
}

mod known_issues {
    use sk_testkit::must_fail_with;

    use super::*;

    pub(super) fn is_lost(case: &str, reason: &str) {
        let rack = Rack::up("--compute 2");
        must_fail_with(reason, || {
            holds_across(&rack, case, |id| _ = rack.cli(&format!("move {id}")).succeeded())
        });
    }

    #[test]
    fn a_move_keeps_a_segments_times() {
        is_lost("segment_times", "AssertionError: its times are new");
    }
}

mod limits {
    use super::known_issues::is_lost;

    #[test]
    fn a_move_repeats_no_edge_in_a_set_with_events_due() {
        is_lost("edge_in_a_busy_set", "AssertionError: it fired again");
    }

    #[test]
    fn a_moved_jobs_variables_name_its_new_node() {
        is_lost("node_variable", "AssertionError: it names another node");
    }
}
