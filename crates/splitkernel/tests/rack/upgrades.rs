//! The rack's version, between this build and a copy that claims to be the next release.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};
use sk_protocol::version::{Version, Versions};
use sk_testkit::{Finished, OtherBuild, Rack, binary, finish, procfs, wait_until};

/// Well over the time that the leader takes to raise the version once it may.
const LONG_ENOUGH_TO_RISE: Duration = Duration::from_secs(5);
const TOO_OLD: &str = "install the rack's release here";

fn old() -> u32 {
    Versions::of_this_build().newest.0
}

fn new() -> u32 {
    old() + 1
}

/// A rack, as seen with one build's command line.
struct Operator<'a> {
    rack: &'a Rack,
    build: &'a Path,
}

impl Operator<'_> {
    fn cli(&self, arguments: &str) -> Finished {
        let mut command = Command::new(self.build);
        finish(
            command
                .env("SPLITKERNEL_RACK", self.rack.dir())
                .current_dir("/")
                .args(arguments.split_whitespace()),
        )
    }

    fn json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.cli(&format!("{arguments} --json")).succeeded()).unwrap()
    }

    fn node(&self, name: &str) -> Value {
        self.json("nodes").as_array().unwrap().iter().find(|node| node["name"] == name).unwrap().clone()
    }

    fn names(&self) -> Vec<String> {
        self.rack.config().nodes.keys().map(ToString::to_string).collect()
    }

    /// Restarts a node with this operator's build.
    fn install(&self, name: &str) {
        if procfs::is_alive(self.rack.pid(name)) {
            self.rack.kill(name);
        }
        self.cli(&format!("start {name}")).succeeded();
        wait_until("the rack has all its copies", || self.json("status")["fully_replicated"] == true);
    }

    fn stays_at_the_old_version_for(&self, obstacle: &str) {
        let waits_for_it = |status: &Value| status["upgrade"]["waits_for"].to_string().contains(obstacle);
        wait_until(&format!("the upgrade waits for {obstacle}"), || waits_for_it(&self.json("status")));
        sleep(LONG_ENOUGH_TO_RISE);
        let status = self.json("status");
        assert!(status["version"] == old() && waits_for_it(&status), "{status}");
    }

    fn wait_for_the_rise(&self) {
        wait_until("the rack's version has risen", || self.json("status")["version"] == new());
        assert_eq!(self.json("status")["upgrade"], Value::Null);
    }
}

#[track_caller]
fn assert_refused(Finished { status, stderr, .. }: Finished, advice: &str) {
    assert!(
        !status.success() && stderr.contains("protocol version") && stderr.contains(advice),
        "{status}: {stderr}"
    );
}

#[test]
fn the_version_rises_only_when_every_node_and_mount_is_new_and_until_then_a_node_can_go_back() {
    let (rack, next) = (Rack::up(""), OtherBuild::next());
    let (older, newer) =
        (Operator { rack: &rack, build: &binary() }, Operator { rack: &rack, build: &next.path() });
    fs::write(rack.files().join("kept"), "before\n").unwrap();
    assert_eq!(newer.json("status")["upgrade"], Value::Null);

    for name in newer.names().iter().filter(|name| *name != "memory-1") {
        newer.install(name);
    }
    assert_eq!(
        ["memory-0", "memory-1"].map(|name| older.node(name)["version"].clone()),
        [json!(new()), json!(old())]
    );
    newer.stays_at_the_old_version_for("memory-1: still on an older build");
    let status = newer.cli("status").succeeded();
    assert!(status.contains(&format!("under way, to version {}\nWaits for memory-1", new())), "{status}");

    for name in ["manager-0", "storage-0", "compute-0"] {
        older.install(name);
        assert_eq!(newer.node(name)["version"], old());
        assert_eq!(newer.cli("run -w compute-0 -- cat /rack/kept").succeeded(), "before\n");
        newer.install(name);
    }

    rack.kill("compute-0");
    newer.install("memory-1");
    newer.stays_at_the_old_version_for("compute-0: not up");
    newer.install("compute-0");
    newer.stays_at_the_old_version_for("at 127.0.0.1: a mount or command of an older build");
    assert_eq!(fs::read_to_string(rack.files().join("kept")).unwrap(), "before\n");

    rack.kill("mount");
    newer.wait_for_the_rise();
    assert_eq!(newer.cli("run -- cat /rack/kept").succeeded(), "before\n");
}

