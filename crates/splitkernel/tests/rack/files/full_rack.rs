//! A write that fails reaches its caller or fails its job, and no other. Nothing that depends on it is done.

use sk_protocol::storage::{CHUNK_BYTES_MAX, FileError};
use sk_storage_client::{Session, StoredChunk};
use sk_testkit::Rack;

use super::Puppet;
use crate::storage_sessions::visitor;

/// Fills the disks with chunks that no file names, so the names group knows nothing of it.
pub async fn fill(rack: &Rack) -> (Session, Vec<StoredChunk>) {
    let (session, mut ballast) = (visitor(rack).await, Vec::new());
    for bytes in [CHUNK_BYTES_MAX, 256 << 10] {
        ballast.extend(store_until_full(async || session.store(vec![7; bytes].into()).await).await);
    }
    (session, ballast)
}

/// The same, and takes the room that is kept for compaction too. So not even one byte fits, though a refused chunk's
/// single copy or an overwritten one is deleted later. Disks of under 128M have no such room.
pub async fn overfill(rack: &Rack) -> (Session, Vec<StoredChunk>) {
    let session = visitor(rack).await;
    let ballast = store_until_full(async || session.store_compacted(vec![7; 1 << 20].into()).await).await;
    (session, ballast)
}

async fn store_until_full(store: impl AsyncFn() -> Result<StoredChunk, FileError>) -> Vec<StoredChunk> {
    let mut ballast = Vec::new();
    loop {
        match store().await {
            Ok(chunk) => ballast.push(chunk),
            Err(FileError::NoSpace) => return ballast,
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_rack_that_is_known_to_be_full_the_write_itself_fails_and_its_job_goes_on() {
    let rack = Rack::up("--node-disk 32M");
    let _ballast = fill(&rack).await;
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("f = open('file', O_CREAT | O_WRONLY)");
    assert_eq!(job.ask("write(f, bytes(600000))"), "ENOSPC");
    job.ask("close(f)");
    job.run("mkdir('folder'); f = open('/tmp/file', O_CREAT | O_WRONLY); write(f, bytes(600000))");
    assert_eq!(job.ask("fsync(f)"), "ENOSPC");
    job.0.finish().succeeded();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_that_never_hears_of_a_lost_write_fails_and_does_nothing_that_builds_on_it() {
    const STORE: &str = r#"python3 -c 'import mmap; f = open("mapped", "w+b"); f.truncate(600000)
m = mmap.mmap(f.fileno(), 0); f.close(); m[:] = b"x" * 600000'"#;
    let rack = Rack::up("--node-disk 32M");
    rack.shell("", "echo good > /rack/input");
    let _ballast = fill(&rack).await;
    // The seek has the bytes sent.
    let in_tmp = r#"head -c 900000 /dev/urandom > /tmp/result
python3 -c 'import os; os.lseek(os.open("/tmp/result", 0), 0, os.SEEK_DATA)' || rm input"#;
    let while_mapped = |call| format!("{STORE}'; import os; os.{call}'");
    let (rename, remove) = (while_mapped(r#"rename("mapped", "input")"#), while_mapped(r#"remove("input")"#));
    for script in [STORE, &format!("{STORE}; rm input"), &rename, &remove, in_tmp] {
        let ended = rack.run("-D /rack", &["sh", "-ec", script]);
        assert!(ended.stderr.contains("could not be saved"), "{script}: {}", ended.stderr);
        assert_eq!(std::fs::read_to_string(rack.files().join("input")).unwrap(), "good\n");
    }
}

/// More than a machine's write buffers hold, so a call that writes it outlasts the loss of its first bytes.
pub const LONG: &str = "[b'x' * 2**20] * 1000";

/// Linux gives a short count, and no error, if any request of a call but the first is refused.
async fn check_short_counts(calls: [(&str, &str); 3]) {
    let rack = Rack::up("--node-disk 140M --compute 6");
    rack.shell("", "truncate -s 4G /rack/holes");
    // A node that has been refused accepts no more writes.
    let mut jobs = Vec::new();
    for (node, (flags, call)) in calls.iter().chain(&calls).enumerate() {
        let mut job = Puppet::on(&rack, &format!("compute-{node}"));
        job.run(&format!("f, long = open('file-{node}', O_CREAT | {flags}), {LONG}"));
        job.run(&format!("holes = open('holes', O_RDONLY); exec({:?})", include_str!("aio.py")));
        jobs.push((job, call, node < calls.len()));
    }
    let _ballast = fill(&rack).await;
    jobs.iter_mut().for_each(|(job, call, _)| job.begin(&format!("0 < {call} < 1000 * 2**20")));
    for (mut job, call, writes_again) in jobs {
        assert_eq!(job.outcome(), "True", "{call}");
        if writes_again {
            assert_eq!(job.ask(call), "ENOSPC");
            job.0.finish().succeeded();
        } else {
            let ended = job.0.finish();
            assert!(ended.stderr.contains("could not be saved"), "{call}: {}", ended.stderr);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_short_count_tells_a_job_nothing_of_a_loss_but_the_next_writes_error_does() {
    check_short_counts([
        ("O_RDWR", "writev(f, long)"),
        ("O_WRONLY", "pwritev(f, long, 7)"),
        ("O_WRONLY | O_APPEND", "writev(f, long)"),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_short_count_of_a_copy_or_an_asynchronous_write_tells_a_job_nothing_of_a_loss() {
    check_short_counts([
        ("O_WRONLY", "sendfile(f, holes, 0, 1000 * 2**20)"),
        ("O_RDWR", "copy_file_range(holes, f, 1000 * 2**20, 0, 7)"),
        ("O_WRONLY", "submit_pwritev(f, long, 7)"),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_error_of_a_copy_into_a_synchronous_file_tells_a_job_of_a_loss() {
    let calls = ["sendfile(synced, holes, 0, 9000)", "copy_file_range(holes, synced, 9000, 0, 7)"];
    let rack = Rack::up("--node-disk 140M --compute 2");
    rack.shell("", "truncate -s 1M /rack/holes");
    // A node that has been refused accepts no more writes.
    let mut jobs = [0, 1].map(|node| {
        let mut job = Puppet::on(&rack, &format!("compute-{node}"));
        job.run(&format!("f, holes = open('file-{node}', O_CREAT | O_RDWR), open('holes', O_RDONLY)"));
        job.run(&format!("synced = open('file-{node}', O_RDWR | O_SYNC)"));
        job
    });
    let _ballast = fill(&rack).await;
    for (job, call) in jobs.iter_mut().zip(calls) {
        job.begin(&format!("pwrite(f, b'x' * 600000, 2**20) and {call}"));
    }
    for mut job in jobs {
        assert_eq!(job.outcome(), "ENOSPC");
        job.0.finish().succeeded();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_bytes_of_a_file_in_tmp_do_not_pass_for_a_hole() {
    let rack = Rack::up("--node-disk 32M");
    let _ballast = fill(&rack).await;
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("f = open('/tmp/file', O_CREAT | O_RDWR); write(f, b'x' * 600000)");
    assert_eq!(job.ask("lseek(f, 0, SEEK_DATA)"), "EIO");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rack_that_fills_up_unnoticed_costs_only_the_writer_and_no_good_file() {
    let rack = Rack::up("--node-disk 140M");
    rack.shell("", "cd /rack; mkdir work public theirs; echo good > work/input; echo good > public/result");
    let _ballast = fill(&rack).await;
    let [mut writer, mut bystander] = [(); 2].map(|()| Puppet::on(&rack, "compute-0"));
    bystander.run("f = open('work/input', O_RDONLY)");
    bystander.begin(
        "[(mkdir('theirs/a'), rmdir('theirs/a')) for _ in iter(lambda: path.exists('end'), True)]; None",
    );
    // The file is still open, and its bytes still here, when it is renamed.
    writer.run("[mkdir(f'work/{n}') for n in range(4)]; f = open('work/next', O_CREAT | O_WRONLY)");
    writer.begin("write(f, bytes(900000)); rename('work/next', 'public/result')");
    let ended = writer.0.finish();
    assert!(ended.stderr.contains("could not be saved"), "{}", ended.stderr);
    assert_eq!(std::fs::read_to_string(rack.files().join("public/result")).unwrap(), "good\n");

    std::fs::create_dir(rack.files().join("end")).unwrap();
    assert_eq!([bystander.outcome(), bystander.ask("read(f, 4)")], ["None", "b'good'"]);
    bystander.0.finish().succeeded();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_fails_costs_the_files_readers_nothing_and_on_a_login_machine_no_good_file() {
    let rack = Rack::up("--node-disk 32M");
    rack.shell("", "echo good > /rack/file; truncate -s 1M /rack/file");
    let _ballast = fill(&rack).await;
    let [mut writer, mut reader] = [(); 2].map(|()| Puppet::on(&rack, "compute-0"));
    reader.run("f = open('file', O_RDONLY)");
    assert_eq!(writer.ask("write(open('file', O_WRONLY), bytes(600000))"), "ENOSPC");
    assert_eq!(reader.ask("read(f, 5)"), r"b'good\n'");

    let mut user = Puppet::on_login_machine();
    user.run(&format!(
        "chdir('{}'); f = open('next', O_CREAT | O_RDWR); ftruncate(f, 600000)",
        rack.files().display()
    ));
    assert_eq!(user.ask("m = mmap.mmap(f, 0); m[:] = b'x' * 600000; rename('next', 'file')"), "ENOSPC");
    assert_eq!(user.ask("Path('file').read_text()[:5]"), r"'good\n'");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unlock_on_a_login_machine_fails_if_what_was_written_under_the_lock_is_lost() {
    let rack = Rack::up("--node-disk 32M");
    let _ballast = fill(&rack).await;
    let mut user = Puppet::on_login_machine();
    user.run(&format!("f = open({:?}, O_CREAT | O_RDWR); ftruncate(f, 600000)", rack.files().join("file")));
    user.run("flock(f, LOCK_EX); m = mmap.mmap(f, 0); m[:] = b'x' * 600000");
    assert_eq!(user.ask("flock(f, LOCK_UN)"), "ENOSPC");
    rack.shell("", "flock -n /rack/file true");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_to_a_full_rack_fails_although_its_neighbour_keeps_removing_files() {
    let rack = Rack::up("--node-disk 32M");
    let _ballast = fill(&rack).await;
    let [mut writer, mut neighbour] = [(); 2].map(|()| Puppet::on(&rack, "compute-0"));
    neighbour.begin(
        "any((mknod('empty'), unlink('empty'), __import__('time').sleep(0.1))[0] for _ in iter(int, 1))",
    );
    assert_eq!(writer.ask("write(open('file', O_CREAT | O_WRONLY), bytes(600000))"), "ENOSPC");
}

/// SQLite takes `EIO` from a read for a sign that the database is corrupt.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_writer_reads_on_after_a_refused_write_but_not_after_the_loss_of_accepted_bytes() {
    let rack = Rack::up("--node-disk 32M");
    rack.shell("", "cd /rack; echo good | tee written > stored; truncate -s 600000 stored");
    let _ballast = fill(&rack).await;
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("f, g = open('written', O_RDWR), open('stored', O_RDWR); pread(f, 9, 0)");
    assert_eq!([job.ask("write(f, b'x' * 600000)"), job.ask("pread(f, 9, 0)")], ["ENOSPC", r"b'good\n'"]);
    assert_eq!(job.ask("m = mmap.mmap(g, 0); m[:] = b'x' * 600000; fsync(g)"), "ENOSPC");
    sk_testkit::wait_until("the lost bytes are missed", || job.ask("pread(g, 9, 0)") == "EIO");
}

#[test]
fn a_file_that_takes_most_of_the_rack_can_be_overwritten_while_a_storage_node_fails() {
    const WRITER: &str = "import os, random
file, block = os.open('/rack/table', os.O_WRONLY | os.O_CREAT), os.urandom(128 << 10)
os.write(file, os.urandom(106 << 20)), os.fsync(file)
print('written', flush=True), input()
for count in range(600):
    os.pwrite(file, block, random.randrange(848) << 17)
    if count == 200: print('under way', flush=True)
os.fsync(file)";
    let rack = Rack::up("--compute 1 --memory 2 --node-disk 140M");
    let mut job = rack.spawn("", &["python3", "-c", WRITER]);
    assert_eq!(job.read_line(), "written");
    rack.wait_until_replicated();
    job.write_line("");
    assert_eq!(job.read_line(), "under way");
    rack.kill("storage-2");
    job.finish().succeeded();
}
