//! Starting and stopping a rack on one host, and being refused.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::process::Command;

use sk_testkit::{Rack, binary, finish, procfs};

#[track_caller]
fn assert_nothing_left(rack: &Rack) {
    assert_eq!(procfs::traces_of(rack.dir()), Vec::<String>::new());
}

/// Runs `splitkernel up` under a wrapper that takes something away from it.
fn up_under(rack: &Rack, wrapper: &[&str]) -> String {
    let mut up = Command::new(wrapper[0]);
    let refused = finish(up.args(&wrapper[1..]).arg(binary()).arg("--rack").arg(rack.dir()).arg("up"));
    assert_nothing_left(rack);
    refused.refusal().into()
}

#[test]
fn every_node_is_a_process_with_its_own_port_and_disk() {
    let rack = Rack::up("--compute 2 --memory 4 --node-memory 1G --node-cache 256M");
    let nodes = rack.nodes();
    let count = |role: &str| nodes.iter().filter(|node| node.role == role && node.state == "up").count();
    assert_eq!(["manager", "compute", "memory", "storage"].map(count), [3, 2, 4, 3]);
    assert_eq!(nodes.iter().filter_map(|node| node.pid).collect::<BTreeSet<_>>().len(), 12);
    assert_eq!(nodes.iter().map(|node| &node.address).collect::<BTreeSet<_>>().len(), 12);
    assert!(nodes.iter().all(|node| node.data_dir.is_dir()));
    assert_eq!(rack.node("memory-3").capacity_bytes, 1 << 30);
    assert_eq!(rack.node("compute-1").capacity_bytes, 256 << 20);
    assert_eq!(rack.json("status")["fully_replicated"], true);
    assert!(rack.leader().starts_with("manager-"));
}

#[test]
fn an_interrupted_up_leaves_the_nodes_that_it_has_added_to_a_running_rack() {
    let rack = Rack::up("--memory 2");
    rack.freeze("compute-0");
    rack.wait_for_state("compute-0", "down");
    let up = sk_testkit::start(&mut rack.command("up --memory 3"));
    let is_up = |node: &sk_testkit::Node| node.name == "memory-2" && node.state == "up";
    sk_testkit::wait_until("the new node is up", || rack.nodes().iter().any(is_up));
    let added = rack.pid("memory-2");
    up.signal(rustix::process::Signal::INT);
    assert!(!up.finish().status.success());
    assert!(procfs::is_alive(added));
}

#[test]
fn down_cleans_up_after_crashes_and_up_finds_the_files_again() {
    let rack = Rack::up("--memory 2");
    rack.shell("", "echo kept > /rack/note; sync /rack/note");
    let mut job = rack.spawn("", &["sh", "-c", "echo started; exec sleep 1000"]);
    job.read_line();
    let job_processes = procfs::descendants(rack.pid("compute-0"));
    rack.kill("mount");
    rack.kill("storage-1");
    rack.freeze("memory-0");

    rack.cli("down").succeeded();
    assert_nothing_left(&rack);
    assert!(!job_processes.into_iter().any(procfs::is_alive));
    assert!(rack.nodes().iter().all(|node| node.state == "down" && node.pid.is_none()));
    rack.cli("down").succeeded();

    rack.cli("up").succeeded();
    assert_eq!(rack.nodes().len(), 9);
    assert_eq!(fs::read_to_string(rack.files().join("note")).unwrap(), "kept\n");
    assert_eq!(rack.shell("", "cat /rack/note"), "kept\n");
}

#[test]
fn a_node_of_any_role_starts_again_on_its_port_without_its_disk() {
    let rack = Rack::up("");
    for name in ["manager-1", "compute-0", "memory-1", "storage-1"] {
        let before = rack.node(name);
        rack.kill(name);
        rack.wipe(name);
        rack.cli(&format!("start {name}")).succeeded();
        rack.wait_for_state(name, "up");
        let after = rack.node(name);
        assert!(after.address == before.address && after.pid != before.pid && after.pid.is_some());
        rack.wait_until_replicated();
    }
    assert_eq!(rack.shell("", "echo fine"), "fine\n");
    assert!(rack.cli("start memory-9").refusal().contains("no memory-9"));
}

