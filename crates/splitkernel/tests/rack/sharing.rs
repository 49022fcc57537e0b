//! Two users on one rack: shares, limits, priorities, and changing one's mind.

use std::fs;

use sk_testkit::{Account, Finished, Rack, finish, wait_until};

/// With `--exclusive`, its jobs run one at a time.
pub fn shared_rack() -> Rack {
    let rack = Rack::up("--compute 1 --memory 2");
    rack.shell("", "mkdir -m 777 /rack/all; install -m 666 /dev/null /rack/all/order");
    rack
}

#[track_caller]
pub fn submit(user: &Account, options: &str, script: &str) -> String {
    let mut submit = user.command(&format!("submit --parsable --mem 32M -D /rack/all {options} --wrap"));
    finish(submit.arg(script)).succeeded().trim().into()
}

/// A script that ends once [`open`] has been called with that name.
pub fn gate(name: &str) -> String {
    format!("touch {name}.reached; until [ -e {name} ]; do sleep 0.1; done")
}

pub fn await_gate(rack: &Rack, name: &str) {
    wait_until("the job runs", || rack.files().join(format!("all/{name}.reached")).exists());
}

pub fn open(rack: &Rack, name: &str) {
    fs::write(rack.files().join("all").join(name), "").unwrap();
}

#[track_caller]
fn show(rack: &Rack, job: &str, format: &str) -> String {
    rack.cli(&format!("squeue -h -t all -j {job} -o {format}")).succeeded().trim().into()
}

fn order_of(rack: &Rack, jobs: &[String]) -> String {
    rack.cli(&format!("wait {}", jobs.join(" "))).succeeded();
    fs::read_to_string(rack.files().join("all/order")).unwrap()
}

#[track_caller]
pub fn assert_refused(outcome: Finished, words: &str) {
    assert!(!outcome.status.success() && outcome.stderr.contains(words), "{outcome:?}");
}

#[test]
fn one_users_array_does_not_make_another_wait_even_under_a_new_leader() {
    let rack = shared_rack();
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    let first = submit(&alice, "--exclusive", &gate("first"));
    let array = submit(&alice, "--exclusive -a 1-4", "printf a >> order");
    let single = submit(&bob, "--exclusive", "printf b >> order");
    await_gate(&rack, "first");
    rack.kill(&rack.leader());
    open(&rack, "first");
    assert_eq!(order_of(&rack, &[first, array, single]), "baaaa");
    let listed: serde_json::Value = serde_json::from_str(&alice.cli("shares --json").succeeded()).unwrap();
    assert!(
        listed.as_array().unwrap().len() == 1 && listed[0]["recent_cpus"].as_f64() > Some(0.0),
        "{listed}"
    );
}

#[test]
fn limits_take_effect_at_once_and_squeue_names_them() {
    let rack = shared_rack();
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    assert_refused(alice.cli("shares set --user 1001 --shares 9"), "administrator");
    for (options, words) in [
        ("--user 1001 --shares 0", "--shares"),
        ("--user 1001 --jobs 1 --cpus many", "--cpus"),
        ("--user 1001 --jobs 1 --members 1002", "--members"),
        ("--user nobody-at-all --jobs 1", "nobody-at-all"),
        ("--account a/b", "a/b"),
    ] {
        assert_refused(rack.cli(&format!("shares set {options}")), words);
    }
    assert_eq!(alice.cli("shares --json").succeeded(), "[]\n");

    rack.cli("shares set --account team --members 1001 --mem 48M").succeeded();
    assert_refused(bob.cli("submit -A team -- true"), "no member of account team");
    assert_refused(alice.cli("submit --mem 64M -- true"), "limited to 48M");
    submit(&alice, "", "sleep 1000");
    let second = submit(&alice, "", "true");
    assert_eq!(show(&rack, &second, "%a,%r"), "team,AssocGrpMemLimit");
    bob.cli(&format!("wait {}", submit(&bob, "", "true"))).succeeded();
    rack.cli("shares set --user 1001 --jobs 1").succeeded();
    rack.cli("shares remove --account team").succeeded();
    assert_eq!(show(&rack, &second, "%r"), "QOSMaxJobsPerUserLimit");
    rack.cli("shares set --user 1001 --jobs none").succeeded();
    alice.cli(&format!("wait {second}")).succeeded();
}

#[test]
fn jobs_start_by_their_qos_nice_and_top_and_not_while_held_or_before_their_time() {
    let rack = shared_rack();
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    for options in ["--qos=urgent", "--nice=-1"] {
        assert_refused(alice.cli(&format!("submit {options} -- true")), "only root");
    }
    submit(&alice, "--exclusive", &gate("first"));
    let job = |user, options, letter| {
        submit(user, &format!("--exclusive {options}"), &format!("printf {letter} >> order"))
    };
    let [held, late] = [job(&alice, "--hold", 'e'), job(&alice, "--begin=now+1day", 'f')];
    let jobs =
        [job(&bob, "--qos=low", 'd'), job(&alice, "--nice", 'c'), job(&alice, "", 'b'), job(&alice, "", 'a')];
    assert_refused(bob.cli(&format!("scontrol top {}", jobs[2])), "no job");
    alice.cli(&format!("scontrol top {}", jobs[3])).succeeded();
    open(&rack, "first");
    assert_eq!(order_of(&rack, &jobs), "abcd");
    assert_eq!([&held, &late].map(|job| show(&rack, job, "%r")), ["JobHeldUser", "BeginTime"]);

    rack.cli(&format!("scontrol hold {held}")).succeeded();
    assert_refused(alice.cli(&format!("scontrol release {held}")), "only root");
    rack.cli(&format!("scontrol uhold {held}")).succeeded();
    alice.cli(&format!("scontrol release {held}")).succeeded();
    assert_eq!(order_of(&rack, &[held]), "abcde");
    alice.cli(&format!("scontrol update JobId={late} StartTime=now+2")).succeeded();
    assert_eq!(order_of(&rack, &[late]), "abcdef");
}

