//! What work on small files costs in requests and log entries, and that the shortcuts hide and lose nothing.

use sk_testkit::{Rack, wait_for, wait_until};

use super::full_rack::fill;
use super::{Puppet, names_detail, names_requests};

/// How many requests the kernel has sent the monitor's file client. Each is one `read` of its threads.
fn fuse_requests(monitor: u32) -> u64 {
    let threads = std::fs::read_dir(format!("/proc/{monitor}/task")).unwrap().flatten();
    let reads = |thread: std::fs::DirEntry| {
        let file = |name| std::fs::read_to_string(thread.path().join(name)).ok();
        file("comm").filter(|name| name.starts_with("fuser"))?;
        file("io")?.lines().find_map(|line| line.strip_prefix("syscr: ")?.parse::<u64>().ok())
    };
    threads.filter_map(reads).sum()
}

fn requests_for(monitor: u32, puppet: &mut Puppet, line: &str) -> u64 {
    let before = fuse_requests(monitor);
    assert!(before > 0, "no thread serves FUSE");
    puppet.run(line);
    fuse_requests(monitor) - before
}

pub fn log_entries_for(rack: &Rack, puppet: &mut Puppet, line: &str) -> u64 {
    let count = || {
        names_requests(rack);
        names_detail(rack, "names_log_entries")
    };
    let before = count();
    puppet.run(line);
    count() - before
}

/// Returns once the kernel answers a `stat` of each path by itself.
pub fn lend(monitor: u32, puppet: &mut Puppet, paths: &str) {
    let stats = format!("[stat(p) for p in {paths} * 4]");
    wait_until("the paths are lent", || requests_for(monitor, puppet, &stats) == 0);
}

/// Enough changes for a new working folder to be delegated.
const ENTER_OWN_FOLDER: &str = "mkdir('own'); chdir('own'); [mkdir(f'warm-{n}') for n in range(4)]";

#[test]
fn paths_that_cost_no_request_show_every_change_at_once() {
    let (rack, mut reader, mut writer) = Puppet::pair();
    let monitor = rack.pid("compute-0");
    let cases = [
        ("unlink(f)", "not path.exists(f)"),
        ("rename(f, f + '2')", "not path.exists(f) and stat(f + '2').st_ctime_ns > old[f].st_ctime_ns"),
        ("Path(f + '2').touch(); rename(f + '2', f)", "stat(f).st_ino != old[f].st_ino"),
        ("rename(d, d + '.old')", "not path.exists(f)"),
        ("mkdir(d + '/new')", "stat(d).st_nlink == 3 and stat(d).st_mtime_ns > old[d].st_mtime_ns"),
        ("chmod(f, 0o600); chmod(d, 0o700)", "(stat(f).st_mode, stat(d).st_mode) == (0o100600, 0o40700)"),
        ("link(f, f + '2')", "stat(f).st_nlink == 2"),
        (
            "m = mmap.mmap(open(f, O_RDWR), 0); m[0] = 1; m.flush()",
            "stat(f).st_mtime_ns > old[f].st_mtime_ns",
        ),
    ];
    writer.run(&format!(
        "[(makedirs(f'top/{{n}}/d'), Path(f'top/{{n}}/d/f').write_text('abc')) for n in range({})]",
        2 * cases.len()
    ));
    for (number, (change, check)) in cases.iter().chain(&cases).enumerate() {
        let names = format!("d = 'top/{number}/d'; f = d + '/f'");
        reader.run(&format!("{names}; old = {{d: stat(d), f: stat(f)}}"));
        lend(monitor, &mut reader, "[d, f]");
        let changer = if number < cases.len() { &mut writer } else { &mut reader };
        changer.run(&format!("{names}; {change}"));
        assert_eq!(reader.ask(check), "True", "case {number}: {change}");
    }
}

/// A recall reaches only one of a file's names in the kernel.
#[test]
fn a_lent_name_goes_although_its_file_has_since_been_found_under_another() {
    let (rack, mut reader, mut writer) = Puppet::pair();
    std::fs::write(rack.files().join("first"), "").unwrap();
    std::fs::hard_link(rack.files().join("first"), rack.files().join("second")).unwrap();
    lend(rack.pid("compute-0"), &mut reader, "['first']");
    reader.run("stat('second')");
    writer.run("unlink('first')");
    assert_eq!(reader.ask("path.exists('first'), stat('second').st_nlink"), "(False, 1)");
}