#[test]
fn no_outgoing_connection_can_take_a_nodes_port() {
    const SCRIPT: &str = r#"
import ctypes, os, pathlib, socket, subprocess, sys, tomllib
def splitkernel(*arguments): subprocess.run([sys.argv[1], *arguments], check=True)
outgoing_ports = pathlib.Path('/proc/sys/net/ipv4/ip_local_port_range')
subprocess.run(['ip', 'link', 'set', 'lo', 'up'], check=True)
outgoing_ports.write_text('1024 65535')
splitkernel('up', '--compute', '0')
splitkernel('down')

# A new network has none of the old one's closing connections, which would keep the port from being given out.
CLONE_NEWNET = 0x40000000
assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
subprocess.run(['ip', 'link', 'set', 'lo', 'up'], check=True)
nodes = tomllib.loads(pathlib.Path(os.environ['SPLITKERNEL_RACK'], 'rack.toml').read_text())['nodes']
host, port = nodes['memory-0']['address'].split(':')
outgoing_ports.write_text(f'{port} {port}')
server = socket.create_server((host, 1000))
outgoing = socket.create_connection((host, 1000))
assert outgoing.getsockname()[1] == int(port)
outgoing_ports.write_text('1024 65535')
splitkernel('up')
"#;
    let rack = Rack::empty();
    let mut script = Command::new("unshare");
    script.args(["--net", "python3", "-c", SCRIPT]).arg(binary()).env("SPLITKERNEL_RACK", rack.dir());
    finish(&mut script).succeeded();
}

#[test]
fn racks_that_start_together_never_meet() {
    let racks = std::thread::scope(|scope| {
        [(); 3].map(|()| scope.spawn(|| Rack::up(""))).map(|up| up.join().unwrap())
    });
    for (number, rack) in racks.iter().enumerate() {
        rack.shell("", &format!("echo {number} >> /rack/mine"));
    }
    racks[0].cli("down").succeeded();
    assert_eq!(racks[1].shell("", "cat /rack/mine"), "1\n");
    assert_eq!(racks[2].shell("", "cat /rack/mine"), "2\n");
}

