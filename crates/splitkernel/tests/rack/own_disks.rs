//! A rack knows its own disks from another rack's, from copies of them, and from older ones.

use std::fs;
use std::process::Command;

use sk_protocol::config::RackConfig;
use sk_protocol::ids::RackId;
use sk_testkit::{Rack, finish, procfs, wait_until};

use crate::archive::{archive_a_job, assert_accounts_admit_a_gap};
use crate::batch::submit;
use crate::manager_loss::MANAGERS;
use crate::storage::{lose, save, storage_rack, verify};
use crate::storage_histories::{
    FOUNDERS, start_all, wait_until_a_problem_says, write_after_two_backups, write_config,
};

#[track_caller]
fn assert_is_refused(rack: &Rack, node: &str, reason: &str) {
    let refusal = rack.cli(&format!("start {node}"));
    assert!(!refusal.status.success() && refusal.stderr.contains(reason), "{refusal:?}");
}

#[test]
fn both_groups_disks_from_a_later_installation_do_not_outvote_the_racks_last_own_one() {
    let rack = storage_rack(3);
    save(&rack, 0..9);
    rack.cli("down").succeeded();
    let (config, replicas) = (rack.config(), [FOUNDERS, MANAGERS].concat());
    replicas.iter().for_each(|node| rack.back_up(node));
    replicas.iter().for_each(|node| rack.wipe(node));
    rack.cli("up").succeeded();
    rack.cli("down").succeeded();

    write_config(&rack, &config);
    for own in ["storage-2", "manager-2"] {
        rack.restore(own);
        rack.start(own);
    }
    for foreign in ["storage-0", "storage-1", "manager-0", "manager-1"] {
        assert_is_refused(&rack, foreign, "it is from another rack");
        rack.restore(foreign);
    }
    rack.cli("up").succeeded();
    verify(&rack, 0..9);
}

#[test]
fn a_rack_without_an_id_runs_and_is_given_one_that_its_disks_then_have() {
    let rack = storage_rack(3);
    rack.cli("down").succeeded();
    [FOUNDERS, MANAGERS].concat().iter().for_each(|node| rack.wipe(node));
    let path = rack.dir().join("rack.toml");
    let settings = toml::to_string(&RackConfig { id: None, ..rack.config() }).unwrap();
    fs::write(&path, format!("# Ask Ann first.\n{settings}")).unwrap();
    start_all(&rack);
    rack.shell("", "echo kept > /rack/kept");
    rack.cli("down").succeeded();

    rack.cli("credentials").succeeded();
    let config = rack.config();
    assert!(config.id.is_some() && fs::read_to_string(&path).unwrap().starts_with("# Ask Ann first.\n"));
    rack.cli("credentials").succeeded();
    rack.cli("up").succeeded();
    assert_eq!(rack.config(), config);
    assert_eq!(rack.shell("", "cat /rack/kept"), "kept\n");

    rack.cli("down").succeeded();
    write_config(&rack, &RackConfig { id: None, ..config.clone() });
    rack.cli("credentials").succeeded();
    assert_eq!(rack.config(), config, "the id was not taken from the disks");
    write_config(&rack, &RackConfig { id: Some(RackId("another".into())), ..config.clone() });
    assert_is_refused(&rack, "storage-0", &format!("whose id is {}", config.id.unwrap()));
}

/// Two stopped racks with the same id, credentials and files, in other folders and at other addresses.
fn original_and_copy() -> (Rack, Rack) {
    let (original, copy) = (storage_rack(3), storage_rack(3));
    save(&original, 0..9);
    [&original, &copy].iter().for_each(|rack| drop(rack.cli("down").succeeded()));
    for folder in ["disks", "credentials"] {
        fs::remove_dir_all(copy.dir().join(folder)).unwrap();
        finish(Command::new("cp").arg("-a").arg(original.dir().join(folder)).arg(copy.dir())).succeeded();
    }
    write_config(&copy, &RackConfig { id: original.config().id, ..copy.config() });
    (original, copy)
}

fn say_that_it_has_moved(rack: &Rack, from: &Rack) {
    let (mut config, old) = (rack.config(), from.config());
    config.nodes.iter_mut().for_each(|(name, node)| node.moved_from = Some(old.nodes[name].address.clone()));
    write_config(rack, &config);
}

#[test]
fn a_copy_of_a_running_rack_starts_at_other_addresses_only_with_credentials_of_its_own() {
    let (original, copy) = original_and_copy();
    original.cli("up").succeeded();
    assert_is_refused(&copy, "storage-0", "which still runs");
    say_that_it_has_moved(&copy, &original);
    assert_is_refused(&copy, "storage-0", "which still runs");

    fs::remove_dir_all(copy.dir().join("credentials")).unwrap();
    copy.cli("up").succeeded();
    verify(&copy, 0..9);
}

