//! Racks of disk format 7, as `scripts/save-old-rack` made them with the release that wrote it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use sk_format7::Conversion;
use sk_protocol::ids::NodeName;
use sk_testkit::{Rack, finish, network, wait_until};

const SAVED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/rack/saved");
const REPLICAS: [&str; 6] = ["manager-0", "manager-1", "manager-2", "storage-0", "storage-1", "storage-2"];

/// In a network of its own, so that it has the addresses that it had.
fn unpack(name: &str) -> Rack {
    network::enter_with_ports(40_000..=60_000);
    let rack = Rack::empty();
    extract(rack.dir(), name);
    rack
}

fn extract(rack: &Path, member: &str) {
    let mut tar = Command::new("tar");
    tar.args(["--extract", "--strip-components=1", "--file", &format!("{SAVED}/format-7.tar.xz"), "-C"]);
    finish(tar.arg(rack).arg(member)).succeeded();
}

fn expected(rack: &Rack, name: &str) -> String {
    fs::read_to_string(rack.dir().join("expected").join(name)).unwrap()
}

fn describe(folder: &Path) -> String {
    finish(Command::new(format!("{SAVED}/describe-files")).arg(folder)).succeeded()
}

fn jobs(rack: &Rack) -> Vec<Value> {
    serde_json::from_value(rack.json("jobs")).unwrap()
}

fn replica_folder(rack: &Rack, node: &str) -> PathBuf {
    rack.disk(node).join(if node.starts_with("manager") { "raft" } else { "names" })
}

/// Gives the jobs that the old release listed.
fn assert_has_all(rack: &Rack) -> Vec<Value> {
    assert_eq!(describe(&rack.files().join("kept")), expected(rack, "files"));
    let (old, new): (Vec<Value>, _) =
        (serde_json::from_str(&expected(rack, "jobs.json")).unwrap(), jobs(rack));
    assert!(old.len() >= 6);
    for old in &old {
        let new = new.iter().find(|new| new["id"] == old["id"]).unwrap_or_else(|| panic!("{old} is lost"));
        let has_ended = !old["ended"].is_null();
        let lasting = ["name", "uid", "array_id", "array_index", "cpus", "memory_bytes", "submitted"];
        let ending =
            ["state", "reason", "node", "attempt", "exit_code", "signal", "started", "ended", "report"];
        for field in lasting.iter().chain(ending.iter().filter(|_| has_ended)) {
            // The old release gave a signal even for a job that had never had a process.
            let was = if *field == "signal" && old["started"].is_null() { &Value::Null } else { &old[field] };
            assert!(includes(&new[field], was), "{field} of {new} was that of {old}");
        }
    }
    assert!(new.iter().all(|job| job["name"] != "never-confirmed"));
    for log in fs::read_dir(rack.dir().join("expected/logs")).unwrap().map(Result::unwrap) {
        let shown = rack.cli(&format!("logs {}", log.file_name().display()));
        assert_eq!(format!("{}{}", shown.stdout, shown.stderr), fs::read_to_string(log.path()).unwrap());
    }
    old
}

/// A later release may say more.
fn includes(new: &Value, old: &Value) -> bool {
    old.as_object().map_or(new == old, |old| old.iter().all(|(key, old)| includes(&new[key], old)))
}

fn assert_takes_the_next_id(rack: &Rack, old: &[Value]) {
    let last = old.iter().map(|job| job["id"].as_u64().unwrap()).max().unwrap();
    let id = rack.cli("submit --parsable --mem 48M -- true").succeeded();
    assert_eq!(id.trim(), (last + 1).to_string());
    rack.cli(&format!("wait {id}")).succeeded();
}

/// Each replica of both groups serves in turn, so that any that had come to another state would show it.
fn assert_every_replica_has_all(rack: &Rack) {
    let mut unproven = Vec::from(REPLICAS);
    while !unproven.is_empty() {
        rack.wait_until_replicated();
        let leads_names = |node: &&Value| node["details"]["names_leader"] == 1;
        let storage = sk_testkit::wait_for("a storage node leads", || {
            Some(
                rack.json("status")["nodes"].as_array()?.iter().find(leads_names)?["name"]
                    .as_str()?
                    .to_owned(),
            )
        });
        let leaders = [rack.leader(), storage];
        assert_has_all(rack);
        let count = unproven.len();
        unproven.retain(|node| !leaders.iter().any(|leader| leader == node));
        // A follower keeps its election timeout until it stands or restarts. With a long one it could lose every time.
        if unproven.len() == count {
            for node in &unproven {
                restart(rack, &[node]);
                rack.wait_until_replicated();
            }
        }
        restart(rack, &[&leaders[0], &leaders[1]]);
    }
}

