//! What programs take to be unique on a host, or across hosts, is so in jobs.

use std::collections::BTreeSet;
use std::process::Command;

use sk_testkit::{Rack, procfs};

use crate::pager_limits::{install, succeeds};

/// Prints the ids of all the threads that it has made: many at once from many threads, and then many in a row.
const MAKE_THREADS: &str = r#"
import sys, threading
threading.stack_size(1 << 16)
ids, done = [], threading.Event()
def start(work):
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    ids.append(thread.native_id)
    return thread
print(flush=True), input()
for starter in [start(lambda: [start(done.wait) for _ in range(30)]) for _ in range(40)]:
    starter.join()
for _ in range(8000):
    start(int).join()
print(*ids, flush=True), input()
"#;

fn assert_all_differ(ids: &str, count: usize) {
    assert_eq!(ids.split_whitespace().count(), count);
    assert_eq!(ids.split_whitespace().collect::<BTreeSet<_>>().len(), count, "a pid was given twice");
}

#[test]
fn jobs_and_their_steps_have_pids_of_their_own() {
    let rack = Rack::up("--compute 2");
    let script = "PATH=/run/splitkernel-bin:$PATH
        echo $$ $PPID; sh -c 'echo $$'; srun sh -c 'echo $$ $PPID'; splitkernel run -- sh -c 'echo $$'";
    let ids = ["compute-0", "compute-0", "compute-1"].map(|node| rack.shell(&format!("-w {node}"), script));
    assert_all_differ(&ids.concat(), 18);
}

#[test]
fn jobs_that_outgrow_their_first_pids_do_not_get_each_others() {
    let rack = Rack::up("--compute 1");
    let mut jobs = [(); 2].map(|()| rack.spawn("", &["/usr/bin/python3", "-c", MAKE_THREADS]));
    jobs.iter_mut().for_each(|job| _ = job.read_line());
    jobs.iter_mut().for_each(|job| job.write_line(""));
    let ids: Vec<_> = jobs.iter_mut().map(|job| job.read_line()).collect();
    assert_all_differ(&ids.join(" "), 2 * (40 + 40 * 30 + 8000));
}

/// The kernel draws a pid before it finds that it cannot store the pidfd.
#[test]
fn clones_that_fail_do_not_carry_a_job_into_anothers_pids() {
    const MAIN: &str = r#"
        enum { CLONE = 56, SHARING_MEMORY = 0x100, WITH_PIDFD = 0x1000 };
        for (int round = 0; round < 8; round++) {
            for (int count = 0; count < 300; count++) syscall(CLONE, WITH_PIDFD | round % 2 * SHARING_MEMORY, 0L, 1L);
            if (fork() == 0) dprintf(1, "%d ", getpid()), _exit(0);
            wait(0);
        }"#;
    let rack = Rack::up("--compute 1");
    let script = format!("echo; read _; {}", install(&rack, MAIN));
    let mut forker = rack.spawn("", &["sh", "-c", &script]);
    forker.read_line();
    let mut neighbour = rack.spawn("", &["sh", "-c", "echo $$; read _"]);
    let first: u32 = neighbour.read_line().parse().unwrap();
    forker.write_line("");
    let pids = forker.finish().succeeded();
    assert!(
        pids.split_whitespace().all(|pid| !(first..first + 200).contains(&pid.parse().unwrap())),
        "{first}: {pids}"
    );
}

#[test]
fn a_job_can_have_more_threads_than_its_node_has_free_pids_in_a_row() {
    const SCATTER: &str = "
import fcntl, sys
table = open(sys.argv[1], 'r+')
for pid in range(1 << 21, 1 << 22, 1000): fcntl.lockf(table, fcntl.LOCK_EX, 1, pid)
print(flush=True), input()";
    const MAIN: &str = "for (long count = 0, id; count < 1100; count++) if (pthread_create(&id, NULL, pause, NULL)) return 1;";
    let rack = Rack::up("--compute 1");
    // It holds pids in the node's table as other jobs' long-lived processes would.
    let table = format!("/proc/{}/root/tmp/pids", procfs::zygote(rack.pid("compute-0")).unwrap());
    let mut others = sk_testkit::start(Command::new("/usr/bin/python3").args(["-c", SCATTER, &table]));
    others.read_line();
    succeeds(&rack, "", MAIN);
}

#[test]
fn the_owner_of_a_lock_file_is_alive_to_other_jobs_on_its_node_until_its_job_ends() {
    let rack = Rack::up("--compute 1");
    let mut owner = rack.spawn("", &["sh", "-c", "echo $$; read _"]);
    let probe = |pid: &str| format!("kill -0 {pid} 2> /dev/null && echo alive || echo dead");
    let theirs = probe(&owner.read_line());
    let own = format!("{}; true & wait; {}", probe("$$"), probe("$!"));
    assert_eq!(rack.shell("", &format!("{theirs}; {own}")), "alive\nalive\ndead\n");
    owner.write_line("");
    owner.finish().succeeded();
    sk_testkit::wait_until("its pid is free", || rack.shell("", &theirs) == "dead\n");
}

#[test]
fn a_job_ends_with_its_own_status_whatever_it_does_to_its_parent() {
    let rack = Rack::up("");
    for signal in ["TERM", "STOP", "KILL"] {
        let job = rack.run("", &["sh", "-c", &format!("kill -{signal} $PPID; sleep 0.1; exit 7")]);
        assert_eq!(job.status.code(), Some(7));
    }
}

#[test]
fn a_jobs_host_is_its_node_and_the_names_of_nodes_resolve() {
    let rack = Rack::up("--compute 2");
    let script = "PATH=/run/splitkernel-bin:$PATH
        echo $(uname -n) $(cat /etc/hostname) $SLURMD_NODENAME $(srun -w $(hostname) hostname)
        for name in compute-0 compute-1 localhost; do getent ahostsv4 $name | head -c 9; echo; done";
    let boot_ids = ["compute-0", "compute-1"].map(|node| {
        let (options, address) = (format!("-w {node}"), "127.0.0.1\n");
        assert_eq!(
            rack.shell(&options, script),
            format!("{node} {node} {node} {node}\n{}", address.repeat(3))
        );
        let boot_id = || rack.shell(&options, "cat /proc/sys/kernel/random/boot_id");
        assert_eq!(boot_id(), boot_id());
        boot_id()
    });
    assert_ne!(boot_ids[0], boot_ids[1]);
}

mod limits {
    use super::*;

    #[test]
    fn ps_finds_the_owner_of_a_lock_file_in_another_job() {
        let rack = Rack::up("--compute 1");
        let mut owner = rack.spawn("", &["sh", "-c", "echo $$; read _"]);
        let seen = rack.shell("", &format!("ps -p $$; ps -p {} || echo dead", owner.read_line()));
        sk_testkit::must_fail_with("dead", || assert!(!seen.contains("dead"), "{seen}"));
    }
}
