//! No outdated, foreign or empty disk takes the place of the rack's history, and the rack finds its nodes again.

use std::fs;
use std::io::Write;

use sk_protocol::config::RackConfig;
use sk_protocol::ids::Role;
use sk_testkit::{Rack, wait_until};

use crate::manager_loss::MANAGERS;
use crate::storage::{
    bring_back, lose, save, storage_rack, verify, wait_until_stored, with_cold_mount, with_detail,
};

pub const FOUNDERS: [&str; 3] = ["storage-0", "storage-1", "storage-2"];

pub fn write_config(rack: &Rack, config: &RackConfig) {
    fs::write(rack.dir().join("rack.toml"), toml::to_string(config).unwrap()).unwrap();
}

/// As `up` does, but without waiting, and with the storage nodes left out.
pub fn start_the_other_roles(rack: &Rack) {
    let config = rack.config();
    config
        .nodes
        .keys()
        .filter(|name| name.role != Role::Storage)
        .for_each(|name| rack.start(&name.to_string()));
}

pub fn wait_until_a_problem_says(rack: &Rack, words: &str) {
    wait_until(&format!("the status says `{words}`"), || rack.cli("status --json").stdout.contains(words));
}

#[test]
fn former_members_that_start_first_wait_for_the_true_group_also_with_an_old_rack_file() {
    let rack = storage_rack(3);
    let old_config = rack.config();
    rack.cli("down").succeeded();
    rack.back_up("storage-0");
    rack.cli("up --storage 6").succeeded();
    let (config, bytes) = (rack.config(), save(&rack, 0..9));
    for has_an_old_log in [true, false] {
        // Each time, since a restart ends a drain, and their disks must hold no chunk when they are emptied.
        FOUNDERS.iter().for_each(|node| drop(rack.cli(&format!("drain {node}")).succeeded()));
        rack.cli("down").succeeded();
        FOUNDERS[1..].iter().for_each(|node| rack.wipe(node));
        if has_an_old_log {
            rack.restore("storage-0")
        } else {
            rack.wipe("storage-0")
        }
        write_config(&rack, &old_config);
        FOUNDERS.iter().for_each(|node| rack.start(node));
        start_the_other_roles(&rack);
        wait_until_a_problem_says(&rack, "until storage-3 and storage-4 and storage-5 answers");
        write_config(&rack, &config);
        rack.cli("up").succeeded();
        wait_until_stored(&rack, 3 * bytes);
        verify(&rack, 0..9);
    }
}

#[test]
fn nodes_that_were_drained_and_taken_out_are_not_waited_for_when_a_member_gets_a_new_disk() {
    let rack = storage_rack(3);
    let config = rack.config();
    rack.cli("up --storage 5").succeeded();
    save(&rack, 0..9);
    for node in ["storage-3", "storage-4"] {
        rack.cli(&format!("drain {node}")).succeeded();
        lose(&rack, node);
    }
    rack.cli("down").succeeded();
    write_config(&rack, &config);
    rack.wipe("storage-1");
    rack.cli("up").succeeded();
    verify(&rack, 0..9);
}

#[test]
fn a_disk_from_a_rack_with_the_same_file_and_credentials_is_refused() {
    let rack = storage_rack(4);
    rack.shell("", "echo trial > /rack/trial");
    rack.cli("down").succeeded();
    let foreign = ["storage-2", "storage-3", "manager-2"];
    foreign.iter().for_each(|node| rack.back_up(node));
    rack.config().nodes.keys().for_each(|node| rack.wipe(&node.to_string()));
    rack.cli("up").succeeded();
    let bytes = save(&rack, 0..9);
    for node in foreign {
        rack.cli("down").succeeded();
        rack.restore(node);
        let refusal = rack.cli("up");
        assert!(
            refusal.stderr.contains("another rack") && refusal.stderr.contains(node),
            "{}",
            refusal.stderr
        );
        rack.wipe(node);
        rack.cli("up").succeeded();
        rack.wait_until_replicated();
    }
    wait_until_stored(&rack, 3 * bytes);
    verify(&rack, 0..9);
}

pub fn start_all(rack: &Rack) {
    rack.config().nodes.keys().for_each(|node| rack.start(&node.to_string()));
}

/// As on real machines whose disks were emptied, and whose `rack.toml` was kept. `up` alone would draw a new id.
fn install_again_under_the_same_id(rack: &Rack) {
    start_all(rack);
    rack.cli("up").succeeded();
}

/// Gives each pair of nodes in turn the disks of their backups, which are from another rack.
fn check_that_two_foreign_disks_are_waited_out(rack: &Rack, foreign: &[&str]) {
    for pair in foreign.chunks(2) {
        rack.cli("down").succeeded();
        pair.iter().for_each(|node| rack.restore(node));
        start_all(rack);
        wait_until_a_problem_says(rack, "are from different racks");
        rack.cli("down").succeeded();
        pair.iter().for_each(|node| rack.wipe(node));
        rack.cli("up").succeeded();
        rack.wait_until_replicated();
    }
}

