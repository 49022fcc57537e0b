use super::{Login, sorted};

/// It says what it catches, and when it has been given `TERM`, takes a second to save its work.
const WORKER: &str = r#"cat > /tmp/worker <<'END'
trap 'echo $1 warned' USR1
trap 'echo $1 stopping; sleep 1; echo $1 saved; exit 0' TERM
touch $1-ready
while :; do sleep 1000 & wait; done
END
"#;

#[test]
fn a_job_that_is_cancelled_or_out_of_time_can_save_its_work_even_if_its_shell_dies_at_once() {
    let login = Login::up("");
    let cancelled = login.sbatch("-o cancelled", &format!("{WORKER}bash /tmp/worker a; echo not reached"));
    login.wait_for_file("a-ready");
    login.rack.cli(&format!("cancel {cancelled}")).succeeded();
    let late = login.sbatch("-o late -t 0:05", &format!("{WORKER}srun bash /tmp/worker b; echo not reached"));
    assert_eq!([login.end_of(&cancelled), login.end_of(&late)], ["CANCELLED", "TIMEOUT"]);
    assert!(
        login.read("cancelled").starts_with("a stopping\na saved\nsplitkernel: "),
        "{}",
        login.read("cancelled")
    );
    assert!(login.read("late").starts_with("b stopping\nb saved\nsplitkernel: "), "{}", login.read("late"));
}

#[test]
fn a_job_that_ignores_sigterm_is_killed_after_the_wait_or_at_once_if_asked() {
    let login = Login::up("");
    login.rack.reconfigure(|config| config.kill_wait_seconds = 1);
    let stubborn = login.sbatch("", "trap '' TERM; touch first; sleep 1000");
    login.wait_for_file("first");
    login.shell(&format!("scancel {stubborn}"));
    assert_eq!(login.end_of(&stubborn), "CANCELLED");

    login.rack.reconfigure(|config| config.kill_wait_seconds = 1000);
    let stubborn = login.sbatch("", "trap '' TERM; touch second; sleep 1000");
    login.wait_for_file("second");
    login.shell(&format!("scancel {stubborn}"));
    assert_eq!(login.shell(&format!("squeue -h -j {stubborn} -o %t")), "CG");
    login.shell(&format!("scancel -s KILL {stubborn}"));
    assert_eq!(login.end_of(&stubborn), "CANCELLED");
}

#[test]
fn a_signal_goes_to_the_steps_or_to_the_script_as_asked() {
    let login = Login::up("--compute 2");
    let script = format!(
        "{WORKER}trap 'echo script warned' USR1; srun bash -c \"$(cat /tmp/worker)\" - task & while :; do wait; done"
    )
    .replace("touch $1-ready", "touch $1-$SLURM_PROCID");
    let id = login.sbatch("-o out -N 2", &script);
    ["task-0", "task-1"].iter().for_each(|name| login.wait_for_file(name));
    let expect =
        |lines: &[&str]| sk_testkit::wait_until("they have spoken", || sorted(&login.read("out")) == lines);
    login.shell(&format!("scancel --signal USR1 {id}"));
    expect(&["task warned", "task warned"]);
    login.shell(&format!("scancel -b -s 10 {id}"));
    expect(&["script warned", "task warned", "task warned"]);
    login.shell(&format!("scancel {id}"));
    assert_eq!(login.end_of(&id), "CANCELLED");
    let output = login.read("out");
    assert_eq!(
        [output.matches("task stopping").count(), output.matches("task saved").count()],
        [2, 2],
        "{output}"
    );
}

#[test]
fn a_plain_command_is_warned_of_its_time_limit_itself() {
    let script = "trap 'echo warned; exit 0' USR1; sleep 1000 & wait";
    assert_eq!(sk_testkit::Rack::up("").shell("-t 1 --signal USR1@57", script), "warned\n");
}

#[test]
fn a_job_that_is_warned_of_its_time_limit_can_requeue_itself() {
    let login = Login::up("");
    let script = "#SBATCH -t 1 --signal=B:USR1@57
        trap 'echo warned; scontrol requeue $SLURM_JOB_ID; wait' USR1
        echo attempt ${SLURM_RESTART_COUNT:-0}; [ $SLURM_RESTART_COUNT ] || { sleep 1000 & wait; }";
    let output = login.output_of("--open-mode=append", script);
    assert!(output.starts_with("attempt 0\nwarned\n") && output.ends_with("attempt 1\n"), "{output}");
}
