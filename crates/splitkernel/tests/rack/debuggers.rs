//! Profilers and debuggers work on a job's processes, though the supervisor traces those already.

use std::fs;
use std::process::Command;

use sk_testkit::{Rack, finish, wait_until};

/// Installed by `workloads/setup`.
const PY_SPY: &str = "/opt/splitkernel-workloads/slurm-clients/bin/py-spy";

fn compile(rack: &Rack, source: &str, options: &[&str]) {
    fs::write(rack.dir().join("program.c"), source).unwrap();
    let mut compiler = Command::new("cc");
    finish(compiler.current_dir(rack.dir()).args(["-g", "program.c", "-o", "files/program"]).args(options))
        .succeeded();
}

#[test]
fn ptrace_works_as_on_linux_and_gives_no_more_rights() {
    let rack = Rack::up("--compute 1");
    compile(&rack, include_str!("debuggers.c"), &[]);
    let ran = rack.account(1001).cli("run -D /tmp --mem 400M --cache 48M -- /rack/program");
    assert_eq!(ran.succeeded(), "all hold\n");
}

#[test]
fn a_held_process_stays_so_through_a_suspension_and_keeps_its_job_from_moving() {
    let rack = Rack::up("--compute 2");
    compile(&rack, include_str!("debuggers.c"), &[]);
    rack.cli("submit -D /rack -- ./program hold").succeeded();
    wait_until("it is held", || rack.files().join("holding").exists());
    assert!(rack.cli("move 1").refusal().contains("a debugger is attached"));
    rack.cli("suspend 1").succeeded();
    rack.cli("resume 1").succeeded();
    fs::remove_file(rack.files().join("holding")).unwrap();
    rack.cli("wait 1").succeeded();
}

/// Runs a script beside the program of `debuggee.c`, and checks that it prints all that is `expected`.
fn debug(options: &[&str], script: &str, expected: &[&str]) {
    let rack = Rack::up("--compute 1");
    compile(&rack, include_str!("debuggee.c"), options);
    // The variable would send gdb to a server for its symbols.
    let start =
        "set -e; exec 2>&1; export DEBUGINFOD_URLS=; await() { until [ -e $1 ]; do sleep 0.05; done; }";
    fs::write(rack.files().join("script"), format!("{start}\n{script}")).unwrap();
    let output = rack.cli("run -D /tmp --mem 1G --cache 120M -- bash /rack/script").succeeded();
    assert!(expected.iter().all(|it| output.contains(it)), "{output}");
}

#[test]
fn gdb_watches_and_breaks_a_program_steps_it_and_changes_its_memory() {
    let script = "gdb -nx -batch -ex start -ex 'watch heap' -ex continue -ex delete \
        -ex 'break look_up' -ex continue -ex 'print heap[999]' -ex finish -ex next -ex delete \
        -ex 'set var heap[1000] = 77' -ex 'set var stage = 2' -ex continue /rack/program";
    debug(
        &[],
        script,
        &[
            "Old value = (long *) 0x0",
            "look_up (at=5)",
            "= 2997",
            "returned is $2 = 15",
            "the word is 77",
            "exited normally",
        ],
    );
}

#[test]
fn gdb_interrupts_a_static_program_with_threads_which_runs_on_after_a_detach() {
    let script = "/rack/program & program=$!; await ready; (await going; kill -INT $program) &
        gdb -nx -batch -p $program -ex 'set var stage = 1' -ex continue -ex 'thread apply all bt' -ex 'set var stage = 2'
        wait $program";
    debug(&["-static"], script, &["received signal SIGINT", "in nap", "detached", "the word is 3000"]);
}

