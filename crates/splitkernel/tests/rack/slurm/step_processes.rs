//! A step is all the processes that it has started, on any node and in any process group.

use std::fs;
use std::time::Duration;

use super::{Login, sorted};
use crate::job_starts::cut_off_callers;

/// It leaves an orphan in a session of its own, which holds the lock on the file `$1` for as long as it lives.
const LEAVE_ORPHAN: &str = "(setsid flock $1 sh -c \"touch $1.began; exec sleep 1000\" &)
until [ -e $1.began ]; do sleep 0.1; done
sleep $2";

/// An `srun` that took silence for an answer would have done so by then.
const LONG_ENOUGH_TO_GIVE_UP: Duration = Duration::from_secs(3);

/// However slow the host, no cut in this rack outlasts the grace time.
fn patient_login(options: &str) -> Login {
    let login = Login::up(options);
    login.rack.reconfigure(|config| config.grace_seconds = 1000);
    login
}

#[test]
fn no_process_of_a_step_is_left_when_its_srun_returns() {
    let login = Login::up("--compute 2");
    fs::write(login.path("leave.sh"), LEAVE_ORPHAN).unwrap();
    let script = "exec 2> errors; number=0
        is_free() { flock -n $1 echo $1 is free; number=$((number + 1)); }
        began() { until [ -e $1.began ]; do sleep 0.1; done; until squeue -h -s $SLURM_JOB_ID.$number | grep -q .; do sleep 0.1; done; }
        for node in compute-0 compute-1; do
            srun=\"srun -N1 -n1 -w $node\"
            $srun sh leave.sh ended.$node 0; is_free ended.$node
            $srun -t 0:02 sh leave.sh overdue.$node 1000; is_free overdue.$node
            $srun sh leave.sh cancelled.$node 1000 & began cancelled.$node
            scancel $SLURM_JOB_ID.$number; wait; is_free cancelled.$node
            $srun sh leave.sh terminated.$node 1000 & began terminated.$node
            kill $!; wait; is_free terminated.$node
        done";
    let output = login.output_of("-N 2 -w compute-0 --mem 128M", script);
    assert_eq!(output.matches("is free").count(), 8, "{output}{}", login.read("errors"));
    assert_eq!(login.shell("sacct -nP -j 1.2,1.6 -o State,ExitCode"), "CANCELLED|0:9\nCANCELLED|0:9");
}

#[test]
fn a_cancelled_step_is_gone_when_its_srun_returns_though_the_link_to_its_node_is_cut() {
    let (cut, login) = (cut_off_callers(), patient_login("--compute 2"));
    fs::write(login.path("leave.sh"), LEAVE_ORPHAN).unwrap();
    let script = "exec 2> /dev/null; srun -w compute-1 sh leave.sh lock 1000 &
        until squeue -h -s $SLURM_JOB_ID.0 | grep -q .; do sleep 0.1; done; touch listed
        until [ -e go ]; do sleep 0.1; done
        scancel $SLURM_JOB_ID.0; touch cancelled; wait; flock -n lock echo gone";
    let job = login.sbatch("-N 2 -w compute-0 --mem 128M -o out", script);
    ["listed", "lock.began"].iter().for_each(|name| login.wait_for_file(name));
    cut(&login.rack, Some("compute-1"));
    login.shell("touch go");
    login.wait_for_file("cancelled");
    std::thread::sleep(LONG_ENOUGH_TO_GIVE_UP);
    cut(&login.rack, None);
    assert_eq!((&*login.end_of(&job), &*login.read("out")), ("COMPLETED", "gone\n"));
}

#[test]
fn what_a_task_leaves_behind_lasts_until_the_last_task_on_its_node_has_ended() {
    let task = "if [ $SLURM_PROCID = 0 ]; then
            (while [ -e /proc/$$ ]; do sleep 0.1; done; sleep 1; touch served) &
        else until [ -e served ]; do sleep 0.1; done; fi";
    let login = Login::up("--compute 1");
    fs::write(login.path("task.sh"), task).unwrap();
    login.output_of("-n 2 --mem 128M", "srun sh task.sh");
}

/// A shell starts these as children of the process that then becomes `srun`.
#[test]
fn a_step_spares_the_children_that_its_srun_has_inherited() {
    let script = "srun echo row > >(cat > rows; touch copied)
        (setsid sh -c 'until [ -e go ]; do sleep 0.1; done; touch lived' & exec srun true); touch go
        until [ -e copied -a -e lived ]; do sleep 0.1; done; cat rows";
    assert_eq!(Login::up("--compute 1").output_of("--mem 128M", script), "row\n");
}

#[test]
fn a_signal_for_a_jobs_steps_reaches_the_programs_behind_their_wrappers() {
    let login = Login::up("--compute 2");
    let program =
        "trap 'echo saved; exit' USR1; touch began.$SLURM_PROCID; while :; do sleep 0.1; done 2> /dev/null";
    fs::write(login.path("program.sh"), program).unwrap();
    let job = login.sbatch(
        "-N 2 --mem 128M -o out",
        "srun sh -c 'trap : USR1; setsid sh program.sh; true' 2> /dev/null",
    );
    ["began.0", "began.1"].iter().for_each(|name| login.wait_for_file(name));
    login.shell(&format!("scancel -s USR1 {job}"));
    assert_eq!(login.end_of(&job), "COMPLETED");
    assert_eq!(login.read("out"), "saved\nsaved\n");
}

#[test]
fn a_node_that_is_silent_for_a_while_keeps_its_place_in_a_step() {
    let (cut, login) = (cut_off_callers(), patient_login("--compute 3"));
    let script =
        "srun -N1 -n1 touch began; until [ -e go ]; do sleep 0.1; done; touch starting; srun hostname";
    let job = login.sbatch("-N 2 -w compute-0,compute-1 --mem 128M -o out", script);
    login.wait_for_file("began");
    cut(&login.rack, Some("compute-1"));
    login.shell("touch go");
    login.wait_for_file("starting");
    std::thread::sleep(2 * LONG_ENOUGH_TO_GIVE_UP);
    cut(&login.rack, None);
    assert_eq!(login.end_of(&job), "COMPLETED");
    assert_eq!(sorted(&login.read("out")), ["compute-0", "compute-1"]);
}

mod known_issues {
    use super::*;

    #[test]
    fn a_job_outlives_a_step_that_kills_its_users_other_processes() {
        let login = Login::up("--compute 2");
        let script =
            "srun -N1 -n1 -w compute-1 sh -c 'until pkill -KILL -x job-idle; do sleep 0.1; done; sleep 5'
            srun true";
        let state = login.end_of(&login.sbatch("-N 2 -w compute-0 --mem 128M --no-requeue", script));
        sk_testkit::must_fail_with("FAILED", || assert_eq!(state, "COMPLETED"));
    }

    #[test]
    fn no_process_of_a_step_outlives_an_srun_that_is_killed() {
        let login = Login::up("--compute 1");
        fs::write(login.path("leave.sh"), LEAVE_ORPHAN).unwrap();
        let script = "exec 2> /dev/null; srun sh leave.sh lock 1000 &
            until [ -e lock.began ]; do sleep 0.1; done
            kill -KILL $!; wait; flock -w 3 lock echo gone || echo lives on";
        let output = login.output_of("--mem 128M", script);
        sk_testkit::must_fail_with("lives on", || assert_eq!(output, "gone\n"));
    }
}