#[test]
fn a_running_jobs_time_limit_and_an_arrays_throttle_can_be_changed() {
    let rack = shared_rack();
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    let update = |user: &Account, job: &str, settings: &str| {
        user.cli(&format!("scontrol update JobId={job} {settings}"))
    };
    rack.cli("shares set --user 1001 --privileged yes").succeeded();
    let extended = submit(
        &alice,
        "-t 0:08",
        &format!("/run/splitkernel-bin/scontrol update job $SLURM_JOB_ID TimeLimit+=10; {}", gate("long")),
    );
    await_gate(&rack, "long");
    let cut = submit(&bob, "-t 10", "sleep 1000");
    assert_refused(update(&bob, &cut, "Comment=more TimeLimit=11"), "may extend a time limit");
    assert_refused(update(&bob, &cut, "Comment=more TimeLimit=soon"), "TimeLimit=soon");
    assert_refused(update(&bob, &cut, "NumCPUs=2"), "NumCPUs=2");
    assert_refused(update(&alice, &cut, "TimeLimit=1"), "no job");
    assert_eq!(show(&rack, &cut, "%l,%k"), "10:00,(null)");
    update(&bob, &cut, "TimeLimit=0:09 JobName=cut").succeeded();
    rack.cli(&format!("wait {cut}"));
    assert_eq!(
        [show(&rack, &cut, "%T,%j"), show(&rack, &extended, "%T,%l")],
        ["TIMEOUT,cut", "RUNNING,10:08"]
    );
    open(&rack, "long");

    // Neither task ends before both run.
    let array =
        submit(&bob, "-a 0-1%1", "touch t$SLURM_ARRAY_TASK_ID; until [ -e t0 -a -e t1 ]; do sleep 0.1; done");
    assert_eq!(show(&rack, &format!("{array}_1"), "%r"), "JobArrayTaskLimit");
    update(&bob, &array, "ArrayTaskThrottle=2").succeeded();
    rack.cli(&format!("wait {array} {extended}")).succeeded();
}

#[test]
fn an_urgent_job_runs_on_a_full_rack_and_the_job_that_made_way_loses_no_work() {
    let rack = shared_rack();
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    rack.cli("shares set --user 1002 --privileged").succeeded();
    let long =
        submit(&alice, "--exclusive", &format!("printf a >> order; {}; printf c >> order", gate("long")));
    let queued = submit(&bob, "--exclusive", "printf d >> order");
    await_gate(&rack, "long");
    let urgent = submit(&bob, "--qos urgent", &format!("printf b >> order; {}", gate("urgent")));
    await_gate(&rack, "urgent");
    assert_eq!([&long, &urgent].map(|job| show(&rack, job, "%T,%q")), ["SUSPENDED,normal", "RUNNING,urgent"]);
    ["long", "urgent"].into_iter().for_each(|name| open(&rack, name));
    assert_eq!(order_of(&rack, &[long, queued, urgent]), "abcd");
}

#[test]
fn a_job_is_not_suspended_with_a_lock_that_the_urgent_one_needs() {
    let rack = shared_rack();
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    rack.cli("shares set --user 1002 --privileged").succeeded();
    let script = format!("exec 9>> order; flock 9; {}; printf a >&9", gate("long"));
    let long = submit(&alice, "--exclusive", &script);
    await_gate(&rack, "long");
    let urgent = submit(&bob, "--qos urgent", "exec 9>> order; flock 9; printf b >&9");
    wait_until("its node refuses", || rack.cli(&format!("jobs {long}")).stdout.contains("holds a lock"));
    open(&rack, "long");
    assert_eq!(order_of(&rack, &[long, urgent]), "ab");
}

#[test]
fn only_root_requeues_a_job_that_root_has_suspended() {
    let rack = shared_rack();
    let alice = rack.account(1001);
    let job = submit(&alice, "--requeue", &gate("long"));
    await_gate(&rack, "long");
    rack.cli(&format!("suspend {job}")).succeeded();
    for command in ["requeue", "requeuehold"] {
        assert_refused(alice.cli(&format!("scontrol {command} {job}")), "only root");
    }
    assert_eq!(show(&rack, &job, "%T"), "SUSPENDED");
    rack.cli(&format!("resume {job}")).succeeded();
    alice.cli(&format!("suspend {job}")).succeeded();
    alice.cli(&format!("scontrol requeue {job}")).succeeded();
    open(&rack, "long");
    alice.cli(&format!("wait {job}")).succeeded();
}

mod known_issues {
    use sk_protocol::compute::JOB_COMMANDS_DIR;

    use super::*;

    #[test]
    fn the_jobs_that_a_job_runs_stay_within_their_users_limit_together() {
        let rack = shared_rack();
        rack.cli("shares set --user 1001 --mem 100M").succeeded();
        // Each child waits for the other to have started, for a minute at most.
        let child = |own, other| {
            format!(
                "{JOB_COMMANDS_DIR}/splitkernel run --mem 60M -- sh -c \
                 'touch {own}; for n in $(seq 600); do [ -e {other} ] && echo {own} >> met && break; sleep 0.1; done'"
            )
        };
        let job =
            submit(&rack.account(1001), "", &format!("{} & {}; wait", child("a", "b"), child("b", "a")));
        rack.cli(&format!("wait {job}")).succeeded();
        let met = fs::read_to_string(rack.files().join("all/met")).unwrap_or_default();
        sk_testkit::must_fail_with("both ran at once", || {
            assert!(met.lines().count() < 2, "both ran at once")
        });
    }
}
