//! The manager's replicas crash, freeze, and come back with old or empty disks.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use sk_testkit::{Rack, Running, wait_until};

use crate::archive::assert_accounts_admit_a_gap;
use crate::storage_histories::back_up_frozen;

const STORAGE: [&str; 3] = ["storage-0", "storage-1", "storage-2"];
pub const MANAGERS: [&str; 3] = ["manager-0", "manager-1", "manager-2"];

/// Answers each line through a new process and a file, so that it needs the other monitors for every answer.
fn start_echo(rack: &Rack) -> Running {
    let script = "while read -r line; do echo $line > /tmp/line; sync /tmp/line; cat /tmp/line; done";
    let mut job = rack.spawn("--mem 64M", &["sh", "-ec", script]);
    assert_answers(&mut job);
    job
}

#[track_caller]
fn assert_answers(job: &mut Running) {
    job.write_line("hello");
    assert_eq!(job.read_line(), "hello");
}

fn job_count(rack: &Rack) -> u64 {
    rack.json("jobs").as_array().unwrap().len() as u64
}

#[test]
fn no_job_is_lost_or_started_twice_while_leaders_crash_and_freeze() {
    let rack = Rack::up("--compute 2");
    let mut bystander = start_echo(&rack);
    let (submitted, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    // A second start would fail, because the folder would exist.
    let client = |verb: &str| {
        while !is_over.load(Ordering::Relaxed) {
            let number = submitted.fetch_add(1, Ordering::Relaxed);
            rack.cli(&format!("{verb} --mem 64M -- mkdir /rack/{number}")).succeeded();
        }
    };
    let let_jobs_through = || {
        let goal = submitted.load(Ordering::Relaxed) + 12;
        wait_until("more jobs have run", || submitted.load(Ordering::Relaxed) > goal);
    };
    thread::scope(|scope| {
        for verb in ["run", "run", "submit --wait", "submit --wait"] {
            scope.spawn(move || client(verb));
        }
        let faults = scope.spawn(|| {
            for freezes in [false, true, false] {
                let_jobs_through();
                let leader = rack.leader();
                if freezes {
                    rack.freeze(&leader)
                } else {
                    rack.kill(&leader)
                }
                let_jobs_through();
                if freezes {
                    rack.resume(&leader)
                } else {
                    rack.start(&leader)
                }
                rack.wait_until_replicated();
            }
        });
        let outcome = faults.join();
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });

    assert_answers(&mut bystander);
    assert_eq!(bystander.finish().stderr, "");
    let submitted = submitted.into_inner();
    assert_eq!(job_count(&rack), submitted + 1);
    let made: BTreeSet<u64> = rack.shell("", "ls /rack").lines().map(|name| name.parse().unwrap()).collect();
    assert_eq!(made, (0..submitted).collect());
}

#[test]
fn without_a_quorum_running_jobs_go_on_and_new_ones_wait_with_a_reason() {
    let rack = Rack::up("--compute 2");
    let (mut ends_meanwhile, mut outlives) = (start_echo(&rack), start_echo(&rack));
    let leader = rack.leader();
    let follower = MANAGERS.into_iter().find(|name| *name != leader).unwrap();
    rack.kill(follower);
    rack.freeze(&leader);

    let mut waiting = sk_testkit::start(
        std::process::Command::new("sh")
            .args(["-c", r#""$0" run -- echo admitted 2>&1"#])
            .arg(sk_testkit::binary())
            .env("SPLITKERNEL_RACK", rack.dir()),
    );
    let reason = waiting.read_line();
    assert!(reason.contains("no leader"), "{reason}");
    let status = rack.json("status");
    assert!(status["leader"].is_null() && status["fully_replicated"] == false, "{status}");
    assert_answers(&mut ends_meanwhile);
    ends_meanwhile.finish().succeeded();

    rack.resume(&leader);
    assert!(waiting.finish().succeeded().ends_with("admitted\n"));
    assert_answers(&mut outlives);
    outlives.finish().succeeded();
    wait_until("every job is known to have completed", || {
        rack.json("jobs").as_array().unwrap().iter().all(|job| job["state"] == "COMPLETED")
    });
}

#[test]
fn running_jobs_and_the_queue_outlive_a_restart_of_all_replicas_with_an_old_or_empty_disk() {
    let rack = Rack::up("");
    let mut running = start_echo(&rack);
    for wipes in [true, false] {
        let victim = rack.leader();
        rack.freeze(&victim);
        rack.back_up(&victim);
        rack.resume(&victim);
        rack.cli("submit -d afterok:1 -- true").succeeded();
        let jobs = job_count(&rack);

        MANAGERS.iter().for_each(|name| rack.kill(name));
        if wipes {
            rack.wipe(&victim)
        } else {
            rack.restore(&victim)
        }
        MANAGERS.iter().for_each(|name| rack.start(name));
        assert_eq!(job_count(&rack), jobs);
        rack.wait_until_replicated();
        assert_answers(&mut running);
    }
    running.finish().succeeded();
    rack.cli("wait 1 2 3").succeeded();
}

#[test]
fn restarted_replicas_wait_for_a_missing_one_until_the_operator_says_otherwise() {
    let rack = Rack::up("");
    rack.shell("", "true");
    MANAGERS.iter().for_each(|name| rack.kill(name));
    rack.start("manager-0");
    rack.start("manager-1");
    let advice = "`splitkernel recover --without manager-2`";
    wait_until("the rack names the override", || rack.cli("status").stdout.contains(advice));
    assert!(rack.json("status")["leader"].is_null());

    rack.cli("recover --without manager-2").succeeded();
    rack.shell("", "true");
    assert_eq!(job_count(&rack), 2);
    assert_eq!(rack.json("status")["fully_replicated"], false);
}

#[test]
fn without_any_manager_run_waits_and_time_limits_still_hold() {
    let rack = Rack::up("");
    let mut limited = rack.spawn("--time 0:10", &["sh", "-c", "echo started; exec sleep 600"]);
    assert_eq!(limited.read_line(), "started");
    MANAGERS.iter().for_each(|name| rack.kill(name));
    let mut waiting = rack.spawn("", &["echo", "admitted"]);

    assert!(limited.finish().stderr.contains("time limit"));
    assert!(waiting.is_running());
    MANAGERS.iter().for_each(|name| rack.start(name));
    let admitted = waiting.finish();
    assert!(admitted.stderr.contains("waiting") && !admitted.stderr.contains("recover"), "{admitted:?}");
    assert_eq!(admitted.succeeded(), "admitted\n");
}

#[test]
fn job_ids_and_epochs_do_not_go_back_when_an_override_loses_the_end_of_the_log() {
    let rack = Rack::up("--compute 2");
    rack.kill("manager-2");
    let lost = start_echo(&rack);
    for undo in ["", "--undo"].repeat(10) {
        rack.cli(&format!("drain --no-wait {undo} compute-1")).succeeded();
    }
    let epoch = || rack.json("status")["epoch"].as_u64().unwrap();
    let before = epoch();
    go_on_from_the_disk_of_manager_2(&rack);

    let id = rack.cli("submit --parsable --wait -- echo the later job").succeeded();
    assert!(id.trim() != "1" && epoch() > before);
    assert_eq!(rack.cli(&format!("logs {id}")).succeeded(), "the later job\n");
    assert!(!lost.finish_without_closing_input().status.success());
    assert_accounts_admit_a_gap(&rack);
}

fn go_on_from_the_disk_of_manager_2(rack: &Rack) {
    rack.kill("manager-0");
    rack.kill("manager-1");
    rack.wipe("manager-1");
    rack.start("manager-1");
    rack.start("manager-2");
    wait_until("the override is taken", || rack.cli("recover --without manager-0").status.success());
    wait_until("there is a leader", || {
        rack.cli("recover --without manager-0");
        rack.cli("status --json").stdout.contains(r#""leader": "manager"#)
    });
}

/// How manager-2 comes to lack a job's start.
#[derive(Clone, Copy, PartialEq)]
enum Gap {
    /// The leader then has the job's record stored at once.
    WasAway,
    GotAnOldDisk,
}

const GAPS: [Gap; 2] = [Gap::WasAway, Gap::GotAnOldDisk];

#[test]
fn a_job_does_not_run_twice_when_an_override_loses_its_start() {
    for gap in GAPS {
        check_that_a_lost_start_is_not_repeated(&Rack::up("--compute 3"), gap, false, |_, _| {});
    }
}

#[test]
fn a_job_whose_log_was_removed_at_once_does_not_run_twice_when_an_override_loses_its_start() {
    for gap in GAPS {
        check_that_a_lost_start_is_not_repeated(&Rack::up("--compute 3"), gap, false, |rack, job| {
            assert!(rack.cli(&format!("logs --remove {job}")).succeeded().contains("removed: 1"));
        });
    }
}

#[test]
fn a_job_whose_log_has_expired_does_not_run_twice_when_an_override_loses_its_start() {
    for gap in GAPS {
        let rack = Rack::up("--compute 3");
        rack.reconfigure(|config| config.keep_logs_days = sk_protocol::archive::Days(1.0 / 86_400.0));
        check_that_a_lost_start_is_not_repeated(&rack, gap, true, |rack, job| {
            wait_until("its log is removed", || rack.cli(&format!("logs {job}")).stderr.contains("is gone"));
        });
    }
}

/// No commit can do without manager-2 meanwhile, and what it commits it has saved.
fn await_manager_2(rack: &Rack) {
    rack.kill("manager-0");
    rack.shell("", "true");
    rack.start("manager-0");
    rack.wait_for_state("manager-0", "up");
}

#[test]
fn jobs_that_end_while_a_manager_is_away_keep_their_ends_when_the_rack_goes_on_from_its_disk() {
    let rack = Rack::up("--compute 2");
    let submit =
        |options: &str, script: &str| crate::batch::submit(&rack, &format!("--mem 64M {options}"), script);
    let completed = submit("--requeue", "echo ran >> /rack/runs; until [ -e /rack/go ]; do sleep 0.1; done");
    let cleanup = submit(&format!("-d afternotok:{completed}"), "rm /rack/runs");
    let cancelled = submit(&format!("-d afterany:{completed}"), "rm /rack/runs");
    wait_until("the job runs", || rack.files().join("runs").exists());
    await_manager_2(&rack);
    rack.kill("manager-2");
    rack.wait_for_state("manager-2", "down");
    rack.cli(&format!("cancel {cancelled}")).succeeded();
    let unknown = submit("", "touch /rack/go; echo the result");
    rack.cli(&format!("wait {completed} {unknown}")).succeeded();
    go_on_from_the_disk_of_manager_2(&rack);

    rack.cli(&format!("wait {completed} {unknown}")).succeeded();
    let states = rack.cli(&format!("sacct -nPXD -o State -j {completed},{cleanup},{cancelled}")).succeeded();
    assert_eq!(states, "COMPLETED\nCANCELLED\nCANCELLED by 0\n");
    assert_eq!(rack.shell("", "cat /rack/runs"), "ran\n");
    assert_eq!(rack.cli(&format!("logs {unknown}")).succeeded(), "the result\n");
}

#[test]
fn a_task_that_was_run_again_while_a_manager_was_away_keeps_its_latest_end() {
    let rack = Rack::up("--compute 2");
    let script =
        "[ $SLURM_ARRAY_TASK_ID = 1 ] || until [ -e /rack/go ]; do sleep 0.1; done; [ -e /rack/mended ]";
    let array = crate::batch::submit(&rack, "--mem 64M -a 1-2", script);
    let states = || rack.cli(&format!("sacct -nPXD -o State -j {array}_1")).succeeded();
    wait_until("the task has failed", || states() == "FAILED\n");
    await_manager_2(&rack);
    rack.kill("manager-2");
    rack.wait_for_state("manager-2", "down");
    rack.shell("", "touch /rack/mended");
    rack.cli(&format!("scontrol requeue {array}_1")).succeeded();
    rack.shell("", "touch /rack/go");
    rack.cli(&format!("wait {array}")).succeeded();
    go_on_from_the_disk_of_manager_2(&rack);

    rack.cli(&format!("wait {array}")).succeeded();
    assert_eq!(states().lines().last(), Some("COMPLETED"));
}

#[test]
fn a_job_that_is_still_stopping_stays_cancelled_when_the_rack_goes_on_from_a_manager_that_was_away() {
    let rack = Rack::up("--compute 2");
    let script = "trap '' TERM; echo ran >> /rack/runs; sleep 300";
    let job = crate::batch::submit(&rack, "--mem 64M --requeue", script);
    wait_until("the job runs", || rack.files().join("runs").exists());
    await_manager_2(&rack);
    rack.kill("manager-2");
    rack.wait_for_state("manager-2", "down");
    rack.cli(&format!("scancel {job}")).succeeded();
    go_on_from_the_disk_of_manager_2(&rack);

    let states = || rack.cli(&format!("sacct -nPXD -o State -j {job}")).succeeded();
    wait_until("the attempt has ended", || !["RUNNING\n", "COMPLETING\n"].contains(&&*states()));
    assert_eq!(states(), "CANCELLED by 0\n");
}

/// `after_its_end` is given the job that has run, before the managers forget that.
fn check_that_a_lost_start_is_not_repeated(
    rack: &Rack,
    gap: Gap,
    has_record: bool,
    after_its_end: impl Fn(&Rack, &str),
) {
    let submit = |node: &str| {
        rack.cli(&format!("drain {node}")).succeeded();
        let mut submit = rack.command(&format!("submit --parsable --no-requeue -w {node} --wrap"));
        sk_testkit::finish(submit.arg(format!("echo ran | tee -a /rack/{node}"))).succeeded()
    };
    let (ran, queued) = (submit("compute-1"), submit("compute-2"));
    await_manager_2(rack);
    if gap == Gap::WasAway {
        rack.kill("manager-2");
    } else {
        back_up_frozen(rack, &["manager-2"]);
        rack.wait_until_replicated();
    }
    rack.cli("drain --undo compute-1").succeeded();
    rack.cli(&format!("wait {ran}")).succeeded();
    after_its_end(rack, &ran);
    if gap == Gap::GotAnOldDisk {
        rack.kill("manager-2");
        rack.restore("manager-2");
    }
    go_on_from_the_disk_of_manager_2(rack);
    for node in ["compute-1", "compute-2"] {
        wait_until("the node has joined again", || {
            rack.cli(&format!("drain --undo {node}")).status.success()
        });
    }

    rack.cli(&format!("wait {queued}")).succeeded();
    // The leader may store a record at any time, as when a replica lags for a moment.
    let has_succeeded = rack.cli(&format!("wait {ran}")).status.success();
    let is_on_record = has_succeeded || has_record || gap == Gap::WasAway;
    let states = rack.cli(&format!("sacct -nPXD -o State -j {ran}")).stdout;
    assert_eq!(states, if is_on_record { "COMPLETED\n" } else { "NODE_FAIL\n" });
    for node in ["compute-1", "compute-2"] {
        assert_eq!(rack.shell("", &format!("cat /rack/{node}")), "ran\n");
    }
}

#[test]
fn job_ids_and_epochs_do_not_begin_again_when_all_managers_disks_are_emptied() {
    let rack = Rack::up("");
    let submit = |words: &str| rack.cli(&format!("submit --parsable --wait -- echo {words}")).succeeded();
    let mut jobs = vec![submit("0")];
    let managers = ["manager-0", "manager-1", "manager-2"];
    // First while the other nodes run on, and then with a job that comes before they do.
    let (epoch, lost) = (rack.json("status")["epoch"].as_u64(), start_echo(&rack));
    managers.iter().for_each(|manager| rack.kill(manager));
    managers.iter().for_each(|manager| rack.wipe(manager));
    managers.iter().for_each(|manager| rack.start(manager));
    jobs.push(submit("1"));
    assert!(rack.json("status")["epoch"].as_u64() > epoch);
    assert!(!lost.finish_without_closing_input().status.success());
    assert_accounts_admit_a_gap(&rack);

    rack.cli("down").succeeded();
    managers.iter().for_each(|manager| rack.wipe(manager));
    managers.iter().for_each(|manager| rack.start(manager));
    jobs.push(rack.cli("submit --parsable -- echo 2").succeeded());
    rack.cli("up").succeeded();
    assert!(
        jobs[0].trim() == "1" && jobs[1..].iter().all(|job| job.len() > 10) && jobs[1] != jobs[2],
        "{jobs:?}"
    );
    wait_until("the last job has run", || rack.cli(&format!("logs {}", jobs[2])).stdout == "2\n");
    assert_eq!(rack.cli(&format!("logs {}", jobs[0])).succeeded(), "0\n", "a log needs no record");
}

fn restart_from_backups(rack: &Rack) {
    MANAGERS.iter().for_each(|name| rack.kill(name));
    MANAGERS.iter().for_each(|name| rack.restore(name));
    MANAGERS.iter().for_each(|name| rack.back_up(name));
    MANAGERS.iter().for_each(|name| rack.start(name));
}

#[test]
fn managers_with_old_disks_give_no_id_again_while_the_storage_nodes_are_down() {
    let rack = Rack::up("");
    let submit = |words: &str| rack.cli(&format!("submit --parsable -- echo {words}")).succeeded();
    back_up_frozen(&rack, &MANAGERS);
    let mut jobs = vec![submit("0")];
    rack.cli(&format!("wait {}", jobs[0])).succeeded();
    STORAGE.iter().for_each(|name| rack.kill(name));
    for words in ["1", "2"] {
        restart_from_backups(&rack);
        jobs.push(submit(words));
    }
    assert_eq!(BTreeSet::from_iter(&jobs).len(), 3, "{jobs:?}");
    STORAGE.iter().for_each(|name| rack.start(name));
    // It gets no node before the loss is noticed, so it does not end with those that had one.
    rack.cli(&format!("wait {}", jobs[2])).succeeded();
    rack.shell("", "true");
}

#[test]
fn managers_with_old_disks_pass_the_views_that_only_memory_nodes_have_seen() {
    let rack = Rack::up("");
    let epoch = || rack.json("status")["epoch"].as_u64().unwrap();
    STORAGE.iter().chain(&["compute-0"]).for_each(|name| rack.kill(name));
    back_up_frozen(&rack, &MANAGERS);
    for undo in ["", "--undo"].repeat(20) {
        rack.cli(&format!("drain --no-wait {undo} memory-0")).succeeded();
    }
    // It returns only once the memory nodes have acted on a later view.
    rack.cli("drain memory-0").succeeded();
    let before = epoch();
    restart_from_backups(&rack);
    wait_until("the views are newer than the nodes'", || epoch() > before);
}

#[test]
fn a_manager_that_was_paused_while_the_others_got_old_disks_gives_no_id_again() {
    let rack = Rack::up("");
    let submit = || rack.cli("submit --parsable -- true").succeeded();
    back_up_frozen(&rack, &MANAGERS[..2]);
    // Its log is then the longest that is left, so it will lead.
    rack.shell("", "true");
    rack.freeze("manager-2");
    rack.wait_for_state("manager-2", "down");
    let lost = [submit(), submit(), submit()];
    STORAGE.iter().chain(&MANAGERS[..2]).chain(&["compute-0"]).for_each(|name| rack.kill(name));
    MANAGERS[..2].iter().for_each(|name| rack.restore(name));
    rack.resume("manager-2");
    MANAGERS[..2].iter().for_each(|name| rack.start(name));
    assert!(!lost.contains(&submit()));
}

#[test]
fn a_job_does_not_run_twice_when_old_disks_lose_its_start_and_neither_an_id_nor_an_epoch() {
    let rack = Rack::up("");
    let mut first = start_echo(&rack);
    let mut submit = rack.command("submit --parsable --no-requeue -d afterany:1 --wrap");
    let second = sk_testkit::finish(submit.arg("echo ran >> /rack/second")).succeeded();
    back_up_frozen(&rack, &MANAGERS);
    assert_answers(&mut first);
    first.finish().succeeded();
    rack.cli(&format!("wait {second}")).succeeded();
    restart_from_backups(&rack);

    rack.cli("cancel 1");
    wait_until("both have ended", || {
        rack.json("jobs")
            .as_array()
            .unwrap()
            .iter()
            .all(|job| job["state"] == "NODE_FAIL" || job["state"] == "CANCELLED")
    });
    assert_eq!(rack.shell("", "cat /rack/second"), "ran\n");
}

#[test]
fn an_id_that_the_storage_nodes_never_heard_of_is_not_given_again_by_managers_with_old_disks() {
    let rack = Rack::up("");
    let submit = || rack.cli("submit --parsable -- true").succeeded();
    rack.shell("", "true");
    STORAGE.iter().for_each(|name| rack.kill(name));
    back_up_frozen(&rack, &MANAGERS);
    let lost = submit();
    MANAGERS.iter().for_each(|name| rack.kill(name));
    MANAGERS.iter().for_each(|name| rack.restore(name));
    rack.cli("up").succeeded();
    assert_ne!(submit(), lost);
}

#[test]
fn ids_stay_consecutive_beside_each_other_and_when_one_storage_node_after_another_crashes() {
    let rack = Rack::up("");
    let submit =
        || rack.cli("submit --parsable -d afterany:1 -- true").succeeded().trim().parse::<u64>().unwrap();
    let _first = start_echo(&rack);
    let mut ids = BTreeSet::<u64>::new();
    for node in STORAGE {
        rack.kill(node);
        thread::scope(|scope| ids.extend([(); 8].map(|()| scope.spawn(submit)).map(|id| id.join().unwrap())));
        rack.start(node);
        rack.wait_for_state(node, "up");
    }
    assert_eq!(ids, (2..26).collect());
}
