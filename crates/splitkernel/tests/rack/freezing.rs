//! A compute node can hold a whole job still, and let it go on unharmed.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use sk_protocol::compute::{ComputeRpc, Request, Response};
use sk_protocol::ids::{AttemptId, NodeName, Role};
use sk_testkit::{Finished, Rack, Running, TIMEOUT, procfs, wait_for, wait_until};
use sk_transport::{Client, Peer};
use tokio::runtime::Runtime;

use crate::semantics::{scancel, start_waiting};

const COMPUTE: NodeName = NodeName::new(Role::Compute, 0);

/// Speaks to the rack's one compute node as root.
struct Freezer {
    compute: Client<ComputeRpc>,
    runtime: Runtime,
}

impl Freezer {
    fn new(rack: &Rack) -> Self {
        Self::as_user(rack, 0)
    }

    fn as_user(rack: &Rack, uid: u32) -> Self {
        let runtime = Runtime::new().unwrap();
        let endpoint = match uid {
            0 => rack.endpoint(&Peer::Admin),
            _ => rack.account(uid).endpoint(),
        };
        let compute =
            runtime.block_on(async { endpoint.client(COMPUTE, &rack.config().nodes[&COMPUTE].address) });
        Self { compute, runtime }
    }

    fn ask(&self, request: Request) -> Result<Response, String> {
        self.runtime.block_on(async { self.compute.call(request, TIMEOUT).await }).unwrap()
    }

    fn running_job(&self) -> Option<AttemptId> {
        let Ok(Response::LiveJobs(jobs)) = self.ask(Request::LiveJobs) else { panic!("no list of jobs") };
        jobs.first().map(|job| job.attempt)
    }
}

