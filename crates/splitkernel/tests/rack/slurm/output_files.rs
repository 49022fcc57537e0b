use super::{Login, sorted};

#[test]
fn writers_that_share_an_output_file_overwrite_none_of_each_others_lines() {
    let login = Login::up("");
    let lines_of = |options: &str, script: &str| {
        login.script(script);
        login.shell(&format!("rm -f log; sbatch --wait --mem=64M -o log {options} job.sh"));
        sorted(&login.read("log")).join(" ")
    };
    let meet = "touch here.$SLURM_ARRAY_TASK_ID; until [ -e here.1 -a -e here.2 ]; do sleep 0.1; done";
    assert_eq!(lines_of("-a 1-2", &format!("{meet}; echo task$SLURM_ARRAY_TASK_ID")), "task1 task2");
    let first = "echo first; until [ -s log ]; do sleep 0.1; done";
    assert_eq!(lines_of("-e /rack/work/log", &format!("{first}; echo warning >&2")), "first warning");
    assert_eq!(lines_of("", &format!("{first}; echo note >> log; echo last")), "first last note");
}

#[test]
fn a_task_that_starts_leaves_what_earlier_tasks_wrote() {
    let login = Login::up("");
    login.shell("echo old > out.compute-0");
    login.output_of("-c 2", "srun -u -n 64 -c 1 -N 1 -o out.%N echo line");
    assert_eq!(login.read("out.compute-0"), "line\n".repeat(64));
}

#[test]
fn a_step_gives_a_slow_reader_all_its_output_and_does_not_wait_for_a_daemon() {
    let login = Login::up("");
    let slow = "srun -n 2 seq 10000 | { sleep 7; wc -l; }";
    let daemon = "srun -n 2 sh -c 'setsid sh -c \"touch up.$SLURM_PROCID; sleep 1000\" &
        until [ -e up.$SLURM_PROCID ]; do sleep 0.1; done; printf .'";
    assert_eq!(login.output_of("-n 2", &format!("{slow}; {daemon}")), "20000\n..");
}

#[test]
fn an_output_file_that_would_end_with_its_job_is_refused_by_any_name() {
    let login = Login::up("");
    assert!(login.try_shell("sbatch -o ../../tmp/log --wrap true").refusal().contains("would be lost"));
    login.shell("ln -s /tmp link");
    let id = login.sbatch("-o link/log", "echo precious");
    assert_eq!(login.end_of(&id), "FAILED");
}
