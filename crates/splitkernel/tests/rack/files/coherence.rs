//! The kernel's copy of a file's size, mode and pages never hides or undoes what another node has done.

use sk_testkit::Rack;

use super::Puppet;

/// Leaves a child of the puppet that repeats `work` until the puppet ends.
pub fn keep_doing(puppet: &mut Puppet, work: &str) {
    puppet.run(&format!("puppet_pid = getpid(); exec('if fork() == 0:\\n while getppid() == puppet_pid: ' + {work:?} + '\\n _exit(0)')"));
}

#[test]
fn a_store_to_a_mapping_zeroes_nothing_that_another_node_has_appended() {
    let (rack, mut mapper, mut appender) = Puppet::pair();
    mapper.run("f = open('file', O_RDWR | O_CREAT); write(f, b'h' * 100); fsync(f); m = mmap.mmap(f, 100)");
    appender.run("f = open('file', O_WRONLY | O_APPEND); write(f, b'r' * 100); fsync(f)");
    mapper.run("m[0] = 1; m.flush(); m[0] = 2; fstat(f); m.flush()");
    assert_eq!(std::fs::read(rack.files().join("file")).unwrap()[100..], [b'r'; 100]);
}

#[test]
fn a_synced_write_is_not_undone_by_stores_to_other_bytes_of_its_page() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("f = open('file', O_RDWR | O_CREAT); ftruncate(f, 2101248); m = mmap.mmap(f, 0); w = open('file', O_WRONLY)");
    keep_doing(&mut job, "m[-1] ^= 1");
    job.run("written = lambda data: (pwrite(w, data, 0), fsync(w)) and Path('file').read_bytes().startswith(data)");
    assert_eq!(job.ask("all(written(bytes([n]) * 2100000) for n in range(1, 30))"), "True");
}

#[test]
fn a_lock_shows_the_present_size_to_calls_that_never_ask_for_it() {
    let (_rack, mut first, mut second) = Puppet::pair();
    first.run("import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p");
    let cases = [
        (
            "ctypes.memmove(m + 150, b'XXXX', 4); libc.msync(ctypes.c_void_p(m), 4096, 4)",
            "Path(name).read_bytes()[150:154] == b'XXXX'",
        ),
        ("write(f, b'a' * 4096)", "(lseek(f, 0, SEEK_CUR), pread(f, 4, 100)) == (14196, b'bbbb')"),
        ("n = sendfile(open('/tmp/copy', O_CREAT | O_WRONLY), f, 0, 1 << 20)", "n == 10100"),
        ("pass", "ctypes.string_at(m + 8000, 4) == b'bbbb'"),
    ];
    for (name, (work, check)) in cases.into_iter().enumerate() {
        first.run(&format!("name = '{name}'; f = open(name, O_CREAT | O_RDWR | O_APPEND)"));
        first.run("write(f, b'0' * 100); fsync(f); m = libc.mmap(None, 1 << 20, 3, 1, f, ctypes.c_long(0))");
        second.run(&format!("f = open('{name}', O_WRONLY); pwrite(f, b'b' * 10000, 100); close(f)"));
        assert_eq!(first.ask(&format!("flock(f, LOCK_EX); {work}; {check}")), "True", "{work}");
    }
}

#[test]
fn a_follower_of_another_nodes_log_reads_no_zeros_while_others_open_it() {
    let (_rack, mut writer, mut follower) = Puppet::pair();
    writer.run("f = open('log', O_CREAT | O_WRONLY | O_APPEND)");
    follower.run("f = open('log', O_RDONLY); data = b''");
    keep_doing(
        &mut follower,
        "g = open('log', O_RDONLY); pread(g, 99, max(0, fstat(g).st_size - 10)); close(g)",
    );
    follower.begin("while len(data) < 30000: data += read(f, 65536)");
    writer.run("[(write(f, b'x' * 100), fsync(f)) for _ in range(300)]");
    assert_eq!(follower.outcome(), "None");
    assert_eq!(follower.ask("data.count(0)"), "0");
}

