//! Which jobs `scontrol` requeues or changes, and how the accounts show jobs that were interrupted.

use std::thread::sleep;
use std::time::Duration;

use sk_testkit::wait_until;

use super::Login;
use crate::archive::{cancel_arrays, wait_until_forgotten};
use crate::manager_loss::MANAGERS;

#[test]
fn a_job_that_must_not_be_requeued_is_not_and_a_requeued_one_is_not_listed_as_cancelled() {
    let login = Login::up("");
    let once = login.sbatch("--mem 64M --no-requeue", "touch once; sleep 1000");
    let twice = login.sbatch("--mem 64M", "touch run${SLURM_RESTART_COUNT:-0}; sleep 1000");
    ["once", "run0"].iter().for_each(|name| login.wait_for_file(name));
    assert!(login.try_shell(&format!("scontrol requeuehold {once}")).stderr.contains("--no-requeue"));
    assert_eq!(login.shell(&format!("squeue -h -j {once} -o %T,%Q")), "RUNNING,30000");

    login.shell(&format!("scontrol requeue {twice}"));
    login.wait_for_file("run1");
    assert_eq!(login.shell("sacct -nPX -s CANCELLED -o JobID"), "");
    assert_eq!(login.shell(&format!("sacct -nPXD -j {twice} -o State")), "REQUEUED\nRUNNING");
}

#[test]
fn an_arrays_id_names_all_its_tasks_in_its_last_task_too() {
    let login = Login::up("");
    let array = login.sbatch("-a 0-1 --hold", "scontrol update JobId=$SLURM_ARRAY_JOB_ID TimeLimit=7");
    login.shell(&format!("scontrol release {array}_1"));
    assert_eq!(login.end_of(&format!("{array}_1")), "COMPLETED");
    assert_eq!(login.shell(&format!("squeue -h -j {array}_0 -o %l")), "7:00");
}

#[test]
fn a_suspension_counts_against_no_steps_limit_and_only_against_its_own_period() {
    let login = Login::up("");
    let job =
        login.sbatch("", "srun -t 0:06 sh -c 'touch began; until [ -e go ]; do sleep 0.1; done'; sleep 4");
    login.wait_for_file("began");
    login.shell(&format!("scontrol suspend {job}; sleep 7; scontrol resume {job}; sleep 1; touch go"));
    let border = login.shell("date +%FT%T");
    login.end_of(&job);
    assert_eq!(login.read(&format!("slurm-{job}.out")), "");
    let after: u32 = login.shell(&format!("sacct -nPXT -S {border} -j {job} -o ElapsedRaw")).parse().unwrap();
    assert!(after >= 3, "{after}");
}

#[test]
fn a_job_is_not_charged_for_an_outage_of_the_managers_and_no_long_id_is_cut_short() {
    let login = Login::up("");
    let job = login.sbatch("", "touch began; until [ -e go ]; do sleep 0.1; done; touch ended");
    login.wait_for_file("began");
    MANAGERS.iter().for_each(|name| login.rack.kill(name));
    login.shell("touch go");
    login.wait_for_file("ended");
    sleep(Duration::from_secs(6));
    let restart = login.shell("date +%FT%T");
    MANAGERS.iter().for_each(|name| login.rack.start(name));
    assert_eq!(login.end_of(&job), "COMPLETED");
    assert!(login.shell(&format!("sacct -nPX -j {job} -o End")) < restart);

    // Ids come from the clock while the storage nodes are down.
    ["storage-0", "storage-1"].iter().for_each(|name| login.rack.kill(name));
    let array = crate::batch::submit(&login.rack, "-a 12 --hold", "true");
    ["storage-0", "storage-1"].iter().for_each(|name| login.rack.start(name));
    for list in ["squeue -h", "squeue -hl", "sacct -n"] {
        let line = login.rack.cli(&format!("{list} -j {array}")).succeeded();
        assert_eq!(line.split_whitespace().next(), Some(&*format!("{array}_12")));
    }
}

#[test]
fn a_job_that_has_just_ended_is_known_however_many_others_end() {
    let login = Login::up("");
    let job = login.sbatch("--wait", "true");
    cancel_arrays(&login.rack, 3, 10_000);
    wait_until_forgotten(&login.rack, &job);
    assert!(login.shell(&format!("scontrol show job {job}")).contains("COMPLETED"));
    login.output_of(&format!("-d afterok:{job}"), "true");
    assert!(login.try_shell(&format!("sbatch -d afternotok:{job} job.sh")).stderr.contains("never start"));
}

#[test]
fn the_job_of_a_queued_srun_is_held_while_that_is_stopped() {
    let login = Login::up("");
    let blocker = login.sbatch("--exclusive", "sleep 1000");
    let srun = sk_testkit::start(&mut login.command("echo $$ > pid; exec srun echo ran"));
    for (reason, signal) in [("Resources", "TSTP"), ("JobHeldUser", "CONT")] {
        wait_until("the job waits for that reason", || login.shell("squeue -h -t PD -o %r") == reason);
        let is_stopped = || login.shell("cut -d ' ' -f 3 /proc/$(cat pid)/stat") == "T";
        wait_until("the command is ready for the signal", || is_stopped() == (signal == "CONT"));
        login.shell(&format!("kill -{signal} $(cat pid)"));
    }
    login.shell(&format!("scancel {blocker}"));
    assert_eq!(srun.finish().succeeded(), "ran\n");
}

#[test]
fn a_job_that_is_cancelled_while_suspended_keeps_its_figures_and_one_that_cannot_start_refuses() {
    let login = Login::up("");
    let job = login.sbatch("", "touch began; sleep 1000");
    login.wait_for_file("began");
    login.shell(&format!("scontrol suspend {job}; scancel {job}"));
    assert_eq!(login.end_of(&job), "CANCELLED");
    assert_ne!(login.shell(&format!("sacct -nPX -j {job} -o TotalCPU")), "");

    login.shell("mkfifo fifo");
    let stuck = login.sbatch("-i fifo", "cat");
    assert!(
        login.try_shell(&format!("timeout 30 scontrol suspend {stuck}")).stderr.contains("still starting")
    );
}

mod known_issues {
    use sk_testkit::must_fail_with;

    use super::*;

    #[test]
    fn a_job_that_dies_while_the_managers_are_down_is_not_charged_until_they_are_back() {
        let login = Login::up("--compute 1");
        let job = login.sbatch("--no-requeue", "touch began; sleep 1000");
        login.wait_for_file("began");
        MANAGERS.iter().chain(&["compute-0"]).for_each(|name| login.rack.kill(name));
        sleep(Duration::from_secs(2));
        let restart = login.shell("date +%FT%T");
        MANAGERS.iter().chain(&["compute-0"]).for_each(|name| login.rack.start(name));
        assert_eq!(login.end_of(&job), "NODE_FAIL");
        let end = login.shell(&format!("sacct -nPX -j {job} -o End"));
        must_fail_with("it was charged until", || assert!(end < restart, "it was charged until {end}"));
    }
}