fn restart(rack: &Rack, nodes: &[&str]) {
    nodes.iter().for_each(|node| rack.kill(node));
    nodes.iter().for_each(|node| rack.wait_for_state(node, "down"));
    nodes.iter().for_each(|node| rack.start(node));
    nodes.iter().for_each(|node| rack.wait_for_state(node, "up"));
}

fn assert_the_queue_runs(rack: &Rack) {
    let states = |name: &str| {
        let named = jobs(rack).into_iter().filter(|job| job["name"] == name);
        Vec::from_iter(named.map(|job| job["state"].as_str().unwrap().to_owned())).join(" ")
    };
    wait_until("the failure's dependents have heard", || states("rescue") == "COMPLETED");
    assert_eq!((states("doomed"), states("needs-doomed")), ("NODE_FAIL".into(), "CANCELLED".into()));
    assert_eq!([states("first"), states("second")], [["PENDING"; 4].join(" "), ["PENDING"; 4].join(" ")]);
    fs::write(rack.files().join("go"), "").unwrap();
    wait_until("the queue is empty", || {
        jobs(rack).iter().all(|job| !job["ended"].is_null() && job["state"] != "RUNNING")
    });
    let output = |name: &str| fs::read_to_string(rack.files().join("out").join(name)).unwrap();
    assert_eq!(
        Vec::from_iter((0..4).map(|task| output(&format!("second-{task}")))),
        ["0\n", "1\n", "2\n", "3\n"]
    );
    assert_eq!(output("rescue"), "rescued argument word\n");
    let gate = jobs(rack).into_iter().find(|job| job["name"] == "gate").unwrap();
    assert_eq!((&gate["state"], &gate["attempt"]), (&"COMPLETED".into(), &1.into()));
}

#[test]
fn a_stopped_rack_of_format_7_opens_with_its_files_history_and_logs() {
    let rack = unpack("stopped");
    rack.cli("up").succeeded();
    let old = assert_has_all(&rack);
    assert_takes_the_next_id(&rack, &old);
    rack.cli("down").succeeded();
    rack.cli("up").succeeded();
    assert_has_all(&rack);
}

#[test]
fn the_history_of_a_rack_of_format_7_is_archived_and_keeps_its_logs() {
    let rack = unpack("stopped");
    rack.cli("up").succeeded();
    let old = assert_has_all(&rack);
    let ids =
        Vec::from_iter(old.iter().filter(|job| !job["ended"].is_null()).map(|job| job["id"].to_string()));
    let answers = || {
        let questions = ids.iter().flat_map(|id| [format!("jobs --json {id}"), format!("logs {id}")]);
        Vec::from_iter(questions.map(|question| rack.cli(&question)).map(|it| (it.stdout, it.stderr)))
    };
    let before = answers();
    crate::archive::cancel_arrays(&rack, 3, 10_000);
    ids.iter().for_each(|id| crate::archive::wait_until_forgotten(&rack, id));
    assert_eq!(answers(), before);
}

#[test]
fn a_crashed_rack_of_format_7_opens_with_all_that_was_confirmed_on_every_replica() {
    let rack = unpack("crashed");
    rack.cli("up").succeeded();
    let old = assert_has_all(&rack);
    assert_takes_the_next_id(&rack, &old);
    assert_the_queue_runs(&rack);
    assert_every_replica_has_all(&rack);
}

