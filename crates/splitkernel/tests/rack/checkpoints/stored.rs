//! A job leaves its node only if it can go on elsewhere as it was, and is then given up only if that is proven impossible.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use sk_testkit::{Rack, procfs, wait_for, wait_until};

use super::{AWAIT_GO, finish, start};
use crate::batch::field;

#[test]
fn a_suspended_job_outlives_a_node_that_loses_touch_while_it_restores_the_job() {
    let rack = Rack::up("--compute 1");
    let id = start(&rack, "", &format!("echo ready; {AWAIT_GO}"));
    rack.cli(&format!("suspend {id}")).succeeded();
    // A new monitor has no spare shim but the one that is stopped here.
    rack.kill("compute-0");
    rack.start("compute-0");
    let shim = wait_for("a shim is spare", || procfs::spare_shim(rack.pid("compute-0")));
    procfs::signal(shim, Signal::STOP);
    let _resume = sk_testkit::start(&mut rack.command(&format!("resume {id}")));
    wait_until("it has a node", || rack.cli("jobs").succeeded().contains("being resumed"));
    let others = ["manager", "storage"].map(|role| [0, 1, 2].map(|index| format!("{role}-{index}"))).concat();
    others.iter().for_each(|node| rack.freeze(node));
    std::thread::sleep(rack.config().isolation_limit() + Duration::from_secs(2));
    others.iter().for_each(|node| rack.resume(node));
    procfs::signal(shim, Signal::CONT);
    assert_eq!(finish(&rack, &id).0, "ready\ndone\n");
}

#[test]
fn a_job_is_suspended_in_place_if_it_holds_something_of_its_nodes() {
    let rack = Rack::up("--compute 1");
    for hold in ["exec 3< /usr/bin/tsort; flock -s 3", "exec 3< /etc/hosts"] {
        let id = start(&rack, "", &format!("{hold}; echo ready; {AWAIT_GO}"));
        rack.cli(&format!("suspend {id}")).succeeded();
        assert_eq!(rack.json(&format!("jobs {id}"))[0]["node"], "compute-0", "{hold}");
    }
}

#[test]
fn a_job_whose_stream_is_a_fifo_is_not_saved_but_one_whose_stream_is_a_device_is() {
    let (rack, system) = (Rack::up("--compute 2"), tempfile::tempdir_in("/var/lib").unwrap());
    let fifo = system.path().join("fifo");
    sk_testkit::finish(Command::new("mkfifo").arg(&fifo)).succeeded();
    let _both_ends = fs::File::options().read(true).write(true).open(&fifo).unwrap();
    let script = format!("echo ready; {AWAIT_GO}");
    for option in ["-e", "-i"] {
        let id = start(&rack, &format!("--requeue {option} {}", fifo.display()), &script);
        for order in ["checkpoint", "move"] {
            let refusal = rack.cli(&format!("{order} {id}")).refusal().to_lowercase();
            assert!(refusal.contains("fifo"), "{order}: {refusal}");
        }
        rack.cli(&format!("cancel {id}")).succeeded();
    }
    let id = start(&rack, "--requeue -e /dev/null", &script);
    ["checkpoint", "move"].iter().for_each(|order| _ = rack.cli(&format!("{order} {id}")).succeeded());
}

#[test]
fn a_suspended_job_does_not_wait_for_the_ports_of_its_own_connections() {
    let rack = Rack::up("--compute 1");
    let connect = r#"python3 -uc 'import socket, time
it = socket.socket(); it.bind(("127.0.0.1", 0)); it.listen()
ends = [socket.create_connection(it.getsockname()), it.accept(), socket.create_connection(it.getsockname()), it.accept()]
ends[2] = ends[2].dup(); print("ready"); time.sleep(1000)'"#;
    let id = start(&rack, "", &format!("{connect} & {AWAIT_GO}"));
    rack.cli(&format!("suspend {id}")).succeeded();
    let began = Instant::now();
    rack.cli(&format!("resume {id}")).succeeded();
    finish(&rack, &id);
    assert!(began.elapsed().as_secs() < 45, "it took {:?}", began.elapsed());
}

#[test]
fn a_job_never_goes_on_in_an_overwritten_program_but_may_read_one() {
    let rack = Rack::up("--compute 2");
    let install = |from: &str| _ = fs::copy(from, rack.files().join("tool")).unwrap();
    install("/bin/dash");
    let run = |wait| start(&rack, "", &format!("exec /rack/tool -c 'echo ready; {wait}; exit'"));
    let [moved, suspended] = ["sleep 1000", AWAIT_GO].map(run);
    let reader = start(&rack, "", &format!("exec 3< /rack/tool; echo ready; {AWAIT_GO}"));
    rack.cli(&format!("suspend {suspended} {reader}")).succeeded();
    rack.cli(&format!("move {moved}")).succeeded();
    install("/bin/false");

    let reason = r#""tool", whose code it runs, has been overwritten"#;
    let refused = rack.cli(&format!("move {moved}"));
    assert!(refused.refusal().contains(reason), "{refused:?}");
    rack.cli(&format!("cancel {moved}")).succeeded();
    rack.cli(&format!("wait {moved}"));
    rack.cli(&format!("resume {suspended} {reader}"));
    assert_eq!(finish(&rack, &reader).0, "ready\ndone\n");
    assert_eq!(finish(&rack, &suspended).0, "ready\ndone\n");
}