#[test]
fn a_new_open_reads_all_that_was_synced_although_a_local_writer_is_busy() {
    let (_rack, mut appender, mut reader) = Puppet::pair();
    appender.run("f = open('log', O_CREAT | O_WRONLY | O_APPEND); write(f, b'h'); fsync(f)");
    reader.run("f = open('log', O_WRONLY)");
    keep_doing(&mut reader, "pwrite(f, b'h', 0)");
    for size in 2..150 {
        appender.run("write(f, b'a'); fsync(f)");
        let sizes =
            reader.ask("g = open('log', O_RDONLY); n = len(read(g, 999)); close(g); n, stat('log').st_size");
        assert_eq!(sizes, format!("({size}, {size})"));
    }
}

#[test]
fn a_new_mode_holds_at_once_although_a_local_writer_is_busy() {
    let (_rack, mut owner, mut other) = Puppet::pair();
    owner.run("mkdir('folder'); Path('folder/file').touch()");
    other.run("f = open('folder/file', O_WRONLY)");
    keep_doing(&mut other, "pwrite(f, b'x', 0)");
    keep_doing(&mut other, "stat('folder')");
    other.run("setgroups([]); setgid(1234); setuid(1234)");
    for path in ["folder/file", "folder"].repeat(20) {
        for (mode, outcome) in [("0o700", "EACCES"), ("0o755", "None")] {
            owner.run(&format!("chmod('{path}', {mode})"));
            assert_eq!(other.ask("close(open('folder/file', O_RDONLY))"), outcome, "{path}");
        }
    }
}

#[test]
fn a_folder_that_is_reached_with_no_lookup_shows_another_nodes_change_at_once() {
    let (_rack, mut reader, mut writer) = Puppet::pair();
    writer.run("mkdir('own')");
    reader.run("chdir('own')");
    for (path, folder) in [("/rack", "."), (".", "own"), ("..", ".")].repeat(5) {
        reader.run(&format!("before = stat('{path}')"));
        writer.run(&format!("mkdir('{folder}/' + urandom(8).hex())"));
        assert_eq!(reader.ask(&format!("stat('{path}').st_nlink - before.st_nlink")), "1", "{path}");
    }
}

#[test]
fn a_file_that_always_has_a_name_can_always_be_linked() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("import time");
    for folder in ["/rack", "/tmp"] {
        job.run(&format!("chdir('{folder}'); Path('source').touch(); f = open('source', O_RDONLY)"));
        keep_doing(&mut job, "stat('source'); read(f, 1)");
        keep_doing(&mut job, "link('source', 'theirs'); unlink('theirs')");
        job.run("end = time.monotonic() + 3");
        let links = "while time.monotonic() < end: link('source', 'ours'); unlink('ours'); assert stat('source').st_nlink";
        assert_eq!(job.ask(links), "None", "{folder}");
        assert_eq!(job.ask("waitpid(-1, WNOHANG)"), "(0, 0)", "{folder}");
    }
}

#[test]
fn a_folder_that_another_node_has_moved_can_be_moved_on() {
    let (_rack, mut first, mut second) = Puppet::pair();
    first.run("makedirs('todo/task'); mkdir('running'); mkdir('done'); Path('todo/task/file').touch()");
    second.run("rename('todo/task', 'running/task')");
    first.run("rename('running/task', 'done/task')");
}

#[test]
fn an_open_folder_that_another_node_has_moved_can_be_moved_on() {
    let (_rack, mut first, mut second) = Puppet::pair();
    for (case, goal) in ["done", "todo", "running"].into_iter().enumerate() {
        first.run(&format!(
            "chdir('/rack'); [makedirs('{case}/' + name) for name in ('todo/task', 'running', 'done')]"
        ));
        first.run(&format!("chdir('{case}/todo/task')"));
        second.run(&format!("rename('{case}/todo/task', '{case}/running/task')"));
        first.run(&format!("rename('/rack/{case}/running/task', '/rack/{case}/{goal}/moved')"));
        assert_eq!(first.ask("getcwd()"), format!("'/rack/{case}/{goal}/moved'"));
    }
}

