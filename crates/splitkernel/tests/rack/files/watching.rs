//! A file that stays open shows other machines' writes, although its reader makes no call that reaches the file client.

use sk_testkit::Rack;

use super::{Puppet, names_requests};

/// `shows(look, value)` says whether `look()` gives `value` within a second, or within another limit.
const SHOWS: &str = "import time
def shows(look, value, time_limit=1):
    end = time.monotonic() + time_limit
    while (is_early := time.monotonic() < end) and look() != value:
        time.sleep(0.01)
    return is_early or look() == value";

/// A reader that has heard of a truncation, and not yet of the growth that followed, would get `SIGBUS`. The kernel's own copy
/// from the mapping only fails.
const PEEK: &str = "ends = pipe()
def peek(mapping):
    try: return read(ends[0], write(ends[1], memoryview(mapping)[:3]))
    except OSError as error: assert error.errno == errno.EFAULT";

fn reader(mut puppet: Puppet) -> Puppet {
    puppet.run(&format!("exec({SHOWS:?})"));
    puppet
}

fn on_login_machine(rack: &Rack) -> Puppet {
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({:?})", rack.files()));
    user
}

#[test]
fn every_open_descriptor_and_mapping_shows_another_machines_write_within_a_second() {
    let (rack, job, mut writer) = Puppet::pair();
    let mut readers = [reader(job), reader(on_login_machine(&rack))];
    readers.iter_mut().for_each(|reader| reader.run(&format!("exec({PEEK:?})")));
    let looks = [
        ("O_RDONLY", "m = None", "pread(f, 3, 0)"),
        ("O_RDWR", "m = None", "pread(f, 3, 0)"),
        ("O_RDONLY", "m = mmap.mmap(f, 0, mmap.MAP_SHARED, mmap.PROT_READ)", "peek(m)"),
        ("O_RDONLY", "m = mmap.mmap(f, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)", "peek(m)"),
    ];
    let writes = [
        ("write(w, b'one'); fsync(w)", "b'one'"),
        ("write(w, b'two'); close(w)", "b'two'"),
        ("c.CDLL(None).fallocate(w, 3, c.c_long(0), c.c_long(2))", r"b'\0\0o'"),
        ("ftruncate(w, 0); ftruncate(w, 20000)", "bytes(3)"),
    ];
    for (name, (access, mapping, look)) in looks.into_iter().enumerate() {
        writer.run(&format!("import ctypes as c; Path('{name}').write_bytes(b'old' + bytes(20000))"));
        for reader in &mut readers {
            assert_eq!(reader.ask(&format!("f = open('{name}', {access}); {mapping}; {look}")), "b'old'");
        }
        for (write, bytes) in writes {
            writer.run(&format!("w = open('{name}', O_WRONLY); {write}"));
            readers.iter_mut().for_each(|reader| reader.begin(&format!("shows(lambda: {look}, {bytes})")));
            assert_eq!(readers.each_mut().map(Puppet::outcome), ["True"; 2], "{access}, {mapping}: {write}");
        }
    }
}

#[test]
fn an_open_file_shows_a_write_that_was_closed_under_a_delegation() {
    let (_rack, job, mut writer) = Puppet::pair();
    let mut reader = reader(job);
    writer.run("mkdir('folder'); Path('folder/file').write_bytes(b'old' + bytes(20000))");
    reader.run("f = open('folder/file', O_RDONLY); pread(f, 3, 0)");
    // The recall that this `open` has caused keeps the file from being delegated for two seconds.
    writer.run("import time; time.sleep(3); [Path(f'folder/{n}').touch() for n in range(10)]");
    writer.run("w = open('folder/file', O_WRONLY); write(w, b'new'); close(w)");
    assert_eq!(reader.ask("shows(lambda: pread(f, 3, 0), b'new')"), "True");
}

/// There are more than one request can name.
const OPEN_MANY: &str = "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (6000, 6000)); \
    files = [open(str(n), O_RDONLY) for n in range(5000)]; [pread(f, 3, 0) for f in files[::50]]";
const MAKE_MANY: &str =
    "[(f := open(str(n), O_CREAT | O_WRONLY), ftruncate(f, 9999), close(f)) for n in range(5000)]";
const WRITE_SOME: &str =
    "[(f := open(str(n), O_WRONLY), write(f, b'new'), close(f)) for n in range(0, 5000, 50)]";
const LOOK_AT_SOME: &str = "lambda: {pread(f, 3, 0) for f in files[::50]}";

