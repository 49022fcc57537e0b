//! `run` stands in for its job: streams, signals and the manner of its death pass through.

use std::collections::HashSet;
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};

use rustix::process::Signal;
use sk_testkit::{Finished, Rack, binary, finish, network, procfs, wait_for, wait_until};

/// Runs a script on the host, in which `run` is `splitkernel run`.
fn host_script(rack: &Rack, script: &str) -> Finished {
    let mut bash = Command::new("bash");
    bash.args(["-c", &format!(r#"run() {{ "$BINARY" run "$@"; }}; {script}"#)]).current_dir("/usr");
    finish(bash.env("BINARY", binary()).env("SPLITKERNEL_RACK", rack.dir()))
}

#[test]
fn run_ends_as_its_job_did() {
    let rack = Rack::up("");
    assert_eq!(rack.run("", &["sh", "-c", "exit 42"]).status.code(), Some(42));
    for signal in [libc::SIGSEGV, libc::SIGTERM, libc::SIGKILL, libc::SIGPIPE, 40] {
        let died = rack.run("", &["sh", "-c", &format!("kill -{signal} $$")]);
        assert_eq!((died.status.signal(), &*died.stderr), (Some(signal), ""));
    }
    let could_not_start =
        [("", "no-such-program", 127), ("", "/etc/passwd", 126), ("-D /nowhere", "true", 125)];
    for (options, program, code) in could_not_start.into_iter().chain([("--mem 900T", "true", 125)]) {
        let refused = rack.run(options, &[program]);
        assert_eq!(refused.status.code(), Some(code), "{}", refused.refusal());
    }
    assert_eq!(rack.shell("", "sleep 1000 & echo the rest is killed"), "the rest is killed\n");
    wait_until("no process is left", || procfs::for_jobs(rack.pid("compute-0")).is_empty());
}

#[test]
fn a_job_inherits_what_a_child_would() {
    let rack = Rack::up("");
    let probe = r#"sh -c 'echo "$GREETING"; pwd; umask; ulimit -n; grep SigIgn /proc/self/status'"#;
    let setting = "export GREETING=$'two\\nlines'; umask 027; ulimit -Sn 777; trap '' HUP";
    let [native, on_rack] =
        ["", "run --"].map(|run| host_script(&rack, &format!("{setting}; {run} {probe}")));
    assert_eq!(on_rack.succeeded(), native.succeeded());
    assert_eq!(rack.shell("", "ls /proc/self/fd"), "0\n1\n2\n3\n", "3 is the listing's own");

    let script = r#"cd "$SPLITKERNEL_RACK"; run pwd; mkdir files/a; cd files/a; run pwd; run -D /etc pwd"#;
    assert_eq!(host_script(&rack, script).succeeded(), "/tmp\n/rack/a\n/etc\n");
}

#[test]
fn streams_lose_nothing_and_keep_their_order() {
    let rack = Rack::up("");
    let script =
        "{ seq 3000000 | run -- tee /dev/stderr 2>&3 | (sleep 2; cksum) >&4; } 3>&1 | (sleep 1; cksum)";
    let sums = host_script(&rack, &format!("exec 4>&1; {script}; seq 3000000 | cksum")).succeeded();
    let sums: Vec<_> = sums.lines().collect();
    assert_eq!(sums, [sums[0]; 3]);

    let interleaved = "run -- sh -c 'for i in $(seq 500); do echo $i; echo $i >&2; done' 2>&1 | uniq | wc -l";
    assert_eq!(host_script(&rack, interleaved).succeeded(), "500\n");
}

#[test]
fn jobs_that_share_a_pipe_tear_none_of_each_others_lines() {
    let write = "for _ in range(2000): os.write(1, sys.argv[1].encode() * 1000 + b'\\n')";
    let script = format!(
        "for letter in a b; do run --mem 64M -- /usr/bin/python3 -c \"import os, sys\n{write}\" $letter & done |
        (sleep 2; grep -cxE 'a{{1000}}|b{{1000}}')"
    );
    assert_eq!(host_script(&Rack::up(""), &script).succeeded(), "4000\n");
}

#[test]
fn jobs_that_append_to_one_file_by_run_tear_none_of_each_others_long_lines() {
    const WRITE: &str = "import os, sys, time
open('/rack/' + sys.argv[1], 'w').close()
while not (os.path.exists('/rack/a') and os.path.exists('/rack/b')): time.sleep(0.01)
for _ in range(2000): os.write(1, sys.argv[1].encode() * 10_000 + b'\\n')";
    let script = format!(
        r#"log=$SPLITKERNEL_RACK/log
        for letter in a b; do run --mem 64M -- /usr/bin/python3 -c "{WRITE}" $letter & done >> $log; wait
        wc -l < $log; sort -u $log | wc -l; run -- printf %40000s > $log.start; wc -c < $log.start"#
    );
    assert_eq!(host_script(&Rack::up(""), &script).succeeded(), "4000\n2\n40000\n");
}

#[test]
fn a_slow_reader_gets_all_that_a_killed_job_has_written() {
    let rack = Rack::up("");
    let mut command = rack.command("run -- sh -c");
    command
        .arg("seq 70000; touch /rack/written; exec sleep 1000")
        .stdin(Stdio::null())
        .stdout(Stdio::piped());
    let mut run = command.spawn().unwrap();
    wait_until("it has written", || rack.files().join("written").exists());
    procfs::signal(run.id(), Signal::TERM);
    assert_eq!(wait_for("run dies", || run.try_wait().unwrap()).signal(), Some(libc::SIGTERM));
    assert_eq!(std::io::read_to_string(run.stdout.unwrap()).unwrap().lines().count(), 70_000);
}

#[test]
fn closed_and_full_streams_behave_as_pipes_do() {
    let rack = Rack::up("");
    assert_eq!(host_script(&rack, "run yes | head -1; echo ${PIPESTATUS[0]}").succeeded(), "y\n141\n");
    assert_eq!(host_script(&rack, "yes | run -- head -1; echo ${PIPESTATUS[*]}").succeeded(), "y\n141 0\n");
    assert!(host_script(&rack, "run echo lost > /dev/full").refusal().contains("No space left"));
}

#[test]
fn signals_reach_the_job_even_behind_full_pipes() {
    let rack = Rack::up("");
    let mut job =
        rack.spawn("", &["sh", "-c", "trap 'echo caught' USR1; echo ready; while :; do sleep 0.05; done"]);
    assert_eq!(job.read_line(), "ready");
    job.signal(Signal::USR1);
    assert_eq!(job.read_line(), "caught");
    job.signal(Signal::INT);
    assert_eq!(job.finish().status.signal(), Some(libc::SIGINT));

    let endless_input = std::fs::File::open("/dev/zero").unwrap();
    let mut unread = rack.command("run -- cat").stdin(endless_input).stdout(Stdio::piped()).spawn().unwrap();
    unread.stdout.as_mut().unwrap().read_exact(&mut [0; 1 << 20]).unwrap();
    procfs::signal(unread.id(), Signal::TERM);
    assert_eq!(wait_for("run dies", || unread.try_wait().unwrap()).signal(), Some(libc::SIGTERM));
}

#[test]
fn a_job_and_its_run_command_do_not_outlive_each_other() {
    let rack = Rack::up("");
    let start = || {
        let mut job = rack.spawn("", &["sh", "-c", "echo $SPLITKERNEL_JOB_ID; exec sleep 1000"]);
        (job.read_line(), job)
    };
    let (id, job) = start();
    job.signal(Signal::KILL);
    wait_until("the job is cancelled", || rack.json(&format!("jobs {id}"))[0]["state"] == "CANCELLED");

    let (id, job) = start();
    rack.cli(&format!("cancel {id}")).succeeded();
    let cancelled = job.finish();
    assert!(cancelled.refusal().contains("cancelled"));
    assert_eq!(cancelled.status.signal(), Some(libc::SIGKILL));
    wait_until("no process is left", || procfs::for_jobs(rack.pid("compute-0")).is_empty());
}

#[test]
fn a_jobs_files_are_visible_everywhere_once_its_exit_is() {
    let rack = Rack::up("--compute 2");
    // The mapping is never synced or unmapped, and its writer is killed along with the job.
    let writer = "import mmap, os, sys
file = os.open('/rack/note', os.O_RDWR | os.O_CREAT); os.ftruncate(file, 4)
mapping = mmap.mmap(file, 4); os.close(file)
read, write = os.pipe()
if os.fork() == 0: mapping[:] = sys.argv[1].encode(); os.write(write, b'.'); os.read(os.pipe()[0], 1)
os.read(read, 1); os._exit(0)";
    for text in ["once", "more"] {
        rack.run("-w compute-0", &["/usr/bin/python3", "-c", writer, text]).succeeded();
        assert_eq!(rack.shell("-w compute-1", "cat /rack/note"), text);
    }
}

#[test]
fn nothing_waits_for_ever_on_a_rack_that_is_down() {
    let rack = Rack::up("");
    let mut job = rack.spawn("", &["sh", "-c", "echo ready; sleep 1000"]);
    assert_eq!(job.read_line(), "ready");
    rack.cli("down").succeeded();
    let late = rack.spawn("", &["true"]);
    assert!(!job.finish().status.success());
    let refused = late.finish();
    assert!(refused.status.code() == Some(125) && refused.stderr.contains("rack is up"), "{refused:?}");
}

/// TCP's backoff can miss every spell between a node's outages. Here the old connections never get through again.
#[test]
fn streams_go_on_unharmed_over_a_new_link_when_the_old_one_goes_silent() {
    #[derive(Default)]
    struct Wire {
        node_port: u16,
        open: HashSet<u16>,
        lost: HashSet<u16>,
    }
    let wire = Arc::<Mutex<Wire>>::default();
    let seen = wire.clone();
    network::enter_faulty(u16::MAX, move |packet| {
        let (mut wire, port) = (seen.lock().unwrap(), |at| u16::from_be_bytes([packet[at], packet[at + 1]]));
        let ends = [(port(20), port(22)), (port(22), port(20))];
        let Some((_, caller)) = ends.into_iter().find(|&(port, _)| port == wire.node_port) else { return 1 };
        wire.open.insert(caller);
        usize::from(!wire.lost.contains(&caller))
    });
    let rack = Rack::up("");
    wire.lock().unwrap().node_port =
        rack.node("compute-0").address.rsplit(':').next().unwrap().parse().unwrap();
    let mut job = rack.spawn("", &["sh", "-c", "while read count; do seq $count; done"]);
    for count in [1, 400_000, 3, 400_000] {
        job.write_line(&count.to_string());
        for number in 1..=count {
            assert_eq!(job.read_line().trim(), number.to_string());
            if number == count.min(1000) {
                let mut wire = wire.lock().unwrap();
                wire.lost = wire.open.clone();
            }
        }
    }
    assert_eq!(job.finish().succeeded(), "");
}

#[test]
fn a_command_fails_if_its_output_file_could_not_be_saved() {
    let rack = Rack::up("--node-disk 64M");
    let in_rack = |script| host_script(&rack, &format!("cd $SPLITKERNEL_RACK/files; {script}"));
    in_rack("touch native ours report; dd if=/dev/urandom of=large bs=1M count=300");
    wait_until("the rack is full", || {
        !in_rack("dd if=/dev/urandom bs=256K count=4 >> large; seq 20000 >> native").status.success()
    });
    // Room may come free at any time, as garbage is swept.
    for script in ["run -- seq 20000 > ours", "run -- sh -c 'seq 20000 >&2' 2> ours"] {
        let claims_success = in_rack(script).status.success();
        assert!(!claims_success || in_rack("wc -l < ours").succeeded() == "20000\n", "{script}");
    }
}

#[test]
fn a_job_never_takes_a_part_of_its_input_for_the_whole() {
    const SCRIPT: &str = "read line; echo $line; cat; touch /rack/finished";
    let rack = Rack::up("");
    let begin = |script: &str| {
        let (mut ours, mut theirs) = UnixStream::pair().unwrap();
        // Closing our end with this unread resets theirs.
        theirs.write_all(b"unread").unwrap();
        let mut command = rack.command("run -- sh -c");
        command.arg(script).stdin(OwnedFd::from(theirs)).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut run = command.spawn().unwrap();
        ours.write_all(b"first\n").unwrap();
        run.stdout.as_mut().unwrap().read_exact(&mut [0; 6]).unwrap();
        (run, ours)
    };
    let (run, input) = begin(SCRIPT);
    drop(input);
    let failed = run.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&failed.stderr).contains("its input could not be read"), "{failed:?}");
    assert!(!failed.status.success());

    rack.reconfigure(|config| config.kill_wait_seconds = 2);
    let (mut run, _input) = begin(&format!("trap '' TERM; {SCRIPT}"));
    run.kill().and_then(|()| run.wait()).unwrap();
    wait_until("no process is left", || procfs::for_jobs(rack.pid("compute-0")).is_empty());
    assert!(!rack.files().join("finished").exists());

    assert!(host_script(&rack, "run -- wc -l < /etc").stderr.contains("Is a directory"));
    assert!(!rack.cli("srun -n 2 -i /etc wc -l").status.success());
    assert_eq!(host_script(&rack, "run -- echo as under nohup 0> /dev/null").succeeded(), "as under nohup\n");
}
