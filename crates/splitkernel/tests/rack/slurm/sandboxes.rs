//! A job has one sandbox on each of its nodes, which all its steps there enter.

use std::fs;

use sk_testkit::wait_until;

use super::{Login, sorted};
use crate::manager_loss::MANAGERS;

const AWAIT_GO: &str = "touch began; until [ -e go ]; do sleep 0.1; done";

#[test]
fn a_steps_files_stay_on_its_node_and_its_processes_do_not() {
    let script = "srun sh -c 'mkdir /tmp/work; hostname > /tmp/work/a; hostname > /dev/shm/b'
        srun -N1 -n1 -w compute-1 sh -c 'echo printed > /tmp/work/out.0'
        srun -N1 -n1 -w compute-1 sh -c 'setsid sleep 1000 & until pgrep -x sleep > /dev/null; do :; done'
        cd /tmp/work; srun -N1 -n1 -w compute-1 sh -c 'cat a /dev/shm/b out.0; pgrep -x sleep; squeue -h -o %i'";
    let output = Login::up("--compute 2").output_of("-N 2 -w compute-0 --mem 128M", script);
    assert_eq!(output, "compute-1\ncompute-1\nprinted\n1\n");
}

#[test]
fn a_node_that_dies_between_steps_ends_only_the_job_whose_next_step_would_miss_its_files() {
    let login = Login::up("--compute 3");
    let start = |name: &str, last: &str| {
        let script = format!("srun touch /tmp/staged; touch {name}; {AWAIT_GO}; {last}");
        let job = login.sbatch("-N 2 -w compute-0,compute-1 --mem 64M --no-requeue", &script);
        login.wait_for_file(name);
        job
    };
    let (finished, unfinished) = (start("a", "true"), start("b", "srun ls /tmp/staged; touch went-on"));
    login.rack.kill("compute-1");
    login.rack.start("compute-1");
    login.shell("touch go");
    assert_eq!([login.end_of(&finished), login.end_of(&unfinished)], ["COMPLETED", "NODE_FAIL"]);
    assert!(!login.path("went-on").exists());
}

#[test]
fn a_node_that_restarts_before_a_jobs_first_step_gets_a_new_sandbox() {
    let login = Login::up("--compute 2");
    let script = format!("{AWAIT_GO}; srun sh -c 'hostname > /tmp/x'; srun cat /tmp/x");
    let job = login.sbatch("-N 2 -w compute-0 --mem 64M --no-requeue -o out", &script);
    login.wait_for_file("began");
    login.rack.kill("compute-1");
    login.rack.start("compute-1");
    login.shell("touch go");
    assert_eq!(login.end_of(&job), "COMPLETED", "{}", login.read("out"));
    assert_eq!(sorted(&login.read("out"))[..2], ["compute-0", "compute-1"]);
}

#[test]
fn a_node_that_stands_in_for_a_failed_one_keeps_its_place_and_its_files() {
    let login = Login::up("--compute 4");
    let count = "echo >> /tmp/lines; echo $SLURM_PROCID $SLURMD_NODENAME $(wc -l < /tmp/lines)";
    fs::write(login.path("count.sh"), count).unwrap();
    let script = "at() { touch at-$1; until [ -e go-$1 ]; do sleep 0.1; done; }
        at 0; srun sh count.sh > first; srun sh count.sh > second
        at 1; srun sh count.sh > third; srun -w $SLURM_JOB_NODELIST sh count.sh > named
        at 2; srun true; touch went-on";
    let job = login.sbatch("-N 3 -w compute-0,compute-1,compute-2 --mem 64M --no-requeue", script);
    login.wait_for_file("at-0");
    login.rack.kill("compute-1");
    login.shell("touch go-0");
    login.wait_for_file("at-1");
    login.rack.start("compute-1");
    login.shell("touch go-1");
    login.wait_for_file("at-2");
    for (lines, file) in (1..).zip(["first", "second", "third", "named"]) {
        let expected = ["0 compute-0", "1 compute-3", "2 compute-2"].map(|task| format!("{task} {lines}"));
        assert_eq!(sorted(&login.read(file)), expected);
    }
    login.rack.kill("compute-3");
    login.shell("touch go-2");
    assert_eq!(login.end_of(&job), "NODE_FAIL");
    assert!(!login.path("went-on").exists());
}