#[test]
fn paths_on_a_login_machine_and_in_proc_soon_follow_folders_that_another_node_has_renamed() {
    let (rack, job, mut other) = Puppet::pair();
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({:?}); makedirs('a/b/c'); mkdir('open')", rack.files()));
    let mut workers = [user, job];
    workers.iter_mut().for_each(|worker| worker.run("f = open('open', O_RDONLY); chdir('a/b/c')"));
    // Reading such a link looks nothing up, and neither does `getcwd` on a login machine.
    let mut await_path = |link: &str, path: &str| {
        for worker in &mut workers {
            let has_followed =
                || worker.ask(&format!("readlink(f'/proc/self/{link}')")).ends_with(&format!("/{path}'"));
            sk_testkit::wait_until(&format!("{link} leads to {path}"), has_followed);
        }
    };
    for (change, link, path) in [
        ("rename('a/b/c', 'a/b/d')", "cwd", "a/b/d"),
        ("makedirs('x/y'); rename('a/b', 'x/y/z')", "cwd", "x/y/z/d"),
        ("rename('x', 'top')", "cwd", "top/y/z/d"),
        (
            "import ctypes; assert ctypes.CDLL(None).renameat2(-100, b'a', -100, b'top', 2) == 0",
            "cwd",
            "a/y/z/d",
        ),
        ("rename('open', 'moved')", "fd/{f}", "moved"),
    ] {
        other.run(change);
        await_path(link, path);
    }
    // The next leader has another list of renames.
    rack.kill(&crate::storage::names_leader(&rack));
    other.run("rename('a', 'last')");
    await_path("cwd", "last/y/z/d");
    assert!(workers[0].ask("getcwd()").ends_with("/last/y/z/d'"));
}

#[test]
fn getcwd_follows_a_folder_that_another_node_has_renamed() {
    let (_rack, mut worker, mut other) = Puppet::pair();
    worker.run("makedirs('a/b/old'); chdir('a/b/old')");
    for (change, path) in [
        ("rename('a/b/old', 'a/b/new')", "a/b/new"),
        ("rename('a', 'c')", "c/b/new"),
        ("rename('c/b', 'b'); symlink('../b', 'c/b')", "b/new"),
        ("rename('b', 'd'); makedirs('b/new')", "d/new"),
        ("rename('d/new', 'c/last')", "c/last"),
    ] {
        other.run(change);
        assert_eq!(worker.ask("getcwd()"), format!("'/rack/{path}'"));
    }
    other.run("rename('c', 'e')");
    assert_eq!(worker.ask("stat('/rack/c/last')"), "ENOENT");
    assert_eq!(worker.ask("getcwd()"), "'/rack/e/last'");
    other.run("rename('e', 'f'); rmdir('f/last')");
    assert_eq!(worker.ask("getcwd()"), "ENOENT");
}

