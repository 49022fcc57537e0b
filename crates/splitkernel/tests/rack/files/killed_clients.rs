//! A client's own threads wait in the kernel for its answers. If it is killed just then, they must not keep it alive.

use std::fs;
use std::path::Path;

use sk_testkit::procfs::{self, Signal};
use sk_testkit::{Rack, wait_until};

use super::Puppet;

const STORAGE: [&str; 3] = ["storage-0", "storage-1", "storage-2"];

/// A rack whose storage nodes are frozen, and whose client waits for its own mount.
struct Waiting {
    rack: Rack,
    client: u32,
    user: Puppet,
}

impl Waiting {
    /// `action` has a locked file as `f`, which another thread is reading. The client is to wait in the kernel's `function`.
    fn new(node: &str, preparation: &str, action: &str, function: &str) -> Self {
        let rack = Rack::up("");
        fs::write(rack.files().join("file"), vec![1; 1 << 20]).unwrap();
        let (mut user, path) = match node {
            "mount" => (Puppet::on_login_machine(), rack.files().join("file")),
            _ => (Puppet::on(&rack, node), Path::new("file").into()),
        };
        user.run(&format!("path = {path:?}; f = open(path, O_RDWR); flock(f, LOCK_EX); {preparation}"));
        let client = rack.pid(node);
        STORAGE.iter().for_each(|node| rack.freeze(node));
        user.run("from threading import Thread; got = []");
        user.run("reader = Thread(target=lambda: got.append(read(f, 1 << 20)), daemon=True); reader.start()");
        wait_until("its page is locked", || {
            user.ask("Path(f'/proc/self/task/{reader.native_id}/wchan').read_text()").contains("folio_wait")
        });
        user.begin(action);
        wait_until("the client waits for itself", || waits_in(client, function));
        Self { rack, client, user }
    }

    /// An unlock drops the file's pages, which waits for their read. A login machine does that only if a write lease keeps
    /// it from opening the file, and the lease's taker is gone.
    fn to_drop_pages(node: &str) -> Self {
        let take_lease = "assert waitpid(fork() or _exit(fcntl(f, F_SETLEASE, F_WRLCK)), 0)[1] == 0";
        Self::new(node, if node == "mount" { take_lease } else { "pass" }, "flock(f, LOCK_UN)", "folio_wait")
    }

    /// To learn whether a closed descriptor was the last, the client opens its own mount before it serves a rival.
    fn for_an_answer() -> Self {
        Self::new(
            "mount",
            "close(dup(f)); rival = open(path, O_RDONLY)",
            "flock(rival, LOCK_EX | LOCK_NB)",
            "request_wait_answer",
        )
    }

    fn see_it_die(&self) {
        wait_until("the client is gone", || !procfs::is_alive(self.client));
    }

    fn see_it_die_and_its_callers_fail(mut self) {
        self.see_it_die();
        assert!(self.user.outcome().starts_with('E'));
        assert_eq!(self.user.ask("reader.join(); got"), "[]");
    }

    fn start_it_again(&self) {
        STORAGE.iter().for_each(|node| self.rack.resume(node));
        self.rack.cli("up").succeeded();
    }
}

pub(super) fn kill_with_its_watchdogs(client: u32) {
    let descriptors = fs::read_dir(format!("/proc/{client}/fdinfo")).unwrap().flatten();
    let described: String = descriptors.flat_map(|entry| fs::read_to_string(entry.path())).collect();
    let connections: Vec<_> =
        described.lines().filter_map(|line| line.strip_prefix("fuse_connection:\t")).collect();
    let is_watchdog = |pid: &u32| {
        let output = fs::read_link(format!("/proc/{pid}/fd/1")).unwrap_or_default();
        connections.iter().any(|connection| output.ends_with(format!("{connection}/abort")))
    };
    wait_until("it has a watchdog", || procfs::pids().any(|pid| is_watchdog(&pid)));
    let watchdogs: Vec<_> = procfs::pids().filter(is_watchdog).collect();
    watchdogs.into_iter().chain([client]).for_each(|pid| procfs::signal(pid, Signal::KILL));
}

fn waits_in(pid: u32, function: &str) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    threads
        .any(|thread| fs::read_to_string(thread.path().join("wchan")).is_ok_and(|it| it.contains(function)))
}

#[test]
fn a_killed_client_dies_completely_even_while_it_waits_for_its_own_mount() {
    for wait in [Waiting::for_an_answer, || Waiting::to_drop_pages("mount")] {
        let waiting = wait();
        procfs::signal(waiting.client, Signal::KILL);
        waiting.see_it_die_and_its_callers_fail();
    }
}

#[test]
fn a_client_that_crashes_dies_completely_even_while_it_waits_for_its_own_mount() {
    for wait in [Waiting::for_an_answer, || Waiting::to_drop_pages("mount")] {
        let waiting = wait();
        procfs::signal(waiting.client, Signal::ABORT);
        waiting.see_it_die_and_its_callers_fail();
    }
}

#[test]
fn a_client_that_calls_its_own_mount_dies_completely_though_its_watchdog_is_killed_with_it() {
    let waiting = Waiting::for_an_answer();
    kill_with_its_watchdogs(waiting.client);
    waiting.see_it_die_and_its_callers_fail();
}

#[test]
fn a_client_that_was_killed_with_its_watchdog_while_it_dropped_pages_can_be_started_again() {
    for node in ["mount", "compute-0"] {
        let waiting = Waiting::to_drop_pages(node);
        kill_with_its_watchdogs(waiting.client);
        waiting.start_it_again();
        waiting.see_it_die();
        assert_eq!(fs::read(waiting.rack.files().join("file")).unwrap(), vec![1; 1 << 20]);
        wait_until("jobs run", || waiting.rack.cli("run -- true").status.success());
    }
}

/// The kernel then unmounts its files, as in a container that is killed.
#[test]
fn a_mount_that_is_killed_with_all_else_in_its_namespace_dies_completely() {
    let rack = Rack::up("--compute 0");
    let (mount, _) = super::mount_apart(&rack, &mut super::command_apart(&rack, &[], "true"));
    kill_with_its_watchdogs(mount.pid());
    wait_until("the client is gone", || !procfs::is_alive(mount.pid()));
}

mod known_issues {
    use super::*;

    /// It does not show from Linux 7.3 on, where a signal ends that wait.
    #[test]
    fn a_client_that_drops_pages_dies_completely_though_its_watchdog_is_killed_with_it() {
        let waiting = Waiting::to_drop_pages("mount");
        kill_with_its_watchdogs(waiting.client);
        let release = rustix::system::uname().release().to_string_lossy().into_owned();
        if release.split(['.', '-']).map_while(|number| number.parse::<u32>().ok()).ge([7, 3]) {
            waiting.see_it_die();
            return waiting.start_it_again();
        }
        std::thread::sleep(std::time::Duration::from_secs(2));
        let is_stuck = procfs::is_alive(waiting.client);
        waiting.start_it_again();
        sk_testkit::must_fail_with("the client was stuck", || assert!(!is_stuck, "the client was stuck"));
    }
}
