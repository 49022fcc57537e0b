//! What programs may expect of `/rack` and `/tmp`. docs/files.md states it in words.

mod appends;
mod bursts;
mod busy_folders;
mod cache;
mod closed_folders;
mod coherence;
mod databases;
mod delegations;
mod direct_reads;
mod durability;
mod faults;
mod folder_holder;
mod folder_locks;
pub mod full_rack;
mod kernel_cache;
mod killed_clients;
mod known_issues;
mod leases;
mod locks;
mod login_copies;
mod login_mounts;
mod lost_stores;
mod mapped_turns;
mod mappings;
mod model;
mod moved_folders;
mod permissions;
mod quotas;
mod racing_names;
mod racing_resizes;
mod remount;
mod removed;
mod reservations;
mod scratch;
mod sharing;
mod slow_mounts;
mod small_files;
mod snapshots;
mod streams;
mod suites;
mod times;
mod tools;
mod truncations;
mod watching;
mod xattrs;

use std::path::PathBuf;
use std::process::Command;

use sk_testkit::procfs::{Signal, signal, stop};
use sk_testkit::{Rack, Running};

const PUPPET: [&str; 4] = ["python3", "-u", "-c", include_str!("puppet.py")];

/// A figure of the names group's leader's.
pub fn names_detail(rack: &Rack, name: &str) -> u64 {
    let nodes = rack.json("nodes");
    nodes.as_array().unwrap().iter().filter_map(|node| node["details"][name].as_u64()).sum()
}

/// Waits for a figure that is newer than the call: one that counts a question of our own.
pub fn names_requests(rack: &Rack) -> u64 {
    let mut figures = vec![names_detail(rack, "names_requests")];
    sk_testkit::wait_until("the leader has reported twice", || {
        _ = std::fs::metadata(rack.files().join("absent"));
        figures.push(names_detail(rack, "names_requests"));
        figures.dedup();
        std::thread::sleep(std::time::Duration::from_millis(100));
        figures.len() > 2
    });
    figures[2]
}

/// Another login machine's.
struct SecondMount {
    folder: PathBuf,
    process: Running,
}

impl SecondMount {
    fn of(rack: &Rack) -> Self {
        let folder = rack.dir().join("other");
        let process = sk_testkit::start(rack.command("mount").arg(&folder));
        std::fs::write(rack.files().join("mounted"), "").unwrap();
        sk_testkit::wait_until("it is mounted", || folder.join("mounted").exists());
        Self { folder, process }
    }

    fn signal(&self, kind: Signal) {
        if kind == Signal::STOP { stop(self.process.pid()) } else { signal(self.process.pid(), kind) }
    }
}

impl Drop for SecondMount {
    fn drop(&mut self) {
        [Signal::CONT, Signal::TERM].into_iter().for_each(|kind| self.signal(kind));
    }
}

/// The command that mounts the files after `setup`, in a mount namespace of their own, and with these further options of `unshare`.
fn command_apart(rack: &Rack, options: &[&str], setup: &str) -> Command {
    let script = format!(r#"{setup}; mkdir -p "$2"; exec "$0" --rack "$1" mount "$2" $3"#);
    let mut command = Command::new("unshare");
    command.args(options).args(["--mount", "sh", "-ec", &script]).arg(sk_testkit::binary());
    command.arg(rack.dir()).arg(rack.dir().join("other"));
    command
}

/// Runs such a command, and gives the path by which we reach its files.
fn mount_apart(rack: &Rack, command: &mut Command) -> (Running, PathBuf) {
    let mount = sk_testkit::start(command);
    let folder = PathBuf::from(format!("/proc/{}/root{}/other", mount.pid(), rack.dir().display()));
    std::fs::write(rack.files().join("mounted"), "").unwrap();
    sk_testkit::wait_until("it is mounted", || folder.join("mounted").exists());
    (mount, folder)
}

/// A Python job that does as it is told, so that a test can interleave the steps of two nodes.
struct Puppet(Running);

impl Puppet {
    #[track_caller]
    fn on(rack: &Rack, node: &str) -> Self {
        let mut puppet = Self(rack.spawn(&format!("-w {node} -D /rack"), &PUPPET));
        puppet.run("pass");
        puppet
    }

    /// Outside any job, so it reaches the rack's files through this host's mount.
    fn on_login_machine() -> Self {
        Self(sk_testkit::start(Command::new(PUPPET[0]).args(&PUPPET[1..])))
    }

    /// A rack with two compute nodes, and a puppet on each.
    #[track_caller]
    fn pair() -> (Rack, Self, Self) {
        let rack = Rack::up("--compute 2");
        let (first, second) = (Self::on(&rack, "compute-0"), Self::on(&rack, "compute-1"));
        (rack, first, second)
    }

    fn begin(&mut self, line: &str) {
        self.0.write_line(line);
    }

    /// The value of the line's last expression, or the name of the error that it raised.
    #[track_caller]
    fn outcome(&mut self) -> String {
        self.0.read_line()
    }

    #[track_caller]
    fn ask(&mut self, line: &str) -> String {
        self.begin(line);
        self.outcome()
    }

    #[track_caller]
    fn run(&mut self, line: &str) {
        assert_eq!(self.ask(&format!("{line}; None")), "None", "{line}");
    }
}
