//! Memory nodes whose disks die, hang or go bad while pages are on them.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use sk_memory_client::JobPages;
use sk_testkit::stand_in::{Pages, StandIn};
use sk_testkit::{Rack, finish, wait_until};

use crate::memory_room::{PLENTY, SmallDisk, assert_right, lose, mebibyte, stand_in, write};

/// A job has filled the rack's DRAM, and memory-0 has spilled to a file system of its own.
struct Spilled {
    job: JobPages,
    all: Vec<Arc<Pages>>,
    compute: StandIn,
    disk: SmallDisk,
    rack: Rack,
}

impl Spilled {
    fn on(memory_nodes: usize) -> Self {
        Self::with_log_there(memory_nodes, false)
    }

    fn with_log_there(memory_nodes: usize, is_log_there: bool) -> Self {
        let rack = Rack::up(&format!("--memory {memory_nodes} --node-memory 64M --node-spill 192M"));
        lose(&rack, "memory-0");
        let disk = SmallDisk::mount(rack.disk("memory-0"));
        if is_log_there {
            let log = rack.dir().join("logs/memory-0.log");
            std::fs::remove_file(&log).unwrap();
            std::os::unix::fs::symlink(disk.0.join("log"), log).unwrap();
        }
        rack.start("memory-0");
        rack.wait_for_state("memory-0", "up");
        let compute = stand_in(&rack);
        wait_until("memory-0 has its groups", || {
            let map = &compute.membership.view().placement;
            map.fully_replicated() && map.is_settled() && map.uses("memory-0".parse().unwrap())
        });
        let job = compute.open_job(1, PLENTY);
        let all: Vec<_> = (0..120).map(|index| mebibyte(index, 1, false)).collect();
        write(&job, &all).unwrap();
        Self { job, all, compute, disk, rack }
    }

    /// Through the node's own descriptor, since it has no name.
    fn spill_file(&self) -> PathBuf {
        let descriptors = std::fs::read_dir(format!("/proc/{}/fd", self.rack.pid("memory-0"))).unwrap();
        let is_spill =
            |path: &PathBuf| path.read_link().is_ok_and(|to| to.to_string_lossy().contains("/spill"));
        descriptors.flatten().map(|entry| entry.path()).find(is_spill).unwrap()
    }

    fn assert_outlives_another_node_once_status_says_so(&self) {
        self.rack.wait_for_state("memory-0", "sick");
        wait_until("status says why", || {
            self.rack.json("status")["problems"].to_string().contains("memory-0: its disk has failed")
        });
        self.rack.wait_until_replicated();
        lose(&self.rack, "memory-1");
        assert_right(&self.compute, &self.job, &self.all);
    }

    fn write_more(&mut self) {
        self.all.extend((120..200).map(|index| mebibyte(index, 1, false)));
        write(&self.job, &self.all[120..]).unwrap();
        assert_right(&self.compute, &self.job, &self.all);
    }

    fn shut_down_disk(&self) {
        const EXT4_IOC_SHUTDOWN: &str = "import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587D, (2).to_bytes(4, 'little'))";
        finish(Command::new("python3").args(["-c", EXT4_IOC_SHUTDOWN]).arg(&self.disk.0)).succeeded();
    }
}

#[test]
fn pages_on_a_dead_disk_that_nobody_reads_stop_counting_as_copies() {
    let spilled = Spilled::on(3);
    spilled.shut_down_disk();
    spilled.assert_outlives_another_node_once_status_says_so();
}

#[test]
fn pages_on_a_disk_that_gives_back_zeros_stop_counting_as_copies() {
    let spilled = Spilled::on(3);
    let file = OpenOptions::new().write(true).open(spilled.spill_file()).unwrap();
    file.write_all_at(&vec![0; file.metadata().unwrap().len() as usize], 0).unwrap();
    file.sync_all().unwrap();
    drop(file);
    spilled.assert_outlives_another_node_once_status_says_so();
}

#[test]
fn a_dead_disk_costs_a_job_no_more_than_the_loss_of_its_node_even_with_one_other_left() {
    let mut spilled = Spilled::on(2);
    spilled.shut_down_disk();
    spilled.write_more();
}

#[test]
fn a_full_disk_costs_a_job_no_more_than_the_loss_of_its_node_and_serves_again_once_it_has_room() {
    let mut spilled = Spilled::on(2);
    spilled.disk.fill();
    spilled.write_more();
    wait_until("status says why", || {
        spilled.rack.json("status")["problems"].to_string().contains("memory-0: its disk is")
    });
    std::fs::remove_file(spilled.disk.0.join("a")).unwrap();
    spilled.rack.wait_for_state("memory-0", "up");
    spilled.rack.wait_until_replicated();
    lose(&spilled.rack, "memory-1");
    assert_right(&spilled.compute, &spilled.job, &spilled.all);
}

#[test]
fn a_disk_that_hangs_is_named_and_keeps_no_write_waiting() {
    /// Thaws when its input ends, which it does however the test ends.
    const FREEZE: &str = r#"cd "$0"; fsfreeze -f .; echo frozen; read -r _ || fsfreeze -u ."#;
    // Its node must not wait to log that.
    let mut spilled = Spilled::with_log_there(3, true);
    let mut freeze =
        sk_testkit::start(Command::new("setsid").args(["-fw", "sh", "-ec", FREEZE]).arg(&spilled.disk.0));
    freeze.read_line();
    spilled.write_more();
    wait_until("status names it", || {
        spilled.rack.json("status")["problems"].to_string().contains("memory-0: its disk is slow")
    });
    freeze.finish().succeeded();
}
