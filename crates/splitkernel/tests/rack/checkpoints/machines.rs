//! Jobs move and resume between machines that were installed, upgraded and configured one by one.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use sk_testkit::{Rack, binary, wait_until};
use tempfile::TempDir;

use super::{AWAIT_GO, finish, start};
use crate::batch::field;

const NODES: [&str; 2] = ["compute-0", "compute-1"];

/// Two compute nodes, each of which sees a folder of its own at `/mnt`.
struct Machines {
    rack: Rack,
    disks: TempDir,
}

impl Machines {
    fn up() -> Self {
        let machines =
            Self { rack: Rack::up("--compute 2"), disks: tempfile::tempdir_in("/var/tmp").unwrap() };
        for node in NODES {
            fs::create_dir(machines.path(node, "")).unwrap();
            machines.restart(node, &[]);
        }
        machines
    }

    fn path(&self, node: &str, name: &str) -> PathBuf {
        self.disks.path().join(node).join(name)
    }

    /// As a package does, with a rename.
    fn install(&self, node: &str, name: &str, contents: &[u8], time: u64) {
        let new = self.path(node, "new");
        fs::write(&new, contents).unwrap();
        fs::set_permissions(&new, PermissionsExt::from_mode(0o755)).unwrap();
        File::open(&new).unwrap().set_modified(UNIX_EPOCH + Duration::from_secs(time)).unwrap();
        fs::rename(new, self.path(node, name)).unwrap();
    }