#[test]
fn disks_from_an_earlier_installation_do_not_outvote_the_racks_last_own_one() {
    let rack = storage_rack(3);
    rack.cli("down").succeeded();
    let foreign = ["storage-0", "storage-1", "manager-0", "manager-1"];
    foreign.iter().for_each(|node| rack.back_up(node));
    rack.config().nodes.keys().for_each(|node| rack.wipe(&node.to_string()));
    install_again_under_the_same_id(&rack);
    wait_until_stored(&rack, 3 * save(&rack, 0..9));
    check_that_two_foreign_disks_are_waited_out(&rack, &foreign);
    verify(&rack, 0..9);
}

#[test]
fn one_groups_disks_from_a_later_installation_do_not_outvote_the_racks_last_own_one() {
    let rack = storage_rack(3);
    wait_until_stored(&rack, 3 * save(&rack, 0..9));
    let replicas = ["storage-0", "storage-1", "storage-2", "manager-0", "manager-1", "manager-2"];
    rack.cli("down").succeeded();
    let shelf = |node: &str| rack.disk(node).with_extension("own");
    replicas.iter().for_each(|node| fs::rename(rack.disk(node), shelf(node)).unwrap());
    install_again_under_the_same_id(&rack);
    rack.cli("down").succeeded();
    for node in replicas {
        rack.back_up(node);
        rack.wipe(node);
        fs::rename(shelf(node), rack.disk(node)).unwrap();
    }
    for pair in [&replicas[..2], &replicas[3..5]] {
        check_that_two_foreign_disks_are_waited_out(&rack, pair);
    }
    verify(&rack, 0..9);
}

#[test]
fn a_rack_keeps_its_files_when_it_is_given_new_credentials() {
    let rack = storage_rack(4);
    save(&rack, 0..9);
    rack.cli("down").succeeded();
    fs::remove_dir_all(rack.dir().join("credentials")).unwrap();
    rack.cli("up").succeeded();
    verify(&rack, 0..9);
}

#[test]
fn chunks_are_kept_if_the_names_group_has_forgotten_their_disks_history() {
    let rack = storage_rack(3);
    let names = |node: &str| rack.disk(node).join("names");
    let copy_names = |from: &str, to: &str| {
        for node in FOUNDERS {
            fs::copy(names(node).join(from), names(node).join(to)).unwrap();
        }
    };
    let start_without_witnesses = || {
        MANAGERS.iter().for_each(|node| fs::remove_file(rack.disk(node).join("raft/position")).unwrap());
        rack.cli("up").succeeded();
    };
    rack.cli("down").succeeded();
    copy_names("log", "old");
    rack.cli("up").succeeded();
    let bytes = save(&rack, 0..9);
    wait_until_stored(&rack, 3 * bytes);
    rack.cli("down").succeeded();
    copy_names("log", "newest");
    copy_names("old", "log");
    start_without_witnesses();
    wait_until_a_problem_says(&rack, "forgotten part of this disk's history");
    // A later file is deleted as ever.
    save(&rack, 16..17);
    fs::remove_file(rack.files().join("16")).unwrap();
    wait_until("a later file's space is free", || rack.used_bytes("storage") < 3 * bytes + 700_000);
    // The operator frees two disks in turn, which gives the third's sweep its time.
    for node in &FOUNDERS[..2] {
        assert!(fs::read_dir(rack.disk(node).join("chunks")).unwrap().count() >= 2, "{node} was swept");
        let mark = rack.disk(node).join("keep-unknown-chunks");
        wait_until("its mark is removed", || fs::remove_file(&mark).is_ok());
        wait_until("its chunks are swept", || rack.node(node).used_bytes == 0);
    }
    rack.cli("down").succeeded();
    copy_names("newest", "log");
    start_without_witnesses();
    verify(&rack, 0..9);
}

#[test]
fn a_member_that_returns_after_recover_drops_what_the_others_gave_up() {
    let rack = storage_rack(3);
    lose(&rack, "storage-2");
    let link = rack.files().join("link");
    while !rack.disk("storage-0").join("names/snapshot").exists() {
        std::os::unix::fs::symlink("x".repeat(4000), &link).and_then(|()| fs::remove_file(&link)).unwrap();
    }
    rack.cli("down").succeeded();
    rack.wipe("storage-1");
    start_the_other_roles(&rack);
    FOUNDERS[1..].iter().for_each(|node| rack.start(node));
    rack.cli("recover --without storage-0").succeeded();
    rack.shell("", "head -c 1M /dev/zero > /rack/new; sync /rack/new");

    rack.cli("up").succeeded();
    rack.wait_until_replicated();
    lose(&rack, "storage-1");
    assert_eq!(rack.shell("", "wc -c < /rack/new"), "1048576\n");
    assert!(rack.log("storage-0").contains("it starts empty"));
}