#[test]
fn steps_that_did_without_a_node_keep_their_places_when_it_returns() {
    let login = Login::up("--compute 3");
    let start = |name: &str, size: &str| {
        let step = format!("srun {size} sh -c 'echo $SLURM_PROCID $SLURMD_NODENAME'");
        let script = format!(
            "touch {name}; until [ -e down ]; do sleep 0.1; done; {step} > {name}.out; mv {name}.out {name}.0
            {AWAIT_GO}; {step} > {name}.1"
        );
        let job = login.sbatch("-N 3 -w compute-0,compute-1,compute-2 --mem 64M --no-requeue", &script);
        login.wait_for_file(name);
        (name.to_owned(), job)
    };
    let jobs = [start("narrow", "-N2 -n2"), start("crowded", "-n4")];
    login.rack.kill("compute-1");
    login.shell("touch down");
    jobs.iter().for_each(|(name, _)| login.wait_for_file(&format!("{name}.0")));
    login.rack.start("compute-1");
    login.shell("srun -w compute-1 --mem 64M true; touch go");
    for (name, job) in jobs {
        assert_eq!(login.end_of(&job), "COMPLETED");
        let [before, after] = [0, 1].map(|step| login.read(&format!("{name}.{step}")));
        assert!(before.contains("compute-2"), "{before}");
        assert_eq!(sorted(&before), sorted(&after));
    }
}

#[test]
fn a_task_on_a_second_node_starts_a_step_while_the_managers_are_down() {
    let login = Login::up("--compute 2");
    let task = format!("[ $SLURM_PROCID = 0 ] || {{ {AWAIT_GO}; srun sh ./nested.sh; }}");
    fs::write(login.path("nested.sh"), "touch ran.$SLURM_STEP_ID.$SLURMD_NODENAME").unwrap();
    let job = login.sbatch("-N 2 -w compute-0", &format!("srun sh -c '{task}'; touch ended"));
    login.wait_for_file("began");
    MANAGERS.iter().for_each(|name| login.rack.kill(name));
    login.shell("touch go");
    ["ran.1.compute-0", "ran.1.compute-1", "ended"].iter().for_each(|name| login.wait_for_file(name));
    MANAGERS.iter().for_each(|name| login.rack.start(name));
    assert_eq!(login.end_of(&job), "COMPLETED");
}

#[test]
fn a_task_that_has_dropped_roots_rights_starts_a_step_on_all_its_jobs_nodes() {
    let script = "srun -N1 -n1 -w compute-1 setpriv --reuid 2001 --regid 2001 --clear-groups \
        srun -N3 -n3 sh -c 'echo $SLURMD_NODENAME $(id -u)'";
    let output = Login::up("--compute 3").output_of("-N 3 -w compute-0 --mem 64M", script);
    assert_eq!(sorted(&output), ["compute-0 2001", "compute-1 2001", "compute-2 2001"]);
}

