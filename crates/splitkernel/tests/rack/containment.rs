//! Nothing that a job does can crash, hang or exhaust a monitor, or change another job's answer.
//!
//! The attacks are the functions in `workloads/hostile`, and an unprivileged user runs them.

use std::fs;
use std::process::Command;

use sk_protocol::size::{ByteSize, MIB};
use sk_testkit::procfs::{self, Signal};
use sk_testkit::{Rack, Running, binary, finish, network, start, wait_until};

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
const ALICE: u32 = 61_001;
pub const MALLORY: u32 = 61_002;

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
pub fn with_attacks(rack: Rack) -> Rack {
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
    let thief = thief.finish();
    assert!(thief.stdout.is_empty() && thief.stderr.contains("killed"), "{thief:?}");
    assert!(!thief.stderr.contains("took a request"), "its agent lived on: {thief:?}");
    scene.assert_unharmed();
}

#[test]
fn a_job_that_takes_its_agents_requests_is_killed_and_does_not_hang() {
    let scene = Scene::new();
    let thief = scene.attack("--cache 16M", "take_the_agents_requests").finish();
    assert!(thief.stderr.contains("killed"), "{thief:?}");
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

/// Starts a job whose shim often waits for its own `/dev/shm`, and gives that shim too.
pub fn job_whose_shim_waits_for_itself(rack: &Rack) -> (Running, u32) {
    let attack = "run --cache 16M -- /rack/hostile keep_the_shim_reading_its_own_files";
    let mut job = start(&mut rack.stranger(MALLORY).command(attack));
    assert_eq!(job.read_line(), "ready");
    (job, procfs::shims(rack.pid("compute-0"))[0])
}

#[test]
fn a_node_that_is_killed_whole_leaves_no_shim_waiting_for_its_dirty_shared_memory() {
    let rack = with_attacks(Rack::up(""));
    let mut job = rack.spawn("--cache 16M", &["/rack/hostile", "leave_shared_memory_dirty"]);
    assert_eq!(job.read_line(), "ready");
    let monitor = rack.pid("compute-0");
    let shim = procfs::shims(monitor)[0];
    // A thread that is in a call to the mount cannot stop, and only a survivor could end that call.
    let is_stopped = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|it| it.contains("\nState:\tT"))
    };
    wait_until("the shim stops between calls", || {
        procfs::signal(shim, Signal::STOP);
        std::thread::sleep(std::time::Duration::from_millis(200));
        let has_stopped = fs::read_dir(format!("/proc/{shim}/task")).unwrap().flatten().all(is_stopped);
        procfs::signal(shim, if has_stopped { Signal::STOP } else { Signal::CONT });
        has_stopped
    });
    let all = [vec![monitor], procfs::descendants(monitor)].concat();
    let victims = [shim, procfs::zygote(monitor).unwrap(), monitor];
    for signal in [Signal::STOP, Signal::KILL] {
        victims.into_iter().for_each(|pid| procfs::signal(pid, signal));
    }
    wait_until("no process is left", || !all.iter().any(|&pid| procfs::is_alive(pid)));
}

#[test]
fn a_shim_that_is_killed_while_it_waits_for_itself_ends_with_or_without_its_zygote() {
    let rack = with_attacks(Rack::up(""));
    rack.account(MALLORY);
    let monitor = rack.pid("compute-0");
    for round in 0..4 {
        let (job, shim) = job_whose_shim_waits_for_itself(&rack);
        if round % 2 == 0 {
            procfs::signal(procfs::zygote(monitor).unwrap(), Signal::KILL);
        }
        procfs::signal(shim, Signal::KILL);
        assert!(job.finish().refusal().contains("killed"));
        wait_until("the shim is gone", || !procfs::descendants(monitor).contains(&shim));
        rack.shell("", "true");
        wait_until("no process is left", || procfs::for_jobs(monitor).is_empty());
    }
}

#[test]
fn a_shim_that_waits_for_itself_ends_with_its_monitor() {
    let rack = with_attacks(Rack::up(""));
    rack.account(MALLORY);
    for _ in 0..4 {
        let (job, _) = job_whose_shim_waits_for_itself(&rack);
        let processes = procfs::descendants(rack.pid("compute-0"));
        rack.kill("compute-0");
        // A process that is stuck in dying looks dead, but has threads left.
        let has_threads = |pid| fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|all| all.count() > 1);
        wait_until("no process is left", || {
            !processes.iter().any(|&pid| procfs::is_alive(pid) || has_threads(pid))
        });
        job.finish().refusal();
        rack.start("compute-0");
        rack.wait_for_state("compute-0", "up");
    }
}

