//! What programs see of files when something goes wrong.

use sk_membership::ManagerClient;
use sk_protocol::config::{NodeConfig, RackConfig};
use sk_protocol::ids::{NodeId, NodeName, Role};
use sk_protocol::storage::LEASE_TERM;
use sk_testkit::procfs;
use sk_testkit::{Rack, wait_until};
use sk_transport::Peer;

use super::Puppet;
use super::kernel_cache::cache_names;
use super::small_files::lend;
use crate::storage_sessions::{client, endpoint};

#[test]
fn a_full_disk_gives_enospc_and_never_wrong_bytes() {
    let rack = Rack::up("--node-disk 64M");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("block = urandom(1 << 20)");
    for path in ["/rack/large", "/tmp/large"] {
        job.run(&format!("f = open('{path}', O_CREAT | O_WRONLY)"));
        assert_eq!(job.ask("[write(f, block) for _ in range(200)]; fsync(f)"), "ENOSPC");
        job.ask("close(f)");
        let is_a_prefix = format!("data = Path('{path}').read_bytes(); data == (block * 200)[:len(data)]");
        assert!(["True", "EIO"].contains(&job.ask(&is_a_prefix).as_str()));
        job.run(&format!("unlink('{path}')"));
        wait_until("the space is free again", || {
            job.ask("Path('small').write_bytes(block * 8)") != "ENOSPC"
                && rack.used_bytes("storage") < 48 << 20
        });
    }
}

#[test]
fn sqlite_is_intact_after_kills_in_the_middle_of_transactions() {
    const TRANSFERS: &str = "
import random, sqlite3
db = sqlite3.connect('/rack/bank.db', timeout=60, isolation_level=None)
db.execute('pragma cache_size = 8')  # Dirty pages reach the file before the commit.
while True:
    db.execute('begin immediate')
    for sign in (1, -1):
        db.execute('update accounts set money = money + ?, note = randomblob(500) where id % 4 = ?', (sign, random.randrange(4)))
        print(sign, flush=True)
    db.execute('commit')
";
    let rack = Rack::up("--compute 2");
    let sql = |node: &str, sql: &str| {
        let program = ["sqlite3", "-cmd", ".timeout 60000", "/rack/bank.db", sql];
        rack.run(&format!("-w {node}"), &program).succeeded()
    };
    sql(
        "compute-0",
        "create table accounts(id integer primary key, money, note); create index by_note on accounts(note);
         insert into accounts select value, 100, randomblob(500) from generate_series(1, 400)",
    );
    for (round, victim) in ["job", "compute-0", "storage-1", "job", "compute-0"].into_iter().enumerate() {
        let mut job = rack.spawn("-w compute-0", &["python3", "-c", TRANSFERS]);
        (0..3 + round).for_each(|_| drop(job.read_line()));
        match victim {
            "job" => procfs::signal(job.pid(), procfs::Signal::TERM),
            "compute-0" => rack.kill(victim),
            _ => {
                rack.kill(victim);
                (0..20).for_each(|_| drop(job.read_line()));
                procfs::signal(job.pid(), procfs::Signal::TERM);
            }
        }
        job.finish();
        assert_eq!(
            sql("compute-1", "pragma integrity_check; select sum(money) from accounts"),
            "ok\n40000\n"
        );
        if victim != "job" {
            rack.cli(&format!("start {victim}")).succeeded();
        }
    }
}

#[test]
fn reads_and_writes_only_pause_when_a_storage_node_is_lost() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("data = urandom(48 << 20)");
    for (node, freeze) in [("storage-0", false), ("storage-1", true), ("storage-2", false)] {
        job.begin(&format!("Path('{node}').write_bytes(data) > 0"));
        if freeze {
            rack.freeze(node)
        } else {
            rack.kill(node)
        }
        assert_eq!(job.outcome(), "True");
        assert_eq!(job.ask(&format!("Path('{node}').read_bytes() == data")), "True");
        if freeze {
            rack.resume(node)
        } else {
            rack.start(node)
        }
        rack.wait_for_state(node, "up");
        rack.wait_until_replicated();
    }
}