#[test]
fn a_disk_of_format_7_that_comes_back_much_later_catches_up() {
    let rack = unpack("crashed");
    rack.cli("up").succeeded();
    assert_the_queue_runs(&rack);
    for (node, saved) in [
        ("manager-0", "stopped"),
        ("storage-0", "stopped"),
        ("manager-1", "crashed"),
        ("storage-1", "crashed"),
    ] {
        rack.wait_until_replicated();
        rack.kill(node);
        rack.wait_for_state(node, "down");
        rack.wipe(node);
        extract(rack.dir(), &format!("{saved}/disks/{node}"));
        rack.start(node);
        rack.wait_for_state(node, "up");
    }
    assert_every_replica_has_all(&rack);
}

/// A conversion removes `partner`, replaces `snapshot` and `log` by way of a new file each, and renames the label.
#[test]
fn a_conversion_that_is_cut_short_at_any_step_ends_as_a_whole_one_does() {
    let rack = unpack("crashed");
    let stranded = expected(&rack, "stranded");
    for (node, left_at) in REPLICAS.into_iter().filter(|node| !stranded.contains(node)).zip(1..) {
        let folder = replica_folder(&rack, node);
        let role = node.parse::<NodeName>().unwrap().role;
        let contents = || ["snapshot", "log"].map(|name| fs::read(folder.join(name)).unwrap());
        let convert = || Conversion::prepare(&rack.disk(node), role).unwrap().write().unwrap();
        let old = contents();
        convert();
        let new = contents();
        assert!(old[0] != new[0] && old[1] != new[1]);
        let cut_after = |steps| {
            for (index, name) in ["snapshot", "log"].into_iter().enumerate() {
                fs::write(folder.join(name), if steps >= 2 * index + 2 { &new[index] } else { &old[index] })
                    .unwrap();
                if steps == 2 * index + 1 {
                    fs::write(folder.join(format!("{name}.new")), &new[index][..1000]).unwrap();
                }
            }
        };
        for steps in 0..=4 {
            cut_after(steps);
            convert();
            assert!(contents() == new, "{node}, after {steps} steps");
        }
        cut_after(left_at);
    }
    rack.cli("up").succeeded();
    assert_has_all(&rack);
    assert!(REPLICAS.iter().all(|node| !rack.disk(node).join(format!("{node}.format-7")).exists()));
}

#[test]
fn a_disk_that_cannot_be_converted_or_is_too_new_or_too_old_is_refused_and_left_as_it_was() {
    let rack = unpack("crashed");
    let assert_refused = |node: &str, complaint: &str| {
        let before = describe_disk(&rack.disk(node));
        let refusal = rack.cli(&format!("node {node}")).refusal().to_owned();
        assert!(refusal.contains(complaint), "{refusal}");
        assert_eq!(describe_disk(&rack.disk(node)), before);
    };
    // Each role's log is intact, and means nothing to the other role.
    let log_of = |node| replica_folder(&rack, node).join("log");
    let [of_manager, of_storage] = ["manager-0", "storage-0"].map(|node| fs::read(log_of(node)).unwrap());
    for (node, log) in [("manager-0", of_storage), ("storage-0", of_manager)] {
        fs::write(log_of(node), log).unwrap();
        assert_refused(node, "cannot be decoded");
    }
    for (node, format, complaint) in
        [("storage-1", 4, "scripts/copy-old-rack"), ("manager-1", 99, "later release")]
    {
        let label = |format| rack.disk(node).join(format!("{node}.format-{format}"));
        fs::rename(label(7), label(format)).unwrap();
        assert_refused(node, complaint);
    }
}

#[test]
fn up_changes_neither_the_racks_file_nor_any_disk_if_one_disk_is_too_old() {
    let rack = unpack("crashed");
    let label = |format| rack.disk("storage-2").join(format!("storage-2.format-{format}"));
    fs::rename(label(7), label(4)).unwrap();
    let describe_rack = || {
        let settings = fs::read_to_string(rack.dir().join("rack.toml")).unwrap();
        (settings, REPLICAS.map(|node| describe_disk(&rack.disk(node))))
    };
    let before = describe_rack();
    let refusal = rack.cli("up").refusal().to_owned();
    assert!(refusal.contains("scripts/copy-old-rack"), "{refusal}");
    assert_eq!(describe_rack(), before);
}

fn describe_disk(disk: &Path) -> String {
    let listing = "find . -type f -exec sha256sum {} + | sort";
    finish(Command::new("sh").args(["-c", listing]).current_dir(disk)).succeeded()
}
