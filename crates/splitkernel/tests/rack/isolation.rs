//! What a job can reach, tried from inside by an unprivileged user and by root.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use sk_testkit::{Rack, binary, finish, start};

const MALLORY: u32 = 4001;
const ALICE: u32 = 4002;

/// A rack that both users have credentials for, with the binary where they and their jobs can run it.
fn shared_rack() -> Rack {
    let rack = Rack::up("");
    rack.cli(&format!("credentials --user {MALLORY}:{MALLORY} --user {ALICE}:{ALICE}")).succeeded();
    rack.install(binary());
    rack
}

fn as_user(rack: &Rack, uid: u32, arguments: &str) -> Command {
    let mut command = Command::new(rack.files().join("splitkernel"));
    command.env("SPLITKERNEL_RACK", rack.dir()).env("PATH", "/rack:/usr/bin:/usr/sbin").current_dir("/");
    command.args(arguments.split_whitespace()).uid(uid).gid(uid);
    command
}

/// Runs each attack in a job, and gives those that worked.
fn successful(mut run: Command, attacks: &[&str]) -> String {
    let script = r#"for attack; do if sh -ec "$attack" >/dev/null 2>&1; then echo "$attack"; fi; done"#;
    finish(run.args(["sh", "-c", script, "sh"]).args(attacks)).succeeded()
}

/// These must fail for every user, root too.
const ATTACKS_ON_THE_NODE: [&str; 17] = [
    "touch /planted",
    "touch /etc/planted",
    "touch /var/cache/planted",
    "touch /dev/planted",
    "touch /run/splitkernel-job/planted",
    "mount -o remount,rw /etc",
    "mount -t tmpfs local /tmp",
    "unshare --user --map-root-user --mount true",
    "chroot /usr true",
    "test -w /proc/sys/kernel/core_pattern",
    "test -w /sys/kernel/mm/transparent_hugepage/enabled",
    "mknod /tmp/memory c 1 5; head -c1 /tmp/memory",
    "ls /dev/fuse /dev/userfaultfd",
    "readlink /proc/1/fd/0",
    "head -c1 /proc/1/environ",
    "grep -l 'node[[:cntrl:]]compute' /proc/[0-9]*/cmdline",
    "grep -rq 'PRIVATE KEY' /run/splitkernel-job",
];

#[test]
fn no_job_can_change_its_node_or_reach_the_monitors() {
    let rack = shared_rack();
    assert_eq!(successful(as_user(&rack, MALLORY, "run --"), &["true", "false"]), "true\n");
    assert_eq!(successful(as_user(&rack, MALLORY, "run --"), &ATTACKS_ON_THE_NODE), "");
    assert_eq!(successful(rack.command("run --"), &ATTACKS_ON_THE_NODE), "");

    let writable = "awk '$4 ~ /^rw/ && $3 !~ /^(fuse|proc|devpts)/' /proc/mounts";
    assert_eq!(rack.shell("", writable), "", "a local file system is writable");
    let setuid_id = rack.files().join("id");
    fs::copy("/usr/bin/id", &setuid_id).unwrap();
    fs::set_permissions(&setuid_id, PermissionsExt::from_mode(0o4755)).unwrap();
    let mut identity = as_user(&rack, MALLORY, "run -- sh -c");
    identity
        .arg("/rack/id -u; id -G; grep -E 'Cap(Eff|Bnd)|NoNew' /proc/self/status | cut -f2 > /dev/stdout");
    assert_eq!(
        finish(&mut identity).succeeded(),
        format!("{MALLORY}\n{MALLORY}\n{0}\n{0}\n1\n", "0".repeat(16))
    );
}

#[test]
fn a_racks_folder_and_other_racks_files_are_hidden_even_from_roots_jobs() {
    // Unlike /tmp, /var/cache is part of the system image.
    let (neighbour, rack) = (Rack::empty_in("/var/cache"), Rack::empty_in("/var/cache"));
    neighbour.cli("up").succeeded();
    fs::write(neighbour.files().join("secret"), "").unwrap();
    rack.cli("up").succeeded();
    let script = format!("find {} {} -mindepth 1", rack.dir().display(), neighbour.files().display());
    assert_eq!(rack.shell("", &script), "");
}

#[test]
fn a_user_cannot_touch_another_users_job_from_inside_or_outside() {
    let rack = shared_rack();
    let work = "umask 077; echo secret | tee /rack/private /tmp/private /dev/shm/private; sleep 1000";
    let id = finish(as_user(&rack, ALICE, "submit --parsable --wrap").arg(work)).succeeded();
    let id = id.trim();
    assert_eq!(start(&mut as_user(&rack, ALICE, &format!("logs -f {id}"))).read_line(), "secret");

    let commands = ["logs", "cancel", "jobs", "inspect"].map(|command| format!("splitkernel {command} {id}"));
    let files =
        ["cat /rack/private", "cat /tmp/private", "cat /dev/shm/private", "ls /rack/../logs", "pidof sleep"];
    let attacks: Vec<_> = commands.iter().map(String::as_str).chain(files).collect();
    assert_eq!(successful(as_user(&rack, MALLORY, "run --"), &attacks), "");
    for command in ["logs", "cancel"] {
        finish(&mut as_user(&rack, MALLORY, &format!("{command} {id}"))).refusal();
    }
    assert_eq!(
        successful(as_user(&rack, ALICE, "run --"), &attacks[..1]),
        format!("splitkernel logs {id}\n")
    );
    assert_eq!(rack.json(&format!("jobs {id}"))[0]["state"], "RUNNING");
}