#[test]
fn a_fenced_node_commits_nothing_and_opens_nothing_from_its_cache() {
    let (rack, mut fenced, mut other) = Puppet::pair();
    fenced.run(
        "Path('cached').write_text('old'); Path('cached').read_text(); f = open('late', O_CREAT | O_WRONLY)",
    );
    fenced.run(
        "import threading; late = threading.Timer(0.3, lambda: (write(f, b'late'), fsync(f))); late.start()",
    );
    rack.freeze("compute-0");
    fenced.begin("Path('cached').read_text()");
    rack.wait_for_state("compute-0", "down");
    let ended = fenced.0.finish();
    other.run("Path('cached').write_text('new')");
    rack.resume("compute-0");
    rack.wait_for_state("compute-0", "up");
    assert_eq!((ended.status.success(), ended.stdout.as_str()), (false, ""));
    assert_eq!(rack.shell("-w compute-0", "cat /rack/cached /rack/late"), "new");
}

/// Only the storage nodes are told, and the node finds the request waiting before it can hear from them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fenced_node_that_has_not_heard_opens_no_folder_after_its_term() {
    let rack = Rack::up("--compute 3");
    let manager = client(&rack, Peer::Node(NodeName::new(Role::Manager, 0)));
    for (index, folder) in (0..).zip(["/rack", "/tmp", "/tmp/folder"]) {
        let name = NodeName::new(Role::Compute, index);
        let mut job = Puppet::on(&rack, &name.to_string());
        // Often enough for every cache and lease to have it.
        let open = format!("open('{folder}', O_DIRECTORY)");
        job.run(&format!("mkdir('/tmp/folder'); [close({open}) for _ in range(100)]"));
        let id = incarnation(&rack, name).await;
        rack.freeze(&name.to_string());
        manager.fence(id).await;
        job.begin(&open);
        tokio::time::sleep(LEASE_TERM).await;
        rack.resume(&name.to_string());
        let ended = job.0.finish_without_closing_input();
        assert_eq!((ended.status.success(), ended.stdout.as_str()), (false, ""), "{folder}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fenced_node_that_has_not_heard_opens_no_name_that_its_kernel_still_has() {
    let (rack, mut fenced, mut other) = Puppet::pair();
    other.run("Path('file').write_text('old')");
    fenced.run("Path('file').read_text()");
    cache_names(&mut fenced, "['file']");
    let id = incarnation(&rack, NodeName::new(Role::Compute, 0)).await;
    rack.freeze("compute-0");
    client(&rack, Peer::Node(NodeName::new(Role::Manager, 0))).fence(id).await;
    fenced.begin("Path('file').read_text()");
    other.run("Path('new').write_text('new'); rename('new', 'file')");
    rack.resume("compute-0");
    let ended = fenced.0.finish_without_closing_input();
    assert_eq!((ended.status.success(), ended.stdout.as_str()), (false, ""));
}

/// A descriptor passes no folder, so the file's own attributes must run out with the lease.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fenced_node_that_has_not_heard_soon_answers_no_fstat() {
    let (rack, mut fenced, mut other) = Puppet::pair();
    std::fs::write(rack.files().join("file"), "old").unwrap();
    // The job's own streams pass through its frozen monitor.
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    fenced.run(&format!(
        "import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.connect(('127.0.0.1', {})); s.send(b'')",
        socket.local_addr().unwrap().port()
    ));
    socket.connect(socket.recv_from(&mut []).unwrap().1).unwrap();
    fenced.run("f = open('file', O_RDONLY)");
    lend(rack.pid("compute-0"), &mut fenced, "['file']");
    fenced.begin("fstat(f); s.send(b''); s.recv(1); s.send(bytes([fstat(f).st_size]))");
    socket.recv(&mut []).unwrap();

    let id = incarnation(&rack, NodeName::new(Role::Compute, 0)).await;
    rack.freeze("compute-0");
    client(&rack, Peer::Node(NodeName::new(Role::Manager, 0))).fence(id).await;
    other.run("Path('file').write_text('longer')");
    socket.send(&[0]).unwrap();
    socket.set_read_timeout(Some(LEASE_TERM / 3)).unwrap();
    let mut size = [0];
    assert!(socket.recv(&mut size).is_err(), "fstat gave the size {size:?}");
}

