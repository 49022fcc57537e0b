//! What a job keeps when it is rebuilt on another compute node, and what keeps it from being moved.
//!
//! Most tests run the function of the same name in `workloads/semantics/moves.c`.

use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_sys::ptrace::Tracee;
use sk_sys::socket::set_option;
use sk_testkit::{Rack, finish, procfs, wait_for, wait_until};

use crate::batch::{field, submit};
use crate::semantics::build;
use crate::suspending::log;

const TIME_BETWEEN_MOVES: Duration = Duration::from_millis(60);

/// Runs the script as a job that is moved whenever it can be. It must succeed. Gives its output and the number of moves.
///
/// Each move empties the cache, and gives the job `backoff` longer before the next, so that a large one gets to its end.
pub fn run_while_moving(rack: &Rack, options: &str, script: &str, backoff: Duration) -> (String, usize) {
    move_until_it_ends(rack, submit(rack, options, script), backoff)
}

fn move_until_it_ends(rack: &Rack, id: String, backoff: Duration) -> (String, usize) {
    let (mut moves, mut refusal) = (0, String::new());
    wait_until("the job ends", || {
        std::thread::sleep(TIME_BETWEEN_MOVES + backoff * moves as u32);
        let moved = rack.command(&format!("move {id}")).output().unwrap();
        moves += usize::from(moved.status.success());
        if !moved.status.success() && refusal.as_bytes() != moved.stderr {
            refusal = String::from_utf8_lossy(&moved.stderr).into();
            eprint!("{refusal}");
        }
        !["PENDING", "RUNNING"].contains(&&*field(rack, &id, "state"))
    });
    let output = log(rack, &id);
    eprintln!("after {moves} moves: {output}");
    rack.cli(&format!("wait {id}")).succeeded();
    (output, moves)
}

fn holds_across_moves(promise: &str, options: &str) {
    holds_across_moves_with("", promise, options)
}

fn holds_across_moves_with(environment: &str, promise: &str, options: &str) {
    let (_folder, program) = build("moves");
    // So that a failure on the rack is not the test's fault.
    finish(Command::new(&program).arg(promise)).succeeded();
    let rack = Rack::up("--compute 2");
    let script = format!("{environment} exec {} {promise}", rack.install(program));
    assert!(run_while_moving(&rack, &format!("--cache 32M {options}"), &script, Duration::ZERO).1 >= 2);
}

