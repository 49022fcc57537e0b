//! Long sequential reads, for which the compute monitor opens the file itself and fetches ahead.

use std::fs;

use rustix::process::Signal;
use sk_testkit::{Rack, procfs, wait_until};

use super::Puppet;
use super::killed_clients::kill_with_its_watchdogs;

fn monitor_has_open(monitor: u32, name: &str) -> bool {
    let threads = fs::read_dir(format!("/proc/{monitor}/task")).unwrap().flatten();
    let descriptors = threads.flat_map(|thread| fs::read_dir(thread.path().join("fd"))).flatten().flatten();
    descriptors.filter_map(|entry| fs::read_link(entry.path()).ok()).any(|path| path.ends_with(name))
}

/// Has `reader` read `/rack/large` cold, again and again, until the monitor is seen to help.
fn stream_until_helped(rack: &Rack, reader: &mut Puppet) {
    let monitor = rack.pid("compute-0");
    reader.run("f = open('large', O_RDONLY)");
    wait_until("the monitor runs ahead", || {
        reader.run("posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED); lseek(f, 0, 0)");
        (0..40).any(|_| {
            reader.run("read(f, 1 << 20)");
            monitor_has_open(monitor, "large")
        })
    });
}

#[test]
fn what_was_fetched_ahead_hides_no_change_and_keeps_no_file_alive() {
    let rack = Rack::up("--compute 2");
    let (mut reader, mut writer) = (Puppet::on(&rack, "compute-0"), Puppet::on(&rack, "compute-1"));
    let contents = |seed| format!("__import__('random').Random({seed}).randbytes(64 << 20)");
    writer.run(&format!("Path('large').write_bytes({})", contents(1)));
    stream_until_helped(&rack, &mut reader);

    writer.run(&format!("f = open('large', O_WRONLY); write(f, {}); close(f)", contents(2)));
    assert_eq!(reader.ask(&format!("Path('large').read_bytes() == {}", contents(2))), "True");

    reader.run("close(f); unlink('large')");
    wait_until("its space is free", || rack.used_bytes("storage") < 16 << 20);
}

fn kill_a_monitor_that_runs_ahead(kill: impl FnOnce(u32)) {
    let rack = Rack::up("");
    fs::write(rack.files().join("large"), vec![1; 64 << 20]).unwrap();
    let monitor = rack.pid("compute-0");
    let storage = ["storage-0", "storage-1", "storage-2"].map(|node| rack.pid(node));
    let mut reader = Puppet::on(&rack, "compute-0");
    stream_until_helped(&rack, &mut reader);

    storage.iter().for_each(|&node| procfs::signal(node, Signal::STOP));
    reader.begin("read(f, 16 << 20)");
    kill(monitor);
    wait_until("all its threads are gone", || !procfs::is_alive(monitor));
    storage.iter().for_each(|&node| procfs::signal(node, Signal::CONT));
}

#[test]
fn a_killed_monitor_dies_completely_even_while_it_runs_ahead_in_its_own_mount() {
    kill_a_monitor_that_runs_ahead(|monitor| procfs::signal(monitor, Signal::KILL));
}

#[test]
fn a_monitor_that_runs_ahead_dies_completely_though_its_watchdogs_are_killed_with_it() {
    kill_a_monitor_that_runs_ahead(kill_with_its_watchdogs);
}
