//! Nothing that a job does can crash, hang or exhaust a monitor, or change another job's answer.
//!
//! The attacks are the functions in `workloads/hostile`, and an unprivileged user runs them.

use std::fs;
use std::process::Command;

use sk_testkit::procfs::{self, Signal};
use sk_testkit::{Rack, Running, binary, finish, start, wait_until};

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
const ALICE: u32 = 61_001;
const MALLORY: u32 = 61_002;

/// Says `ready`, waits for a line, and then checks memory that has been evicted.
const BYSTANDER: &str = "import hashlib, os
memory = [os.urandom(1 << 20) for _ in range(48)]
before = [hashlib.md5(part).digest() for part in memory]
print('ready', flush=True); input()
print(before == [hashlib.md5(part).digest() for part in memory])";

/// A rack on which Alice has a paged job, which nothing may disturb.
struct Scene {
    bystander: Option<Running>,
    rack: Rack,
}

impl Scene {
    fn new() -> Self {
        Self::on(with_attacks(Rack::up("")))
    }

    fn on(rack: Rack) -> Self {
        rack.account(MALLORY);
        let mut command = rack.account(ALICE).command("run --mem 256M --cache 16M -- /usr/bin/python3 -c");
        let mut bystander = start(command.arg(BYSTANDER));
        assert_eq!(bystander.read_line(), "ready");
        Self { bystander: Some(bystander), rack }
    }

    fn attack(&self, options: &str, attack: &str) -> Running {
        start(&mut self.rack.stranger(MALLORY).command(&format!("run {options} -- /rack/hostile {attack}")))
    }

    /// Starts a job of Mallory's that keeps paging, and gives its shim too.
    fn second_job(&self, options: &str) -> (Running, u32) {
        let others = procfs::shims(self.rack.pid("compute-0"));
        let mut job = self.attack(&format!("--cache 16M {options}"), "keep_paging");
        assert_eq!(job.read_line(), "ready");
        let shims = procfs::shims(self.rack.pid("compute-0"));
        (job, shims.into_iter().find(|shim| !others.contains(shim)).expect("it has a shim"))
    }

    /// This frees a CPU, of which a host may have only two.
    fn end_bystander(&mut self) {
        if let Some(mut bystander) = self.bystander.take() {
            bystander.write_line("");
            assert_eq!(bystander.finish().succeeded(), "True\n");
        }
    }

    fn assert_unharmed(mut self) {
        let newcomer = "head -c 40M /dev/zero | tail -c 39M | wc -c";
        let mut command = self.rack.stranger(ALICE).command("run --cache 16M -- sh -c");
        assert_eq!(finish(command.arg(newcomer)).succeeded(), format!("{}\n", 39 << 20));
        self.end_bystander();
        let monitor = self.rack.pid("compute-0");
        wait_until("no process is left", || procfs::for_jobs(monitor).is_empty());
        wait_until("no page is left", || self.rack.used_bytes("memory") == 0);
        assert_eq!(self.rack.log("compute-0").matches("this node was fenced").count(), 0);
    }
}

/// Puts the program in the rack's folder, and among its files.
fn with_attacks(rack: Rack) -> Rack {
    let program = rack.dir().join("hostile");
    let mut compile = Command::new("sh");
    compile.current_dir(SOURCES).args(["-c", "cc -O1 -pthread semantics/main.c hostile/*.c -o \"$0\""]);
    finish(compile.arg(&program)).succeeded();
    rack.install(program);
    rack
}

/// Starts the compute node anew, by a command that ends in a shell command's place.
fn restart_compute_node(rack: &Rack, wrapper: &mut Command, setup: &str) {
    rack.kill("compute-0");
    wrapper.arg(format!("{setup} exec \"$BINARY\" start compute-0"));
    finish(wrapper.env("BINARY", binary()).env("SPLITKERNEL_RACK", rack.dir())).succeeded();
    rack.wait_for_state("compute-0", "up");
}

/// Our pid for an agent of Mallory's, which her job knows by `own_pid`.
fn agent_pid(rack: &Rack, own_pid: &str) -> u32 {
    let is_it = |pid: &u32| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        let has =
            |name, value: &str| status.lines().any(|line| line.starts_with(name) && line.ends_with(value));
        has("Uid:", &format!("\t{MALLORY}")) && has("NSpid:", &format!("\t{own_pid}"))
    };
    procfs::descendants(rack.pid("compute-0")).into_iter().find(is_it).expect("the agent lives")
}

