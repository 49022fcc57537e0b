//! Short audits. They need root and loop devices.

use std::process::Command;

use sk_testkit::OtherBuild;

fn audit(options: &[&str], faults: &[&str]) {
    run(|audit| audit.args(options).args(["--faults", &faults.join(",")]));
}

/// A failed audit's record and logs are kept.
fn run(configure: impl FnOnce(&mut Command) -> &mut Command) {
    let folder = tempfile::TempDir::with_prefix("sk-audit-").unwrap();
    let mut audit = Command::new(env!("CARGO_BIN_EXE_sk-audit"));
    configure(audit.arg("run").arg(folder.path()).arg("--busy-host"));
    if !audit.status().unwrap().success() {
        eprintln!("The record is in {}", folder.keep().display());
        // A panic's backtrace would come after the audit's reason, and push that out of sight.
        std::panic::resume_unwind(Box::new("the audit failed"));
    }
}

#[test]
fn every_promise_holds_under_load_while_nodes_of_each_role_fail() {
    audit(
        &["--trusted-network"],
        &["power-loss:leader+memory", "cut-off:compute:long", "crash:memory+memory", "old-disk:names-leader"],
    );
}

#[test]
fn fsynced_data_survives_kills_pauses_wipes_old_disks_and_power_loss() {
    audit(
        &["--trusted-network"],
        &[
            "crash:storage,freeze:storage,empty-disk:storage,old-disk:storage,power-loss:storage",
            "crash:manager,freeze:manager,empty-disk:manager,old-disk:manager",
            "crash:compute,freeze:compute",
            "power-loss:leader+names-leader,freeze:leader+names-leader,freeze:storage:replaced,power-loss:all",
        ],
    );
}

#[test]
fn a_domain_that_loses_power_costs_only_its_own_jobs() {
    audit(&["--trusted-network", "--domains", "--moves", "--checkpoints"], &["power-loss:domain"]);
}

#[test]
fn checkpoints_moves_snapshots_and_quotas_hold_together_while_nodes_fail() {
    audit(
        &["--trusted-network", "--moves", "--checkpoints", "--file-snapshots", "--second-user", "--quota"],
        &["crash:movable", "crash:names-leader+memory"],
    );
}

#[test]
fn a_leader_that_is_deaf_or_slow_costs_no_job() {
    audit(
        &["--trusted-network"],
        &[
            "cut-from:leader/compute+memory+login:lasting",
            "delay:leader+names-leader:lasting",
            "cut-from:names-leader/compute:lasting",
        ],
    );
}

#[test]
fn a_memory_node_that_is_cut_or_throttled_and_a_compute_node_that_flaps_cost_no_job() {
    audit(
        &["--trusted-network"],
        &["throttle:memory:lasting", "cut-from:memory/memory:lasting", "flap:compute:lasting"],
    );
}

#[test]
fn a_compute_node_that_is_cut_from_memory_or_storage_costs_only_its_own_jobs() {
    audit(&["--trusted-network"], &["cut-from:paging/memory:lasting", "cut-from:compute/storage:lasting"]);
}

#[test]
fn a_compute_node_that_loses_its_memory_nodes_one_by_one_costs_only_its_own_jobs() {
    audit(&["--trusted-network"], &["cut-from:paging/memory:spreading"]);
}

#[test]
fn steps_of_the_leaders_clocks_cost_no_job() {
    audit(&[], &["clock-step:leader+names-leader:lasting"]);
}

#[test]
fn compressed_and_spilled_pages_outlive_memory_nodes_that_fail() {
    audit(&["--trusted-network", "--short-of-dram"], &["crash:memory", "freeze:memory", "power-loss:memory"]);
}

#[test]
fn damage_to_a_nodes_plain_compressed_and_spilled_pages_costs_no_job() {
    audit(&["--short-of-dram"], &["corruption:memory"]);
}

#[test]
fn members_with_an_empty_or_old_disk_catch_up_from_snapshots_over_encrypted_links() {
    audit(
        &["--snapshots", "--small-file-cache", "--file-snapshots"],
        &["empty-disk:manager,old-disk:manager", "empty-disk:names-leader,old-disk:storage"],
    );
}

#[test]
fn steps_and_a_second_user_keep_their_places_through_starts_in_any_order_and_a_recovery() {
    audit(
        &["--trusted-network", "--second-user", "--steps", "--last-fault", "power-loss:all:recovered"],
        &["power-loss:all:staggered", "freeze:compute", "crash:leader+names-leader"],
    );
}

#[test]
fn a_disk_that_fails_or_fills_costs_no_data_and_no_job() {
    audit(
        &["--trusted-network"],
        &["failed-disk:storage:lasting", "failed-disk:leader:lasting", "full-disk:names-leader:lasting"],
    );
}

/// The newest build claims one version more than it has, so that the rack's version always rises.
#[test]
fn a_rack_is_upgraded_node_by_node_under_load_and_no_job_is_lost() {
    let mut build = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/build-commit"));
    let built = build.arg(include_str!("upgrade-from").trim()).output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    let (earlier, newest) = (String::from_utf8(built.stdout).unwrap(), OtherBuild::next());
    run(|audit| {
        audit.args(["--steps", "--upgrade-from", earlier.trim()]).env("SPLITKERNEL_BINARY", newest.path())
    });
}
