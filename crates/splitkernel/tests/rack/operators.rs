//! What an operator does: install, configure, drain, restart and upgrade.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::{Command, Stdio};

use sk_protocol::ids::{NodeName, Role};
use sk_testkit::{Rack, Running, TIMEOUT, binary, finish, procfs, start, wait_for, wait_until};
use sk_transport::{MetricsRpc, Peer};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Keeps rewriting and checking memory and fsynced files, until its input ends.
const LOAD: &str = r#"
import os, select, sys, zlib
blocks = [bytearray(os.urandom(1 << 18)) for _ in range(384)]
sums = [zlib.crc32(block) for block in blocks]
saved, turn = {}, 0
print("started", flush=True)
while not select.select([sys.stdin], [], [], 0.02)[0]:
    turn += 1
    for index in range(turn * 8, turn * 8 + 8):
        index %= len(blocks)
        assert zlib.crc32(blocks[index]) == sums[index]
        blocks[index][:] = os.urandom(1 << 18)
        sums[index] = zlib.crc32(blocks[index])
    with open(f"/rack/part-{turn % 50}", "wb") as file:
        file.write(blocks[index])
        os.fsync(file.fileno())
        saved[file.name] = sums[index]
assert sums == [zlib.crc32(block) for block in blocks]
assert saved and all(zlib.crc32(open(name, "rb").read()) == sum for name, sum in saved.items())
print("intact")
"#;

fn start_load(rack: &Rack) -> Running {
    let mut load = rack.spawn("-w compute-0 --cache 32M", &["/usr/bin/python3", "-c", LOAD]);
    assert_eq!(load.read_line(), "started");
    load
}

#[test]
fn nodes_can_be_restarted_one_at_a_time_under_load() {
    let rack = Rack::up("--compute 2");
    let load = start_load(&rack);
    for node in rack.nodes().into_iter().filter(|node| node.name != "compute-0") {
        rack.kill(&node.name);
        rack.cli(&format!("start {}", node.name)).succeeded();
        rack.wait_for_state(&node.name, "up");
        rack.wait_until_replicated();
    }
    assert_eq!(load.finish().succeeded(), "intact\n");
}

#[test]
fn a_drained_node_can_be_switched_off_with_no_job_disturbed() {
    let rack = Rack::up("--memory 4 --storage 4");
    let load = start_load(&rack);
    for role in ["memory", "storage"] {
        let (drained, crashed) = (format!("{role}-0"), format!("{role}-1"));
        rack.cli(&format!("drain {drained}")).succeeded();
        assert_eq!(rack.node(&drained).state, "drained");
        // If the drained node still had a copy that mattered, losing another with it would show.
        rack.kill(&drained);
        rack.kill(&crashed);
    }
    assert_eq!(load.finish().succeeded(), "intact\n");
}

#[test]
fn draining_a_compute_node_lets_its_jobs_finish_and_gives_it_no_more() {
    let rack = Rack::up("--compute 2");
    let load = start_load(&rack);
    let mut drain = start(&mut rack.command("drain compute-0"));
    rack.wait_for_state("compute-0", "draining");
    let id = rack.cli("submit --parsable -w compute-0 -- true").succeeded();
    rack.shell("", "true");
    assert!(drain.is_running());
    assert_eq!(load.finish().succeeded(), "intact\n");
    assert!(drain.finish().succeeded().contains("may be switched off"));

    assert!(rack.cli("jobs").succeeded().contains("PENDING"));
    rack.cli("drain --undo compute-0").succeeded();
    rack.cli(&format!("wait {id}")).succeeded();
}

#[test]
fn a_compute_node_is_not_drained_while_it_has_the_output_of_an_ended_job() {
    let rack = Rack::up("");
    // It is less than the job can get rid of, and more than a pipe takes.
    let mut job =
        rack.command("run -- seq 30000").stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap();
    wait_until("it has ended", || rack.cli("jobs").stdout.contains("COMPLETED"));
    rack.cli("drain --no-wait compute-0").succeeded();
    assert_eq!(rack.node("compute-0").state, "draining");
    wait_until("it says why", || rack.cli("nodes").stdout.contains("output is still unread"));

    let output = std::io::read_to_string(job.stdout.take().unwrap()).unwrap();
    rack.cli("drain compute-0").succeeded();
    rack.kill("compute-0");
    assert!(job.wait().unwrap().success() && output.ends_with("\n30000\n"));
}

#[test]
fn a_drain_outlasts_a_fence_but_not_a_restart() {
    let rack = Rack::up("");
    rack.cli("drain compute-0").succeeded();
    rack.freeze("compute-0");
    let was_fenced = |name: &str| rack.log(name).contains("the fence of compute-0 holds");
    wait_until("it is fenced", || ["manager-0", "manager-1", "manager-2"].into_iter().any(was_fenced));
    rack.resume("compute-0");
    let is_back = |state: &String| ["up", "drained"].contains(&state.as_str());
    assert_eq!(wait_for("it is back", || Some(rack.node("compute-0").state).filter(is_back)), "drained");

    rack.kill("compute-0");
    rack.start("compute-0");
    rack.wait_for_state("compute-0", "up");
}

