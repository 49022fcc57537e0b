//! Jobs that one command cancels do nothing because the others have ended.

use super::Login;

#[test]
fn no_job_starts_because_one_that_is_cancelled_with_it_has_ended() {
    let login = Login::up("");
    let running = login.sbatch("", "sleep 1000");
    for cancel in ["scancel", "splitkernel cancel"] {
        let first = login.sbatch(&format!("-d afterok:{running}"), "true");
        let second = login.sbatch(&format!("-d afterany:{first}"), "true");
        login.shell(&format!("{cancel} {first} {second}"));
        assert_eq!(login.shell(&format!("sacct -nPX -j {second} -o State,Start")), "CANCELLED by 0|None");
    }
}

#[test]
fn a_script_that_is_cancelled_along_with_its_steps_does_not_go_on_without_them() {
    let login = Login::up("--compute 2");
    let step = "srun sh -c 'touch began.$SLURM_PROCID; sleep 1000'";
    let job = login.sbatch("-N 2 --mem 64M", &format!("until [ -e go ]; do sleep 0.1; done; {step}; true"));
    // Their ids are between the job's and its step's.
    login.sbatch(&format!("-a 1-500 -d afterok:{job}"), "true");
    login.shell("touch go");
    ["began.0", "began.1"].iter().for_each(|name| login.wait_for_file(name));
    login.shell("scancel --me");
    assert_eq!(login.end_of(&job), "CANCELLED");
}

#[test]
fn a_program_below_a_tasks_shell_has_time_to_save_its_work() {
    const SAVE: &str = "shell=$PPID
trap 'while [ -e /proc/$shell ]; do sleep 0.1; done; sleep 1; touch saved.$SLURM_PROCID; exit' TERM
touch began.$SLURM_PROCID; sleep 1000 & wait";
    let login = Login::up("--compute 2");
    std::fs::write(login.path("save.sh"), SAVE).unwrap();
    let job = login.sbatch("-N 2", "srun sh -c 'sh save.sh; echo finished'");
    ["began.0", "began.1"].iter().for_each(|name| login.wait_for_file(name));
    login.shell(&format!("scancel {job}"));
    assert_eq!(login.end_of(&job), "CANCELLED");
    assert_eq!(login.shell("echo saved.*"), "saved.0 saved.1");
}

#[test]
fn the_raw_id_of_a_line_of_waiting_tasks_stands_for_them_all() {
    let login = Login::up("");
    login.sbatch("-a 0-5%1", "touch began; sleep 1000");
    login.wait_for_file("began");
    assert_eq!(login.shell("scancel $(squeue -h -t PD -o %A); squeue -h -t PD"), "");
}

#[test]
fn an_arrays_first_task_that_cancels_itself_leaves_the_others() {
    let login = Login::up("");
    let array =
        login.sbatch("-a 0-2%1", "[ $SLURM_ARRAY_TASK_ID != 0 ] || { scancel $SLURM_JOB_ID; sleep 1000; }");
    assert_eq!(login.end_of(&array), "CANCELLED\nCOMPLETED\nCOMPLETED");
}

#[test]
fn only_an_arrays_last_task_has_the_arrays_id() {
    let login = Login::up("");
    let script = "[ $SLURM_JOB_ID != $SLURM_ARRAY_JOB_ID ] || echo $SLURM_ARRAY_TASK_ID >> last";
    login.end_of(&login.sbatch("-a 3-9:3", script));
    assert_eq!(login.read("last"), "9\n");
}

#[test]
fn scancel_spares_the_jobs_that_it_does_not_name_and_their_steps() {
    let login = Login::up("--compute 2");
    let step = "srun sh -c 'touch began.$SLURM_PROCID; until [ -e go ]; do sleep 0.1; done'";
    let job = login.sbatch("-N 2 --mem 64M -q low -p long", &format!("trap : USR1; {step}"));
    ["began.0", "began.1"].iter().for_each(|name| login.wait_for_file(name));
    login.shell("scancel -q normal; scancel -p rack; scancel -A ''; scancel --me -b -s USR1");
    assert!(!login.try_shell(&format!("SLURM_CLUSTERS=other scancel {job}")).status.success());
    login.shell("touch go");
    assert_eq!(login.end_of(&job), "COMPLETED");

    let array = login.sbatch(
        "-a 0-1 --mem 64M",
        "srun sh -c 'touch task.$SLURM_ARRAY_TASK_ID; until [ -e end ]; do sleep 0.1; done'",
    );
    ["task.0", "task.1"].iter().for_each(|name| login.wait_for_file(name));
    login.shell(&format!("scancel {array}.0"));
    assert_eq!(login.end_of(&format!("{array}_1")), "FAILED");
    login.shell("touch end");
    assert_eq!(login.end_of(&format!("{array}_0")), "COMPLETED");
}

#[test]
fn jobs_that_wait_behind_one_that_is_cancelled_with_them_never_start() {
    let login = Login::up("");
    login.sbatch("--mem 64M", "touch began; sleep 1000");
    login.wait_for_file("began");
    let small = login.sbatch("--mem 64M -a 1-300 --nice --hold", "true");
    login.sbatch("--mem 64M --exclusive", "true");
    login.shell(&format!("scontrol release {small}; scancel -t PENDING"));
    assert_eq!(
        login.shell(&format!("sacct -nPX -j {small} -o State,Start,ExitCode | uniq")),
        "CANCELLED by 0|None|0:0"
    );
}
