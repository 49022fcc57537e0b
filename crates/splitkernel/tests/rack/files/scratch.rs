//! A job's `/tmp`, whose names stay on its compute node for as long as they are few.

use sk_testkit::{Rack, wait_until};

use super::small_files::log_entries_for;
use super::{Puppet, names_requests};
use crate::storage::{HOME_INODES, SCRATCH_ENTRIES, stored_inodes};

#[test]
fn names_in_tmp_do_not_wait_for_storage_nodes() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    // Every open does wait for them, since it must fail on a node that has been fenced.
    job.run("chdir('/tmp'); f = open('file', O_CREAT | O_RDWR); folder = open('.', O_RDONLY)");
    let storage = ["storage-0", "storage-1", "storage-2"];
    storage.iter().for_each(|node| rack.freeze(node));
    job.run("mkdir('a'); mknod('a/file'); rename('file', 'a/file'); write(f, b'kept'); symlink('a', 'link')");
    job.run("link('a/file', 'twin'); rename('a', 'b'); unlink('twin'); chmod('b/file', 0o604)");
    assert_eq!(job.ask("sorted(listdir(folder)), readlink('link')"), "(['b', 'link'], 'a')");
    storage.iter().for_each(|node| rack.resume(node));

    job.run("fsync(f); unlink('b/file'); pwrite(f, b' open', 4); fsync(f); posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED)");
    assert_eq!(
        job.ask("pread(f, 99, 0), oct(fstat(f).st_mode), listdir('b')"),
        "(b'kept open', '0o100604', [])"
    );
}

#[test]
fn a_large_tmp_moves_to_storage_nodes_unnoticed_and_is_reclaimed() {
    let rack = Rack::up("");
    wait_until("the inodes are counted", || stored_inodes(&rack) > 0);
    let before = stored_inodes(&rack) + HOME_INODES;
    let mut job = rack.spawn("-c 2", &["python3", "-u", "-c", include_str!("scratch.py")]);
    let made: u64 = job.read_line().parse().unwrap();
    wait_until("the storage nodes have every name", || {
        stored_inodes(&rack) == before + made + SCRATCH_ENTRIES
    });
    job.write_line("go on");
    job.finish().succeeded();
    wait_until("they are reclaimed", || stored_inodes(&rack) == before);
}

#[test]
fn of_two_changes_in_a_row_the_second_never_has_the_older_time() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run(
        "from itertools import permutations; new = lambda make: (make(name := urandom(8).hex()), name)[1]",
    );
    job.run("changes = [lambda: new(mkdir), lambda: new(mknod), lambda: utime('a') or 'a', lambda: Path('b').write_text('x') and 'b']");
    job.run("goes_back = lambda first, second: stat(second).st_mtime_ns < stat(first).st_mtime_ns");
    for folder in ["/tmp", "/dev/shm"] {
        job.run(&format!("chdir('{folder}'); mknod('a')"));
        assert_eq!(
            job.ask("sum(goes_back(a(), b()) for a, b in list(permutations(changes, 2)) * 10)"),
            "0",
            "{folder}"
        );
    }
}

#[test]
fn var_tmp_is_private_and_apart_from_tmp_and_moves_with_its_job() {
    let rack = Rack::empty_in("/var/tmp");
    rack.cli("up --compute 2").succeeded();
    let script = "cd /var/tmp; echo var > same; echo tmp > /tmp/same; exec 3>open 4>gone 5<gone; rm gone; touch /rack/ready
        until [ -e /rack/moved ]; do sleep 0.05; done
        echo open >&3; echo gone >&4; pwd -P; cat same /tmp/same /var/tmp/open - <&5; ls -A /tmp; stat -c %a . /tmp";
    let id =
        sk_testkit::finish(rack.command("submit --parsable -w compute-0 --wrap").arg(script)).succeeded();
    sk_testkit::wait_until("it has its files", || rack.files().join("ready").exists());
    assert_eq!(rack.shell("-w compute-0", "ls -A /var/tmp"), "");
    rack.cli(&format!("move {} --to compute-1", id.trim())).succeeded();
    std::fs::write(rack.files().join("moved"), "").unwrap();
    rack.cli(&format!("wait {}", id.trim())).succeeded();
    let log = rack.cli(&format!("logs {}", id.trim())).succeeded();
    assert_eq!(log, "/var/tmp\nvar\ntmp\nopen\ngone\nsame\n1777\n1777\n");
}

#[test]
fn thousands_of_small_files_in_tmp_that_are_soon_removed_are_never_sent() {
    let entries = log_entries_for_brief_files(&Rack::up(""), 3000);
    assert!(entries < 300, "{entries} log entries for up to 3,000 files");
}

#[test]
fn many_small_files_in_tmp_that_are_soon_removed_are_never_sent() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = sk_protocol::size::ByteSize(48 << 20));
    let entries = log_entries_for_brief_files(&rack, 600);
    assert!(entries < 40, "{entries} log entries for up to 600 files");
}

fn log_entries_for_brief_files(rack: &Rack, count: usize) -> u64 {
    let mut job = Puppet::on(rack, "compute-0");
    job.run(&format!("count = {count}"));
    let work = "chdir('/tmp'); [Path(str(n)).write_text('x' * 2000) for n in range(count)]; [unlink(name) for name in listdir()]";
    log_entries_for(rack, &mut job, work)
}

