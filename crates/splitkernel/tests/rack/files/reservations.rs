//! `fallocate` sets room aside, which nobody else can take.

use std::process::Command;

use sk_protocol::ids::Role;
use sk_protocol::storage::{
    Blocks, ChunkError, ChunkId, ChunkKind, ChunkRequest, Disk, NamesReply, NamesRequest,
};
use sk_testkit::{Rack, TIMEOUT, wait_until};
use sk_transport::Peer;

use super::Puppet;
use super::full_rack::{fill, overfill};
use super::mapped_turns::mapper;
use crate::storage_disks::OwnDisk;
use crate::storage_sessions::{client, visitor};

const FREE_MIB: &str = "(space := statvfs('.')).f_bfree * space.f_frsize >> 20";
/// Writes to `f` until it is refused.
const FILL: &str = "[(write(f, bytes(1 << 20)), fsync(f)) for _ in range(999)]";

fn free_mib(puppet: &mut Puppet) -> u32 {
    puppet.ask(FREE_MIB).parse().unwrap()
}

#[test]
fn fallocate_never_promises_the_same_room_twice() {
    let rack = Rack::up("--node-disk 64M");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("reserve = lambda name: posix_fallocate(open(name, O_CREAT | O_WRONLY), 0, 24 << 20)");
    let outcomes = ["a", "a", "b", "c"].map(|name| job.ask(&format!("reserve('{name}')")));
    assert_eq!(outcomes, ["None", "None", "None", "ENOSPC"]);
    assert_eq!(job.ask("[stat(name).st_blocks >> 11 for name in 'abc']"), "[24, 24, 0]");
    assert_eq!(free_mib(&mut job), 14);
}

/// Gives a job that has reserved 12 MiB in each of the `files` that it has open, on a rack that another job has filled since.
fn reserve_and_fill(rack: &Rack, names: &str) -> Puppet {
    let [mut owner, mut other] = ["compute-0", "compute-1"].map(|node| mapper(rack, node));
    owner.run(&format!("files = [open(name, O_CREAT | O_RDWR) for name in {names}]"));
    owner.run("[posix_fallocate(file, 0, 12 << 20) for file in files]; data = urandom(12 << 20)");
    rack.cli("snapshot create before").succeeded();
    assert_eq!(other.ask(&format!("f = open('ballast', O_CREAT | O_WRONLY); {FILL}")), "ENOSPC");
    other.0.finish().succeeded();
    owner
}

#[test]
fn reserved_room_is_there_after_others_have_filled_the_rack_and_a_storage_node_has_died() {
    let rack = Rack::up("--compute 2 --node-disk 64M");
    let mut owner = reserve_and_fill(&rack, "('written', 'mapped')");
    owner.run("write(files[0], data); fsync(files[0])");
    rack.kill("storage-0");
    owner.run("m = mmap.mmap(files[1], 0); m[:] = data; m.flush()");
    owner.0.finish().succeeded();
    let [written, mapped] = ["written", "mapped"].map(|name| std::fs::read(rack.files().join(name)).unwrap());
    assert!(written == mapped && written.iter().any(|&byte| byte != 0));
}

#[test]
fn reserved_room_in_tmp_is_there_after_others_have_filled_the_rack() {
    let rack = Rack::up("--compute 2 --node-disk 64M");
    let mut owner = reserve_and_fill(&rack, "['/tmp/file']");
    owner.run("write(files[0], data); fsync(files[0])");
    owner.0.finish().succeeded();
}

/// Chunks are placed by a hash, so this also comes about by chance.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reserved_room_can_be_written_though_all_that_is_left_of_it_is_on_one_disk() {
    let rack = Rack::up("--storage 4 --node-disk 32M");
    let mut owner = Puppet::on(&rack, "compute-0");
    owner
        .run("f = open('file', O_CREAT | O_RDWR); posix_fallocate(f, 0, 36 << 20); data = urandom(36 << 20)");

    // The last disk is full of chunks that no file will have, so the first 30 MiB go to the other three.
    let (session, admin) = (visitor(&rack).await, client(&rack, Peer::Admin));
    let Ok(NamesReply::Map(map)) = admin.ask(NamesRequest::Map).await else { panic!("no map") };
    admin.learn_map(map);
    for sequence in 0.. {
        let chunk = ChunkId::new(session.id(), sequence, ChunkKind::Reserved);
        let put = ChunkRequest::Put { chunk, blocks: Blocks::seal(chunk, vec![7; 1 << 20].into()) };
        if let Err(error) = admin.ask_disk(Disk(3), put, TIMEOUT).await {
            assert_eq!(error, ChunkError::Full);
            break;
        }
    }
    owner.run("write(f, data[:30 << 20]); fsync(f)");
    session.close().await;

    owner.run("write(f, data[30 << 20:]); fsync(f); posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED)");
    rack.kill("storage-3");
    assert_eq!(owner.ask("pread(f, len(data), 0) == data"), "True");
    owner.0.finish().succeeded();
}