    /// `mounts` become its `[mounts]`.
    fn restart(&self, node: &str, mounts: &[(&str, &str)]) {
        let (rack, mut config) = (&self.rack, self.rack.config());
        rack.kill(node);
        config.mounts = mounts.iter().map(|&(path, folder)| (path.into(), folder.into())).collect();
        fs::write(rack.dir().join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
        let mut command = Command::new("unshare");
        command.args(["-m", "sh", "-c", r#"mount --bind "$0" /mnt && exec "$1" start "$2""#]);
        command.arg(self.path(node, "")).arg(binary()).arg(node).env("SPLITKERNEL_RACK", rack.dir());
        sk_testkit::finish(&mut command).succeeded();
        rack.wait_for_state(node, "up");
    }

    /// Starts the job on the first node.
    fn start(&self, script: &str) -> String {
        self.rack.cli("drain compute-1").succeeded();
        let id = start(&self.rack, "--requeue", script);
        self.rack.cli("drain compute-1 --undo").succeeded();
        id
    }

    /// The job has to go on on the other node.
    fn lose_node_of(&self, id: &str) {
        self.rack.cli(&format!("checkpoint {id}")).succeeded();
        self.rack.kill(&field(&self.rack, id, "node"));
    }
}

/// It is too large for a fingerprint to cover its end.
fn large_file(last_line: &str) -> Vec<u8> {
    ["\n".repeat(200_000), format!("{last_line}\n")].concat().into()
}

#[test]
fn a_job_moves_and_resumes_where_a_large_system_file_has_only_another_time() {
    let machines @ Machines { rack, .. } = &Machines::up();
    machines.install("compute-0", "archive", &large_file("same"), 1_700_000_000);
    machines.install("compute-1", "archive", &large_file("same"), 1_700_000_600);
    let id = machines.start(&format!("exec 3< /mnt/archive; echo ready; {AWAIT_GO}; tail -n 1 <&3"));
    rack.cli(&format!("move {id}")).succeeded();
    machines.lose_node_of(&id);
    assert_eq!(finish(rack, &id), ("ready\ndone\nsame\n".into(), true));
}

#[test]
fn a_job_never_gets_a_system_file_that_differs_only_near_its_end() {
    let machines @ Machines { rack, .. } = &Machines::up();
    machines.install("compute-0", "archive", &large_file("old"), 1);
    machines.install("compute-1", "archive", &large_file("new"), 1);
    let id = machines.start(&format!("exec 3< /mnt/archive; echo ready; {AWAIT_GO}; tail -n 1 <&3"));
    assert!(rack.cli(&format!("move {id}")).refusal().contains("another version"));
    assert_eq!(finish(rack, &id).0, "ready\ndone\nold\n");
}

#[test]
fn a_job_takes_along_the_system_files_that_an_upgrade_has_replaced_under_it() {
    upgrade_and_then("move");
}

#[test]
fn a_job_whose_system_files_have_been_replaced_leaves_its_node_when_it_is_suspended() {
    upgrade_and_then("suspend");
}

#[test]
fn a_job_whose_system_files_have_been_replaced_resumes_from_its_checkpoint() {
    upgrade_and_then("checkpoint");
}

fn upgrade_and_then(order: &str) {
    let machines @ Machines { rack, .. } = &Machines::up();
    machines.install("compute-0", "shell", &fs::read("/bin/sh").unwrap(), 1);
    machines.install("compute-0", "archive", &large_file("old"), 1);
    let id = machines
        .start(&format!("exec /mnt/shell -c 'exec 3< /mnt/archive; echo ready; {AWAIT_GO}; tail -n 1 <&3'"));
    for node in NODES {
        machines.install(node, "shell", &fs::read("/bin/false").unwrap(), 2);
        machines.install(node, "archive", &large_file("new"), 2);
    }
    // The second checkpoint uses the copies that the first has made.
    rack.cli(&format!("checkpoint {id}")).succeeded();
    rack.cli(&format!("{order} {id}")).succeeded();
    if order == "suspend" {
        wait_until("it has left its node", || rack.json(&format!("jobs {id}"))[0]["node"].is_null());
        rack.cli(&format!("resume {id}")).succeeded();
    }
    machines.lose_node_of(&id);
    assert_eq!(finish(rack, &id), ("ready\ndone\nold\n".into(), true));
}

#[test]
fn a_moved_job_keeps_a_mount_that_its_new_node_no_longer_has() {
    let machines @ Machines { rack, .. } = &Machines::up();
    fs::create_dir(rack.files().join("data")).unwrap();
    fs::write(rack.files().join("data/owner"), "the rack\n").unwrap();
    machines.install("compute-1", "owner", b"the machine\n", 1);
    machines.restart("compute-0", &[("/mnt", "data")]);
    machines.restart("compute-1", &[("/data-of-a-test", "data")]);
    let id = machines.start(&format!("echo ready; {AWAIT_GO}; cat /mnt/owner && : > /mnt/written"));
    (0..3).for_each(|_| _ = rack.cli(&format!("move {id}")).succeeded());
    assert_eq!(finish(rack, &id).0, "ready\ndone\nthe rack\n");
}

#[test]
fn a_node_declines_a_job_to_which_it_cannot_show_the_folders_that_it_had() {
    let machines @ Machines { rack, .. } = &Machines::up();
    NODES.iter().for_each(|node| machines.install(node, "owner", b"the machine\n", 1));
    machines.restart("compute-0", &[("/data-of-a-test", "data")]);
    let id = machines.start(&format!("echo ready; {AWAIT_GO}; cat /mnt/owner; ls /data-of-a-test"));
    assert!(rack.cli(&format!("move {id}")).refusal().contains("at /data-of-a-test, which neither"));
    machines.restart("compute-1", &[("/data-of-a-test", "data"), ("/mnt", "other")]);
    assert!(rack.cli(&format!("move {id}")).refusal().contains("the machine's own /mnt"));
    assert_eq!(finish(rack, &id).0, "ready\ndone\nthe machine\n");
}

mod known_issues {
    use sk_protocol::config::Sharing;

    use super::*;
    use crate::batch::submit;
    use crate::isolation::{enter_own_mounts, on_host};
    use crate::suspending::log;

    #[test]
    fn a_job_that_reads_a_site_file_twice_never_mixes_two_editions() {
        enter_own_mounts();
        on_host("mkdir /mnt/site; mount -t tmpfs site /mnt/site; echo old > /mnt/site/input");
        let rack = Rack::up("--compute 1");
        rack.reconfigure(|config| _ = config.site_folders.insert("/mnt/site".into(), Sharing::Shared));
        let script = "cat /mnt/site/input; echo closed; until [ -e /rack/go ]; do sleep 0.05; done; cat /mnt/site/input";
        let id = submit(&rack, "--requeue", script);
        wait_until("it has read the file", || log(&rack, &id) == "old\nclosed\n");
        rack.cli(&format!("checkpoint {id}")).succeeded();
        rack.kill("compute-0");
        on_host("echo new > /mnt/site/input");
        rack.start("compute-0");
        let output = finish(&rack, &id).0;
        sk_testkit::must_fail_with("two editions", || {
            assert_eq!(output, "new\nclosed\nnew\n", "two editions")
        });
    }
}
