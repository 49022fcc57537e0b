//! As under Slurm, a task prints to pipes, and `srun` passes whole lines on.

use std::fs;

use super::{Login, sorted};

#[test]
fn a_task_that_opens_its_output_by_name_empties_no_file_that_srun_appends_to() {
    let login = Login::up("--compute 1");
    let script = "echo old | tee rows > log
        for day in mon tue; do echo $day | srun sort -o /dev/stdout >> rows; done
        srun sh -c 'echo new > /dev/stderr' 2>> log";
    login.output_of("--mem 128M", script);
    assert_eq!([login.read("rows"), login.read("log")], ["old\nmon\ntue\n", "old\nnew\n"]);
}

/// The first writer leaves its row unfinished until the second one's has reached the file.
#[test]
fn steps_that_run_side_by_side_tear_none_of_each_others_rows() {
    let login = Login::up("--compute 2");
    let first =
        "printf 'first '; sleep 1; touch $1.begun; until [ -e $1.seen ]; do sleep 0.1; done; echo row";
    fs::write(login.path("first.sh"), first).unwrap();
    let pair = "pair() { name=$1; shift; touch $name
        srun \"$@\" sh first.sh $name >> $name &
        until [ -e $name.begun ]; do sleep 0.1; done
        srun \"$@\" echo second row >> $name; touch $name.seen; wait; }";
    let steps = "pair here --overlap -N1 -n1 -w compute-0; pair there --overlap -N1 -n1 -w compute-1";
    login.output_of("-N 2 -w compute-0 --mem 128M", &format!("{pair}\n{steps}"));
    login.shell(&format!("{pair}\npair outside --mem 64M"));
    for name in ["here", "there", "outside"] {
        assert_eq!(login.read(name), "second row\nfirst row\n", "{name}");
    }
}

#[test]
fn a_tasks_warning_lands_between_its_rows_and_its_failure_is_told_last() {
    let script = "srun sh -c 'printf \"one \"; echo warning >&2; echo row; exit 3'; true";
    let output = Login::up("--compute 1").output_of("--mem 64M", script);
    let (printed, last) = output.trim_end().rsplit_once('\n').unwrap();
    assert_eq!(sorted(printed), ["one row", "warning"]);
    assert_eq!(last, "splitkernel: task 0 failed with exit status: 3");
}

#[test]
fn an_unbuffered_step_passes_on_a_prompt_at_once_and_ends_when_its_reader_leaves() {
    let script = "for node in compute-0 compute-1; do
            srun -u -N1 -n1 -w $node sh -c \"printf '?'; until [ -e $node ]; do sleep 0.1; done\" | { head -c 1; touch $node; }
            srun -N1 -n1 -w $node yes | head -n 1
        done";
    assert_eq!(Login::up("--compute 2").output_of("-N 2 --mem 128M", script), "?y\n?y\n");
}

#[test]
fn a_steps_output_file_in_tmp_is_refused_on_every_node() {
    let script = "for node in compute-0 compute-1; do for file in /tmp/out /dev/shm/out.%t; do
            srun -N1 -n1 -w $node -o $file touch ran && exit 1
        done; done; true";
    let login = Login::up("--compute 2");
    let output = login.output_of("-N 2 --mem 128M", script);
    assert_eq!(output.matches("would be lost").count(), 4, "{output}");
    assert!(!login.path("ran").exists());
}

#[test]
fn a_dash_in_place_of_a_file_means_the_stream_of_srun() {
    assert_eq!(Login::up("--compute 1").output_of("--mem 64M", "echo row | srun -i - -o - cat"), "row\n");
}

#[test]
fn the_missing_folders_of_output_files_are_made() {
    let login = Login::up("--compute 2");
    let script = "echo script; srun -o parts/%t/out -e errors/all sh -c 'echo task; echo error >&2'";
    let job = login.sbatch("-N 2 --mem 128M -o runs/%j/out", script);
    assert_eq!(login.end_of(&job), "COMPLETED");
    let files = [&format!("runs/{job}/out"), "parts/0/out", "parts/1/out", "errors/all"];
    assert_eq!(files.map(|name| login.read(name)), ["script\n", "task\n", "task\n", "error\nerror\n"]);
}

/// The reader takes nothing until the limit has been enforced.
#[test]
fn a_step_keeps_its_time_limit_while_nobody_reads_its_output() {
    let reader = "sleep 4; while pgrep -x yes > /dev/null; do sleep 0.1; done; grep -c 'time limit'";
    let script = format!("srun -t 0:02 yes 2>&1 | {{ {reader}; }}");
    assert_eq!(Login::up("--compute 1").output_of("-n 2 --mem 128M", &script), "1\n");
}

#[test]
fn a_caller_may_terminate_srun_and_wait_for_it_without_reading() {
    const CALLER: &str = "import fcntl, subprocess, termios, time
srun = subprocess.Popen(['srun', 'yes'], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
while int.from_bytes(fcntl.ioctl(srun.stdout, termios.FIONREAD, bytes(4)), 'little') < 30000: time.sleep(0.1)
srun.terminate()
print(srun.wait())";
    let login = Login::up("--compute 1");
    fs::write(login.path("caller.py"), CALLER).unwrap();
    assert_eq!(login.output_of("-n 2 --mem 128M", "/usr/bin/python3 caller.py"), "143\n");
}

/// The rows are more than the reader's pipe holds, and few enough for the task to end before any is read.
#[test]
fn a_task_that_handles_sigterm_loses_no_output_to_a_slow_reader() {
    let login = Login::up("--compute 1");
    let task = "trap 'seq 14000; touch saved; exit 0' TERM; echo $PPID > /tmp/pid; mv /tmp/pid /tmp/srun
        while :; do sleep 0.1; done 2> /dev/null";
    fs::write(login.path("task.sh"), task).unwrap();
    let script =
        "srun sh task.sh 2> /dev/null | { until [ -e saved ]; do sleep 0.1; done; sleep 6; wc -l; } &
        until [ -e /tmp/srun ]; do sleep 0.1; done; kill $(cat /tmp/srun); wait";
    assert_eq!(login.output_of("--mem 128M", script), "14000\n");
}