#[test]
fn once_the_version_has_risen_an_older_build_is_refused_with_the_reason() {
    let (rack, next) = (Rack::empty(), OtherBuild::next());
    let (older, newer) =
        (Operator { rack: &rack, build: &binary() }, Operator { rack: &rack, build: &next.path() });
    newer.cli("up").succeeded();
    newer.wait_for_the_rise();
    fs::write(rack.files().join("kept"), "before\n").unwrap();
    finish(Command::new("strip").arg("-o").arg(rack.files().join("older")).arg(binary())).succeeded();

    assert_refused(older.cli("status"), TOO_OLD);
    assert_refused(older.cli(&format!("mount {}/older", rack.dir().display())), TOO_OLD);
    assert_refused(newer.cli("run -- /rack/older jobs"), TOO_OLD);
    for name in ["manager-1", "storage-1", "memory-1", "compute-0"] {
        rack.kill(name);
        assert_refused(older.cli(&format!("node {name}")), TOO_OLD);
        newer.install(name);
    }
    // Its own disk cannot tell this one.
    rack.kill("manager-1");
    rack.wipe("manager-1");
    assert_refused(older.cli("node manager-1"), TOO_OLD);
    newer.install("manager-1");

    // The storage nodes know the version too, and tell managers that have lost it.
    newer.cli("down").succeeded();
    let managers = ["manager-0", "manager-1", "manager-2"];
    managers.iter().for_each(|name| rack.wipe(name));
    for name in managers.iter().chain(&["storage-0", "storage-1", "storage-2"]) {
        newer.cli(&format!("start --no-wait {name}")).succeeded();
    }
    // With nodes down, it cannot have risen anew.
    newer.wait_for_the_rise();
    newer.cli("up").succeeded();
    assert_eq!(newer.cli("run -- cat /rack/kept").succeeded(), "before\n");
}

#[test]
fn a_node_that_is_gone_for_good_holds_the_version_back_until_it_is_forgotten() {
    let (rack, next) = (Rack::up("--compute 2"), OtherBuild::next());
    let newer = Operator { rack: &rack, build: &next.path() };
    rack.cli("down").succeeded();
    for name in newer.names().iter().filter(|name| *name != "compute-1") {
        newer.cli(&format!("start --no-wait {name}")).succeeded();
    }
    wait_until("the managers answer", || newer.cli("status").status.success());
    newer.stays_at_the_old_version_for("compute-1: not up");

    let mut config = rack.config();
    config.nodes.remove(&"compute-1".parse().unwrap());
    fs::write(rack.dir().join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
    ["manager-0", "manager-1", "manager-2"].iter().for_each(|name| newer.install(name));
    // The managers' file lacks a node that was added later, too.
    newer.stays_at_the_old_version_for("compute-1: not up");
    wait_until("it can be forgotten", || newer.cli("forget compute-1").status.success());
    newer.wait_for_the_rise();
}

#[test]
fn a_node_that_has_skipped_a_release_is_refused_and_changes_nothing() {
    let rack = Rack::up("");
    let later = OtherBuild::speaking(Versions { oldest: Version(new()), newest: Version(new() + 1) });
    rack.kill("memory-1");
    assert_refused(Operator { rack: &rack, build: &later.path() }.cli("node memory-1"), "skip no release");
    rack.cli("start memory-1").succeeded();
    let status = rack.json("status");
    assert_eq!((&status["version"], &status["upgrade"]), (&json!(old()), &Value::Null));
}
