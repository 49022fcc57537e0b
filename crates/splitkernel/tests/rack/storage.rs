//! Files outlive the loss of a storage node or of its data, and give their space back.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use sk_protocol::ids::Role;
use sk_protocol::size::{ByteSize, MIB};
use sk_testkit::{CuttableLink, Rack, wait_for, wait_until};

const EIO: i32 = 5;

pub fn storage_rack(nodes: usize) -> Rack {
    Rack::up(&format!("--memory 2 --storage {nodes}"))
}

/// Mostly small, as files are, with one in eight large enough for a file of its own on the storage nodes.
fn contents(number: u64) -> Vec<u8> {
    let mut bytes = vec![0; if number.is_multiple_of(8) { 700_000 } else { 3000 } + number as usize];
    SmallRng::seed_from_u64(number).fill_bytes(&mut bytes);
    bytes
}

/// Gives the number of bytes saved.
pub fn save(rack: &Rack, numbers: std::ops::Range<u64>) -> u64 {
    let save_one = |number: u64| {
        let mut file = File::create(rack.files().join(number.to_string())).unwrap();
        file.write_all(&contents(number)).unwrap();
        file.sync_all().unwrap();
        contents(number).len() as u64
    };
    numbers.map(save_one).sum()
}

/// Reads through a new mount, which has nothing cached.
pub fn verify(rack: &Rack, numbers: std::ops::Range<u64>) {
    with_cold_mount(rack, |files| {
        for number in numbers {
            assert!(fs::read(files.join(number.to_string())).unwrap() == contents(number), "file {number}");
        }
    });
}

pub fn with_cold_mount(rack: &Rack, read: impl FnOnce(PathBuf)) {
    let folder = tempfile::tempdir_in(rack.dir()).unwrap().keep();
    let mount = sk_testkit::start(rack.command("mount").arg(&folder));
    wait_until("it is mounted", || fs::read_dir(&folder).unwrap().next().is_some());
    read(folder);
    mount.signal(rustix::process::Signal::TERM);
    mount.finish().succeeded();
}

/// Saves and reads files all through `trouble`. Gives their number and their bytes.
fn under_load(rack: &Rack, trouble: impl FnOnce()) -> (u64, u64) {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let stop = AtomicBool::new(false);
    let mut totals = (32, save(rack, 0..32));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !stop.load(Ordering::Relaxed) {
                totals = (totals.0 + 1, totals.1 + save(rack, totals.0..totals.0 + 1));
                let older = totals.0 / 2;
                assert!(fs::read(rack.files().join(older.to_string())).unwrap() == contents(older));
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
        });
        let _stop = StopOnDrop(&stop);
        trouble();
    });
    totals
}

pub fn wait_until_stored(rack: &Rack, bytes: u64) {
    wait_until(&format!("the storage nodes hold {bytes} bytes"), || rack.used_bytes("storage") == bytes);
}

pub fn with_detail(rack: &Rack, detail: &str) -> Vec<String> {
    let nodes = rack.json("nodes");
    let chosen =
        nodes.as_array().unwrap().iter().filter(|node| node["state"] == "up" && node["details"][detail] == 1);
    chosen.map(|node| node["name"].as_str().unwrap().into()).collect()
}

pub fn names_leader(rack: &Rack) -> String {
    wait_for("the names have a leader", || with_detail(rack, "names_leader").pop())
}

pub fn lose(rack: &Rack, node: &str) {
    rack.kill(node);
    rack.wait_for_state(node, "down");
}

pub fn bring_back(rack: &Rack, node: &str) {
    rack.start(node);
    rack.wait_for_state(node, "up");
    rack.wait_until_replicated();
}

fn only_large_chunk(rack: &Rack, node: &str) -> PathBuf {
    let mut files = fs::read_dir(rack.disk(node).join("chunks")).unwrap();
    files.next().unwrap().unwrap().path()
}

fn damage(rack: &Rack, node: &str, offset: u64) {
    let file = File::options().write(true).open(only_large_chunk(rack, node)).unwrap();
    file.write_all_at(b"damage", offset).unwrap();
}

fn is_intact(rack: &Rack, node: &str) -> bool {
    fs::read(only_large_chunk(rack, node)).unwrap().starts_with(&contents(0))
}

/// A rack's first job makes the folder of homes, and its user's.
pub const HOME_INODES: u64 = 2;
/// A job's `/tmp`, `/var/tmp` and file of steps, within its scratch folder.
pub const SCRATCH_ENTRIES: u64 = 3;