#[test]
fn down_ends_a_shim_that_waits_for_its_own_mount() {
    let rack = with_attacks(Rack::up(""));
    rack.account(MALLORY);
    for _ in 0..3 {
        rack.cli("up").succeeded();
        let _job = job_whose_shim_waits_for_itself(&rack);
        rack.cli("down").succeeded();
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
fn a_job_that_is_slow_to_describe_is_counted_all_the_same() {
    is_stopped_before_it_can_keep("hoard_behind_long_paths");
}

#[test]
fn long_paths_of_mapped_files_cost_a_shim_little_memory() {
    let rack = with_attacks(Rack::up(""));
    let mut job =
        start(&mut rack.account(MALLORY).command("run -- /rack/hostile become_paged_with_long_paths"));
    assert_eq!(job.read_line(), "hoarding");
    let status =
        fs::read_to_string(format!("/proc/{}/status", procfs::shims(rack.pid("compute-0"))[0])).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    assert!(peak.trim().parse::<u64>().unwrap() < 100 << 10, "{status}");
}

#[test]
fn a_job_is_charged_for_its_socket_buffers_wherever_it_keeps_them() {
    let scene = Scene::new();
    let hoards = ["open", "orphaned", "in_flight"].map(|place| format!("hoard_socket_buffers {place}"));
    for hoard in hoards.iter().map(String::as_str).chain(["hoard_tcp_buffers"]) {
        let hoarder = scene.attack("--mem 64M --cache 16M", hoard).finish();
        assert!(hoarder.refusal().contains("ask for more with --mem"), "{hoard}: {hoarder:?}");
    }
    scene.assert_unharmed();
}

#[test]
fn a_job_is_charged_for_the_monitors_records_of_its_open_files() {
    is_stopped_before_it_can_keep("hoard_listings");
}

#[test]
fn a_job_may_have_only_half_of_the_ports() {
    network::enter_with_ports(50_000..=51_999);
    let scene = Scene::new();
    assert!(scene.attack("", "hoard_ports 50000-51499").finish().refusal().contains("more than 1000 ports"));
    scene.assert_unharmed();
}

#[test]
fn a_job_may_have_only_a_quarter_of_the_processes() {
    let rack = with_attacks(Rack::up(""));
    let pid_max = rack.dir().join("pid_max");
    fs::write(&pid_max, "800").unwrap();
    let small_machine = format!("mount --bind {} /proc/sys/kernel/pid_max &&", pid_max.display());
    restart_compute_node(&rack, Command::new("unshare").args(["--mount", "sh", "-c"]), &small_machine);
    let scene = Scene::on(rack);
    // The kernel counts a user's processes on the whole machine, so this is no other test's user.
    let hoarder = scene.rack.account(61_077);
    let job = hoarder.cli("run --mem 1G -- /rack/hostile hoard_processes 300");
    assert!(job.refusal().contains("more than 200 processes"), "{job:?}");
    assert_eq!(hoarder.cli("run -- grep -c Max.processes..*400..*400 /proc/self/limits").succeeded(), "1\n");
    scene.assert_unharmed();
}

#[test]
fn a_job_reaches_memory_nodes_when_every_port_is_taken() {
    network::enter_with_ports(50_000..=51_999);
    let rack = with_attacks(Rack::up(""));
    let mut command = rack.account(ALICE).command("run --mem 256M --cache 16M -- /usr/bin/python3 -c");
    let mut job = start(command.arg(format!("print('started', flush=True); input()\n{BYSTANDER}")));
    assert_eq!(job.read_line(), "started");
    // Several jobs could do this together.
    let mut hog = start(Command::new(rack.dir().join("hostile")).args(["hoard_ports", "50000-50399"]));
    assert_eq!(hog.read_line(), "hoarding");
    fs::write("/proc/sys/net/ipv4/ip_local_port_range", "50000 50399").unwrap();
    job.write_line("\n");
    assert_eq!(job.finish().succeeded(), "ready\nTrue\n");
    assert!(hog.is_running());
}

#[test]
fn a_job_that_keeps_a_folder_locked_is_killed_once_another_waits_for_it() {
    let mut scene = Scene::new();
    scene.end_bystander();
    scene.rack.shell("", "mkdir -m 777 /rack/common");
    let mut holder = scene.attack("-c 1 --mem 2G --cache 16M", "stall_a_listing");
    assert_eq!(holder.read_line(), "ready");
    scene.rack.stranger(MALLORY).shell("touch /rack/common/file").succeeded();
    assert!(holder.finish().refusal().contains("while another job waited"));
    scene.assert_unharmed();
}

#[test]
fn a_job_whose_shim_is_silent_is_killed_for_anothers_wait_only_if_it_keeps_a_lock() {
    let mut scene = Scene::new();
    scene.rack.shell("", "mkdir -m 777 /rack/common");
    let shims = || procfs::shims(scene.rack.pid("compute-0"));
    let bystanders = shims();
    // So it has been silent for longer than the holder's, when that is killed.
    bystanders.iter().for_each(|&shim| procfs::stop(shim));
    let mut holder = scene.attack("-c 1 --mem 2G --cache 16M", "stall_a_listing");
    assert_eq!(holder.read_line(), "ready");
    shims().into_iter().for_each(procfs::stop);
    scene.rack.stranger(MALLORY).shell("touch /rack/common/file").succeeded();
    assert!(holder.finish().refusal().contains("while another job waited"));
    assert!(procfs::is_alive(bystanders[0]), "the bystander was killed too");
    procfs::signal(bystanders[0], Signal::CONT);
    scene.end_bystander();
}

#[test]
fn a_job_that_keeps_a_folder_locked_is_killed_in_the_end_whoever_waits() {
    let rack = with_attacks(Rack::up(""));
    rack.reconfigure(|config| config.grace_seconds = 3);
    restart_compute_node(&rack, Command::new("sh").arg("-c"), "");
    rack.shell("", "mkdir -m 777 /rack/common");
    let holder = rack.account(MALLORY).cli("run --mem 2G --cache 16M -- /rack/hostile stall_a_listing");
    assert!(holder.refusal().contains("with a file or folder locked"), "{holder:?}");
}

#[test]
fn the_monitor_has_the_highest_priority_and_passes_it_to_no_job() {
    let rack = Rack::up("");
    let monitor = rack.pid("compute-0");
    let niceness = format!("cut -d ' ' -f 19 /proc/{monitor}/task/*/stat | sort -u");
    assert_eq!(finish(Command::new("sh").args(["-c", &niceness])).succeeded(), "-20\n");
    let group = fs::read_to_string(format!("/proc/{monitor}/autogroup"));
    assert!(group.as_ref().map_or(true, |group| group.ends_with("nice -20\n")), "{group:?}");
    assert_eq!(rack.shell("", "nice; ! grep -s 'nice -' /proc/self/autogroup"), "0\n");
}

#[test]
fn a_monitor_that_is_late_becomes_real_time_and_passes_that_to_no_job() {
    if !sk_compute::may_raise_priority() {
        return;
    }
    let rack = Rack::up("");
    let monitor = rack.pid("compute-0");
    rack.shell("", "true");
    let policy = format!("cut -d ' ' -f 41 /proc/{monitor}/task/{monitor}/stat");
    let is_real_time = || finish(Command::new("sh").args(["-c", &policy])).succeeded() == "2\n";
    let is_worker = |thread: &u32| procfs::name_of(*thread).starts_with("tokio");
    let threads = fs::read_dir(format!("/proc/{monitor}/task")).unwrap().flatten();
    let workers = threads.filter_map(|thread| thread.file_name().to_str()?.parse().ok()).filter(is_worker);
    let workers: Vec<u32> = workers.collect();

    sk_sys::scheduling::set_real_time(procfs::zygote(monitor).unwrap() as i32, true).unwrap();
    for _ in 0..2 {
        assert_eq!(rack.shell("", "cut -d ' ' -f 41 /proc/self/stat"), "0\n");
    }
    // The monitor dies with this thread.
    let hold_up = || {
        let stop = |worker: &u32| sk_sys::ptrace::Tracee::seize(*worker as i32)?.interrupt();
        workers.iter().for_each(|worker| _ = stop(worker));
        wait_until("the monitor is real-time", is_real_time);
    };
    std::thread::scope(|scope| scope.spawn(hold_up).join().unwrap());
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

/// Linux also locks the page of a cached listing that it copies from, and the monitor must drop such pages.
#[test]
fn a_job_that_keeps_a_listings_page_locked_is_killed_once_its_node_waits_for_it() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = ByteSize(48 * MIB));
    let mut scene = Scene::on(with_attacks(rack));
    scene.end_bystander();
    scene.rack.shell("", "mkdir -m 777 /rack/common; head -c 64M /dev/urandom > /rack/large");
    scene.rack.shell("", "for _ in 1 2 3 4 5; do ls /rack/common; done");
    let mut holder = scene.attack("-c 1 --mem 2G --cache 16M", "stall_a_listing");
    assert_eq!(holder.read_line(), "ready");
    finish(&mut scene.rack.stranger(ALICE).command("run --cache 16M -- cksum /rack/large")).succeeded();
    assert!(holder.finish().refusal().contains("while its node waited"));
    scene.assert_unharmed();
}

/// It starves everything else on one of the machine's CPUs.
mod alone {
    use super::*;

    #[test]
    fn a_job_with_many_busy_sessions_on_its_nodes_only_cpu_starves_no_monitor() {
        if !sk_compute::may_raise_priority() {
            return;
        }
        let rack = with_attacks(Rack::up("--node-cache 2G --node-memory 2G"));
        let mut cpus = sk_sys::cpus::allowed().unwrap();
        let only = cpus.pop().unwrap().to_string();
        restart_compute_node(&rack, Command::new("taskset").args(["-c", &only, "sh", "-c"]), "");
        sk_sys::cpus::confine_to(cpus).unwrap();
        // Against the lowest priority, these sessions weigh as much as a million would against the monitor's own.
        procfs::give_lowest_priority(rack.pid("compute-0"));
        let attack = "run --mem 1G --cache 1G -- /rack/hostile spin_in_many_sessions 300";
        let mut hog = start(&mut rack.account(MALLORY).command(attack));
        assert_eq!(hog.read_line(), "ready");
        // Longer than it takes to fence a silent node.
        std::thread::sleep(std::time::Duration::from_secs(8));
        assert_eq!(rack.node("compute-0").state, "up");
        rack.cli("cancel 1").succeeded();
        assert!(hog.finish().refusal().contains("cancel"));
        assert_eq!(rack.log("compute-0").matches("this node was fenced").count(), 0);
    }
}