macro_rules! promises {
    ($($promise:ident,)*) => {
        $(#[test] fn $promise() { holds_across_moves(stringify!($promise), "") })*

        /// Most of these programs are small, and would otherwise be moved only by copying.
        mod when_paged {
            $(#[test] fn $promise() { super::holds_across_moves_with("PAGED=1", stringify!($promise), "") })*
        }
    };
}

promises! {
    a_move_keeps_private_memory_and_what_was_asked_for_it,
    a_move_keeps_the_memory_of_a_small_process_and_lets_it_grow,
    a_move_gives_no_process_the_private_stores_of_its_relatives,
    a_move_keeps_shared_memory_shared,
    a_move_keeps_open_files_with_their_offsets_and_locks,
    a_move_keeps_locks_on_the_racks_files_with_their_owners,
    a_move_keeps_what_pipes_and_local_sockets_hold,
    a_move_keeps_the_names_of_removed_files,
    a_move_keeps_the_addresses_and_peers_of_local_sockets,
    a_local_connection_names_its_sender_after_a_move,
    a_mapping_keeps_the_open_file_that_it_was_made_through_over_a_move,
    a_move_keeps_the_lock_of_a_process_that_has_mapped_a_file_that_another_has_open,
    a_move_keeps_start_times_and_sizes_in_proc,
    a_move_keeps_event_files_and_who_watches_them,
    a_move_keeps_signals_and_timers,
    a_move_keeps_the_settings_of_threads_and_their_process,
    a_move_keeps_the_vectors_and_tiles_of_running_threads,
    a_move_inside_a_signal_handler_keeps_the_vectors_that_it_has_interrupted,
    a_move_keeps_parents_groups_sessions_orphans_and_zombies,
    moves_neither_cut_a_sleep_short_nor_begin_it_again,
    no_clock_goes_back_at_a_move,
    a_zombie_keeps_its_cpu_time_over_a_move,
    no_count_goes_back_at_a_move,
    a_move_joins_no_pieces_of_two_attachments,
    a_move_neither_repeats_nor_loses_an_edge,
    a_deleted_timers_id_is_not_given_again_after_a_move,
    a_move_keeps_the_permission_to_read_a_process,
}

#[test]
fn a_move_keeps_connections_within_a_private_network() {
    holds_across_moves("a_move_keeps_connections_within_a_private_network", "--private-network");
}

#[test]
fn a_move_loses_no_byte_of_a_connection_that_is_full() {
    holds_across_moves("a_move_loses_no_byte_of_a_connection_that_is_full", "--private-network");
}

#[test]
fn a_job_moves_though_bytes_that_count_as_sent_are_never_acknowledged() {
    let rack = Rack::up("--compute 2");
    let script = r#"exec python3 -uc '
import os, socket, time
listener = socket.create_server(("127.0.0.1", 0))
sender, receiver = socket.create_connection(listener.getsockname()), listener.accept()[0]
data = os.urandom(16 << 20)
sent = 0
for _ in range(10):
    try: sent += sender.send(data[sent:], socket.MSG_DONTWAIT)
    except BlockingIOError: pass
    time.sleep(0.1)
open("/proc/self/comm", "w").write("full")
print(sender.fileno(), receiver.fileno())
while not os.path.exists("/rack/go"): time.sleep(0.05)
assert receiver.recv(sent, socket.MSG_WAITALL) == data[:sent]
sender.close()
assert receiver.recv(1) == b""'"#;
    let id = submit(&rack, "--private-network", script);
    let numbers =
        wait_for("its connection is full", || Some(log(&rack, &id)).filter(|it| it.ends_with('\n')));
    let processes = procfs::descendants(rack.pid(&field(&rack, &id, "node")));
    let process = Tracee(processes.into_iter().find(|&pid| procfs::name_of(pid) == "full").unwrap() as i32);
    let ends =
        Vec::from_iter(numbers.split_whitespace().map(|it| process.descriptor(it.parse().unwrap()).unwrap()));
    // If a socket is prompted to send while its queue is open for repair, Linux takes all of that queue for sent.
    let repair = |option, value| set_option(&ends[0], libc::SOL_TCP, option, value).unwrap();
    repair(libc::TCP_REPAIR, 1);
    repair(libc::TCP_REPAIR_QUEUE, 2);
    repair(libc::TCP_NODELAY, 1);
    repair(libc::TCP_REPAIR, -1);
    let information = sk_sys::checkpoint::socket_option(&ends[0], libc::SOL_TCP, libc::TCP_INFO).unwrap();
    assert_ne!(information[24..28], [0; 4], "no segment counts as unacknowledged");
    drop(ends);

    // Bytes that are still moving would make a try fail, but these never move.
    wait_until("it has moved", || rack.cli(&format!("move {id}")).status.success());
    std::fs::write(rack.files().join("go"), "").unwrap();
    assert_completes(&rack, &id);
}

#[test]
fn a_private_network_has_its_own_ports_and_still_leads_to_the_rack() {
    let (rack, taken) = (Rack::up("--compute 2"), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let script = format!(
        "python3 -c 'import socket as s; s.create_server((s.gethostname(), {}))' && {JOB_COMMANDS_DIR}/squeue -h -o %T",
        taken.local_addr().unwrap().port()
    );
    let id = submit(&rack, "--private-network", &script);
    rack.cli(&format!("wait {id}")).succeeded();
    assert_eq!(log(&rack, &id), "RUNNING\n");

    let id = submit(&rack, "--private-network", "readlink /proc/self/ns/net; sleep 1000");
    wait_until("it has begun", || !log(&rack, &id).is_empty());
    assert_eq!(
        rack.cli(&format!("srun --jobid {id} readlink /proc/self/ns/net")).succeeded(),
        log(&rack, &id)
    );
    assert!(rack.cli("submit -N 2 --private-network -- true").refusal().contains("several nodes"));
}

fn start_until_ready(rack: &Rack, options: &str, promise: &str) -> String {
    let id = submit(rack, options, &format!("exec {} {promise}", rack.install(build("moves").1)));
    wait_until("it is ready", || log(rack, &id).starts_with("ready"));
    id
}

fn assert_completes(rack: &Rack, id: &str) {
    assert!(rack.cli(&format!("wait {id}")).status.success(), "{}", log(rack, id));
}

#[test]
fn a_sleep_that_is_nearly_over_at_the_first_move_ends_on_time() {
    let rack = Rack::up("--compute 2");
    let id = start_until_ready(&rack, "", "a_sleep_that_is_nearly_over_at_the_first_move_ends_on_time");
    move_until_it_ends(&rack, id, Duration::from_secs(1));
}

#[test]
fn cpu_limits_and_absolute_timers_count_the_time_before_a_move() {
    let rack = Rack::up("--compute 2");
    let id = start_until_ready(&rack, "", "cpu_limits_and_absolute_timers_count_the_time_before_a_move");
    rack.cli(&format!("move {id}")).succeeded();
    assert_completes(&rack, &id);
}

#[test]
fn times_keeps_pace_with_the_monotonic_clock_over_a_suspension() {
    let rack = Rack::up("--compute 1");
    let id = start_until_ready(&rack, "", "times_keeps_pace_with_the_monotonic_clock_over_a_suspension");
    rack.cli(&format!("suspend {id}")).succeeded();
    std::thread::sleep(Duration::from_secs(1));
    rack.cli(&format!("resume {id}"));
    assert_completes(&rack, &id);
}

#[test]
fn a_job_moves_to_a_kernel_with_another_vdso() {
    let rack = rack_with_two_vdsos();
    let script = format!("exec {} a_job_moves_to_a_kernel_with_another_vdso", rack.install(build("moves").1));
    run_while_moving(&rack, "", &script, Duration::ZERO);
}

#[test]
fn no_interrupted_call_goes_on_in_another_kernels_vdso() {
    let rack = rack_with_two_vdsos();
    let id = start_until_ready(&rack, "-w compute-0", "wait_in_a_handler_that_has_interrupted_the_vdso");
    assert!(rack.cli(&format!("move {id} --to compute-1")).refusal().contains("as it read the clock"));
    std::fs::write(rack.files().join("go"), "").unwrap();
    assert_completes(&rack, &id);
}

fn rack_with_two_vdsos() -> Rack {
    let rack = Rack::up("--compute 2");
    // A shim takes its own vDSO for the kernel's. On one node, we change the last byte of its ELF header's padding.
    wait_for("a shim is spare", || procfs::spare_shim(rack.pid("compute-1")));
    for pid in procfs::descendants(rack.pid("compute-1")) {
        let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
        let start = maps.lines().find(|line| line.ends_with("[vdso]")).unwrap().split('-').next().unwrap();
        let memory = std::fs::File::options().write(true).open(format!("/proc/{pid}/mem")).unwrap();
        memory.write_all_at(&[1], u64::from_str_radix(start, 16).unwrap() + 15).unwrap();
    }
    rack
}

#[test]
fn a_move_gives_no_process_a_right_that_it_had_given_up() {
    let rack = Rack::up("--compute 2");
    let script = r#"exec setpriv --reuid 61001 --regid 61002 --groups 61003 sh -c '
        show() { grep -E "^(Uid|Gid|Groups|Cap|NoNewPrivs)" /proc/$$/status; ls /proc/$$/fd; }
        show; here=$(uname -n); while [ "$(uname -n)" = "$here" ]; do sleep 0.01; done; show'"#;
    let (output, _) = run_while_moving(&rack, "", script, Duration::ZERO);
    let (before, after) = output.split_at(output.len() / 2);
    assert!(before.contains("CapPrm:\t0000000000000000") && before == after, "{output}");
}

#[test]
fn proc_shows_all_of_a_moved_command_line() {
    let script = r#"exec sh -c 'here=$(uname -n); while [ "$(uname -n)" = "$here" ]; do sleep 0.01; done
        tail -c 6 /proc/$$/cmdline' $(seq 20000)"#;
    assert_eq!(
        run_while_moving(&Rack::up("--compute 2"), "", script, Duration::from_millis(100)).0,
        "20000\0"
    );
}

#[test]
fn what_cannot_be_rebuilt_is_refused_by_name_and_the_job_runs_on() {
    let rack = Rack::up("--compute 2");
    let obstacles = [
        ("libc.inotify_init()", "inotify"),
        ("libc.semget(0, 1, 0o600)", "System V semaphores"),
        (r#"libc.mq_close(libc.mq_open(b"/queue", os.O_CREAT, 0o600, None))"#, "POSIX message queues"),
        (r#"os.mkfifo("/tmp/fifo"); os.open("/tmp/fifo", os.O_NONBLOCK)"#, "first writer"),
        (
            "held = select.epoll(); held.register(1, select.EPOLLOUT | select.EPOLLONESHOT); held.poll()",
            "one-shot",
        ),
        (r#"libc.fcntl(os.open("/rack/f", os.O_CREAT), 37, bytes(32))"#, "F_OFD_SETLK"),
        ("libc.fcntl(os.pipe()[0], 8, os.getpid())", "F_SETOWN"),
        (r#"held = socket.socket(); held.setsockopt(1, socket.SO_BINDTODEVICE, b"lo")"#, "network devices"),
        (
            r#"a = socket.create_server(("127.0.0.1", 0)); b = socket.create_connection(a.getsockname()); c = a.accept(); b.shutdown(0)"#,
            "shut down for reading",
        ),
        ("os.openpty()", "a terminal"),
        (r#"held = socket.socket(socket.AF_UNIX); held.bind("/rack/socket")"#, "/rack/socket"),
        (
            r#"f = os.open("/tmp/f", os.O_CREAT); libc.flock(f, 2); libc.mmap(None, 1, 1, 1, f, None)"#,
            "both open and mapped",
        ),
        (
            "t = ctypes.c_long(); libc.timer_create(0, None, ctypes.byref(t)); libc.timer_settime(t, 1, (ctypes.c_long * 4)(0, 0, 1 << 32), None)",
            "a time of day",
        ),
    ];
    for (setup, name) in obstacles {
        let script = format!(
            r#"exec python3 -c 'import ctypes, os, select, socket, time; libc = ctypes.CDLL(None); {setup}; print("ready", flush=True)
while not os.path.exists("/rack/" + os.environ["SLURM_JOB_ID"]): time.sleep(0.02)'"#
        );
        let id = submit(&rack, "", &script);
        wait_until("it is ready", || log(&rack, &id) == "ready\n");
        for command in ["inspect --movable", "move"] {
            let refusal = rack.cli(&format!("{command} {id}")).refusal().to_owned();
            assert!(refusal.contains(name), "{refusal}");
        }
        std::fs::write(rack.files().join(&id), "").unwrap();
        rack.cli(&format!("wait {id}")).succeeded();
    }
    let id = submit(&rack, "", "echo ready; exec sleep 1000");
    wait_until("it is ready", || log(&rack, &id) == "ready\n");
    rack.cli(&format!("inspect --movable {id}")).succeeded();
}

mod known_issues {
    use super::*;

    #[test]
    fn a_pipes_link_in_proc_agrees_with_stat_after_a_move() {
        let script = r#"true | { here=$(uname -n); while [ "$(uname -n)" = "$here" ]; do sleep 0.01; done
            readlink /proc/self/fd/0; stat -Lc 'pipe:[%i]' /proc/self/fd/0; }"#;
        let (output, _) = run_while_moving(&Rack::up("--compute 2"), "", script, Duration::from_secs(1));
        let (link, by_stat) = output.trim().split_once('\n').unwrap();
        sk_testkit::must_fail_with("they differ", || assert_eq!(link, by_stat, "they differ"));
    }
}