pub fn stored_inodes(rack: &Rack) -> u64 {
    let nodes = rack.json("nodes");
    let counts = nodes.as_array().unwrap().iter().filter_map(|node| node["details"]["inodes"].as_u64());
    counts.max().unwrap_or(0)
}

#[test]
fn the_names_group_replaces_two_lost_leaders_in_turn_and_no_call_fails() {
    let rack = storage_rack(5);
    let (files, bytes) = under_load(&rack, || {
        for fault in [Rack::kill, Rack::freeze] {
            let leader = names_leader(&rack);
            fault(&rack, &leader);
            rack.wait_for_state(&leader, "down");
            assert_eq!(rack.json("status")["fully_replicated"], false);
            rack.wait_until_replicated();
        }
    });
    wait_until("three nodes keep the names", || with_detail(&rack, "names_member").len() == 3);
    wait_until_stored(&rack, 3 * bytes);
    verify(&rack, 0..files);
}

#[test]
fn a_client_that_is_cut_off_from_any_one_node_goes_round_it() {
    let rack = storage_rack(3);
    let links = ["storage-0", "storage-1", "storage-2"].map(|node| {
        rack.wait_until_replicated();
        CuttableLink::new(&rack, "mount", node)
    });
    let mut bytes = 0;
    for (link, first) in links.iter().zip([0, 8, 16]) {
        link.cut();
        bytes += save(&rack, first..first + 8);
        link.heal();
    }
    wait_until_stored(&rack, 3 * bytes);
    verify(&rack, 0..24);
}

#[test]
fn a_client_that_reaches_only_one_node_still_reads_every_file() {
    let rack = storage_rack(4);
    let links = ["storage-0", "storage-1", "storage-2"].map(|node| {
        rack.wait_until_replicated();
        CuttableLink::new(&rack, "mount", node)
    });
    rack.shell("", "for n in $(seq 16); do yes | head -c 300K > /rack/$n; done");
    links.iter().for_each(CuttableLink::cut);
    (1..=16).for_each(|number| {
        assert_eq!(fs::read(rack.files().join(number.to_string())).unwrap().len(), 300 << 10)
    });
}

#[test]
fn a_client_that_reaches_only_one_node_still_saves_its_files() {
    let rack = storage_rack(3);
    let links = ["storage-0", "storage-1"].map(|node| {
        rack.wait_until_replicated();
        CuttableLink::new(&rack, "mount", node)
    });
    rack.wait_until_replicated();
    links.iter().for_each(CuttableLink::cut);
    save(&rack, 0..9);
    links.iter().for_each(CuttableLink::heal);
    verify(&rack, 0..9);
}

#[test]
fn status_admits_that_copies_are_missing_while_repair_waits_on_a_cut_link() {
    let rack = storage_rack(4);
    rack.wait_until_replicated();
    // The names group would notice if it were one of its own.
    let members = with_detail(&rack, "names_member");
    let spare = (0..4).map(|index| format!("storage-{index}")).find(|node| !members.contains(node)).unwrap();
    let link = CuttableLink::new(&rack, &names_leader(&rack), &spare);
    rack.wait_until_replicated();

    // Large chunks are passed on from node to node, so some must cross that link.
    link.cut();
    let mut files = 0;
    wait_until("the status says so", || {
        save(&rack, files..files + 8);
        files += 8;
        rack.json("status").to_string().contains("short of copies")
    });

    // The pass of repair that is waiting gets through, and mends all that it took on. These chunks came later.
    save(&rack, files..files + 64);
    files += 64;
    sleep(Duration::from_secs(2));
    link.heal();
    sleep(Duration::from_millis(200));
    link.cut();
    for _ in 0..40 {
        let status = rack.json("status");
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        let is_short = nodes.any(|node| node["details"]["chunks_short_of_copies"].as_u64() > Some(0));
        assert!(!is_short || status["fully_replicated"] == false, "{status}");
        sleep(Duration::from_millis(50));
    }
    link.heal();
    rack.wait_until_replicated();
    verify(&rack, 0..files);
}

#[test]
fn status_never_shows_all_copies_while_a_file_that_was_saved_before_lacks_one() {
    check_status_across_a_cut_link(|rack| rack.json("status"));
}