/// Long enough for writes to leave the write buffers.
const AGE: &str = "import time; time.sleep(6)";
const READ_ALL: &str = "all(Path(str(n)).read_text() == f'{n:4}' * 500 for n in range(count))";

fn make_files(rack: &Rack, count: usize) -> Puppet {
    let mut job = Puppet::on(rack, "compute-0");
    job.run(&format!(
        "chdir('/tmp'); count = {count}; [Path(str(n)).write_text(f'{{n:4}}' * 500) for n in range(count)]"
    ));
    job
}

fn drop_pages(job: &mut Puppet) {
    job.run("[(posix_fadvise(f := open(name, O_RDONLY), 0, 0, POSIX_FADV_DONTNEED), close(f)) for name in listdir()]");
}

#[test]
fn files_in_tmp_that_have_been_sent_are_opened_without_the_storage_nodes() {
    let rack = Rack::up("");
    let mut job = make_files(&rack, 20);
    job.run("[(fsync(f := open(name, O_RDONLY)), close(f)) for name in listdir()]");
    let before = names_requests(&rack);
    assert_eq!(job.ask(&format!("all({READ_ALL} for _ in range(50))")), "True");
    let requests = names_requests(&rack) - before;
    assert!(requests < 250, "{requests} requests for 1,000 opens");
}

#[test]
fn small_files_in_tmp_share_log_entries() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = sk_protocol::size::ByteSize(48 << 20));
    let mut job = make_files(&rack, 0);
    let work =
        format!("count = 3000; [Path(str(n)).write_text(f'{{n:4}}' * 500) for n in range(count)]; {AGE}");
    let entries = log_entries_for(&rack, &mut job, &work);
    assert!(entries < 300, "{entries} log entries for 3,000 files");
    let stored = || rack.json("quota")[0]["bytes"].as_u64().unwrap();
    wait_until("most are sent", || stored() > 2000 * 2000);
    drop_pages(&mut job);
    assert_eq!(job.ask(READ_ALL), "True");
}

#[test]
fn an_old_file_in_tmp_outlives_changes_after_its_user_has_reached_a_quota() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("chdir('/tmp'); data = urandom(100 << 10)");
    job.run("[(f := open(name, O_CREAT | O_WRONLY), fchown(f, 1001, 0), write(f, data), close(f)) for name in 'ab']");
    let counted =
        || rack.json("quota").as_array().unwrap().iter().filter_map(|it| it["bytes"].as_u64()).max();
    wait_until("they count", || counted() >= Some(200 << 10));
    rack.cli("quota set --user 1001 --bytes 200K").succeeded();
    job.run("a, b = (open(name, O_RDWR) for name in 'ab'); pwrite(a, b'new', 0); fsync(a)");
    assert_eq!(job.ask("posix_fallocate(b, 0, 1 << 30)"), "EDQUOT");
    drop_pages(&mut job);
    assert_eq!(job.ask("[Path(name).read_bytes() for name in 'ab'] == [b'new' + data[3:], data]"), "True");
    job.0.finish().succeeded();
}

#[test]
fn an_unnamed_file_in_tmp_lasts_once_it_is_linked() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("import time; f = open('/tmp', O_TMPFILE | O_RDWR); write(f, b'kept'); fsync(f); posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED)");
    job.run("link(f'/proc/self/fd/{f}', '/tmp/saved', src_dir_fd=f); close(f); time.sleep(4)");
    assert_eq!(job.ask("Path('/tmp/saved').read_text()"), "'kept'");
}

#[test]
fn a_file_in_tmp_loses_the_link_that_a_rename_takes() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("chdir('/tmp'); mknod('a'); link('a', 'b'); mknod('new'); rename('new', 'a'); utime('b')");
    assert_eq!(job.ask("stat('b').st_nlink"), "1");
}

#[test]
fn old_files_in_tmp_can_be_searched_shortened_and_punched_after_the_room_has_gone() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("chdir('/tmp'); import ctypes as c; data = urandom(300 << 10); hole = bytes(64 << 10)");
    job.run("[(f := open(name, O_CREAT | O_WRONLY), fchown(f, 1001, 0), pwrite(f, data, len(hole)), ftruncate(f, 1 << 20), close(f)) for name in 'abcd']");
    job.run(&format!("Path('e').write_bytes(data * 8); chown('e', 1001, 0); {AGE}"));
    let counted =
        || rack.json("quota").as_array().unwrap().iter().filter_map(|it| it["bytes"].as_u64()).max();
    wait_until("they count", || counted() >= Some((12 * 300) << 10));
    rack.cli("quota set --user 1001 --bytes 1K").succeeded();
    job.run("a, b, c_, d, e = (open(name, O_RDWR) for name in 'abcde'); fsync(a)");
    assert_eq!(job.ask("lseek(b, 0, SEEK_DATA) >> 10, lseek(b, 64 << 10, SEEK_HOLE) >> 10"), "(64, 364)");
    job.run("ftruncate(c_, len(hole) + 1000); ftruncate(e, len(data))");
    job.run("assert c.CDLL(None).fallocate(d, 3, c.c_long(len(hole) + 1000), c.c_long(1 << 20)) == 0");
    drop_pages(&mut job);
    let expected = "[(hole + data).ljust(1 << 20, b'\\0')] * 2 + [short := hole + data[:1000], short.ljust(1 << 20, b'\\0'), data]";
    assert_eq!(job.ask(&format!("[Path(name).read_bytes() for name in 'abcde'] == {expected}")), "True");
    job.0.finish().succeeded();
}