/// The ballast stands for chunks whose commits will be refused. An ordinary write gives up within 8 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reserved_write_outwaits_chunks_that_no_file_will_have() {
    let rack = Rack::up("--node-disk 32M");
    let writes = [
        "write(f, urandom(65536))",
        "write(f, urandom(1 << 20))",
        "m = mmap.mmap(f, 0); m[:] = urandom(1 << 20)",
    ];
    let mut owners = writes.map(|_| Puppet::on(&rack, "compute-0"));
    owners
        .iter_mut()
        .for_each(|it| it.run("f = open('.', O_TMPFILE | O_RDWR); posix_fallocate(f, 0, 1 << 20)"));
    let (session, mut ballast) = overfill(&rack).await;
    while let Ok(chunk) = session.store_as(ChunkKind::Reserved, vec![7; 60_000].into()).await {
        ballast.push(chunk);
    }
    owners.iter_mut().zip(writes).for_each(|(owner, write)| owner.begin(&format!("{write}; fsync(f)")));
    std::thread::sleep(std::time::Duration::from_secs(9));
    session.close().await;
    assert_eq!(owners.each_mut().map(Puppet::outcome), ["None"; 3]);
}

#[test]
fn reserved_room_is_given_back_by_a_punch_a_cut_a_removal_and_a_jobs_end() {
    let rack = Rack::up("--node-disk 64M");
    let [mut job, mut user] = ["compute-0", "files"].map(|place| mapper(&rack, place));
    let mut await_free = |mib: u32| wait_until(&format!("{mib} MiB are free"), || free_mib(&mut user) == mib);
    job.run(
        "f = open('file', O_CREAT | O_RDWR); checked(libc.fallocate(f, 1, c.c_long(0), c.c_long(32 << 20)))",
    );
    await_free(30);
    assert_eq!(job.ask("fstat(f).st_size"), "0");
    for (step, mib) in [
        ("ftruncate(f, 16 << 20); ftruncate(f, 16 << 20)", 47),
        ("punch(f, 0, 8 << 20)", 55),
        ("zero(f, 0, 16 << 20)", 47),
        ("close(f); unlink('file')", 63),
        ("f = open('/tmp/file', O_CREAT | O_RDWR); posix_fallocate(f, 0, 48 << 20)", 14),
        ("close(f); unlink('/tmp/file')", 63),
        ("posix_fallocate(open('/tmp/file', O_CREAT | O_RDWR), 0, 48 << 20)", 14),
    ] {
        job.run(step);
        await_free(mib);
    }
    job.0.finish().succeeded();
    await_free(63);
}

#[test]
fn reserved_room_counts_towards_a_quota_and_can_be_written_beyond_a_lower_one() {
    let rack = Rack::up("");
    rack.shell("", "mkdir -m 777 /rack/all");
    let user = rack.account(1001);
    rack.cli("quota set --user 1001 --bytes 10M").succeeded();
    user.shell("fallocate -l 8M /rack/all/file").succeeded();
    for script in ["fallocate -l 3M /rack/all/more", "dd if=/dev/zero of=/rack/all/more bs=3M count=1"] {
        assert!(user.shell(script).stderr.contains("quota"), "{script}");
    }
    rack.cli("quota set --user 1001 --bytes 1M").succeeded();
    user.shell("dd if=/dev/urandom of=/rack/all/file bs=1M count=8 conv=notrunc,fsync").succeeded();
}

#[test]
fn a_small_reservation_leaves_others_their_room_while_a_storage_node_is_down() {
    let rack = Rack::up("--storage 4 --node-disk 48M");
    rack.shell(
        "-D /rack",
        "for n in $(seq 48); do dd if=/dev/zero of=$n bs=1M count=1; done; fallocate -l 4096 small",
    );
    rack.wait_until_replicated();
    rack.kill("storage-3");
    wait_until("its copies no longer count", || {
        rack.shell("", "echo $(($(stat -f -c '%b * %S' /rack) >> 20))") == "48\n"
    });
    rack.shell("-D /rack", "dd if=/dev/urandom of=new bs=200K count=1 conv=fsync; fallocate -l 4096 other");
}

