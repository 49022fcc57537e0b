//! Memory nodes whose disks are slow, or stop for a while.

use std::process::Command;
use std::sync::Arc;

use sk_memory_client::JobPages;
use sk_testkit::stand_in::{Pages, StandIn};
use sk_testkit::{Rack, Running, wait_until};

use crate::memory_room::{PLENTY, assert_right, lose, mebibyte, stand_in, write};

/// A job has filled the rack's DRAM, and its first nodes have spilled to disks whose speed we set.
struct Spilled {
    job: JobPages,
    all: Vec<Arc<Pages>>,
    compute: StandIn,
    disks: Vec<SlowDisk>,
    rack: Rack,
}

struct SlowDisk(Option<Running>);

impl SlowDisk {
    fn set_speed(&mut self, bytes_per_second: f64, seconds_a_call: f64) {
        self.0.as_mut().unwrap().write_line(&format!("{bytes_per_second} {seconds_a_call}"));
    }
}

impl Drop for SlowDisk {
    fn drop(&mut self) {
        self.0.take().map(Running::finish);
    }
}

impl Spilled {
    fn on(memory_nodes: usize, slow_disks: usize, grace_seconds: u64) -> Self {
        let rack = Rack::up(&format!("--memory {memory_nodes} --node-memory 64M --node-spill 192M"));
        rack.reconfigure(|config| config.grace_seconds = grace_seconds);
        let compute = stand_in(&rack);
        let mount = |index| {
            let name = format!("memory-{index}");
            lose(&rack, &name);
            let mut python = Command::new("python3");
            let mut disk =
                sk_testkit::start(python.args(["-c", include_str!("slow_disk.py")]).arg(rack.disk(&name)));
            disk.read_line();
            rack.start(&name);
            wait_until("it has its groups", || {
                let map = &compute.membership.view().placement;
                rack.node(&name).state == "up"
                    && map.fully_replicated()
                    && map.is_settled()
                    && map.uses(name.parse().unwrap())
            });
            SlowDisk(Some(disk))
        };
        let disks = (0..slow_disks).map(mount).collect();
        let job = compute.open_job(1, PLENTY);
        let all: Vec<_> = (0..120).map(|index| mebibyte(index, 1, false)).collect();
        write(&job, &all).unwrap();
        Self { job, all, compute, disks, rack }
    }

    fn has_failed_disk(&self, node: &str) -> bool {
        self.compute.membership.view().placement.has_failed_disk(node.parse().unwrap())
    }
}

#[test]
fn a_disk_of_a_megabyte_a_second_is_taken_out_of_service_though_it_starves_no_write() {
    let mut spilled = Spilled::on(3, 1, 30);
    spilled.disks[0].set_speed(1e6, 0.0);
    let mut turns = (2..).flat_map(|generation| (0..120).map(move |index| (index, generation)));
    wait_until("the disk is given up", || {
        let (index, generation) = turns.next().unwrap();
        spilled.all[index] = mebibyte(index as u64, generation, false);
        write(&spilled.job, &spilled.all[index..=index]).unwrap();
        spilled.has_failed_disk("memory-0")
    });
    assert_right(&spilled.compute, &spilled.job, &spilled.all);
}

#[test]
fn disks_that_all_stop_for_some_seconds_take_writes_as_soon_as_they_answer_again() {
    let mut spilled = Spilled::on(2, 2, 25);
    spilled.disks.iter_mut().for_each(|disk| disk.set_speed(f64::INFINITY, 1000.0));
    spilled.all.extend((120..160).map(|index| mebibyte(index, 1, false)));
    std::thread::scope(|scope| {
        let (job, more) = (&spilled.job, &spilled.all[120..]);
        let writing = scope.spawn(move || write(job, more));
        let membership = &spilled.compute.membership;
        wait_until("both disks count as failed", || {
            ["memory-0", "memory-1"]
                .iter()
                .all(|node| membership.view().placement.has_failed_disk(node.parse().unwrap()))
        });
        spilled.disks.iter_mut().for_each(|disk| disk.set_speed(f64::INFINITY, 0.0));
        writing.join().unwrap().unwrap();
    });
    assert_right(&spilled.compute, &spilled.job, &spilled.all);
    spilled.rack.wait_until_replicated();
}

#[test]
fn a_large_read_ends_though_no_disk_can_give_all_its_pages_in_a_second() {
    let mut spilled = Spilled::on(2, 2, 90);
    spilled.all.extend((120..180).map(|index| mebibyte(index, 1, false)));
    write(&spilled.job, &spilled.all[120..]).unwrap();
    // From everywhere, so that a node cannot bring them back to DRAM, which holds under half of their regions.
    let numbers = spilled.all.iter().flat_map(|pages| pages.versions.iter().map(|page| page.number.0));
    let wide = Pages::new(numbers.step_by(90), 1);
    spilled.disks.iter_mut().for_each(|disk| disk.set_speed(f64::INFINITY, 0.015));
    assert_right(&spilled.compute, &spilled.job, &[wide]);
}
