//! Failure domains: nodes that fail together cost what one node does.

use std::fs;

use sk_protocol::ids::Role;
use sk_testkit::{Rack, wait_until};

use crate::memory_faults::{assert_right, start_keeper};

/// Syncs one new file after another, until it is sent a line. Each is too large to be kept with the names.
const WRITER: &str = r#"
import os, random, select
count = 0
while not select.select([0], [], [], 0.02)[0]:
    with open(f'/rack/{count}', 'wb', buffering=0) as file:
        file.write(random.Random(count).randbytes(100_000 + count % 2 * 200_000))
        os.fsync(file.fileno())
    count += 1
    if count == 60: print('written', flush=True)
print(count)
"#;

const READER: &str = r#"
import random, sys
for count in range(int(sys.argv[1])):
    assert open(f'/rack/{count}', 'rb').read() == random.Random(count).randbytes(100_000 + count % 2 * 200_000)
"#;

/// All but its compute nodes, whose jobs would die with them.
fn nodes_in(rack: &Rack, domain: &str) -> Vec<String> {
    let nodes = rack.json("nodes");
    let together =
        nodes.as_array().unwrap().iter().filter(|node| node["domain"] == domain && node["role"] != "compute");
    together.map(|node| node["name"].as_str().unwrap().into()).collect()
}

fn jobs_and_files_outlive(rack: &Rack, lose: impl FnOnce()) {
    let mut keeper = start_keeper(rack);
    let mut writer = rack.spawn("-w compute-0 --mem 256M", &["python3", "-c", WRITER]);
    assert_eq!(writer.read_line(), "written");
    lose();
    assert_right(&mut keeper);
    writer.write_line("");
    let count = writer.read_line();
    rack.run("-w compute-1 --mem 256M", &["python3", "-c", READER, &count]).succeeded();
    rack.shell("--mem 256M", "dd if=/dev/urandom of=/rack/later bs=1M count=4 conv=fsync status=none");
}

#[test]
fn a_domain_that_falls_silent_costs_no_job_and_no_synced_file() {
    let rack = Rack::up("--compute 2 --memory 6 --storage 6 --domains 3");
    let lost = nodes_in(&rack, "domain-1");
    assert_eq!(lost.len(), 5, "{lost:?}");
    jobs_and_files_outlive(&rack, || lost.iter().for_each(|node| rack.freeze(node)));
    lost.iter().for_each(|node| rack.resume(node));
    rack.wait_until_replicated();
}

/// The first three storage nodes found the names group, so the domain that is lost here has held all of it.
#[test]
fn a_rack_that_is_given_domains_later_moves_its_copies_and_seats_apart() {
    let rack = Rack::up("--compute 2 --memory 5 --storage 5");
    let sum = rack.shell("", "head -c 96M /dev/urandom > /rack/old && sync /rack/old && cksum /rack/old");
    rack.reconfigure(|config| {
        for (name, node) in config.nodes.iter_mut().filter(|(name, _)| name.role != Role::Manager) {
            node.domain = ["Left", "left ", "LEFT"].get(usize::from(name.index)).map(ToString::to_string);
        }
    });
    rack.wait_until_replicated();
    let lost = nodes_in(&rack, "left");
    assert_eq!(lost.len(), 6, "{lost:?}");
    jobs_and_files_outlive(&rack, || {
        lost.iter().for_each(|node| rack.freeze(node));
        lost.iter().for_each(|node| rack.kill(node));
    });
    for node in ["compute-0", "compute-1"] {
        assert_eq!(rack.shell(&format!("-w {node}"), "cksum /rack/old"), sum);
    }
}

#[test]
fn status_says_what_too_few_domains_cannot_protect_and_jobs_still_run() {
    let rack = Rack::up("--domains 1");
    wait_until("status names all three weaknesses", || {
        let status = rack.json("status");
        let problems = status["problems"].to_string();
        status["fully_replicated"] == true
            && [
                "3 of the 3 managers are in the failure domain domain-0",
                "512 groups of pages have both",
                "are in 1",
            ]
            .iter()
            .all(|words| problems.contains(words))
    });
    assert_eq!(rack.shell("", "head -c 1M /dev/zero > /rack/file && sync /rack/file && echo done"), "done\n");

    let path = rack.dir().join("rack.toml");
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(&path, settings.replace("domain-0", " ")).unwrap();
    let refused = rack.cli("status");
    fs::write(&path, settings).unwrap();
    assert!(refused.refusal().contains("must be a name of 1 to 253 bytes"), "{}", refused.stderr);
}