#[test]
fn a_copy_of_a_rack_that_is_down_is_told_apart_from_it() {
    let (original, copy) = original_and_copy();
    for node in ["storage-0", "manager-0"] {
        assert_is_refused(&copy, node, "credentials --copy");
    }
    copy.cli("credentials --copy").succeeded();
    copy.cli("up").succeeded();
    original.cli("up").succeeded();
    verify(&copy, 0..9);
    copy.shell("", "rm /rack/0");
    verify(&original, 0..9);

    // The copy's disks have the same group's log, with later entries.
    [&original, &copy].iter().for_each(|rack| drop(rack.cli("down").succeeded()));
    original.wipe("storage-0");
    fs::rename(copy.disk("storage-0"), original.disk("storage-0")).unwrap();
    assert_is_refused(&original, "storage-0", "it is from another rack");
}

#[test]
fn a_rack_starts_at_other_addresses_once_the_operator_has_said_that_it_moved() {
    let (old, new) = original_and_copy();
    let refusal = new.cli("up");
    assert!(!refusal.status.success() && refusal.stderr.contains("moved_from"), "{refusal:?}");
    let config = new.config();
    say_that_it_has_moved(&new, &old);
    new.cli("up").succeeded();
    new.reconfigure(|said| *said = config);
    verify(&new, 0..9);
}

#[test]
fn a_copy_refuses_the_originals_own_disks_and_those_that_it_has_used_since() {
    let (original, copy) = original_and_copy();
    (0..2).for_each(|_| drop(copy.cli("credentials --copy").succeeded()));
    let (config, mut mistaken) = (copy.config(), copy.config());
    mistaken.nodes.iter_mut().for_each(|(name, node)| node.data_dir = original.disk(&name.to_string()));
    write_config(&copy, &mistaken);
    ["storage-0", "manager-0"].iter().for_each(|node| assert_is_refused(&copy, node, "and not a copy"));
    write_config(&copy, &config);

    for (rack, name) in [(&copy, "copy"), (&original, "original"), (&original, "original")] {
        rack.cli("up").succeeded();
        rack.shell("", &format!("echo {name} > /rack/whose"));
        rack.wait_until_replicated();
        rack.cli("down").succeeded();
    }
    for node in ["storage-2", "manager-2"] {
        copy.wipe(node);
        fs::rename(original.disk(node), copy.disk(node)).unwrap();
        let refusal = copy.cli("up");
        assert!(!refusal.status.success() && copy.log(node).contains("from another rack"), "{refusal:?}");
        copy.wipe(node);
    }
    copy.cli("up").succeeded();
    assert_eq!(copy.shell("", "cat /rack/whose"), "copy\n");
}

#[test]
fn down_in_a_copy_of_a_racks_folder_leaves_the_original_running() {
    let (original, copy) = (Rack::up(""), Rack::empty());
    finish(Command::new("cp").arg("-a").arg(original.dir().join("run")).arg(copy.dir())).succeeded();
    copy.cli("down").succeeded();
    assert!(original.nodes().iter().all(|node| node.pid.is_some()));
    original.shell("", "true");
}

#[test]
fn recover_refuses_to_go_on_without_a_node_that_answers() {
    let rack = storage_rack(3);
    FOUNDERS.iter().for_each(|node| rack.kill(node));
    FOUNDERS[1..].iter().for_each(|node| rack.start(node));
    let waits_for_one = |node: &&str| {
        rack.node(node)
            .note
            .is_some_and(|note| note.contains("--without storage-0") && !note.contains("storage-0,"))
    };
    wait_until("both wait for storage-0 alone", || FOUNDERS[1..].iter().all(waits_for_one));
    assert!(rack.cli("recover --without storage-1").refusal().contains("no node is waiting"));
    rack.cli("recover --without storage-0").succeeded();
}

fn start_and_accept_the_loss(rack: &Rack) {
    let refusal = rack.cli("up");
    assert!(!refusal.status.success() && refusal.stderr.contains("recover --accept-loss"), "{refusal:?}");
    rack.cli("recover --accept-loss").succeeded();
    rack.cli("up").succeeded();
}

/// Leaves two old disks in a stopped rack whose third was behind, and shelves the newest.
fn put_in_two_old_disks(rack: &Rack) {
    for node in &FOUNDERS[..2] {
        fs::rename(rack.disk(node), rack.disk(node).with_extension("newest")).unwrap();
        fs::rename(rack.disk(node).with_extension("backup"), rack.disk(node)).unwrap();
    }
}

#[test]
fn what_two_old_disks_lost_while_the_whole_rack_was_down_is_reported() {
    let rack = storage_rack(3);
    lose(&rack, "storage-2");
    drop(write_after_two_backups(&rack));
    rack.cli("down").succeeded();
    put_in_two_old_disks(&rack);
    start_and_accept_the_loss(&rack);
    assert_accounts_admit_a_gap(&rack);
    assert_eq!(rack.shell("", "cat /rack/log; echo later > /rack/log"), "");
    rack.reconfigure(|_| {});
    assert_eq!(rack.shell("", "cat /rack/log"), "later\n");
}

