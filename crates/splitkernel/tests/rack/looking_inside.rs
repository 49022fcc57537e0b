//! A job's owner looks into it while it runs, and nobody else can.

use std::fs;
use std::process::Command;

use sk_protocol::compute::{Attach, VISIT_SERVICE};
use sk_protocol::ids::{AttemptId, Incarnation, JobId};
use sk_protocol::job::Program;
use sk_testkit::{Account, Rack, finish, start, wait_for, wait_until};

use crate::sharing::{assert_refused, await_gate, gate, open, shared_rack, submit};

fn visit(user: &Account, job: &str, options: &str, script: &str) -> Command {
    let mut srun = user.command(&format!("srun --jobid {job} --overlap -D /rack/all {options} sh -c"));
    srun.arg(script).env("PATH", "/usr/bin:/bin");
    srun
}

fn read(rack: &Rack, name: &str) -> String {
    fs::read_to_string(rack.files().join("all").join(name)).unwrap()
}

#[test]
fn a_visitor_is_inside_the_job_with_its_owners_rights_and_nobody_else_may_send_one() {
    let rack = shared_rack();
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    let facts = "id; hostname; echo $SLURM_JOB_ID $HOME; readlink /proc/self/ns/*; cat /tmp/note /proc/self/cgroup; ls / /proc/self/fd; \
                 grep -E '^(Cap|NoNew|Seccomp:|Cpus_allowed)' /proc/self/status; head -1 /proc/meminfo";
    let job = submit(
        &alice,
        "--mem 64M --private-network",
        &format!("echo mine > /tmp/note; ({facts}) > facts; {}", gate("job")),
    );
    await_gate(&rack, "job");
    assert_eq!(finish(&mut visit(&alice, &job, "", facts)).succeeded(), read(&rack, "facts"));
    let on_terminal = finish(&mut visit(&alice, &job, "--pty", &format!("tty; ({facts}) | cat; exit 7")));
    assert_eq!(on_terminal.stdout.replace('\r', ""), format!("/dev/pts/0\n{}", read(&rack, "facts")));
    assert_eq!(on_terminal.status.code(), Some(7));

    assert_refused(finish(&mut visit(&bob, &job, "", "true")), &format!("job {job}"));
    assert_refused(rack.cli(&format!("srun --jobid {job} true")), "only its owner");
    // The node refuses too, and not only the command.
    let is_let_in = |user: &Account| {
        let program = Program { arguments: vec!["true".into()], ..Program::default() };
        let attempt = AttemptId { job: JobId(job.parse().unwrap()), attempt: 0 };
        let attach =
            Attach { attempt, incarnation: Incarnation(0), program, merge_output: false, terminal: None };
        let (name, config) = ("compute-0".parse().unwrap(), rack.config());
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let link = user.endpoint().connect(name, &config.nodes[&name].address, VISIT_SERVICE).await;
            let mut link = link.unwrap().into_async().unwrap();
            link.send(&attach).await.unwrap();
            matches!(link.receive::<serde::de::IgnoredAny>().await, Ok(Some(_)))
        })
    };
    assert!(is_let_in(&alice) && !is_let_in(&bob));
    open(&rack, "job");
    rack.cli(&format!("wait {job}")).succeeded();
    assert_refused(finish(&mut visit(&alice, &job, "", "true")), "is COMPLETED");
}

#[test]
fn a_visitor_is_paged_keeps_its_job_in_place_and_ends_with_its_command_or_its_job() {
    let rack = Rack::up("--compute 2 --memory 2");
    rack.shell("", "mkdir -m 777 /rack/all");
    let alice = rack.account(1001);
    let job = submit(&alice, "--mem 256M --cache 24M", &gate("job"));
    await_gate(&rack, "job");
    let large = "python3 -c 'print(sum(bytearray(range(256)) * 300000))'";
    let visitors = || finish(&mut visit(&alice, &job, "", "pgrep -cxf 'sleep 1000'")).stdout;
    for options in ["", "--pty"] {
        assert_eq!(finish(&mut visit(&alice, &job, options, large)).succeeded().trim(), "9792000000");
        let mut srun = start(&mut visit(&alice, &job, options, "echo in; exec sleep 1000"));
        srun.read_line();
        wait_until("it sleeps", || visitors() == "1\n");
        assert_refused(alice.cli(&format!("inspect {job} --movable")), "srun --jobid");
        drop(srun);
        wait_until("it has ended with its command", || visitors() == "0\n");
        alice.cli(&format!("move {job}")).succeeded();
    }
    let mut srun = start(&mut visit(&alice, &job, "", "echo in; exec sleep 1000"));
    srun.read_line();
    open(&rack, "job");
    rack.cli(&format!("wait {job}")).succeeded();
    assert!(!srun.finish().status.success());
}

#[test]
fn a_job_does_not_resume_from_a_checkpoint_that_is_older_than_a_visit() {
    let rack = Rack::up("--compute 2 --memory 2");
    rack.shell("", "mkdir -m 777 /rack/all");
    let alice = rack.account(1001);
    let job = submit(&alice, "--requeue", &format!("echo began >> starts; {}", gate("job")));
    await_gate(&rack, "job");
    alice.cli(&format!("checkpoint {job}")).succeeded();
    rack.kill(finish(&mut visit(&alice, &job, "--pty", "hostname")).succeeded().trim());
    open(&rack, "job");
    rack.cli(&format!("wait {job}")).succeeded();
    assert_eq!(read(&rack, "starts"), "began\nbegan\n");
}