#[test]
fn inside_a_job_the_rack_answers_to_the_jobs_user_and_to_nobody_else() {
    let rack = shared_rack();
    assert_eq!(
        finish(&mut as_user(&rack, MALLORY, "run splitkernel run id -u")).succeeded(),
        format!("{MALLORY}\n")
    );
    let dropped_root =
        format!("setpriv --reuid {ALICE} --regid {ALICE} --clear-groups /rack/splitkernel run id -u");
    assert_eq!(rack.shell("", &dropped_root), format!("{ALICE}\n"));
    assert_eq!(successful(as_user(&rack, MALLORY, "run --"), &["splitkernel drain memory-0"]), "");

    // Speaks to the relay directly, and asks for the services that only nodes may use.
    let probe = "import socket, sys
for request in sys.argv[1:]:
    relay = socket.socket(socket.AF_UNIX); relay.connect('/run/splitkernel-job/relay.sock')
    relay.sendall(bytes(eval(request)).ljust(1024, bytes(1)))
    answer = relay.recv(1024, socket.MSG_WAITALL)
    print('open' if answer[2:4] == b'Ok' else 'refused' if b'only to nodes' in answer else answer)";
    let services = [
        ("compute-0", sk_protocol::compute::ATTACH_SERVICE.name),
        ("manager-0", sk_protocol::manager::HEARTBEATS.name),
        ("memory-0", sk_protocol::memory::DEMAND_READS.name),
        ("storage-0", "names"),
    ];
    let mut job = as_user(&rack, MALLORY, "run -- python3 -c");
    let versions = sk_protocol::version::Versions::of_this_build();
    let request =
        |(node, service)| serde_json::json!({ "versions": versions, "node": node, "service": service });
    job.arg(probe).args(services.map(|it| format!("{:?}", sk_protocol::codec::encode(&request(it)))));
    assert_eq!(finish(&mut job).succeeded(), "open\nrefused\nrefused\nrefused\n");
}

#[test]
fn memory_cannot_be_opened_for_writes_that_an_eviction_could_lose() {
    let script = "ln -s /proc/self/mem /tmp/link; exec 4</proc/self/mem; cd /
        for name in /proc/self/mem /proc/thread-self/mem proc/self/mem /tmp/link /proc/self/fd/4; do
            true 3<>$name || echo refused
        done
        ls /proc/$$/fd; cd /tmp; echo ordinary > /proc/self/cwd/mem; cat mem";
    let expected = "refused\n".repeat(5) + "0\n1\n2\n4\nordinary\n";
    assert_eq!(Rack::up("").run("", &["sh", "-c", script]).succeeded(), expected);
}

/// Gives this thread, and the racks that it starts, a `/mnt` of their own, whose mounts propagate as under systemd.
pub fn enter_own_mounts() {
    nix::sched::unshare(nix::sched::CloneFlags::CLONE_FS | nix::sched::CloneFlags::CLONE_NEWNS).unwrap();
    on_host(
        "mount --make-rprivate / && mount -t tmpfs -o size=1M,mode=755 own /mnt && mount --make-shared /mnt",
    );
}

pub fn on_host(script: &str) {
    finish(Command::new("sh").args(["-c", script])).succeeded();
}

#[test]
fn a_job_sees_the_disks_that_its_node_has_when_it_starts() {
    enter_own_mounts();
    let rack = Rack::up("");
    on_host("mkdir /mnt/data && mount -t tmpfs -o size=1M disk /mnt/data && touch /mnt/data/input");
    let mut job = rack.spawn("", &["sh", "-c", "ls /mnt/data; read _; ls /mnt/data; ! touch /mnt/data/new"]);
    assert_eq!(job.read_line(), "input");
    on_host("umount /mnt/data");
    assert_eq!(rack.shell("", "ls /mnt/data; /run/splitkernel-bin/squeue > /dev/null"), "");
    assert_eq!(job.finish().succeeded(), "input\n");

    on_host("mount -t tmpfs -o size=1M disk /mnt/data");
    rack.shell("", "true");
    on_host("umount /mnt/data");
    sk_testkit::wait_until("the idle node has let go of the disk", || {
        let has_it =
            |pid| fs::read_to_string(format!("/proc/{pid}/mounts")).is_ok_and(|it| it.contains("/mnt/data"));
        !sk_testkit::procfs::descendants(rack.pid("compute-0")).into_iter().any(has_it)
    });
}

#[test]
fn a_folder_above_a_configured_mount_keeps_its_group_and_acl() {
    enter_own_mounts();
    on_host(&format!("cd /mnt; mkdir exams; mkdir -m 750 lab; chgrp {ALICE} lab"));
    let entries: [(u16, u16, u32); 5] = [(1, 7, !0), (2, 0, MALLORY), (4, 5, !0), (16, 5, !0), (32, 5, !0)];
    let mut acl = 2u32.to_le_bytes().to_vec();
    for (tag, rights, id) in entries {
        acl.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    rustix::fs::setxattr("/mnt/exams", "system.posix_acl_access", &acl, rustix::fs::XattrFlags::empty())
        .unwrap();
    let rack = shared_rack();
    rack.reconfigure(|config| {
        config.mounts.extend(["exams", "lab"].map(|name| (format!("/mnt/{name}/shared").into(), name.into())))
    });
    let lists = |uid, folder| finish(as_user(&rack, uid, "run -- ls").arg(folder)).status.success();
    assert!(lists(ALICE, "/mnt/lab") && lists(ALICE, "/mnt/exams") && !lists(MALLORY, "/mnt/exams"));
}
