//! What one user can still take from the others.

mod known_issues {
    use std::process::{Command, Stdio};
    use std::time::Duration;

    use sk_testkit::procfs::{self, Signal};
    use sk_testkit::{Rack, finish, must_fail_with, network, start, wait_until};

    const PYTHON: &str = "run -- /usr/bin/python3 -c";

    #[test]
    fn one_users_closed_connections_leave_another_user_a_quarter_of_the_ports() {
        const CONNECT_FROM_EACH_PORT: &str = "import socket
server = socket.create_server(('127.0.0.1', 2000))
for port in range(50_000, 52_000):
    with socket.socket() as client:
        try: client.bind(('127.0.0.1', port))
        except OSError: continue
        client.connect(server.getsockname())
    server.accept()[0].close()";
        const TAKE_A_QUARTER_TWICE: &str = "import socket
def take():
    for each in [socket.socket() for _ in range(500)]: each.bind(('127.0.0.1', 0))
take(); print('taken', flush=True); input(); take()";
        network::enter_with_ports(50_000..=51_999);
        let rack = Rack::up("--memory 2");
        let mut victim = start(rack.account(1002).command(PYTHON).arg(TAKE_A_QUARTER_TWICE));
        assert_eq!(victim.read_line(), "taken");
        finish(rack.account(1001).command(PYTHON).arg(CONNECT_FROM_EACH_PORT)).succeeded();
        victim.write_line("");
        must_fail_with("Address already in use", || drop(victim.finish().succeeded()));
    }

    #[test]
    fn a_job_with_many_busy_sessions_leaves_others_on_its_cpu_a_quarter() {
        const SPIN: &str = "import os
for _ in range(20):
    if os.fork() == 0:
        os.setsid()
        while True: pass
print(min(os.sched_getaffinity(0)), flush=True); input()";
        // It stands in for one of the kernel's threads that are bound to that CPU, and has the same weight.
        const MEASURE: &str = "import time
began, used = time.monotonic(), time.process_time()
while time.monotonic() < began + 1: pass
assert time.process_time() - used > 0.25, 'starved'";
        let rack = Rack::up("--memory 2");
        let mut hog = start(rack.account(1001).command("run --cpus 1 -- /usr/bin/python3 -c").arg(SPIN));
        let cpu = hog.read_line();
        let measured = finish(Command::new("taskset").args(["-c", &cpu, "/usr/bin/python3", "-Sc", MEASURE]));
        hog.write_line("");
        hog.finish().succeeded();
        must_fail_with("AssertionError: starved", || drop(measured.succeeded()));
    }

    #[test]
    fn a_user_who_stops_a_run_command_keeps_no_drain_waiting() {
        let rack = Rack::up("--memory 2");
        let mut run = rack.account(1001).command("run -- seq 30000");
        let mut run = run.stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap();
        wait_until("it has ended", || rack.cli("jobs").stdout.contains("COMPLETED"));
        procfs::signal(run.id(), Signal::STOP);
        rack.cli("drain --no-wait compute-0").succeeded();
        std::thread::sleep(Duration::from_secs(3));
        let state = rack.node("compute-0").state;
        run.kill().unwrap();
        run.wait().unwrap();
        must_fail_with("draining", || assert_eq!(state, "drained"));
        rack.wait_for_state("compute-0", "drained");
    }
}