#[test]
fn a_small_file_is_made_as_tar_does_in_a_dozen_requests_and_a_share_of_a_log_entry() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run(ENTER_OWN_FOLDER);
    job.run("make = lambda name: (f := open(name, O_CREAT | O_EXCL | O_WRONLY, 0o600), write(f, b'x' * 100), utime(f, (1, 1)), fchmod(f, 0o644), close(f))");
    // Whenever the job pauses, its node lends the new names to the kernel, for two requests each. The count waits for that.
    let (monitor, files) = (rack.pid("compute-0"), "[(make(f'a{n}'), stat(f'a{n}')) for n in range(500)]");
    let before = fuse_requests(monitor);
    requests_for(monitor, &mut job, files);
    wait_until("the names are lent", || {
        requests_for(monitor, &mut job, "__import__('time').sleep(0.2)") == 0
    });
    let requests = fuse_requests(monitor) - before;
    assert!(requests < 500 * 13, "{requests} requests for 500 files, and for lending their names");
    let entries = log_entries_for(&rack, &mut job, "[make(f'b{n}') for n in range(1000)]");
    assert!(entries < 300, "{entries} log entries for 1,000 files");
    let entries =
        log_entries_for(&rack, &mut job, "[(make('next'), rename('next', f'c{n}')) for n in range(1000)]");
    assert!(entries < 1300, "{entries} log entries for 1,000 files, and their renames, which are each saved");
}

#[test]
fn lines_that_are_appended_one_by_one_share_log_entries_and_are_all_read_here_and_elsewhere() {
    let (rack, mut writer, mut reader) = Puppet::pair();
    writer.run(ENTER_OWN_FOLDER);
    writer.run(r"echo = lambda n: (f := open('log', O_CREAT | O_APPEND | O_WRONLY), write(f, b'%d\n' % n), close(f))");
    let entries = log_entries_for(&rack, &mut writer, "[echo(n) for n in range(2000)]");
    assert!(entries < 300, "{entries} log entries for 2,000 appends");
    let has_lines =
        |count| format!("list(map(int, Path('/rack/own/log').read_text().split())) == list(range({count}))");
    for count in [2002, 2004] {
        assert_eq!(
            writer.ask(&format!("echo({count} - 2); echo({count} - 1); {}", has_lines(count))),
            "True"
        );
    }
    assert_eq!(reader.ask(&has_lines(2004)), "True");
}

#[test]
fn lines_that_are_appended_to_another_nodes_long_log_share_log_entries_too() {
    let (rack, mut writer, mut other) = Puppet::pair();
    // Holes keep the pieces from being joined.
    other.run("f = open('log', O_CREAT | O_WRONLY); [pwrite(f, b'x', n << 16) for n in range(200)]; fsync(f); close(f)");
    writer.run(r"echo = lambda n: (f := open('log', O_APPEND | O_WRONLY), write(f, b'%d\n' % n), close(f))");
    let entries = log_entries_for(&rack, &mut writer, "[echo(n) for n in range(6000)]");
    assert!(entries < 3000, "{entries} log entries for 6,000 appends");
    writer.run("echo(6000); f = open('log', O_WRONLY); write(f, b'y'); close(f); echo(6001)");
    let check = "text = Path('log').read_bytes(); text[:1], text.count(b'x'), list(map(int, text[(199 << 16) + 1:].split())) == list(range(6002))";
    assert_eq!([writer.ask(check), other.ask(check)], ["(b'y', 199, True)"; 2]);
}

#[test]
fn a_logger_that_stats_its_file_after_each_line_shares_log_entries() {
    let (rack, mut writer, mut other) = Puppet::pair();
    other.run("f = open('log', O_CREAT | O_WRONLY); fsync(f); close(f)");
    writer.run(r"f = open('log', O_APPEND | O_WRONLY); log = lambda n: (write(f, b'%d\n' % n), fstat(f).st_mtime_ns)[1]");
    let entries = log_entries_for(&rack, &mut writer, "[log(n) for n in range(2000)]");
    assert!(entries < 1000, "{entries} log entries for 2,000 appends");
    let shown = writer.ask("[log(n) for n in range(2000, 2100)][-1]");
    assert_eq!(other.ask("stat('log').st_mtime_ns"), shown);
    assert_eq!(other.ask("list(map(int, Path('log').read_text().split())) == list(range(2100))"), "True");
}