#[test]
fn a_frozen_node_that_was_replaced_wakes_without_harm_and_serves_once_its_place_is_free() {
    let rack = Rack::up("");
    let old = rack.pid("compute-0");
    rack.freeze("compute-0");
    // The same port on another address, which no other rack uses.
    let address = rack.node("compute-0").address.replace("127.0.0.1", "127.0.0.2");
    let replacement = start(
        rack.command("node compute-0 --data-dir").arg(rack.dir().join("new")).args(["--address", &address]),
    );
    wait_until("it has joined", || rack.node("compute-0").address == address);
    let mut job = rack.spawn("", &["sh", "-c", "echo began; cat"]);
    assert_eq!(job.read_line(), "began");

    procfs::signal(old, procfs::Signal::CONT);
    wait_until("the old one has asked to join", || {
        let log = rack.log("compute-0");
        log.contains("has taken its place") || log.matches("joined the rack").count() > 1
    });
    job.write_line("unharmed");
    assert_eq!(job.finish().succeeded(), "unharmed\n");
    drop(replacement);
    wait_until("the old one is back", || rack.node("compute-0").address != address);
    rack.shell("", "true");
}

#[test]
fn nodes_whose_clocks_say_1970_join_the_rack_and_serve() {
    const CLOCK: &str = "#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    return syscall(SYS_clock_gettime, clock == CLOCK_REALTIME ? CLOCK_BOOTTIME : clock, time);
}";
    let rack = Rack::up("");
    fs::write(rack.dir().join("clock.c"), CLOCK).unwrap();
    finish(
        Command::new("cc").args(["-shared", "-fPIC", "clock.c", "-o", "clock.so"]).current_dir(rack.dir()),
    )
    .succeeded();
    for name in ["manager-0", "storage-0", "memory-0", "compute-0"] {
        rack.kill(name);
        finish(rack.command("start").arg(name).env("LD_PRELOAD", rack.dir().join("clock.so"))).succeeded();
        rack.wait_for_state(name, "up");
    }
    assert_eq!(rack.shell("", "echo saved > /rack/note; sync /rack/note; cat /rack/note"), "saved\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_protocol_or_disk_format_is_refused_clearly() {
    let rack = Rack::up("");
    let node = NodeName::new(Role::Storage, 0);
    let version = sk_protocol::version::Version(999);
    let future = rack
        .endpoint(&Peer::Admin)
        .speaking(sk_protocol::version::Versions { oldest: version, newest: version });
    let refusal = future.client::<MetricsRpc>(node, rack.node("storage-0").address).call((), TIMEOUT).await;
    assert!(refusal.unwrap_err().to_string().contains("upgrade it first"));
    wait_until("the node logs it too", || rack.log("storage-0").contains("protocol version 999"));
    assert!(
        rack.log("storage-0").lines().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok())
    );

    rack.kill("storage-0");
    let label_of = |node| format!("{node}.format-{}", sk_storage::DISK_FORMAT);
    let mut label = rack.disk("storage-0").join(label_of("storage-0"));
    for (name, complaint) in
        [("storage-0.format-1", "has format 1"), (&label_of("storage-1"), "belongs to storage-1")]
    {
        fs::rename(&label, label.with_file_name(name)).unwrap();
        label.set_file_name(name);
        assert!(rack.cli("start storage-0").refusal().contains(complaint));
    }
}

#[test]
fn a_bad_rack_file_is_refused_with_what_to_fix() {
    let rack = Rack::empty();
    let example = fs::read_to_string(Path::new(REPOSITORY).join("packaging/rack.toml")).unwrap();
    for (good, bad, complaint) in [
        ("silence_ms", "silense_ms", "unknown field `silense_ms`"),
        ("\"256M\"", "\"lots\"", "not a size"),
        ("memory-2", "ram-2", "`ram-2` names no node"),
        ("ram1:7102", "ram0:7102", "memory-0 and memory-1 both have"),
        ("ram1:7102", "ram1", "host:port"),
        ("[nodes]", "[nodes", "line "),
    ] {
        fs::write(rack.dir().join("rack.toml"), example.replace(good, bad)).unwrap();
        for command in ["credentials", "node memory-0", "up"] {
            let refused = rack.cli(command);
            assert!(refused.refusal().contains(complaint), "{refused:?}");
        }
    }
    assert_eq!(procfs::traces_of(rack.dir()), Vec::<String>::new());
}

#[test]
fn the_operators_guide_leads_to_a_first_job_on_separate_hosts() {
    let folder = Rack::empty();
    let mut guide = Command::new("unshare");
    guide.args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash"]);
    guide.arg(Path::new(REPOSITORY).join("crates/splitkernel/tests/rack/follow_the_guide.sh"));
    guide.arg(binary()).arg(Path::new(REPOSITORY).join("packaging/rack.toml")).current_dir(folder.dir());
    assert_eq!(finish(&mut guide).succeeded(), "2000000\n2000000\n");
}