#[test]
fn compute_cpus_are_kept_for_compute_nodes() {
    let cpus_of = |pid: u32| {
        let set =
            rustix::thread::sched_getaffinity(rustix::process::Pid::from_raw(pid.cast_signed())).unwrap();
        (0..rustix::thread::CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect::<Vec<_>>()
    };
    let chosen = cpus_of(std::process::id())[0];
    let rack = Rack::up(&format!("--compute-cpus {chosen}"));
    assert_eq!(cpus_of(rack.pid("compute-0")), [chosen]);
    for other in ["manager-0", "memory-0", "storage-0", "mount"] {
        assert!(!cpus_of(rack.pid(other)).contains(&chosen), "{other}");
    }
}

#[test]
fn a_missing_privilege_is_named() {
    let refusal = up_under(&Rack::empty(), &["setpriv", "--bounding-set=-sys_ptrace"]);
    assert!(refusal.contains("CAP_SYS_PTRACE") && refusal.contains("as root"), "{refusal}");
}

#[test]
fn a_missing_kernel_feature_is_named() {
    let hide_fuse = r#"mount --bind /etc/passwd /dev/fuse && exec "$@""#;
    let refusal = up_under(&Rack::empty(), &["unshare", "--mount", "sh", "-c", hide_fuse, "sh"]);
    assert!(refusal.contains("modprobe fuse"), "{refusal}");
}

#[test]
fn a_port_in_use_is_named_and_stops_the_whole_start() {
    let rack = Rack::up("");
    let address = rack.node("storage-2").address;
    rack.cli("down").succeeded();
    let _squatter = TcpListener::bind(&address).unwrap();
    for command in ["up", "start storage-2", "node storage-2"] {
        assert!(rack.cli(command).refusal().contains(&format!("{address} is in use")));
        assert_nothing_left(&rack);
    }
}

#[test]
fn an_impossible_rack_is_refused_before_anything_starts() {
    let rack = Rack::empty();
    for (options, advice) in [
        ("--node-memory 900T", "use a smaller size"),
        ("--node-cache 0", "use at least"),
        ("--node-memory lots", "such as 512M"),
        ("--memory 1", "--memory 2"),
        ("--compute-cpus 1023", "choose --compute-cpus from"),
    ] {
        assert!(rack.cli(&format!("up {options}")).refusal().contains(advice), "{options}");
        assert_eq!(fs::read_dir(rack.dir()).unwrap().count(), 0);
    }
    assert!(rack.cli("status").refusal().contains("splitkernel up"));
}

#[test]
fn a_missing_program_or_an_impossible_job_leaves_nothing_running() {
    let rack = Rack::up("--node-memory 2G");
    for (options, program, code, named) in [
        ("", "no-such-program", 127, "no-such-program"),
        ("", "/etc/passwd", 126, "/etc/passwd"),
        ("--mem 900T", "true", 125, "900T"),
        ("--mem lots", "true", 125, "such as 512M"),
        ("--mem 2G --cache 1500M", "true", 125, "cache"),
        ("-c 5000", "true", 125, "5000"),
    ] {
        let refused = rack.run(options, &[program]);
        assert!(refused.refusal().contains(named) && refused.status.code() == Some(code), "{refused:?}");
    }
    let compute = rack.pid("compute-0");
    sk_testkit::wait_until("no job is left", || procfs::for_jobs(compute).is_empty());
}

#[test]
fn the_demo_survives_its_own_crash_test_and_cleans_up() {
    let scratch = Rack::empty();
    let demo = finish(scratch.command("demo").env("TMPDIR", scratch.dir()));
    assert!(demo.stderr.contains("Killed memory-1"), "{demo:?}");
    let fates = ["went on from its checkpoint", "ended before it could lose its compute node"];
    assert!(fates.iter().any(|fate| demo.stderr.contains(fate)), "{demo:?}");
    assert!(demo.succeeded().contains("identical"));

    let own = finish(scratch.command("demo -- sh -c").arg("echo mine; exit 7").env("TMPDIR", scratch.dir()));
    assert_eq!((own.stdout.as_str(), own.status.code()), ("mine\n", Some(7)));
    assert_nothing_left(&scratch);
    assert_eq!(fs::read_dir(scratch.dir()).unwrap().count(), 0);
}

#[test]
fn a_node_that_up_could_not_record_does_not_run_where_down_would_miss_it() {
    let rack = Rack::up("");
    rack.cli("down").succeeded();
    // So `up` ends between starting that node and recording it, as if it had been killed there.
    let record = rack.dir().join("run/manager-0.pid");
    fs::create_dir(&record).unwrap();
    assert!(!rack.cli("up").status.success());
    fs::remove_dir(record).unwrap();
    sk_testkit::wait_until("no process is left", || procfs::traces_of(rack.dir()).is_empty());
}

#[test]
fn up_refuses_a_new_size_of_spill_for_memory_nodes_that_are_running() {
    let rack = Rack::up("--node-spill 64M");
    assert!(rack.cli("up --node-spill 128M").refusal().contains("other settings"));
}

#[test]
fn a_rack_that_grows_keeps_the_owner_and_mode_of_its_file_and_jobs_resolve_the_new_node() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

    let rack = Rack::up("");
    let path = rack.dir().join("rack.toml");
    chown(&path, None, Some(4001)).unwrap();
    fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
    rack.cli("up --compute 2").succeeded();
    assert_eq!(path.metadata().map(|file| (file.gid(), file.mode() & 0o777)).unwrap(), (4001, 0o640));
    sk_testkit::wait_until("the name resolves", || {
        rack.cli("run -w compute-0 -- grep -q compute-1 /etc/hosts").status.success()
    });
}

#[test]
fn a_setting_that_cannot_work_is_refused_by_name() {
    let rack = Rack::empty();
    let manager = |index| {
        format!("nodes.manager-{index} = {{ address = '127.0.0.1:1{index}', data_dir = 'm{index}' }}\n")
    };
    for (setting, complaint) in [
        ("grace_seconds = 2".into(), "grace_seconds must be 3 or more"),
        ("silence_ms = 599".into(), "silence_ms must be 600 or more"),
        ("log_limit = '0'".into(), "log_limit must be above 0"),
        ("repair_rate = '0'".into(), "repair_rate must be above 0"),
        (String::from_iter((1..4).map(manager)), "at most 3 managers"),
    ] {
        fs::write(rack.dir().join("rack.toml"), manager(0) + &setting).unwrap();
        assert!(rack.cli("credentials").refusal().contains(complaint), "{setting}");
    }
}