/// Without a delegation, each would also ask about leases, checkpoints and mappings.
#[test]
fn a_file_that_is_synced_again_and_again_costs_one_request_each_time() {
    let (rack, mut writer, mut other) = Puppet::pair();
    other.run("f = open('file', O_CREAT | O_WRONLY); [(write(f, bytes(4096)), fsync(f)) for _ in range(100)]; close(f)");
    writer.run("f = open('file', O_WRONLY); save = lambda n: (pwrite(f, bytes([n % 256]) * 4096, n * 7 % 150 * 4096 if n > 50 else (100 + n) * 4096), fsync(f))");
    other.run("import time; time.sleep(2)");
    let before = names_requests(&rack);
    writer.run("[save(n) for n in range(600)]");
    let requests = names_requests(&rack) - before;
    assert!(requests < 600 * 2, "{requests} requests for 600 syncs");
    let shown = writer.ask("save(600); fstat(f).st_size, fstat(f).st_blocks, fstat(f).st_mtime_ns");
    rack.kill("compute-0");
    assert_eq!(other.ask("found = stat('file'); found.st_size, found.st_blocks, found.st_mtime_ns"), shown);
    let is_right = "data = Path('file').read_bytes(); all(data[n * 7 % 150 * 4096:][:4096] == bytes([n % 256]) * 4096 for n in range(451, 601))";
    assert_eq!(other.ask(is_right), "True");
}

#[test]
fn a_loop_of_small_writes_and_stats_shares_log_entries() {
    let (rack, mut writer, mut other) = Puppet::pair();
    for access in ["O_WRONLY", "O_RDWR"] {
        other.run(&format!("close(open('{access}', O_CREAT | O_WRONLY)); sync()"));
        writer.run(&format!("f = open('{access}', {access})"));
        writer.run(r"log = lambda n: (write(f, b'%d\n' % n), fstat(f).st_mtime_ns)[1]");
        let entries = log_entries_for(&rack, &mut writer, "[log(n) for n in range(2000)]");
        assert!(entries < 1000, "{entries} log entries for 2,000 writes with {access}");
        let shown = writer.ask("[log(n) for n in range(2000, 2100)][-1]");
        assert_eq!(other.ask(&format!("stat('{access}').st_mtime_ns")), shown);
        let lines = format!("list(map(int, Path('{access}').read_text().split())) == list(range(2100))");
        assert_eq!([writer.ask(&lines), other.ask(&lines)], ["True"; 2]);
    }
}

/// Chunks that no file names yet fill the disks without the names group knowing, so it goes on granting credit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_that_were_closed_on_credit_are_saved_although_no_disk_has_room() {
    let rack = Rack::up("--node-disk 140M");
    let mut job = Puppet::on(&rack, "compute-0");
    let _ballast = fill(&rack).await;
    job.run(&format!("{ENTER_OWN_FOLDER}; [Path(str(n)).write_text(str(n) * 100000) for n in range(4)]"));
    job.run("fsync(open('.', O_RDONLY))");
    rack.kill("compute-0");
    for name in ["0", "1", "2", "3"] {
        assert!(
            std::fs::read_to_string(rack.files().join("own").join(name)).unwrap() == name.repeat(100_000)
        );
    }
}

#[test]
fn exclusive_locks_on_a_delegated_file_cost_no_log_entry_and_keep_everybody_else_out() {
    let (rack, mut holder, mut other) = Puppet::pair();
    let mut neighbour = Puppet::on(&rack, "compute-0");
    let cycles =
        "f = open('file', O_CREAT | O_RDWR); [(lockf(f, LOCK_EX), lockf(f, LOCK_UN)) for _ in range(300)]";
    let entries = log_entries_for(&rack, &mut holder, &format!("{ENTER_OWN_FOLDER}; {cycles}"));
    assert!(entries < 300, "{entries} log entries for 300 locks and unlocks");

    let tests = [
        ("lockf(f, LOCK_SH | LOCK_NB)", "EAGAIN"),
        ("lockf(f, LOCK_EX | LOCK_NB)", "EAGAIN"),
        ("fcntl(f, F_GETLK, struct.pack('hhqqi4x', F_RDLCK, 0, 0, 0, 0))[0] == F_WRLCK", "True"),
    ];
    for (number, (test, outcome)) in tests.iter().chain(&tests).enumerate() {
        let rival = if number < tests.len() { &mut other } else { &mut neighbour };
        let folder = rack.files().join(number.to_string());
        std::fs::create_dir(&folder).unwrap();
        std::fs::write(folder.join("file"), "").unwrap();
        // With the file open already, only the rival's lock can recall the delegation.
        rival.run(&format!("f = open('/rack/{number}/file', O_RDWR)"));
        holder.run(&format!("chdir('/rack/{number}'); [mkdir(str(n)) for n in range(8)]; f = open('file', O_RDWR); lockf(f, LOCK_EX); write(f, b'held')"));
        assert_eq!(rival.ask(test), *outcome, "case {number}: {test}");
        holder.run("lockf(f, LOCK_UN)");
        assert_eq!(rival.ask("lockf(f, LOCK_EX | LOCK_NB); read(f, 9)"), "b'held'");
    }
}