#[test]
fn steps_are_listed_signalled_and_cancelled_one_by_one() {
    let rack = Rack::up("--compute 2 --memory 2");
    rack.shell("", "mkdir -m 777 /rack/all");
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    let script = "PATH=/run/splitkernel-bin:$PATH; srun sleep 1000; echo $? > codes; srun -N1 -n1 tail -f /dev/null; echo $? >> codes";
    let job = submit(&alice, "-N 2 --mem 64M", script);
    let bystander = submit(&alice, "--hold", "true");
    let steps = || alice.cli("squeue -s -h -o %i/%j").succeeded();
    wait_until("the first step runs on both nodes", || {
        let nodes = alice.cli(&format!("squeue -s {job}.0 -h -o %N")).succeeded();
        nodes.contains('0') && nodes.contains('1')
    });
    assert_eq!(steps(), format!("{job}.batch/batch\n{job}.0/sleep\n"));
    assert_eq!(bob.cli("squeue -s -h").succeeded(), "");
    assert_refused(bob.cli(&format!("scancel {job}.0")), "no running step");
    assert_refused(alice.cli(&format!("scancel {job}.9")), &format!("no running step {job}.9"));
    alice.cli(&format!("scancel {job}.0")).succeeded();
    wait_until("the second step runs", || steps().contains(".1/tail"));
    alice.cli(&format!("scancel -s USR1 {job}.1")).succeeded();
    rack.cli(&format!("wait {job}")).succeeded();
    assert_eq!(read(&rack, "codes"), "137\n138\n");
    assert_eq!(alice.cli("squeue -h -t PD -o %i").succeeded().trim(), bystander);
}

#[test]
fn cpu_time_and_traffic_to_files_are_shown_while_a_job_runs_and_kept_for_each_attempt_with_all_its_nodes() {
    let rack = Rack::up("--compute 2 --memory 2");
    rack.shell("", "mkdir -m 777 /rack/all");
    // Each attempt gets new contents, which no node has cached.
    let write_input = |byte| fs::write(rack.files().join("all/input"), vec![byte; 3 << 20]).unwrap();
    write_input(1);
    let work = "import os, time\nopen('input', 'rb').read()\nopen(f'/tmp/{os.getpid()}', 'wb').write(b'x' * (5 << 20))\n\
                while time.process_time() < 1: pass";
    fs::write(rack.files().join("all/work.py"), work).unwrap();
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    let script =
        format!("/run/splitkernel-bin/srun /usr/bin/python3 work.py; {}", gate("job$SLURM_RESTART_COUNT"));
    let job = submit(&alice, "-N 2 --mem 128M --requeue", &script);
    await_gate(&rack, "job");
    let has_both_tasks = |line: &str| {
        let figures: Vec<f64> = line.trim().replace("00:", "").split('|').flat_map(str::parse).collect();
        let &[seconds, read, written] = &figures[..] else { return false };
        (1.9..4.0).contains(&seconds) && (read as u64) >> 20 == 6 && (written as u64) >> 20 == 10
    };
    let columns = format!("-nP --noconvert -o TotalCPU,MaxDiskRead,MaxDiskWrite -j {job}");
    wait_until("sstat shows both tasks", || {
        has_both_tasks(&alice.cli(&format!("sstat {columns}")).succeeded())
    });
    assert_refused(bob.cli(&format!("sstat {job}")), "no job");
    let summary = wait_for("its node answers", || {
        Some(alice.cli(&format!("jobs {job}")).succeeded()).filter(|summary| summary.contains("has run for"))
    });
    assert!(summary.contains("of 128M (peak") && summary.contains("CPU time"), "{summary}");

    write_input(2);
    alice.cli(&format!("scontrol requeue {job}")).succeeded();
    await_gate(&rack, "job1");
    open(&rack, "job1");
    rack.cli(&format!("wait {job}")).succeeded();
    let attempts = alice.cli(&format!("sacct -XD {columns}")).succeeded();
    assert!(attempts.lines().count() == 2 && attempts.lines().all(has_both_tasks), "{attempts}");
    assert_eq!(
        alice.cli(&format!("sacct -nPX --units=G -o ReqMem,AveDiskWrite -j {job}")).succeeded(),
        "0.25G|0.00G\n"
    );
}

#[test]
fn a_live_process_gives_a_core_file_and_runs_on_with_no_more_memory_than_before() {
    let rack = shared_rack();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/rack/live_core.c");
    let program = rack.files().join("all/program");
    finish(Command::new("cc").args(["-g", "-pthread", source, "-o"]).arg(&program)).succeeded();
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    let job = submit(&alice, "--mem 96M --cache 16M", "echo $$ > pid; exec ./program");
    await_gate(&rack, "job");
    let pid = read(&rack, "pid").trim().to_owned();
    assert_refused(bob.cli(&format!("inspect {job} --core {pid}")), &format!("job {job}"));
    assert_refused(alice.cli(&format!("inspect {job} --core 1")), "no such process");
    alice.cli(&format!("inspect {job} --core {pid}")).succeeded();
    open(&rack, "job");
    rack.cli(&format!("wait {job}")).succeeded();

    let mut gdb = Command::new("gdb");
    gdb.args([
        "-nx",
        "-batch",
        "-ex",
        "thread apply all bt",
        "-ex",
        r#"printf "%d %d %d\n", heap[1], heap[8388607], heap[99999999]"#,
    ]);
    let seen = finish(gdb.arg(program).arg(rack.files().join(format!("all/core.{pid}")))).succeeded();
    assert!(
        seen.contains("in idle") && seen.contains("in main") && seen.ends_with("\n1 8388607 0\n"),
        "{seen}"
    );
}