#[test]
fn strace_follows_a_shells_children() {
    let script = "strace -f -o log sh -c 'echo one | cat >/dev/null; exit 3' || echo status $?; cat log";
    debug(&[], script, &["status 3", r#"write(1, "one\n", 4"#, "cat\", [\"cat\"]", "+++ exited with 3 +++"]);
}

#[test]
fn a_transfer_that_rightly_ends_short_ends_under_strace() {
    let script = r#"strace -o log /usr/bin/python3 -Sc '
import os, socket
reader, writer = os.pipe(); os.set_blocking(writer, False)
print("pipe", 0 < os.write(writer, bytes(1 << 20)) < 1 << 20)
near, far = socket.socketpair(); near.setblocking(False)
print("socket", 0 < near.send(bytes(1 << 24)) < 1 << 24)
near, far = socket.socketpair(); far.send(b"abcd"); far.close()
print("stream", near.recv(8, socket.MSG_WAITALL))'
        strace -o log cp /rack/script copy; cmp /rack/script copy; echo copied"#;
    debug(&[], script, &["pipe True", "socket True", "stream b'abcd'", "copied"]);
}

#[test]
fn an_agent_cannot_be_attached_to() {
    let script = "/rack/program & await ready; strace -p $(pgrep -nx sk-agent) || kill $!";
    debug(&[], script, &["Operation not permitted"]);
}

#[test]
fn leak_sanitizer_finds_a_leak_beside_another_thread() {
    let rack = Rack::up("--compute 1");
    let source = "#include <pthread.h>\n#include <stdlib.h>\n#include <unistd.h>
        void *leak(void *unused) { return *(char *volatile)malloc(1234) = 0, unused; }
        void *keep(void *ready) { char *volatile kept = malloc(99); *(volatile int *)ready = 1; pause(); return kept; }
        int main(void) {
            static volatile int ready;
            pthread_t thread;
            pthread_create(&thread, 0, leak, 0), pthread_join(thread, 0);
            pthread_create(&thread, 0, keep, (void *)&ready);
            while (!ready) usleep(1000);
        }";
    compile(&rack, source, &["-fsanitize=address"]);
    let report = rack.cli("run -D /rack -- ./program").stderr;
    assert!(report.contains("1234 byte(s) leaked in 1 allocation(s)"), "{report}");
}

#[test]
fn py_spy_eu_stack_and_gdb_show_the_stacks_of_a_process_whose_pages_are_evicted() {
    let rack = Rack::up("--compute 1");
    let program = "import os, random, threading, time
def napping(): time.sleep(1000)
threading.Thread(target=napping, daemon=True).start()
heap = [random.randbytes(1 << 20) for _ in range(150)]
def awaiting_its_end():
    with open('pid.new', 'w') as file: file.write(str(os.getpid()))
    os.rename('pid.new', 'pid')
    while os.path.exists('pid'): time.sleep(0.1)
awaiting_its_end()";
    fs::write(rack.files().join("program.py"), program).unwrap();
    rack.cli("submit -D /rack --mem 1G --cache 100M -- /usr/bin/python3 program.py").succeeded();
    wait_until("it waits", || rack.files().join("pid").exists());
    let pid = fs::read_to_string(rack.files().join("pid")).unwrap();
    let inside = |tool: &str| {
        // This variable would send gdb and eu-stack to a server for their symbols.
        finish(rack.command(&format!("srun --jobid 1 -D /tmp {tool} -p {pid}")).env("DEBUGINFOD_URLS", ""))
            .stdout
    };
    let stacks = inside(&format!("{PY_SPY} dump --native"));
    assert!(["napping", "awaiting_its_end", "libc.so"].iter().all(|it| stacks.contains(it)), "{stacks}");
    let stacks = inside("eu-stack");
    assert_eq!((stacks.matches("TID").count(), stacks.contains("Py_BytesMain")), (2, true), "{stacks}");
    let stack = inside("gdb -nx -batch -ex bt");
    assert!(stack.contains("Py_BytesMain") && stack.contains("detached"), "{stack}");
    fs::remove_file(rack.files().join("pid")).unwrap();
    rack.cli("wait 1").succeeded();
}