/// The maker's node gives the whole tree up once two folders are recalled within 0.1 s, and the removal must not race that.
/// A pause ends the remover's walk, so a run in which the host has caused one tells nothing. The file in `/tmp` marks the start.
#[test]
fn a_tree_is_removed_in_fewer_log_entries_than_it_has_folders() {
    const REMOVE: &str = "import time; mknod('/tmp/start'); \
        rm = subprocess.Popen('stdbuf -oL rm -rv /tmp/start top'.split(), stdout=subprocess.PIPE); \
        times = [time.monotonic() for _ in rm.stdout]; assert rm.wait() == 0";
    let entries = wait_for("a removal has had no pause", || {
        let (rack, mut maker, mut remover) = Puppet::pair();
        maker.run("[(makedirs(d := f'top/{n // 20}/{n}'), Path(d, 'file').touch()) for n in range(200)]");
        drop(maker.0.finish());
        // A job's node would take leases of its own, which the count includes.
        let mut user = Puppet::on_login_machine();
        user.run(&format!("chdir({:?})", rack.files()));
        // A folder that is recalled alone takes its 38 leases out of the tree, where no later series finds them.
        let mut entries = (0..3).find_map(|n| {
            let touch = format!("utime('top/{n}/{}'); utime('top/{n}')", 20 * n + 10);
            let timed =
                format!("import time; began = time.monotonic(); {touch}; took = time.monotonic() - began");
            let entries = log_entries_for(&rack, &mut user, &timed);
            let has_given_up = names_detail(&rack, "leased_inodes") < 100;
            assert!(has_given_up || user.ask("took < 0.1") == "False", "the maker's node keeps its leases");
            has_given_up.then_some(entries)
        })?;
        entries += log_entries_for(&rack, &mut remover, REMOVE);
        assert!(!rack.files().join("top").exists());
        (remover.ask("max(b - a for a, b in zip(times, times[2:])) < 0.1") == "True").then_some(entries)
    });
    assert!(entries < 150, "{entries} log entries for 211 folders");
}

#[test]
fn a_folder_that_is_too_large_for_a_grant_is_changed_in_few_log_entries() {
    let (rack, mut maker, mut changer) = Puppet::pair();
    maker.run("mkdir('large'); [mknod(f'large/{n:05}') for n in range(17000)]");
    drop(maker.0.finish());
    let work = "[mknod(f'large/new-{n}') for n in range(2000)]; [unlink(f'large/{n:05}') for n in range(9000, 15000)]";
    let entries = log_entries_for(&rack, &mut changer, work);
    assert!(entries < 2000, "{entries} log entries for 8,000 changes");
    assert_eq!(changer.ask("mknod('large/16999')"), "EEXIST");
    assert_eq!(std::fs::read_dir(rack.files().join("large")).unwrap().count(), 13_000);
}

#[test]
fn a_test_for_locks_finds_the_lock_on_a_file_that_has_just_been_made() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run(ENTER_OWN_FOLDER);
    job.run("is_free = lambda f: lockf(f, LOCK_EX) or fcntl(f, F_OFD_GETLK, struct.pack('hhqqq', F_WRLCK, 0, 0, 0, 0))[0] == F_UNLCK");
    assert_eq!(job.ask("sum(is_free(open(f'new-{n}', O_CREAT | O_RDWR)) for n in range(30))"), "0");
}