#[test]
fn a_job_that_frees_its_agents_pid_reads_nothing_of_whoever_gets_it() {
    let scene = Scene::new();
    let mut thief = scene.attack("--cache 16M", "free_the_agents_pid");
    let pid = agent_pid(&scene.rack, &thief.read_line());
    let mut victim =
        start(Command::new(scene.rack.dir().join("hostile")).args(["take_a_pid", &pid.to_string()]));
    assert_eq!(victim.read_line(), "ready");
    thief.write_line("");
    assert_eq!(thief.finish().stdout, "");
    scene.assert_unharmed();
}

#[test]
fn a_thread_may_exit_with_a_wild_address_to_clear() {
    let scene = Scene::new();
    scene.attack("--cache 16M", "exit_with_a_wild_word").finish().succeeded();
    scene.assert_unharmed();
}

#[test]
fn a_job_that_answers_short_for_its_agent_is_the_only_one_to_end() {
    let scene = Scene::new();
    let liar = scene.attack("--cache 16M", "answer_short").finish();
    assert!(!liar.stderr.contains("crashed"), "{liar:?}");
    scene.assert_unharmed();
}

#[test]
fn a_job_that_holds_the_locks_of_its_pipes_stops_nobody_and_can_be_cancelled() {
    let mut scene = Scene::new();
    let count = (std::thread::available_parallelism().unwrap().get() - 1).min(3);
    let mut holders: Vec<_> = (0..count).map(|_| scene.attack("", "hold_the_pipes")).collect();
    holders.iter_mut().for_each(|holder| assert_eq!(holder.read_line(), "ready"));
    holders.iter_mut().for_each(|holder| holder.write_line(""));
    scene.end_bystander();
    scene.rack.stranger(ALICE).shell("sleep 1").succeeded();
    (2..2 + count).for_each(|job| _ = scene.rack.cli(&format!("cancel {job}")).succeeded());
    holders.into_iter().for_each(|holder| assert!(holder.finish().stderr.contains("cancel")));
    scene.assert_unharmed();
}

#[test]
fn a_job_shares_no_keyring_with_its_node_or_with_other_jobs() {
    let rack = with_attacks(Rack::up(""));
    restart_compute_node(&rack, Command::new(rack.dir().join("hostile")).arg("in_a_keyring_session"), "");
    for user in [ALICE, MALLORY] {
        rack.account(user).cli("run -- /rack/hostile find_no_key_and_leave_one").succeeded();
    }
}

#[test]
fn a_jobs_input_cannot_be_its_nodes_log_or_a_file_of_its_pid_1() {
    let rack = Rack::up("");
    let mallory = rack.account(MALLORY);
    for (job, input) in [(1, "/dev/stderr"), (2, "/proc/self/maps")] {
        mallory.cli(&format!("submit --wait -i {input} -- cat"));
        assert_eq!(mallory.cli(&format!("logs {job}")).stdout, "");
    }
}

#[test]
fn a_job_cannot_race_its_way_off_its_cpus() {
    let rack = with_attacks(Rack::up(""));
    rack.account(MALLORY).cli("run -- /rack/hostile stay_on_its_cpus").succeeded();
}

#[test]
fn a_job_whose_shim_crashes_is_the_only_one_to_end() {
    let scene = Scene::new();
    let (job, shim) = scene.second_job("");
    procfs::signal(shim, Signal::KILL);
    assert!(job.finish().refusal().contains("the process that served it"));
    scene.assert_unharmed();
}

#[test]
fn a_shim_that_is_killed_while_it_waits_for_itself_ends_however_late_its_watchdog_runs() {
    let rack = with_attacks(Rack::up(""));
    let (mallory, monitor) = (rack.account(MALLORY), rack.pid("compute-0"));
    for _ in 0..4 {
        let attack = "run --cache 16M -- /rack/hostile keep_the_shim_reading_its_own_files";
        let mut job = start(&mut mallory.command(attack));
        assert_eq!(job.read_line(), "ready");
        let shim = procfs::shims(monitor)[0];
        let watchdog =
            procfs::descendants(shim).into_iter().find(|&pid| procfs::name_of(pid) == "sh").unwrap();
        procfs::signal(watchdog, Signal::STOP);
        procfs::signal(shim, Signal::KILL);
        // Time for the monitor to kill what it finds.
        std::thread::sleep(std::time::Duration::from_secs(1));
        if procfs::is_alive(shim) {
            procfs::signal(watchdog, Signal::CONT);
        }
        assert!(job.finish().refusal().contains("killed"));
        wait_until("no process is left", || procfs::for_jobs(monitor).is_empty());
    }
}