#[test]
fn getcwd_never_fails_for_busy_workers_whose_folder_another_machine_renames() {
    let rack = Rack::up("");
    let folder = |number: u32| rack.files().join(number.to_string());
    std::fs::create_dir(folder(0)).unwrap();
    let mut job = Puppet(rack.spawn("-c 2 -D /rack/0", &super::PUPPET));
    job.run("import threading; errors, stop = [], threading.Event(); threading.excepthook = errors.append");
    job.run("work = lambda: any(getcwd() is None for _ in iter(stop.is_set, True))");
    job.run("workers = [threading.Thread(target=work) for _ in range(8)]; [it.start() for it in workers]");
    for number in 0..60 {
        std::fs::rename(folder(number), folder(number + 1)).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    assert_eq!(job.ask("stop.set(); [it.join() for it in workers]; errors, getcwd()"), "([], '/rack/60')");
}

/// Defines `exchange`, which gives 0 or the error's name.
const EXCHANGE: &str = "import ctypes as c; libc = c.CDLL(None, use_errno=True); \
    exchange = lambda *paths: libc.renameat2(-100, paths[0], -100, paths[1], 2) and errno.errorcode[c.get_errno()]";

#[test]
fn a_folder_that_another_node_has_moved_can_replace_another_such() {
    let (rack, job, mut mover) = Puppet::pair();
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({:?})", rack.files()));
    for mut puppet in [job, user] {
        puppet.run("[makedirs(name, exist_ok=True) for name in ('old/x', 'old/y', 'a', 'b')]");
        mover.run("rename('old/x', 'a/x'); rename('old/y', 'b/y')");
        puppet.run("rename('a/x', 'b/y/'); rmdir('b/y')");
    }
}

#[test]
fn a_folder_that_was_exchanged_here_and_back_elsewhere_has_its_old_parent() {
    let (_rack, mut first, mut second) = Puppet::pair();
    [&mut first, &mut second].into_iter().for_each(|puppet| puppet.run(EXCHANGE));
    first.run("makedirs('a/x'); makedirs('b/y'); mkdir('b/mark'); y = open('b/y', O_DIRECTORY)");
    assert_eq!([&mut first, &mut second].map(|puppet| puppet.ask("exchange(b'a/x', b'b/y')")), ["0"; 2]);
    assert_eq!(first.ask("access('../mark', F_OK, dir_fd=y)"), "True");
}

#[test]
fn the_parent_of_a_working_folder_that_another_node_has_moved_is_its_new_one() {
    let (rack, first, mut second) = Puppet::pair();
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({:?})", rack.files()));
    for (case, mut puppet) in [first, user].into_iter().enumerate() {
        second.run(&format!(
            "makedirs('/rack/{case}/old/work/inner'); chdir('/rack/{case}'); makedirs('new/deep')"
        ));
        second.run("[Path(name, 'who').write_text(name) for name in ('old', 'new/deep')]");
        puppet.run(&format!("chdir('{case}/old/work/inner')"));
        assert_eq!(puppet.ask("Path('../../who').read_text()"), "'old'");
        second.run("rename('old/work', 'new/deep/work')");
        assert_eq!(puppet.ask("Path('../../who').read_text()"), "'new/deep'");
        // What the kernel has as its parent becomes its child.
        second.run("rename('new/deep/work/inner', 'inner'); rename('new', 'inner/new'); Path('who').write_text('top')");
        assert_eq!(
            puppet.ask("Path('../who').read_text(), Path('new/deep/who').read_text()"),
            "('top', 'new/deep')"
        );
    }
}

#[test]
fn moved_folders_can_be_found_while_their_node_renames_other_things() {
    let (_rack, mut first, mut second) = Puppet::pair();
    first.run(
        "[makedirs(f'todo/{n}') for n in range(40)]; [mkdir(name) for name in ('done', 'a', 'a/x', 'b')]",
    );
    first.run("kept = [open(f'todo/{n}', O_DIRECTORY) for n in range(40)]");
    keep_doing(&mut first, "(rename('a/x', 'b/x'), rename('b/x', 'a/x'))");
    second.run("[rename(f'todo/{n}', f'done/{n}') for n in range(40)]");
    assert_eq!(first.ask("sum(len(listdir(f'done/{n}')) for n in range(40))"), "0");
}

/// The first puppet of a pair reads, and the one at `rewriter` keeps writing the file anew.
fn assert_rewrites_show_no_zeros(rewriter: usize) {
    let (_rack, reader, other) = Puppet::pair();
    let mut puppets = [reader, other];
    puppets[0].run("f = open('file', O_CREAT | O_RDONLY); import time");
    keep_doing(&mut puppets[0], "stat('file')");
    keep_doing(&mut puppets[rewriter], "Path('file').write_bytes(b'x' * (1 + urandom(1)[0] * 500))");
    let read = "end = time.monotonic() + 4; \
        sum((posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED), pread(f, 1 << 20, 0))[1].count(0) for _ in iter(lambda: time.monotonic() < end, False))";
    assert_eq!(puppets[0].ask(read), "0");
}

#[test]
fn a_reader_gets_no_zeros_from_a_file_that_is_cut_and_written_again() {
    assert_rewrites_show_no_zeros(0);
}

#[test]
fn a_reader_gets_no_zeros_from_a_file_that_another_node_cuts_and_writes_again() {
    assert_rewrites_show_no_zeros(1);
}

fn assert_emptying_shows_no_zeros(appender: &str) {
    let rack = Rack::up("--compute 2");
    std::fs::write(rack.files().join("log"), "").unwrap();
    let jobs = [("read", 0), ("read", 0), ("read", 0), (appender, 0), ("empty", 1)].map(|(role, node)| {
        let options = format!("-w compute-{node} --mem 80M -D /rack");
        rack.spawn(&options, &["python3", "-c", include_str!("truncated_log.py"), role])
    });
    jobs.into_iter().for_each(|job| drop(job.finish().succeeded()));
}

#[test]
fn a_reader_beside_an_appender_gets_no_zeros_when_another_node_empties_the_file() {
    assert_emptying_shows_no_zeros("append");
}

#[test]
fn a_reader_gets_no_zeros_beside_an_appender_that_could_read_too() {
    assert_emptying_shows_no_zeros("append through the cache");
}

/// Each takes the lock while a touch for the other's change may be under way on its node.
#[test]
fn a_read_after_a_lock_is_never_short_although_the_kernel_is_just_being_given_the_size() {
    let rack = Rack::up("");
    let mut puppets =
        [Puppet::on(&rack, "compute-0"), Puppet::on_login_machine(), Puppet::on_login_machine()];
    puppets[1..].iter_mut().for_each(|user| user.run(&format!("chdir({:?})", rack.files())));
    for puppet in &mut puppets {
        puppet.run("f = open('file', O_CREAT | O_RDWR); import time; end = time.monotonic() + 4");
        puppet.run("grow = lambda size: (ftruncate(f, (size + 3001) % 60000), lockf(f, LOCK_UN), size)[2]");
        puppet.run(
            "is_short = lambda: (lockf(f, LOCK_EX), len(pread(f, 1 << 18, 0)))[1] != grow(fstat(f).st_size)",
        );
        puppet.begin("sum(is_short() for _ in iter(lambda: time.monotonic() < end, False))");
    }
    assert_eq!(puppets.each_mut().map(Puppet::outcome), ["0"; 3]);
}

#[test]
fn writes_that_clear_set_id_bits_end_while_their_pages_are_dropped() {
    const WRITE: &str = "import fcntl, os, threading, time
os.chdir('/rack')
file, end = os.open('file', os.O_CREAT | os.O_RDWR), time.monotonic() + 4
os.ftruncate(file, 1 << 30)
def unlock():
    while time.monotonic() < end:
        fcntl.flock(file, fcntl.LOCK_EX), fcntl.flock(file, fcntl.LOCK_UN)
def drop():
    while time.monotonic() < end:
        os.sync()
[threading.Thread(target=work).start() for work in (unlock, drop)]
page = 0
while time.monotonic() < end:
    page += 1
    os.fchmod(file, 0o4755), os.pwrite(file, b'x', page * 4096 + 1)";
    let rack = sk_testkit::Rack::up("");
    let mut job = rack.account(crate::containment::MALLORY).command("run -c 2 -- python3 -c");
    sk_testkit::finish(job.arg(WRITE)).succeeded();
}

#[test]
fn a_mount_that_cannot_open_files_by_number_is_refused() {
    let rack = Rack::up("");
    let mut command = std::process::Command::new("setpriv");
    command.arg("--bounding-set=-dac_read_search").arg(sk_testkit::binary()).arg("--rack").arg(rack.dir());
    let mount = sk_testkit::finish(command.arg("mount").arg(rack.dir().join("other")));
    assert!(mount.stderr.contains("CAP_DAC_READ_SEARCH"), "{}", mount.stderr);
}

mod limits {
    use super::*;

    #[test]
    fn a_folder_that_another_node_keeps_moving_can_be_renamed() {
        let (_rack, mut first, mut second) = Puppet::pair();
        [&mut first, &mut second].into_iter().for_each(|puppet| puppet.run(EXCHANGE));
        first.run(
            "[makedirs(name) for name in ('a/x', 'b/x', 'c/x')]; kept = [open(name + '/x', O_PATH) for name in 'abc']; import time; end = time.monotonic() + 50",
        );
        keep_doing(&mut second, "exchange(b'a/x', b'b/x')");
        let outcomes = "(exchange(b'a/x', b'c/x') for _ in iter(lambda: time.monotonic() < end, False))";
        let failure = first.ask(&format!("next((it for it in {outcomes} if it != 0), None)"));
        sk_testkit::must_fail_with("left: \"'ESTALE'\"", || assert_eq!(failure, "None"));
    }
}