#[test]
fn a_drain_is_refused_if_the_reserved_room_does_not_fit_elsewhere() {
    let rack = Rack::up("--memory 2 --storage 4 --node-disk 48M");
    rack.shell("", "fallocate -l 52M /rack/file");
    wait_until("the disks hold the room", || rack.used_bytes("storage") > 3 * (52 << 20));
    assert!(rack.cli("drain storage-3").refusal().contains("do not fit"));
    rack.shell("", "rm /rack/file");
    wait_until("the drain is taken", || rack.cli("drain --no-wait storage-3").status.success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn chunks_that_no_file_has_yet_cannot_take_reserved_room() {
    let rack = Rack::up("--node-disk 32M");
    let mut owner = Puppet::on(&rack, "compute-0");
    owner.run("f = open('file', O_CREAT | O_WRONLY); posix_fallocate(f, 0, 12 << 20)");
    wait_until("the disks hold the room", || rack.used_bytes("storage") > 3 * (12 << 20));
    let _ballast = fill(&rack).await;
    owner.run("write(f, urandom(12 << 20)); fsync(f)");
}

#[test]
fn zeroing_erases_nothing_if_it_finds_no_room() {
    let rack = Rack::up("--node-disk 32M");
    let mut job = mapper(&rack, "compute-0");
    job.run("f = open('file', O_CREAT | O_RDWR); write(f, data := urandom(20 << 20)); fsync(f)");
    rack.cli("snapshot create before").succeeded();
    assert_eq!(job.ask("zero(f, 0, len(data))"), "ENOSPC");
    assert_eq!(job.ask("Path('file').read_bytes() == data"), "True");
    rack.cli("snapshot delete before").succeeded();
    wait_until("the snapshot keeps nothing", || job.ask("zero(f, 0, len(data))") == "None");
    assert_eq!(
        job.ask("Path('file').read_bytes() == bytes(len(data)), fstat(f).st_blocks >> 11"),
        "(True, 20)"
    );
}

#[test]
fn a_checkpoint_gives_way_to_a_reservation_only_if_that_then_fits() {
    const JOB: &str =
        "dd if=/dev/zero of=/tmp/file bs=1M count=48; echo ready; until [ -e /rack/go ]; do sleep 0.2; done
rm /tmp/file; echo removed; sleep 1000";
    let rack = Rack::up("--node-disk 256M");
    rack.shell("", "dd if=/dev/zero of=/rack/data bs=1M count=64");
    let id = sk_testkit::finish(rack.command("submit --requeue --mem 128M -- sh -c").arg(JOB)).succeeded();
    let id = id.split_whitespace().last().unwrap();
    let await_line = |line| wait_until(line, || rack.cli(&format!("logs {id}")).stdout.contains(line));
    await_line("ready");
    rack.cli(&format!("checkpoint {id}")).succeeded();
    rack.shell("", "touch /rack/go");
    await_line("removed");
    let is_kept = || rack.json("quota")[0]["kept_bytes"].as_u64() >= Some(48 << 20);
    wait_until("only the checkpoint has the file", is_kept);

    let mut user = Puppet::on(&rack, "compute-0");
    user.run("f = open('file', O_CREAT | O_WRONLY)");
    assert_eq!((user.ask("posix_fallocate(f, 0, 200 << 20)"), is_kept()), ("ENOSPC".into(), true));
    user.run("posix_fallocate(f, 0, 152 << 20)");
}

#[test]
fn storage_nodes_that_share_a_file_system_do_not_each_promise_all_of_it() {
    let rack = Rack::empty();
    let script = r#"mkdir -p "$0"; mount -t tmpfs -o size=240M,mode=700 disk "$0""#;
    let shared = OwnDisk::mount(rack.dir().join("shared"), script);
    rack.cli("up --memory 2").succeeded();
    rack.cli("down").succeeded();
    let mut config = rack.config();
    for (name, node) in config.nodes.iter_mut().filter(|(name, _)| name.role == Role::Storage) {
        let moved = shared.0.join(name.to_string());
        sk_testkit::finish(Command::new("mv").arg(rack.disk(&name.to_string())).arg(&moved)).succeeded();
        node.data_dir = moved;
    }
    std::fs::write(rack.dir().join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
    rack.cli("up").succeeded();
    let mut job = Puppet::on(&rack, "compute-0");
    wait_until("the disks are measured", || (50..=60).contains(&free_mib(&mut job)));
    job.run("f = open('file', O_CREAT | O_WRONLY); posix_fallocate(f, 0, 40 << 20)");
    assert_eq!(job.ask("posix_fallocate(f, 0, 64 << 20)"), "ENOSPC");
    job.run("write(f, urandom(40 << 20)); fsync(f)");
}

mod known_issues {
    use sk_testkit::must_fail_with;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_mapped_tables_second_column_has_reserved_room_too() {
        let rack = Rack::up("--node-disk 32M");
        let mut owner = mapper(&rack, "compute-0");
        owner.run("f = open('table', O_CREAT | O_RDWR); posix_fallocate(f, 0, 1 << 20); m = mmap.mmap(f, 0)");
        owner.run("m[::2] = b'a' * (1 << 19); m.flush()");
        let _ballast = overfill(&rack).await;
        let outcome = owner.ask("m[1::2] = b'b' * (1 << 19); m.flush()");
        must_fail_with("ENOSPC", || assert_eq!(outcome, "None"));
    }
}