#[test]
fn a_job_whose_shim_is_stuck_holds_nobody_up_and_meets_its_time_limit() {
    let scene = Scene::new();
    let (job, shim) = scene.second_job("-t 0:05");
    procfs::signal(shim, Signal::STOP);
    assert!(job.finish().refusal().contains("time limit"));
    scene.assert_unharmed();
}

/// The job's pid 1 reads those pipes, and cannot even be killed meanwhile.
#[test]
fn a_batch_job_that_holds_the_locks_of_its_pipes_meets_its_time_limit() {
    let scene = Scene::new();
    let job =
        scene.rack.stranger(MALLORY).cli("submit --wait -t 0:02 -- /rack/hostile hold_the_pipes_at_once");
    assert!(job.stderr.contains("time limit"), "{job:?}");
    scene.assert_unharmed();
}

#[test]
fn a_job_cannot_use_up_the_monitors_descriptors() {
    let rack = with_attacks(Rack::up(""));
    restart_compute_node(&rack, Command::new("sh").arg("-c"), "ulimit -n 1024;");
    let scene = Scene::on(rack);
    let before = fs::read_dir(format!("/proc/{}/fd", scene.rack.pid("compute-0"))).unwrap().count();
    let mut hog = scene.attack("", "map_a_file_many_times 900");
    assert_eq!(hog.read_line(), "ready");
    let during = fs::read_dir(format!("/proc/{}/fd", scene.rack.pid("compute-0"))).unwrap().count();
    assert!(during < before + 100, "the monitor went from {before} descriptors to {during}");
    drop(hog);
    scene.assert_unharmed();
}

/// Each of these takes 400 MiB or more of the node's memory, and then says so and stays.
fn is_stopped_before_it_can_keep(hoard: &str) {
    let scene = Scene::new();
    let hoarder = scene.attack("--mem 64M --cache 16M", hoard).finish();
    assert!(hoarder.refusal().contains("ask for more with --mem"), "{hoarder:?}");
    scene.assert_unharmed();
}

#[test]
fn a_job_is_charged_for_written_pages_of_read_only_mappings() {
    is_stopped_before_it_can_keep("hoard_read_only_pages");
}

#[test]
fn a_job_is_charged_for_its_page_tables() {
    is_stopped_before_it_can_keep("hoard_page_tables");
}

#[test]
fn a_job_is_charged_for_the_records_of_its_mappings() {
    is_stopped_before_it_can_keep("hoard_records");
}

#[test]
fn a_job_is_charged_for_memory_that_it_hides_from_its_supervisor() {
    is_stopped_before_it_can_keep("hoard_unsupervised_memory");
}

#[test]
fn a_job_has_semaphores_and_queues_in_proportion_to_its_memory() {
    let rack = with_attacks(Rack::up(""));
    rack.account(MALLORY).cli("run --mem 64M -- /rack/hostile run_out_of_semaphores_and_queues").succeeded();
}

#[test]
fn a_job_cannot_lower_the_priority_of_its_monitor() {
    let rack = Rack::up("");
    let group =
        || fs::read_to_string(format!("/proc/{}/autogroup", rack.pid("compute-0"))).unwrap_or_default();
    let before = group();
    rack.account(MALLORY).shell("echo 19 > /proc/self/autogroup");
    assert_eq!(group(), before);
}

#[test]
fn a_users_connections_to_the_rack_leave_the_monitor_its_descriptors() {
    let rack = with_attacks(Rack::up(""));
    restart_compute_node(&rack, Command::new("sh").arg("-c"), "ulimit -n 1024;");
    let mut scene = Scene::on(rack);
    let mut hog = scene.attack("", "keep_connecting");
    assert_eq!(hog.read_line(), "ready");
    scene.end_bystander();
    let nested = format!("{} run -- true", scene.rack.install(binary()));
    scene.rack.stranger(ALICE).shell(&nested).succeeded();
    let held = fs::read_dir(format!("/proc/{}/fd", scene.rack.pid("compute-0"))).unwrap().count();
    assert!(held < 512, "the monitor has {held} descriptors");
    drop(hog);
    scene.assert_unharmed();
}