/// The kernel sends no `open` for these, and has the names in its cache.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fenced_node_that_has_not_heard_opens_no_path() {
    let rack = Rack::up("--compute 3");
    let manager = client(&rack, Peer::Node(NodeName::new(Role::Manager, 0)));
    let opens = [
        "open('/tmp/file', O_PATH)",
        "open('/rack', O_PATH)",
        "libc.syscall(437, -100, b'/tmp/file', struct.pack('QQQ', O_PATH, 0, 0), ctypes.c_size_t(24)) # openat2",
    ];
    for (index, open) in (0..).zip(opens) {
        let name = NodeName::new(Role::Compute, index);
        let mut job = Puppet::on(&rack, &name.to_string());
        job.run("import ctypes; libc = ctypes.CDLL(None); mknod('/tmp/file')");
        let descriptor = job.ask(open);
        assert_eq!(job.ask(&format!("fcntl({descriptor}, F_GETFL) & O_PATH != 0")), "True", "{open}");
        manager.fence(incarnation(&rack, name).await).await;
        job.begin(open);
        let ended = job.0.finish_without_closing_input();
        assert_eq!((ended.status.success(), ended.stdout.as_str()), (false, ""), "{open}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_program_that_forbids_itself_statfs_can_open_a_path_until_its_node_is_fenced() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    // Load the call's number, and kill the process if it is `fstatfs`.
    job.run("rules = struct.pack('HBBI' * 4, 0x20, 0, 0, 0, 0x15, 0, 1, 138, 6, 0, 0, 1 << 31, 6, 0, 0, 0x7fff0000)");
    job.run("import ctypes; program = struct.pack('HP', 4, ctypes.cast(rules, ctypes.c_void_p).value)");
    assert_eq!(job.ask("ctypes.CDLL(None).prctl(22, 2, program) # PR_SET_SECCOMP"), "0");
    job.run("close(open('/tmp', O_PATH))");

    let id = incarnation(&rack, NodeName::new(Role::Compute, 0)).await;
    client(&rack, Peer::Node(NodeName::new(Role::Manager, 0))).fence(id).await;
    job.begin("open('/tmp', O_PATH)");
    let ended = job.0.finish_without_closing_input();
    assert_eq!((ended.status.success(), ended.stdout.as_str()), (false, ""));
}

async fn incarnation(rack: &Rack, name: NodeName) -> NodeId {
    let manager = ManagerClient::new(&endpoint(rack, Peer::Admin), &rack.config());
    NodeId { name, incarnation: manager.view().await.unwrap().members[&name].incarnation }
}

#[test]
fn a_mount_that_went_silent_mounts_itself_again_and_its_old_descriptors_fail() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.grace_seconds = 5);
    let (mut user, mut job) = (Puppet::on_login_machine(), Puppet::on(&rack, "compute-0"));
    let mount = rack.pid("mount");
    user.run(&format!("path = Path({:?}); path.write_text('saved')", rack.files().join("file")));
    user.run("old = open(path, O_WRONLY); flock(old, LOCK_EX); write(old, b'stale')");

    rack.freeze("mount");
    // The lock comes free only when the rack has given the mount up.
    job.run("f = open('file', O_WRONLY); flock(f, LOCK_EX); write(f, b'newer'); close(f)");
    rack.resume("mount");

    wait_until("it is mounted again", || user.ask("path.is_file()") == "True");
    assert_eq!(rack.pid("mount"), mount);
    assert_eq!(user.ask("write(old, b'stale')"), "ENOTCONN");
    assert_eq!(user.ask("path.read_text()"), "'newer'");
    user.run("new = open(path, O_WRONLY); flock(new, LOCK_EX | LOCK_NB); write(new, b'newest'); close(new)");
    assert_eq!(job.ask("Path('file').read_text()"), "'newest'");
}