#[test]
fn a_mount_tells_systemd_once_it_is_there_and_is_gone_once_it_is_stopped() {
    let rack = Rack::up("--compute 0");
    fs::write(rack.files().join("file"), "").unwrap();
    let (folder, socket) = (rack.dir().join("second"), rack.dir().join("notify"));
    let systemd = UnixDatagram::bind(&socket).unwrap();
    systemd.set_read_timeout(Some(sk_testkit::TIMEOUT)).unwrap();
    let mount = sk_testkit::start(rack.command("mount").arg(&folder).env("NOTIFY_SOCKET", socket));
    let mut news = [0; 7];
    systemd.recv(&mut news).unwrap();
    assert_eq!(&news, b"READY=1");

    let _in_use = fs::File::open(folder.join("file")).unwrap();
    mount.signal(procfs::Signal::TERM);
    mount.finish().succeeded();
    assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
}

#[test]
fn doctor_passes_here_and_tells_an_unprivileged_user_what_to_change() {
    let rack = Rack::empty();
    assert!(rack.cli("doctor").succeeded().contains("can be a compute node"));
    assert!(rack.json("doctor").as_array().unwrap().iter().any(|finding| finding["check"] == "userfaultfd"));
    let unprivileged = rack.stranger(61_002);
    let verdict = unprivileged.cli("doctor");
    assert!(
        verdict.refusal().contains("cannot be a compute node") && verdict.stdout.contains("run it as root")
    );
    unprivileged.cli("doctor storage").succeeded();
}

#[test]
fn the_debian_package_holds_a_working_binary_units_and_completions() {
    let folder = tempfile::tempdir().unwrap();
    let check = r#"
        dpkg-deb --extract "$("$0/scripts/package" .)" root
        (cd root/usr/share/doc/splitkernel && grep -ohP '\]\(\K[^):#]+(?=[)#])' ./*.md | xargs ls > /dev/null)
        root/usr/bin/splitkernel --version
        root/usr/lib/splitkernel/slurm/sbatch --help | grep -q -- --array
        sed -i "s|=/usr/bin/|=$PWD/root/usr/bin/|" root/lib/systemd/system/*
        systemd-analyze verify root/lib/systemd/system/* 2>&1
        . root/usr/share/bash-completion/completions/splitkernel
        COMP_WORDS=(splitkernel dra) COMP_CWORD=1
        _splitkernel splitkernel dra splitkernel
        echo "${COMPREPLY[@]}""#;
    let mut bash = Command::new("bash");
    bash.args(["-ec", check, REPOSITORY]).env("SPLITKERNEL_BINARY", binary()).current_dir(&folder);
    assert_eq!(finish(&mut bash).succeeded(), format!("splitkernel {}\ndrain\n", env!("CARGO_PKG_VERSION")));
}

#[test]
fn the_debian_package_has_a_manual_page_for_every_command_with_every_option() {
    let folder = tempfile::tempdir().unwrap();
    let check = r#"
        dpkg-deb --extract "$("$0/scripts/package" .)" root
        export MANPATH=$PWD/root/usr/share/man PATH=$PWD/root/usr/bin:$PATH MANWIDTH=1000 LC_ALL=C.UTF-8
        man splitkernel > index
        for command in $(splitkernel --help | sed -n '/^Commands:/,/^$/s/^  \([a-z]\+\) .*/\1/p' | grep -vx help); do
            grep -q "splitkernel-$command(1)" index || echo "the index lacks $command"
            man --warnings "splitkernel-$command" 2>&1 > page
            for option in $(splitkernel "$command" --help | grep -o -- '--[a-z][a-z-]*'); do
                grep -q -- "$option" page || echo "$command lacks $option"
            done
        done
        test -s page
        man splitkernel-run | grep -o -m 1 'Run a command on the rack'"#;
    let mut bash = Command::new("bash");
    bash.args(["-ec", check, REPOSITORY]).env("SPLITKERNEL_BINARY", binary()).current_dir(&folder);
    assert_eq!(finish(&mut bash).succeeded(), "Run a command on the rack\n");
}

#[test]
fn nodes_get_a_busy_machines_cpus_before_other_work() {
    let rack = Rack::up("");
    let niceness =
        |stat: String| stat.rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().parse::<i32>().unwrap();
    for node in ["manager-0", "storage-0", "memory-0"] {
        let process = format!("/proc/{}", rack.pid(node));
        let threads = std::fs::read_dir(format!("{process}/task")).unwrap().flatten();
        let stats = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("stat")).ok());
        assert!(stats.map(niceness).all(|niceness| niceness <= -10), "{node}");
        let session = std::fs::read_to_string(format!("{process}/autogroup")).ok();
        assert!(session.is_none_or(|session| session.ends_with("nice -10\n")), "{node}");
    }
}
