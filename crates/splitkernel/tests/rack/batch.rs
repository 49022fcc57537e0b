//! The queue as an analyst uses it.

use std::fs;

use sk_testkit::{Rack, finish, start, wait_until};

pub fn submit(rack: &Rack, options: &str, script: &str) -> String {
    finish(rack.command(&format!("submit --parsable {options} --wrap")).arg(script)).succeeded().trim().into()
}

pub fn field(rack: &Rack, id: &str, name: &str) -> String {
    rack.json(&format!("jobs {id}"))[0][name].as_str().unwrap_or_default().into()
}

#[test]
fn a_finished_job_has_a_log_a_summary_and_a_report() {
    let rack = Rack::up("");
    let report = rack.dir().join("report.json");
    let options = format!("-J fit --mem 300 --report {}", report.display());
    let id = submit(&rack, &options, "echo out; echo err > /dev/stderr; echo $SLURM_JOB_NAME");
    let summary = rack.cli(&format!("wait {id}")).succeeded();
    assert!(summary.contains("(fit) COMPLETED") && summary.contains("next time ask for --mem"), "{summary}");
    assert_eq!(rack.cli(&format!("logs {id}")).succeeded(), "out\nerr\nfit\n");
    assert_eq!(rack.json("jobs")[0]["memory_bytes"], 300 << 20);
    wait_until("the report is written", || {
        fs::read_to_string(&report).is_ok_and(|text| text.contains("faults"))
    });

    let failed = submit(&rack, "", "exit 3");
    let waited = rack.cli(&format!("wait {failed} {id}"));
    assert!(
        !waited.status.success() && waited.stdout.contains("FAILED: it exited with code 3"),
        "{waited:?}"
    );
    for command in ["wait", "logs", "cancel", "jobs"] {
        rack.cli(&format!("{command} 999")).refusal();
    }
}

#[test]
fn job_ids_and_epochs_do_not_go_back_when_all_managers_are_given_old_disks() {
    let rack = Rack::up("");
    let managers = ["manager-0", "manager-1", "manager-2"];
    rack.cli("down").succeeded();
    managers.iter().for_each(|manager| rack.back_up(manager));
    rack.cli("up").succeeded();
    (0..3).for_each(|_| drop(rack.cli("submit --wait -- echo old").succeeded()));
    let epoch = rack.json("status")["epoch"].as_u64();
    rack.cli("down").succeeded();
    managers.iter().for_each(|manager| rack.restore(manager));
    rack.cli("up").succeeded();
    let id: u64 = rack.cli("submit --parsable --wait -- echo new").succeeded().trim().parse().unwrap();
    assert!(id > 3 && rack.json("status")["epoch"].as_u64() > epoch, "{id}");
    assert_eq!(rack.cli(&format!("logs {id}")).succeeded(), "new\n");
}

#[test]
fn a_log_can_be_followed_and_says_why_the_job_was_killed() {
    let rack = Rack::up("");
    let id =
        submit(&rack, "", "echo first; until [ -e /rack/go ]; do sleep 0.1; done; echo second; sleep 1000");
    let mut log = start(&mut rack.command(&format!("logs --follow {id}")));
    assert_eq!(log.read_line(), "first");
    fs::write(rack.files().join("go"), "").unwrap();
    assert_eq!(log.read_line(), "second");
    rack.cli(&format!("cancel {id}")).succeeded();
    let rest = log.finish().succeeded();
    assert!(
        rest.starts_with("splitkernel: ") && rest.contains("cancelled") && rest.lines().count() == 1,
        "{rest}"
    );

    let late = submit(&rack, "--time 0:01", "sleep 1000");
    assert!(!rack.cli(&format!("wait {late}")).status.success());
    assert_eq!(field(&rack, &late, "state"), "TIMEOUT");
    assert!(rack.cli(&format!("logs {late}")).succeeded().contains("time limit"));
}

#[test]
fn a_job_whose_node_fails_while_it_is_ended_for_its_time_limit_is_not_requeued() {
    let rack = Rack::up("");
    let id = submit(&rack, "--requeue --time 0:03", "trap '' TERM; sleep 1000");
    wait_until("its time is up", || field(&rack, &id, "state") == "COMPLETING");
    rack.kill("compute-0");
    assert!(!rack.cli(&format!("wait {id}")).status.success());
    assert_eq!(field(&rack, &id, "state"), "TIMEOUT");
}

#[test]
fn arrays_write_their_own_files_and_dependents_wait_for_all_tasks() {
    let rack = Rack::up("");
    let task = "until [ -e /rack/go ]; do sleep 0.1; done; echo $SLURM_ARRAY_TASK_ID; echo oops >&2";
    let array = submit(&rack, "-D /rack --array 1-5:2%2 -o out-%a -e err-%A-%2a", task);
    let gather = submit(&rack, &format!("--dependency afterok:{array}"), "cat /rack/out-*");
    assert_eq!(field(&rack, &gather, "state"), "PENDING");
    assert!(field(&rack, &gather, "reason").contains(&array));
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {array} {gather}")).succeeded();
    assert_eq!(rack.cli(&format!("logs {gather}")).succeeded(), "1\n3\n5\n");
    assert_eq!(fs::read_to_string(rack.files().join(format!("err-{array}-03"))).unwrap(), "oops\n");

    // A job that depends on one which has failed already is refused instead.
    let gate = submit(&rack, "", "while [ -e /rack/go ]; do sleep 0.1; done");
    let broken = submit(&rack, &format!("-d afterok:{gate} -o /usr/out"), "true");
    let never = submit(&rack, &format!("-d afterok:{broken}"), "true");
    fs::remove_file(rack.files().join("go")).unwrap();
    assert!(
        rack.cli(&format!("wait {broken} {never}")).stdout.contains("cannot create the output file /usr/out")
    );
    assert_eq!(field(&rack, &never, "state"), "CANCELLED");
}

#[test]
fn one_task_of_an_array_can_be_cancelled_alone() {
    let rack = Rack::up("");
    let array = submit(&rack, "--array 0-2%1", "[ $SLURM_ARRAY_TASK_ID = 2 ] || sleep 1000; echo done");
    rack.cli(&format!("cancel {array}_1 {array}_0")).succeeded();
    rack.cli(&format!("wait {array}_2")).succeeded();
    assert_eq!(rack.cli(&format!("logs {array}_2")).succeeded(), "done\n");
}

#[test]
fn a_job_whose_node_fails_is_requeued_only_if_asked_and_keeps_each_attempts_output() {
    let rack = Rack::up("");
    let script = r#"echo "attempt ${SLURM_RESTART_COUNT:-0}"; [ "$SLURM_RESTART_COUNT" ] || sleep 1000"#;
    let [again, once] = ["--requeue", ""].map(|options| submit(&rack, options, script));
    for id in [&again, &once] {
        wait_until("it has written", || rack.cli(&format!("logs {id}")).succeeded() == "attempt 0\n");
    }
    rack.kill("compute-0");
    assert!(!rack.cli(&format!("wait {once}")).status.success());
    assert_eq!(field(&rack, &once, "state"), "NODE_FAIL");
    rack.start("compute-0");
    rack.cli(&format!("wait {again}")).succeeded();
    assert_eq!(rack.cli(&format!("logs {again}")).succeeded(), "attempt 0\nattempt 1\n");
    assert_eq!(rack.cli(&format!("logs --attempt 1 {again}")).succeeded(), "attempt 1\n");
    assert!(rack.cli(&format!("logs {once}")).stderr.contains("compute-0"));
}