#[test]
fn spares_take_the_seat_of_a_member_that_recover_gave_up_and_it_can_get_one_again() {
    let rack = storage_rack(5);
    save(&rack, 0..9);
    rack.wait_until_replicated();
    rack.cli("down").succeeded();
    start_the_other_roles(&rack);
    (2..5).for_each(|index| rack.start(&format!("storage-{index}")));
    wait_until("the override is taken", || {
        rack.cli("recover --without storage-0,storage-1").status.success()
    });
    // One member and two spares are no quorum.
    wait_until_a_problem_says(&rack, "most of storage-0, storage-1, storage-2 must be up");
    fs::remove_dir_all(rack.disk("storage-1").join("names")).unwrap();
    rack.start("storage-1");
    wait_until("a spare has the seat", || {
        rack.cli("recover --without storage-0");
        with_detail(&rack, "names_member").contains(&"storage-3".into())
    });
    rack.shell("", "head -c 1M /dev/zero > /rack/new; sync /rack/new");

    rack.cli("up").succeeded();
    rack.cli("drain storage-2").succeeded();
    wait_until("it has a seat again", || with_detail(&rack, "names_member").contains(&"storage-0".into()));
    rack.wait_until_replicated();
    lose(&rack, "storage-3");
    assert_eq!(rack.shell("", "wc -c < /rack/new"), "1048576\n");
    verify(&rack, 0..9);
}

#[test]
fn a_file_that_was_lost_with_two_disks_takes_no_more_writes_since_another_gets_its_number() {
    let rack = storage_rack(3);
    save(&rack, 0..1);
    // Its log then has the file.
    lose(&rack, "storage-2");
    bring_back(&rack, "storage-2");
    lose(&rack, "storage-2");
    let mut lost = fs::File::create(rack.files().join("lost")).unwrap();
    lost.sync_all().unwrap();
    FOUNDERS[..2].iter().for_each(|node| rack.kill(node));
    FOUNDERS[..2].iter().for_each(|node| rack.wipe(node));
    FOUNDERS.iter().for_each(|node| rack.start(node));
    // The managers may have seen the lost changes.
    wait_until("the group serves again", || {
        rack.cli("recover --accept-loss");
        with_detail(&rack, "names_leader").iter().any(|leader| rack.node(leader).state == "up")
    });
    with_cold_mount(&rack, |files| {
        fs::write(files.join("new"), "its own bytes").unwrap();
        lost.write_all(b"astray").and_then(|()| lost.sync_all()).unwrap_err();
        assert_eq!(fs::read_to_string(files.join("new")).unwrap(), "its own bytes");
    });
    verify(&rack, 0..1);
}

/// Backs the nodes up while they run.
pub fn back_up_frozen(rack: &Rack, nodes: &[&str]) {
    for node in nodes {
        rack.freeze(node);
        rack.back_up(node);
        rack.resume(node);
    }
}

/// While storage-2 is down, saves bytes that the backups of storage-0 and storage-1 do not have.
pub fn write_after_two_backups(rack: &Rack) -> fs::File {
    let mut file = fs::File::create(rack.files().join("log")).unwrap();
    file.sync_all().unwrap();
    back_up_frozen(rack, &FOUNDERS[..2]);
    file.write_all(b"lost").and_then(|()| file.sync_all()).unwrap();
    file
}

#[test]
fn a_mount_that_has_seen_what_two_old_disks_lost_takes_no_more_writes() {
    let rack = storage_rack(3);
    save(&rack, 0..1);
    lose(&rack, "storage-2");
    // The mount is to be the only witness.
    MANAGERS.iter().for_each(|node| rack.kill(node));
    let mut file = write_after_two_backups(&rack);
    FOUNDERS[..2].iter().for_each(|node| rack.kill(node));
    MANAGERS.iter().for_each(|node| rack.start(node));
    FOUNDERS[..2].iter().for_each(|node| rack.restore(node));
    FOUNDERS.iter().for_each(|node| rack.start(node));
    file.write_all(b"after a hole").and_then(|()| file.sync_all()).unwrap_err();
    wait_until("the loss is reported", || has_noticed_a_loss(&rack));
    verify(&rack, 0..1);
}

fn has_noticed_a_loss(rack: &Rack) -> bool {
    FOUNDERS.iter().any(|node| rack.log(node).contains("have lost changes that they had confirmed"))
}