#[test]
fn old_disks_that_follow_a_crash_serve_nothing_and_spoil_nothing_for_the_newest() {
    let rack = storage_rack(3);
    lose(&rack, "storage-2");
    drop(write_after_two_backups(&rack));
    // The managers look every two seconds.
    std::thread::sleep(std::time::Duration::from_secs(5));
    [FOUNDERS, MANAGERS]
        .concat()
        .iter()
        .filter(|node| **node != "storage-2")
        .for_each(|node| rack.kill(node));
    rack.cli("down").succeeded();
    put_in_two_old_disks(&rack);
    start_all(&rack);
    wait_until_a_problem_says(&rack, "have lost changes that they had confirmed");

    rack.cli("down").succeeded();
    for node in &FOUNDERS[..2] {
        rack.wipe(node);
        fs::rename(rack.disk(node).with_extension("newest"), rack.disk(node)).unwrap();
    }
    rack.cli("up").succeeded();
    assert_eq!(rack.shell("", "cat /rack/log"), "lost");
}

#[test]
fn storage_nodes_that_all_have_empty_disks_begin_no_empty_file_system_unasked() {
    let rack = storage_rack(3);
    save(&rack, 0..1);
    archive_a_job(&rack);
    rack.cli("down").succeeded();
    FOUNDERS.iter().for_each(|node| rack.wipe(node));
    start_and_accept_the_loss(&rack);
    assert_accounts_admit_a_gap(&rack);
    wait_until("a job runs", || rack.cli("run -- touch /rack/new").status.success());
    rack.reconfigure(|_| {});
    assert_eq!(rack.shell("", "ls /rack"), "new\n");
}

#[test]
fn a_job_is_not_ended_because_its_node_had_yet_to_hear_of_recover() {
    let rack = storage_rack(3);
    rack.reconfigure(|config| config.silence_ms = 60_000);
    FOUNDERS.iter().for_each(|node| rack.kill(node));
    FOUNDERS.iter().for_each(|node| rack.wait_for_state(node, "down"));
    let job = submit(&rack, "--no-requeue --mem 32M", "true");
    rack.freeze("compute-0");
    FOUNDERS[..2].iter().for_each(|node| rack.start(node));
    wait_until("the job has left the queue", || {
        rack.cli("recover --without storage-2");
        rack.json(&format!("jobs {job}"))[0]["state"] != "PENDING"
    });
    // The compute node hears of the job before it can hear that its session has ended.
    FOUNDERS[..2].iter().for_each(|node| rack.freeze(node));
    rack.resume("compute-0");
    std::thread::sleep(std::time::Duration::from_millis(500));
    FOUNDERS[..2].iter().for_each(|node| rack.resume(node));
    rack.cli(&format!("wait {job}")).succeeded();
}

/// Queues a job, and at once gives all managers the disks that they had before. Leaves the rack up.
fn lose_a_queued_job(rack: &Rack, down_meanwhile: &[&str]) -> String {
    submit(rack, "--hold", "true");
    rack.cli("down").succeeded();
    MANAGERS.iter().for_each(|node| rack.back_up(node));
    rack.cli("up").succeeded();
    assert!(!rack.cli("status").succeeded().contains("Lost"));
    let managers = MANAGERS.map(|node| rack.pid(node));
    down_meanwhile.iter().for_each(|node| rack.kill(node));
    let job = submit(rack, "--hold", "true");
    managers.into_iter().for_each(|pid| procfs::signal(pid, procfs::Signal::KILL));
    rack.cli("down").succeeded();
    MANAGERS.iter().for_each(|node| rack.restore(node));
    rack.cli("up").succeeded();
    job
}

#[test]
fn status_says_which_jobs_were_lost_when_all_managers_got_old_disks() {
    let rack = storage_rack(3);
    let job = lose_a_queued_job(&rack, &[]);
    rack.reconfigure(|_| {});
    let status = rack.cli("status").succeeded();
    assert!(status.contains("\nLost ") && status.contains("any job after job 1 "), "{status}");
    wait_until("`wait` says so too", || rack.cli(&format!("wait {job}")).refusal().contains("was lost"));
}

mod known_issues {
    use sk_testkit::must_fail_with;

    use super::*;

    #[test]
    fn a_loss_of_files_that_no_manager_or_client_saw_is_reported() {
        let rack = storage_rack(3);
        save(&rack, 0..9);
        lose(&rack, "storage-2");
        MANAGERS.iter().for_each(|node| rack.kill(node));
        drop(write_after_two_backups(&rack));
        rack.cli("down").succeeded();
        put_in_two_old_disks(&rack);
        let up = rack.cli("up");
        must_fail_with("unnoticed", || assert!(!up.status.success(), "the loss went unnoticed"));
        assert_eq!(rack.shell("", "cat /rack/log"), "");
        verify(&rack, 0..9);
    }

    #[test]
    fn a_job_that_only_the_managers_knew_of_outlasts_old_disks_in_all_of_them() {
        let rack = storage_rack(3);
        let job = lose_a_queued_job(&rack, &FOUNDERS);
        assert_eq!(rack.json("jobs 1")[0]["state"], "PENDING");
        must_fail_with("you have no job", || drop(rack.cli(&format!("jobs {job}")).succeeded()));
    }
}