#[test]
fn other_users_are_not_shown_all_copies_while_a_saved_file_lacks_one() {
    check_status_across_a_cut_link(|rack| {
        serde_json::from_str(&rack.account(4242).cli("status --json").succeeded()).unwrap()
    });
}

fn check_status_across_a_cut_link(status_of: impl Fn(&Rack) -> serde_json::Value) {
    let rack = storage_rack(4);
    rack.wait_until_replicated();
    let link = CuttableLink::new(&rack, &names_leader(&rack), "storage-3");
    rack.wait_until_replicated();
    link.cut();
    let copies = || {
        (0..4)
            .flat_map(|index| fs::read_dir(rack.disk(&format!("storage-{index}")).join("chunks")).unwrap())
            .count()
    };
    // Until a large chunk, on its way from node to node, has had to cross that link.
    for files in 1.. {
        save(&rack, 8 * files..8 * files + 1);
        let status = status_of(&rack);
        if status["fully_replicated"] == false {
            return;
        }
        assert!(copies() >= 3 * files as usize, "{status}");
    }
}

#[test]
fn nodes_that_return_with_an_empty_or_an_old_disk_catch_up() {
    let rack = storage_rack(3);
    let (files, bytes) = under_load(&rack, || {
        rack.freeze("storage-1");
        rack.back_up("storage-1");
        rack.resume("storage-1");
        lose(&rack, "storage-0");
        rack.wipe("storage-0");
        bring_back(&rack, "storage-0");
        lose(&rack, "storage-1");
        rack.restore("storage-1");
        bring_back(&rack, "storage-1");
    });
    wait_until_stored(&rack, 3 * bytes);
    lose(&rack, "storage-2");
    verify(&rack, 0..files);
}

#[test]
fn a_rack_that_restarts_with_one_old_disk_forgets_nothing_and_revives_nothing() {
    let rack = storage_rack(3);
    save(&rack, 0..20);
    rack.cli("down").succeeded();
    rack.back_up("storage-0");
    rack.cli("up").succeeded();
    (0..20).for_each(|number| fs::remove_file(rack.files().join(number.to_string())).unwrap());
    let bytes = save(&rack, 20..40);
    rack.cli("down").succeeded();
    rack.restore("storage-0");
    rack.cli("up").succeeded();
    verify(&rack, 20..40);
    assert_eq!(fs::read_dir(rack.files()).unwrap().count(), 20);
    wait_until_stored(&rack, 3 * bytes);
}

#[test]
fn new_nodes_take_their_share_and_a_drained_one_gives_all_away() {
    let rack = storage_rack(3);
    let (files, bytes) = under_load(&rack, || {
        rack.cli("up --storage 4").succeeded();
        wait_until("the new node has old data", || rack.node("storage-3").used_bytes > MIB);
        let leader = names_leader(&rack);
        rack.cli(&format!("drain {leader}")).succeeded();
        wait_until("its disk is empty", || rack.node(&leader).used_bytes == 0);
        rack.kill(&leader);
    });
    wait_until_stored(&rack, 3 * bytes);
    lose(&rack, &names_leader(&rack));
    verify(&rack, 0..files);
}

#[test]
fn damage_to_every_copy_is_repaired_if_each_block_survives_somewhere_and_is_an_error_if_not() {
    let rack = storage_rack(3);
    let nodes = ["storage-0", "storage-1", "storage-2"];
    wait_until_stored(&rack, 3 * save(&rack, 0..1));
    nodes.iter().zip([10, 20_000, 40_000]).for_each(|(node, offset)| damage(&rack, node, offset));
    verify(&rack, 0..1);
    wait_until("the read has had them repaired", || nodes.iter().all(|node| is_intact(&rack, node)));
    rack.wait_until_replicated();

    nodes.iter().for_each(|node| damage(&rack, node, 10));
    with_cold_mount(&rack, |files| {
        assert_eq!(fs::read(files.join("0")).unwrap_err().raw_os_error(), Some(EIO))
    });
    wait_until("the loss shows", || rack.json("status")["fully_replicated"] == false);
    fs::remove_file(rack.files().join("0")).unwrap();
    rack.wait_until_replicated();
}

#[test]
fn the_scrub_repairs_damage_that_nobody_reads() {
    let rack = storage_rack(3);
    wait_until_stored(&rack, 3 * save(&rack, 0..1));
    damage(&rack, "storage-1", 500_000);
    wait_until("the copy is repaired", || is_intact(&rack, "storage-1"));
}