#[test]
fn storage_nodes_serve_again_after_they_were_given_other_addresses() {
    let rack = storage_rack(3);
    save(&rack, 0..9);
    for host in 11..14 {
        rack.reconfigure(|config| {
            for (_, node) in config.nodes.iter_mut().filter(|(name, _)| name.role == Role::Storage) {
                node.address =
                    node.address.replace(node.address.split(':').next().unwrap(), &format!("127.0.0.{host}"));
            }
        });
        verify(&rack, 0..9);
    }
}

#[test]
fn a_member_that_moves_to_another_address_while_the_others_run_catches_up() {
    let rack = storage_rack(3);
    lose(&rack, "storage-2");
    save(&rack, 0..9);
    let mut config = rack.config();
    let node = config.nodes.get_mut(&"storage-2".parse().unwrap()).unwrap();
    node.address = node.address.replace(node.address.split(':').next().unwrap(), "127.0.0.11");
    write_config(&rack, &config);
    bring_back(&rack, "storage-2");
    lose(&rack, "storage-0");
    verify(&rack, 0..9);
}

/// Gives the frozen node's pid and address, and its replacement.
fn freeze_and_replace(rack: &Rack) -> (u32, String, sk_testkit::Running) {
    let (old, old_address) = (rack.pid("storage-1"), rack.node("storage-1").address);
    rack.freeze("storage-1");
    let address = old_address.replace("127.0.0.1", "127.0.0.2");
    let mut command = rack.command("node storage-1 --data-dir");
    let replacement = sk_testkit::start(command.arg(rack.dir().join("new")).args(["--address", &address]));
    wait_until("it has joined", || rack.node("storage-1").address == address);
    rack.wait_for_state("storage-1", "up");
    (old, old_address, replacement)
}

#[test]
fn a_storage_node_that_was_replaced_keeps_out_though_it_reaches_no_manager() {
    let rack = storage_rack(3);
    let managers = ["manager-0", "manager-1", "manager-2"];
    // This ends its links, on which it would find the new view when it wakes.
    rack.freeze("storage-1");
    managers.iter().for_each(|node| rack.kill(node));
    managers.iter().for_each(|node| rack.start(node));
    managers.iter().for_each(|node| rack.wait_for_state(node, "up"));
    let (old, old_address, _replacement) = freeze_and_replace(&rack);
    managers.iter().for_each(|node| rack.kill(node));
    sk_testkit::procfs::signal(old, sk_testkit::procfs::Signal::CONT);
    wait_until("it serves no more", || std::net::TcpStream::connect(&old_address).is_err());
}

#[test]
fn a_storage_node_that_was_replaced_while_frozen_keeps_out_until_its_place_is_free() {
    let rack = storage_rack(3);
    save(&rack, 0..9);
    let (old, old_address, replacement) = freeze_and_replace(&rack);

    sk_testkit::procfs::signal(old, sk_testkit::procfs::Signal::CONT);
    wait_until("the old one is refused", || rack.log("storage-1").contains("has taken its place"));
    wait_until("it serves no more", || std::net::TcpStream::connect(&old_address).is_err());
    save(&rack, 9..18);
    rack.wait_until_replicated();

    drop(replacement);
    wait_until("the old one is back", || rack.node("storage-1").address == old_address);
    rack.wait_for_state("storage-1", "up");
    verify(&rack, 0..18);
}

#[test]
fn copies_are_made_again_when_a_node_takes_its_place_back_from_a_frozen_replacement() {
    let rack = storage_rack(3);
    rack.reconfigure(|config| config.grace_seconds = 5);
    let (old, old_address, replacement) = freeze_and_replace(&rack);
    sk_testkit::procfs::signal(old, sk_testkit::procfs::Signal::CONT);
    wait_until("the old one is refused", || rack.log("storage-1").contains("has taken its place"));
    replacement.signal(sk_testkit::procfs::Signal::STOP);
    wait_until("the old one is back", || rack.node("storage-1").address == old_address);
    rack.wait_for_state("storage-1", "up");
    save(&rack, 0..9);
    std::thread::sleep(std::time::Duration::from_secs(15));
    let status = rack.json("status");
    assert_eq!(status["fully_replicated"], true, "{}", status["problems"]);
}

#[test]
fn nodes_with_an_old_rack_file_find_a_names_group_of_added_nodes() {
    let rack = storage_rack(3);
    let old_config = rack.config();
    rack.shell("", "echo kept > /rack/kept");
    rack.cli("up --storage 6").succeeded();
    FOUNDERS.iter().for_each(|node| drop(rack.cli(&format!("drain {node}")).succeeded()));
    rack.cli("down").succeeded();
    (3..6).for_each(|index| rack.start(&format!("storage-{index}")));
    write_config(&rack, &old_config);
    FOUNDERS.iter().for_each(|node| rack.start(node));
    start_the_other_roles(&rack);
    assert_eq!(rack.shell("", "cat /rack/kept"), "kept\n");
}