/// Real-time signals are queued, so none that came twice could be merged.
#[test]
fn each_task_of_overlapping_and_nested_steps_gets_a_signal_once() {
    const TASK: &str = "import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [40, 41])
name = os.environ['SLURM_STEP_ID'] + os.environ['SLURMD_NODENAME']
open('began.' + name, 'w').close()
count = 0
while signal.sigwait([40, 41]) == 40: count += 1; open('got.' + name, 'w').close()
print(name, count)";
    let login = Login::up("--compute 2");
    fs::write(login.path("task.py"), TASK).unwrap();
    let script = "trap '' 40; task='/usr/bin/python3 task.py'; at() { until [ -e began.$1 ]; do sleep 0.1; done; }
        srun --overlap $task & at 0compute-1; srun --overlap $task & at 1compute-1
        srun --overlap -N1 -n1 -w compute-1 sh -c \"trap '' 40; srun -N1 -n1 -w compute-0 $task; true\" & wait";
    let job = login.sbatch("-N 2 -w compute-0 --mem 256M -o out", script);
    let tasks = ["0compute-0", "0compute-1", "1compute-0", "1compute-1", "3compute-0"];
    tasks.iter().for_each(|task| login.wait_for_file(&format!("began.{task}")));
    assert_eq!(login.shell(&format!("squeue -h -s {job}.3 -o %j/%N")), "python3/compute-0");
    login.shell(&format!("scancel -f -s 40 {job}"));
    // A signal for the nested step alone has a shorter way, and could overtake this one.
    tasks.iter().for_each(|task| login.wait_for_file(&format!("got.{task}")));
    login.shell(&format!("scancel -s 41 {job}.0 {job}.1 {job}.3"));
    assert_eq!(login.end_of(&job), "COMPLETED");
    assert_eq!(sorted(&login.read("out")), tasks.map(|task| format!("{task} 1")));
}

#[test]
fn a_job_is_suspended_before_its_first_step_and_between_steps() {
    let login = Login::up("--compute 2");
    let script = "at() { touch at-$1; until [ -e go-$1 ]; do sleep 0.1; done; }
        at 0; srun sh -c 'hostname > /dev/shm/x'; at 1; srun cat /dev/shm/x";
    let job = login.sbatch("-N 2 --mem 64M -o out", script);
    for stage in 0..2 {
        login.wait_for_file(&format!("at-{stage}"));
        login.shell(&format!("splitkernel suspend {job}; touch go-{stage}"));
        assert!(login.shell("sinfo -h -o %C").starts_with("0/"));
        login.shell(&format!("splitkernel resume {job}"));
    }
    assert_eq!(login.end_of(&job), "COMPLETED");
    assert_eq!(sorted(&login.read("out")), ["compute-0", "compute-1"]);
}

#[test]
fn a_requeued_job_gets_empty_sandboxes() {
    let script = "srun sh -c 'ls /tmp; touch /tmp/old'; echo attempt
        [ -n \"$SLURM_RESTART_COUNT\" ] || { scontrol requeue $SLURM_JOB_ID; sleep 1000; }";
    let output = Login::up("--compute 2").output_of("-N 2 --mem 64M --open-mode=append", script);
    assert!(output.matches("attempt\n").count() == 2 && !output.contains("old"), "{output}");
}

#[test]
fn the_peak_and_the_advice_cover_a_jobs_fullest_node() {
    let login = Login::up("--compute 2");
    let task = "import os, time; rows = b'x' * (int(os.environ['SLURM_NODEID']) * 200 << 20); time.sleep(2)";
    fs::write(login.path("task.py"), task).unwrap();
    let job = login.sbatch("-N 2 --mem 400M", "srun /usr/bin/python3 task.py");
    assert_eq!(login.end_of(&job), "COMPLETED");
    let peak = login.shell(&format!("sacct -nPX --noconvert -j {job} -o MaxRSS"));
    assert!(peak.parse::<u64>().unwrap() >= 200 << 20, "{peak}");
    let advised = login.rack.json(&format!("jobs {job}"))[0]["advice"]["mem"].clone();
    let again =
        login.sbatch(&format!("-N 2 --mem {}", advised.as_str().unwrap()), "srun /usr/bin/python3 task.py");
    assert_eq!(login.end_of(&again), "COMPLETED", "with {advised}");
}

#[test]
fn a_child_that_can_never_fit_fails_though_its_job_has_a_sandbox() {
    let login = Login::up("--compute 2 --node-spill 0");
    let all_mib = login.rack.json("status")["reservable_bytes"].as_u64().unwrap() >> 20;
    let script = format!("splitkernel run --mem {all_mib}M -- true 2> /dev/null; echo $?");
    let job = login.sbatch("-N 2 --mem 64M -o out", &script);
    wait_until("the child has failed", || login.read("out") == "125\n");
    assert_eq!(login.end_of(&job), "COMPLETED");
}