#[test]
fn a_full_rack_gives_enospc_until_something_is_deleted() {
    let rack = storage_rack(3);
    rack.reconfigure(|config| {
        let storage = config.nodes.iter_mut().filter(|(name, _)| name.role == Role::Storage);
        storage.for_each(|(_, node)| node.capacity = Some(ByteSize(16 * MIB)));
    });
    let bytes = save(&rack, 0..8);
    let path = rack.files().join("large");
    let mut file = File::create(&path).unwrap();
    let error = file.write_all(&vec![1; 32 * MIB as usize]).and_then(|()| file.sync_all()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    let says_full = || rack.cli("status").stdout.contains("the disk is full");
    wait_until("the status says so", says_full);
    drop(file);
    fs::remove_file(path).unwrap();
    wait_until_stored(&rack, 3 * bytes);
    wait_until("the status no longer does", || !says_full());
    save(&rack, 8..16);
    verify(&rack, 0..16);
}

#[test]
fn overwritten_and_deleted_bytes_are_reclaimed_but_not_while_the_file_is_open_elsewhere() {
    let rack = storage_rack(3);
    let mut expected = contents(0);
    let path = rack.files().join("0");
    let file = File::create(&path).unwrap();
    // Each write leaves a little of the one before, so that no chunk falls out of use by itself.
    for start in (0..8).map(|round| round * 1000) {
        expected[start..].iter_mut().for_each(|byte| *byte ^= 0x5a);
        file.write_all_at(&expected[start..], start as u64).unwrap();
        file.sync_all().unwrap();
    }
    drop(file);
    wait_until_stored(&rack, 3 * expected.len() as u64);

    let bytes = save(&rack, 1..2);
    with_cold_mount(&rack, |files| {
        let open = File::open(files.join("0")).unwrap();
        wait_until_stored(&rack, 3 * (expected.len() as u64 + bytes));
        fs::remove_file(&path).unwrap();
        fs::remove_file(rack.files().join("1")).unwrap();
        wait_until_stored(&rack, 3 * expected.len() as u64);
        let mut found = vec![0; expected.len()];
        open.read_exact_at(&mut found, 0).unwrap();
        assert!(found == expected);
        drop(open);
        wait_until_stored(&rack, 0);
    });
}

#[test]
fn racks_with_one_or_two_storage_nodes_keep_that_many_copies_and_can_grow() {
    let rack = storage_rack(1);
    let bytes = save(&rack, 0..9);
    for nodes in 1..=3 {
        rack.cli(&format!("up --storage {nodes}")).succeeded();
        wait_until_stored(&rack, nodes * bytes);
        rack.wait_until_replicated();
        lose(&rack, "storage-0");
        bring_back(&rack, "storage-0");
    }
    lose(&rack, "storage-0");
    verify(&rack, 0..9);
}

#[test]
fn storage_nodes_that_get_a_few_percent_of_a_cpu_keep_their_leader() {
    let (rack, nodes) = (storage_rack(3), ["storage-0", "storage-1", "storage-2"]);
    rack.wait_until_replicated();
    let changes = || nodes.map(|node| rack.log(node).matches("the group's leader changed").count());
    let before = changes();
    for node in nodes.iter().cycle().take(30) {
        nodes.iter().for_each(|node| rack.freeze(node));
        sleep(Duration::from_millis(1200));
        // They get their turns one after another, as on one crowded CPU.
        rack.resume(node);
        sleep(Duration::from_millis(50));
        nodes.iter().for_each(|node| rack.resume(node));
        assert_eq!(changes(), before, "a node has lost its leader");
    }
}

mod known_issues {
    use sk_testkit::must_fail_with;

    use super::*;

    #[test]
    fn new_chunks_get_three_copies_while_a_link_between_storage_nodes_is_cut() {
        let rack = storage_rack(3);
        rack.wait_until_replicated();
        let leader = names_leader(&rack);
        let other = if leader == "storage-0" { "storage-1" } else { "storage-0" };
        let link = CuttableLink::new(&rack, &leader, other);
        rack.wait_until_replicated();
        link.cut();
        must_fail_with("short of copies", || {
            for round in 0..20 {
                save(&rack, 16 * round..16 * (round + 1));
                sleep(Duration::from_millis(500));
                let status = rack.json("status").to_string();
                assert!(!status.contains("short of copies"), "{status}");
            }
        });
    }
}
