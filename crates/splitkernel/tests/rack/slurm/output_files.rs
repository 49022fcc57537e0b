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
fn jobs_that_share_an_output_file_tear_none_of_each_others_long_lines() {
    const WRITE: &str = "import os, time
task = os.environ['SLURM_ARRAY_TASK_ID']
open(task, 'w').close()
while not (os.path.exists('1') and os.path.exists('2')): time.sleep(0.01)
for _ in range(2000): os.write(1, task.encode() * 10_000 + b'\\n')";
    let login = Login::up("");
    login.script(&format!("/usr/bin/python3 - <<EOF\n{WRITE}\nEOF"));
    login.shell("sbatch --wait --mem=64M -a 1-2 -o log --open-mode=append job.sh");
    let whole = ["1", "2"].map(|task| task.repeat(10_000));
    assert_eq!(login.read("log").lines().filter(|&line| whole.iter().any(|it| it == line)).count(), 4000);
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

#[test]
fn srun_outside_a_job_does_not_write_its_output_through_a_link_to_tmp() {
    let login = Login::up("--compute 2");
    login.shell("ln -s /tmp link; ln -s /tmp/out out.1");
    for options in ["-N 2 -o out.%t", "-o link/out.%t", "-o link/out", "-e link/errors"] {
        let srun = login.try_shell(&format!("srun --mem 64M {options} echo precious"));
        assert!(!srun.status.success() && srun.stderr.contains("would be lost"), "{options}: {srun:?}");
    }
}

#[test]
fn a_task_outside_its_jobs_nodes_does_not_write_its_output_to_a_tmp_that_ends_with_it() {
    let login = Login::up("--compute 2");
    let id = login.sbatch("--mem 64M", "srun -N 2 -o /tmp/out.%t echo precious");
    assert_eq!(login.end_of(&id), "FAILED");
    assert!(login.read(&format!("slurm-{id}.out")).contains("would be lost"));
}

#[test]
fn a_requeued_job_empties_its_output_file_unless_it_asks_to_append() {
    let login = Login::up("");
    let script = "echo attempt${SLURM_RESTART_COUNT:-0}
        [ -n \"$SLURM_RESTART_COUNT\" ] || { scontrol requeue $SLURM_JOB_ID; sleep 1000; }";
    assert_eq!(login.output_of("--open-mode=truncate", script), "attempt1\n");
    assert_eq!(login.output_of("", script), "attempt1\n");
    assert!(login.output_of("--open-mode=append", script).starts_with("attempt0\n"));
}

#[test]
fn the_callers_variables_can_ask_to_append_and_to_wait() {
    let login = Login::up("");
    login.shell(
        "echo old > log; SBATCH_OPEN_MODE=append SBATCH_WAIT=1 sbatch -o log --wrap 'sleep 1; echo new'",
    );
    assert_eq!(login.read("log"), "old\nnew\n");
}

#[test]
fn folders_and_files_may_have_names_that_are_not_utf8() {
    let login = Login::up("--compute 2");
    let script = r#"name=$'caf\xe9'; mkdir $name; cd $name; echo words > $name.in
        timeout 60 splitkernel run -- cat $name.in
        timeout 60 sbatch -QW -i $name.in -o $name.out --wrap cat
        timeout 60 srun -N 2 --mem 64M -i $name.in -o $name.%t cat
        cat $name.out $name.0 $name.1"#;
    assert_eq!(login.shell(script), ["words"; 4].join("\n"));
}

#[test]
fn long_writes_of_a_batch_jobs_processes_to_its_output_are_not_mingled() {
    const WRITE: &str = "import os
letter = b'a' if (child := os.fork()) else b'b'
for _ in range(100): os.write(1, letter * 250_000 + b'\\n')
child and os.wait()";
    let output = Login::up("").output_of("-c 2", &format!("/usr/bin/python3 - <<EOF\n{WRITE}\nEOF"));
    let whole = ["a", "b"].map(|letter| letter.repeat(250_000));
    assert_eq!(output.lines().filter(|&line| whole.iter().any(|it| it == line)).count(), 200);
}

#[test]
fn what_a_job_or_a_task_has_written_to_its_output_file_is_there_when_the_write_returns() {
    let login = Login::up("");
    for _ in 0..5 {
        login.shell("sbatch -W --mem=64M -o out --wrap 'echo 42 | tee out'");
        assert_eq!(login.read("out"), "42\n");
    }
    login.output_of("-n 2", "srun -o out.%t sh -c 'echo 42 | tee out.$SLURM_PROCID'");
    assert_eq!([login.read("out.0"), login.read("out.1")], ["42\n"; 2]);
}

#[test]
fn opening_a_standard_stream_by_name_overwrites_none_of_a_jobs_output() {
    let login = Login::up("");
    let script = "echo one; echo two > /dev/stderr; echo three | dd of=/dev/stdout status=none conv=notrunc
        exec 5>&1; echo four > /dev/fd/5; echo five > /proc/self/fd/1";
    let expected = "one\ntwo\nthree\nfour\nfive\n";
    assert_eq!(login.output_of("", script), expected);
    login.output_of("-n 2", &format!("srun -o out.%t bash -c '{script}'"));
    assert_eq!(login.read("out.1"), expected);
    // A file that the script opens itself behaves as on Linux.
    login.output_of("", "{ echo one; echo two > /dev/stdout; } >> own");
    assert_eq!(login.read("own"), "two\n");
}

#[test]
fn a_program_that_truncates_a_standard_stream_or_names_it_by_a_pid_empties_no_output() {
    let script = "echo one; echo two | sort -o /dev/stdout; srun -o /dev/stdout echo three
        echo four | tee /proc/$$/fd/2 > /dev/null; echo five > /proc/thread-self/fd/1";
    assert_eq!(Login::up("").output_of("", script), "one\ntwo\nthree\nfour\nfive\n");
}

#[test]
fn a_link_to_a_standard_stream_empties_no_output_but_a_link_to_the_file_itself_does() {
    let login = Login::up("");
    let script = "ln -s /dev/stdout a; ln -s a b; ln -s /dev/fd /tmp/c
        echo one; echo two > b; echo three > /tmp/c/2; echo four | sort -o a; cd /dev; echo five > ./stderr";
    assert_eq!(login.output_of("", script), "one\ntwo\nthree\nfour\nfive\n");
    for name in ["/rack/work/out", "../work/out", "link", "/proc/self/cwd/out"] {
        login.shell(&format!(
            "ln -sf /rack/work/out link; sbatch -W -o out --wrap 'echo one; echo two > {name}'"
        ));
        assert_eq!(login.read("out"), "two\n", "{name}");
    }
}

#[test]
fn no_path_to_a_standard_stream_lets_a_job_truncate_its_output() {
    let login = Login::up("");
    let script = r#"ln -s /dev/stdout a; echo one; echo two > /proc/self/cwd/a
        echo three > /proc/self/root/../dev/stderr; srun -o a echo four
        for name in /dev/stdout a /proc/self/fd/2 /proc/$$/fd/1; do
            for call in "truncate(name, 0)" "truncate(name, 2)" "open(name, os.O_TRUNC)"; do
                /usr/bin/python3 -c "import os; name = '$name'
try: os.$call
except OSError as error: assert error.errno == 22"
            done
        done"#;
    assert_eq!(login.output_of("", script), "one\ntwo\nthree\nfour\n");
    for by_its_own_name in [": > /proc/self/cwd/7", r#"perl -e "truncate q(7), 0""#] {
        login.shell(&format!("sbatch -W -o 7 --wrap 'echo one; {by_its_own_name}; echo two'"));
        assert_eq!(login.read("7"), "two\n", "{by_its_own_name}");
    }
}

/// Its writes are appended, so a header that it went back to fill in would land at the end.
#[test]
fn a_program_that_opens_a_standard_stream_by_name_cannot_seek_in_it() {
    let script = "/usr/bin/python3 -c \"print(open('/dev/stdout', 'wb').seekable())\"";
    assert_eq!(Login::up("").output_of("", script), "False\n");
}

#[test]
fn a_program_may_append_to_a_standard_stream_by_seeking_to_its_end() {
    let script = r#"echo one; /usr/bin/python3 -c "import os
file = os.open('/dev/stdout', os.O_WRONLY)
for offset in 3, 5:
    try: os.pwrite(file, b'misplaced', offset)
    except OSError: pass
with open(file, 'a', buffering=1) as stream:
    os.write(1, b'two\n'); print('three', file=stream); print('four', file=stream)""#;
    assert_eq!(Login::up("").output_of("", script), "one\ntwo\nthree\nfour\n");
}

#[test]
fn a_program_may_place_its_writes_to_a_standard_stream_if_they_come_in_order_also_after_a_move() {
    const WRITE: &str = "import os, time
def refusal(offset):
    try: os.pwrite(file, b'misplaced', offset)
    except OSError as error: return error.strerror
file = os.open('/dev/stdout', os.O_WRONLY | os.O_CREAT)
os.set_blocking(file, True)
os.pwrite(file, b'two\\n', 0); os.write(2, b'three\\n'); os.pwrite(file, b'-' * (3 << 20) + b'\\n', 4)
open('ready', 'w').close()
while not os.path.exists('go'): time.sleep(0.05)
print(refusal(0), refusal(4 << 20), flush=True)
os.pwrite(file, b'five\\n', 5 + (3 << 20))
assert open('out').read().endswith('seek\\nfive\\n')";
    let login = Login::up("--compute 2");
    let id = login.sbatch("-o out", &format!("echo one; /usr/bin/python3 - <<'END'\n{WRITE}\nEND"));
    let ready = "until [ -e ready ] || grep -qs Error out; do sleep 0.05; done";
    login.shell(&format!("{ready}; splitkernel move {id}; touch go"));
    assert_eq!(login.end_of(&id), "COMPLETED");
    let output = login.read("out").replace(&"-".repeat(3 << 20), "four");
    assert_eq!(output, "one\ntwo\nthree\nfour\nIllegal seek Illegal seek\nfive\n");
}

#[test]
fn a_sparse_copy_to_a_standard_stream_fails_aloud_and_costs_no_earlier_output() {
    let script = "echo earlier; truncate -s 1M /tmp/sparse; echo tail >> /tmp/sparse
        cp --sparse=always /tmp/sparse /dev/stdout 2> /dev/null || echo refused
        cp --sparse=never /tmp/sparse /dev/stdout";
    let output = Login::up("").output_of("", script);
    assert_eq!(output.replace(&"\0".repeat(1 << 20), "hole "), "earlier\nrefused\nhole tail\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_that_ignores_a_failed_write_of_its_output_does_not_succeed() {
    let login = Login::up("--node-disk 32M");
    let _ballast = crate::files::full_rack::fill(&login.rack).await;
    let write = "head -c 600000 /dev/zero";
    for (options, script) in [
        ("-o out", format!("{write}; true")),
        ("-o out", format!("{write}; sleep 1000")),
        ("-o /dev/full", "echo lost; true".into()),
        ("-o /dev/null -n 2", format!("srun -o out.%t sh -c '{write}; true'")),
    ] {
        let id = login.shell(&format!("sbatch --parsable {options} <<'EOF'\n#!/bin/sh\n{script}\nEOF"));
        assert_eq!(login.end_of(&id), "FAILED", "{options}: {script}");
    }
}

#[test]
fn a_step_appends_to_its_file_if_and_only_if_it_is_asked_to() {
    let login = Login::up("");
    let script = "srun -o plain echo new; SLURM_OPEN_MODE=Append srun -o kept echo new
        [ -n \"$SLURM_RESTART_COUNT\" ] || { scontrol requeue $SLURM_JOB_ID; sleep 1000; }";
    login.shell("echo old > kept");
    login.output_of("", script);
    assert_eq!([login.read("kept"), login.read("plain")], ["old\nnew\nnew\n", "new\n"]);
    login.shell("SLURM_OPEN_MODE=append sbatch --wait --wrap 'srun -o plain echo more'");
    assert_eq!(login.read("plain"), "new\nmore\n");
}

mod known_issues {
    use super::*;

    #[test]
    fn a_standard_stream_that_is_opened_by_name_has_the_size_of_what_was_written_to_it() {
        let script = r#"echo earlier; /usr/bin/python3 -c "import os
file = os.open('/dev/stdout', os.O_WRONLY); os.ftruncate(file, 0); os.pwrite(file, b'row ', 0)
print(os.fstat(file).st_size)""#;
        let output = Login::up("").output_of("", script);
        sk_testkit::must_fail_with("row 12", || assert_eq!(output, "earlier\nrow 4\n"));
    }
}