/// Runs the program as a job that is frozen for 5 ms in every 20. With `eases_off`, the gaps grow with the job's age.
pub fn run_while_freezing(rack: &Rack, options: &str, program: &[&str], eases_off: bool) -> Finished {
    let (freezer, is_over) = (Freezer::new(rack), AtomicBool::new(false));
    // So that even the shortest program is frozen as it starts.
    let job = rack.spawn(options, &[&["sh", "-c", r#"sleep 0.3; exec "$@""#, "sh"], program].concat());
    let attempt = wait_for("the job runs", || freezer.running_job());
    std::thread::scope(|scope| {
        let freezes = scope.spawn(|| {
            let (mut freezes, began) = (0, Instant::now());
            while !is_over.load(Relaxed) {
                freezes += usize::from(freezer.ask(Request::Freeze { attempt }).is_ok());
                std::thread::sleep(Duration::from_millis(5));
                _ = freezer.ask(Request::Thaw { attempt });
                let next = Instant::now() + if eases_off { began.elapsed() / 4 } else { Duration::ZERO };
                std::thread::sleep(Duration::from_millis(15));
                wait_until("the next freeze is due", || Instant::now() >= next || is_over.load(Relaxed));
            }
            freezes
        });
        let finished = scope.spawn(|| job.finish()).join();
        is_over.store(true, Relaxed);
        assert!(freezes.join().unwrap() > 0);
        finished.unwrap()
    })
}

/// The state and the count of context switches of each thread of the job's processes that have this name.
fn threads_of(rack: &Rack, name: &str) -> Vec<String> {
    let processes = procfs::descendants(rack.pid("compute-0")).into_iter();
    let folders =
        processes.filter(|&pid| procfs::name_of(pid) == name).map(|pid| format!("/proc/{pid}/task"));
    let threads = folders.flat_map(std::fs::read_dir).flatten().flatten();
    let describe = |thread: std::fs::DirEntry| {
        // A thread reports its stop before it leaves its CPU. Reading this file waits for that last switch.
        _ = std::fs::read(thread.path().join("syscall"));
        let status = std::fs::read_to_string(thread.path().join("status")).ok()?;
        // A zombie may still be on its way out, but can run none of its own code.
        let counts = |line: &str| line.contains("ctxt_switches") && !status.contains("zombie");
        Some(status.lines().filter(|line| line.starts_with("State:") || counts(line)).collect())
    };
    threads.filter_map(describe).collect()
}

fn start_spawner(rack: &Rack, freezer: &Freezer) -> (Running, String, AttemptId) {
    let (job, id) = start_waiting(rack, "", "signals", "keep_spawning_from_threads_until_sigterm");
    (job, id, freezer.running_job().unwrap())
}

#[test]
fn no_thread_of_a_frozen_job_runs_whatever_it_was_starting() {
    let rack = Rack::up("--compute 1");
    let freezer = Freezer::new(&rack);
    let (_job, _, attempt) = start_spawner(&rack, &freezer);
    let mut earlier = Vec::new();
    for _ in 0..30 {
        assert_eq!(freezer.ask(Request::Freeze { attempt }), Ok(Response::Frozen));
        let threads = threads_of(&rack, "signals");
        assert!(threads.iter().all(|it| it.contains("tracing stop") || it.contains("zombie")), "{threads:?}");
        std::thread::sleep(Duration::from_millis(50));
        assert_eq!(threads_of(&rack, "signals"), threads);
        assert!(threads.len() >= 3 && threads != earlier, "{threads:?}");
        earlier = threads;
        assert_eq!(freezer.ask(Request::Thaw { attempt }), Ok(Response::Thawed));
        std::thread::sleep(Duration::from_millis(20));
        wait_until("the job runs again", || threads_of(&rack, "signals") != earlier);
    }
}

#[test]
fn a_frozen_job_can_be_flushed_and_takes_its_signals_once_it_is_thawed() {
    let rack = Rack::up("--compute 1");
    let freezer = Freezer::new(&rack);
    let (mut job, id, attempt) = start_spawner(&rack, &freezer);
    freezer.ask(Request::Freeze { attempt }).unwrap();
    assert_eq!(freezer.ask(Request::Flush(attempt.job)), Ok(Response::Flushed(attempt)));
    scancel(&rack, "TERM", &id).succeeded();
    std::thread::sleep(Duration::from_millis(500));
    assert!(job.is_running());
    assert!(Freezer::as_user(&rack, 61_001).ask(Request::Thaw { attempt }).is_err());
    freezer.ask(Request::Thaw { attempt }).unwrap();
    assert_eq!(std::os::unix::process::ExitStatusExt::signal(&job.finish().status), Some(libc::SIGTERM));
}

#[test]
fn a_job_is_not_saved_without_a_sigstop_that_came_as_it_froze() {
    let rack = Rack::up("--compute 1");
    let (freezer, id) = (Freezer::new(&rack), crate::batch::submit(&rack, "", "exec sleep 1000"));
    let sleeper = wait_for("it sleeps", || {
        procfs::descendants(rack.pid("compute-0")).into_iter().find(|&pid| procfs::name_of(pid) == "sleep")
    });
    let (attempt, describe) =
        (freezer.running_job().unwrap(), || rack.cli(&format!("inspect --movable {id}")));
    wait_until("it can be described", || describe().status.success());
    freezer.ask(Request::Freeze { attempt }).unwrap();
    procfs::signal(sleeper, rustix::process::Signal::STOP);
    assert!(describe().refusal().contains("stopped"));
    freezer.ask(Request::Thaw { attempt }).unwrap();
    assert!(describe().refusal().contains("has been stopped by a signal"));
    procfs::signal(sleeper, rustix::process::Signal::CONT);
    wait_until("it can be described again", || describe().status.success());
}

#[test]
fn a_frozen_job_can_be_killed() {
    let rack = Rack::up("--compute 1");
    let freezer = Freezer::new(&rack);
    let (job, id, attempt) = start_spawner(&rack, &freezer);
    freezer.ask(Request::Freeze { attempt }).unwrap();
    scancel(&rack, "KILL", &id).succeeded();
    assert!(!job.finish().status.success());
}

#[test]
fn a_job_that_cannot_be_frozen_in_time_runs_on_unharmed() {
    let rack = Rack::up("--compute 1");
    let freezer = Freezer::new(&rack);
    let (job, _) = start_waiting(&rack, "", "signals", "wait_in_vfork_for_a_thread_that_sleeps");
    let refusal = freezer.ask(Request::Freeze { attempt: freezer.running_job().unwrap() }).unwrap_err();
    assert!(refusal.contains("did not pause within 2s"), "{refusal}");
    job.finish().succeeded();
}

#[test]
fn a_visitor_that_waits_for_a_frozen_job_does_not_keep_it_frozen() {
    let rack = Rack::up("--compute 1");
    let job = crate::batch::submit(&rack, "", "touch /rack/began; sleep 1000");
    wait_until("it has begun", || rack.files().join("began").exists());
    let freezer = Freezer::new(&rack);
    let attempt = wait_for("the job runs", || freezer.running_job());
    wait_until("it is frozen", || freezer.ask(Request::Freeze { attempt }).is_ok());
    let monitor = rack.pid("compute-0");
    let has_visit = || {
        let arguments = |pid| std::fs::read_to_string(format!("/proc/{pid}/cmdline")).ok();
        procfs::descendants(monitor).into_iter().filter_map(arguments).any(|it| it.contains("job-visit"))
    };
    let srun = sk_testkit::start(&mut rack.command(&format!("srun --jobid {job} --overlap -D / echo in")));
    wait_until("the visit has begun", has_visit);
    // If the visitor needs longer to reach its wait, it is simply let in.
    std::thread::sleep(Duration::from_millis(500));
    freezer.ask(Request::Thaw { attempt }).unwrap();
    assert_eq!(srun.finish().succeeded(), "in\n");
}