#[test]
fn thousands_of_open_files_cost_no_questions_until_they_are_written() {
    let (rack, job, mut writer) = Puppet::pair();
    let mut reader = reader(job);
    writer.run(MAKE_MANY);
    reader.run(OPEN_MANY);
    let before = names_requests(&rack);
    reader.run("time.sleep(2)");
    let requests = names_requests(&rack) - before;
    assert!(requests < 100, "{requests}");
    writer.run(WRITE_SOME);
    assert_eq!(reader.ask(&format!("shows({LOOK_AT_SOME}, {{b'new'}})")), "True");
}

/// Linux holds the file's lock while it opens the file again for these.
#[test]
fn setting_the_flags_of_a_file_that_another_machine_has_changed_is_refused_at_once() {
    let (rack, job, mut writer) = Puppet::pair();
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({:?})", rack.files()));
    for mut setter in [job, user] {
        setter.run(
            "f, folder = open('file', O_CREAT | O_RDWR), open('.', O_RDONLY); write(f, b'old'); fsync(f)",
        );
        setter.run("close(f); f = open('file', O_RDONLY)");
        // `FS_IOC_SETFLAGS` and `FS_IOC_FSSETXATTR`.
        for command in ["0x40086602", "0x401c5820"].repeat(3) {
            writer.run("Path('file').write_bytes(urandom(9000)); mkdir('new'); rmdir('new')");
            for target in ["f", "folder"] {
                assert_eq!(setter.ask(&format!("ioctl({target}, {command}, bytes(28))")), "ENOTTY");
            }
        }
    }
}

#[test]
fn open_files_show_the_writes_that_their_machine_missed_while_the_names_leader_changed() {
    let rack = Rack::up("");
    let (mut writer, mut reader) = (Puppet::on(&rack, "compute-0"), reader(on_login_machine(&rack)));
    writer.run(MAKE_MANY);
    reader.run(&format!("{OPEN_MANY}; time.sleep(1)"));
    rack.freeze("mount");
    writer.run(&format!("{WRITE_SOME}; sync()"));
    rack.kill(&crate::storage::names_leader(&rack));
    writer.run("sync()");
    rack.resume("mount");
    assert_eq!(reader.ask(&format!("shows({LOOK_AT_SOME}, {{b'new'}}, 10)")), "True");
}

#[test]
fn a_read_goes_as_far_as_the_size_that_its_node_has_heard_of() {
    let (_rack, mut job, mut writer) = Puppet::pair();
    job.run("import ctypes; libc = ctypes.CDLL(None); f = open('file', O_CREAT | O_RDONLY)");
    for size in (5000..100_000).step_by(5000) {
        writer.run(&format!("Path('file').write_bytes(b'x' * {size})"));
        // The kernel opens the file for this, and so its node asks for the size.
        job.run(&format!("libc.ioctl(f, {}, bytes(8))", libc::FS_IOC_GETFLAGS));
        assert_eq!(job.ask("pread(f, 1 << 20, 0).count(b'x')"), size.to_string());
    }
}

#[test]
fn an_old_descriptor_finds_no_file_empty_that_has_been_written_anew_and_closed() {
    let (_rack, job, mut writer) = Puppet::pair();
    let mut job = reader(job);
    job.run("Path('file').write_text('old'); f = open('file', O_RDONLY); look = lambda: pread(f, 9, 0)");
    for _ in 0..5 {
        writer.run("f = open('file', O_WRONLY | O_TRUNC)");
        assert_eq!(job.ask("shows(look, b'', 30)"), "True");
        writer.run("write(f, b'new'); close(f)");
        assert_eq!(job.ask("look()"), "b'new'");
    }
}

mod limits {
    use sk_testkit::must_fail_with;

    use super::*;

    const WATCH: &str = "import ctypes, select; libc = ctypes.CDLL(None); events = libc.inotify_init(); \
                     has_event = lambda seconds: select.select([events], [], [], seconds)[0] != []";

    #[test]
    fn inotify_reports_another_nodes_new_file() {
        let (_rack, mut watcher, mut other) = Puppet::pair();
        watcher
            .run(&format!("{WATCH}; assert libc.inotify_add_watch(events, b'.', {}) > 0", libc::IN_CREATE));
        other.run("Path('file').touch()");
        let has_event = watcher.ask("has_event(1.5)");
        must_fail_with(r#"left: "False""#, || assert_eq!(has_event, "True"));
    }

    #[test]
    fn inotify_reports_no_open_that_no_program_has_made() {
        let rack = Rack::up("");
        let mut job = Puppet::on(&rack, "compute-0");
        job.run("f = open('file', O_CREAT | O_RDWR); ftruncate(f, 1); m = mmap.mmap(f, 1); m[0] = 1");
        job.run(&format!("{WATCH}; assert libc.inotify_add_watch(events, b'file', {}) > 0", libc::IN_OPEN));
        let has_event = job.ask("stat('file'); has_event(0)");
        must_fail_with(r#"left: "True""#, || assert_eq!(has_event, "False"));
    }
}