#[test]
fn a_mount_that_was_silent_while_all_storage_nodes_were_replaced_comes_back() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.grace_seconds = 5);
    let (mut user, mut job) = (Puppet::on_login_machine(), Puppet::on(&rack, "compute-0"));
    user.run(&format!("path = Path({:?}); path.write_text('saved')", rack.files().join("file")));
    user.run("old = open(path, O_WRONLY); flock(old, LOCK_EX)");
    rack.freeze("mount");
    job.run("f = open('file', O_WRONLY); flock(f, LOCK_EX)");

    let mut config = rack.config();
    let save =
        |config: &RackConfig| std::fs::write(rack.dir().join("rack.toml"), toml::to_string(config).unwrap());
    let old: Vec<_> = config.nodes_of(Role::Storage).map(|(name, node)| (name, node.clone())).collect();
    for (name, node) in &old {
        // Another loopback address, so that the port is ours already.
        let (address, new) =
            (node.address.replace("127.0.0.1", "127.0.0.2"), NodeName::new(Role::Storage, name.index + 3));
        config
            .nodes
            .insert(new, NodeConfig { address, data_dir: format!("disks/{new}").into(), ..node.clone() });
        save(&config).unwrap();
        rack.cli("credentials").succeeded();
        rack.cli(&format!("start {new}")).succeeded();
    }
    for (name, _) in old {
        rack.cli(&format!("drain {name}")).succeeded();
        rack.kill(&name.to_string());
        config.nodes.remove(&name);
        save(&config).unwrap();
    }
    rack.resume("mount");
    wait_until("it is mounted again", || user.ask("path.is_file()") == "True");
    assert_eq!(user.ask("path.read_text()"), "'saved'");
}

#[test]
fn a_mount_that_was_given_up_serves_no_cached_bytes_to_a_holder_of_a_lock() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.grace_seconds = 5);
    let (mut user, mut job) = (Puppet::on_login_machine(), Puppet::on(&rack, "compute-0"));
    user.run(&format!("path = Path({:?}); path.write_text('old ' * 4096)", rack.files().join("file")));
    user.run("old = open(path, O_RDONLY); flock(old, LOCK_EX); read(old, 3); None");
    // These cannot be written back.
    user.run("other = open(path.with_name('other'), O_CREAT | O_RDWR); ftruncate(other, 8192)");
    user.run("stores = mmap.mmap(other, 0); stores[0] = 1");
    rack.freeze("mount");
    job.run("f = open('file', O_WRONLY); flock(f, LOCK_EX); write(f, b'new'); close(f)");
    rack.resume("mount");
    wait_until("it is mounted again", || user.ask("path.is_file()") == "True");
    assert_eq!(user.ask("pread(old, 3, 0)"), "ENOTCONN");
}

#[test]
fn a_process_is_paged_while_a_silent_machine_holds_up_a_file_that_it_has_open() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.grace_seconds = 600);
    let (mut user, mut job) = (Puppet::on_login_machine(), Puppet::on(&rack, "compute-0"));
    user.run(&format!("f = open({:?}, O_CREAT | O_RDWR)", rack.files().join("file")));
    job.run("f = open('file', O_WRONLY)");
    rack.freeze("mount");
    // A `close` would now wait for the login machine, so the child makes none, and does not exit.
    job.run("write(f, b'x'); said, say = pipe(); import select");
    job.run("_ = fork() or (b'x' * (100 << 20), write(say, b'.'), signal.pause())");
    let was_paged = job.ask("select.select([said], [], [], 60)[0] == [said]");
    rack.resume("mount");
    assert_eq!(was_paged, "True");
}