#[test]
fn a_suspended_job_outlives_an_upgrade_of_its_c_library_and_can_still_be_moved() {
    let (rack, system) = (Rack::up("--compute 2"), tempfile::tempdir_in("/var/lib").unwrap());
    let install = |name: &str, from: &str| {
        fs::copy(from, system.path().join("new")).unwrap();
        fs::rename(system.path().join("new"), system.path().join(name)).unwrap()
    };
    install("libc.so.6", "/lib/x86_64-linux-gnu/libc.so.6");
    install("sh", "/bin/dash");
    fs::write(system.path().join("data"), "old\n").unwrap();
    let script = format!("unset LD_LIBRARY_PATH; exec 3< data; echo ready; {AWAIT_GO}; cat <&3");
    let id = start(&rack, "", &format!("cd {:?}; LD_LIBRARY_PATH=. exec ./sh -c '{script}'", system.path()));
    let suspend = || {
        rack.cli(&format!("suspend {id}")).succeeded();
        assert!(rack.json(&format!("jobs {id}"))[0]["node"].is_null());
    };
    suspend();
    install("libc.so.6", "/bin/false");
    install("data", "/bin/false");
    fs::remove_file(system.path().join("sh")).unwrap();
    rack.cli(&format!("resume {id}")).succeeded();
    wait_until("it runs again", || field(&rack, &id, "state") == "RUNNING");
    rack.cli(&format!("move {id}")).succeeded();
    suspend();
    rack.cli(&format!("resume {id}")).succeeded();
    assert_eq!(finish(&rack, &id).0, "ready\ndone\nold\n");
}

#[test]
fn a_node_that_declines_a_job_says_why_and_reports_no_crash() {
    let rack = Rack::up("--compute 2");
    let id = start(&rack, "-w compute-0", &format!("echo ready; {AWAIT_GO}"));
    let shim = wait_for("a shim is spare", || procfs::spare_shim(rack.pid("compute-1")));
    // It then cannot open the checkpoint.
    sk_testkit::finish(Command::new("prlimit").args(["--nofile=3", "--pid", &shim.to_string()])).succeeded();
    let refusal = rack.cli(&format!("move {id} --to compute-1")).refusal().to_owned();
    assert!(refusal.contains("Too many open files"), "{refusal}");
    finish(&rack, &id);
}

mod known_issues {
    use std::os::unix::fs::PermissionsExt;

    use sk_testkit::must_fail_with;

    use super::*;

    #[test]
    fn a_suspended_job_resumes_though_its_program_may_no_longer_be_executed() {
        let rack = Rack::up("--compute 1");
        fs::copy("/bin/dash", rack.files().join("tool")).unwrap();
        let id = start(&rack, "", &format!("exec /rack/tool -c 'echo ready; {AWAIT_GO}'"));
        rack.cli(&format!("suspend {id}")).succeeded();
        fs::set_permissions(rack.files().join("tool"), PermissionsExt::from_mode(0o644)).unwrap();
        rack.cli(&format!("resume {id}"));
        let listing = wait_for("a node has tried", || {
            Some(rack.cli(&format!("jobs {id}")).succeeded())
                .filter(|it| it.contains("RUNNING") || it.contains("cannot execute"))
        });
        must_fail_with("cannot execute its program", || assert!(listing.contains("RUNNING"), "{listing}"));
    }

    #[test]
    fn a_suspended_job_outlives_an_upgrade_of_a_system_file_of_over_512_mib() {
        let (rack, system) = (Rack::up("--compute 1"), tempfile::tempdir_in("/var/lib").unwrap());
        let (large, new) = (system.path().join("large"), system.path().join("new"));
        fs::File::create(&large).unwrap().set_len(513 << 20).unwrap();
        let id = start(&rack, "", &format!("exec 3< {large:?}; echo ready; {AWAIT_GO}"));
        rack.cli(&format!("suspend {id}")).succeeded();
        fs::write(&new, "upgraded").unwrap();
        fs::rename(new, large).unwrap();
        rack.cli(&format!("resume {id}"));
        let listing = wait_for("a node has tried", || {
            Some(rack.cli(&format!("jobs {id}")).succeeded())
                .filter(|it| it.contains("RUNNING") || it.contains("/large"))
        });
        must_fail_with("/large", || assert!(listing.contains("RUNNING"), "{listing}"));
    }

    #[test]
    fn proc_shows_the_new_name_of_an_open_file_that_another_machine_has_renamed() {
        let rack = Rack::up("--compute 1");
        fs::write(rack.files().join("old"), "").unwrap();
        let id =
            start(&rack, "", &format!("exec 3< /rack/old; echo ready; {AWAIT_GO}; readlink /proc/$$/fd/3"));
        rack.cli(&format!("suspend {id}")).succeeded();
        fs::rename(rack.files().join("old"), rack.files().join("new")).unwrap();
        rack.cli(&format!("resume {id}")).succeeded();
        let output = finish(&rack, &id).0;
        must_fail_with("/rack/old (deleted)", || assert!(output.ends_with("/rack/new\n"), "{output}"));
    }

    #[test]
    fn an_urgent_job_that_polls_without_pause_gets_the_lock_file_of_the_job_that_made_way() {
        let rack = Rack::up("--compute 1");
        start(&rack, "--exclusive", &format!("mkdir /rack/lock; echo ready; {AWAIT_GO}; rmdir /rack/lock"));
        let urgent =
            start(&rack, "--exclusive --qos urgent", "echo ready; while [ -e /rack/lock ]; do :; done");
        fs::write(rack.files().join("go"), "").unwrap();
        // An idle job would have lent its CPUs after 20 s.
        std::thread::sleep(Duration::from_secs(25));
        must_fail_with("RUNNING", || assert_eq!(field(&rack, &urgent, "state"), "COMPLETED"));
    }
}
