//! Another node truncates a file while a `write` to it is under way.

use sk_testkit::Rack;
use sk_testkit::procfs::Signal;

use super::mappings::LIBC;
use super::{Puppet, SecondMount};

const THREADS: &str = "import threading; start = lambda wait, work: ((thread := threading.Thread(None, work)), thread.start(), thread.join(wait))[0]";

/// Gives the writer `source`: two pages of `n`. A `write` from the second stalls in a page fault until the mount goes on.
fn stop_source(rack: &Rack, writer: &mut Puppet) -> SecondMount {
    std::fs::write(rack.files().join("source"), [b'n'; 8192]).unwrap();
    let mount = SecondMount::of(rack);
    let path = mount.folder.join("source");
    // A job does not see that mount, so it is sent a descriptor.
    let socket = format!(
        "from socket import AF_UNIX, SOCK_DGRAM, recv_fds, send_fds, socket; s = socket(AF_UNIX, SOCK_DGRAM); name = '\\0' + {path:?}"
    );
    writer.run(&format!("{socket}; s.bind(name)"));
    Puppet::on_login_machine()
        .run(&format!("{socket}; s.connect(name); send_fds(s, [b'!'], [open({path:?}, O_RDONLY)])"));
    writer.run(&format!(
        "{LIBC}; g = recv_fds(s, 1, 1)[1][0]; m = libc.mmap(None, 8192, 1, 1, g, c.c_long(0))"
    ));
    writer.run("libc.madvise(c.c_void_p(m), 8192, mmap.MADV_RANDOM); c.string_at(m, 1); close(g)");
    writer.run("source = memoryview((c.c_char * 8192).from_address(m))");
    mount.signal(Signal::STOP);
    mount
}

/// The writer has `f`, with this many bytes of `o`. If it has made the file itself, it has a lease on it too.
fn prepare(
    rack: &Rack,
    writer: &mut Puppet,
    truncator: &mut Puppet,
    makes_it: bool,
    bytes: usize,
) -> SecondMount {
    [&mut *writer, truncator].into_iter().for_each(|puppet| puppet.run(THREADS));
    let source = stop_source(rack, writer);
    let maker = if makes_it { &mut *writer } else { truncator };
    maker.run(&format!("mkdir('own'); Path('own/file').write_bytes(b'o' * {bytes})"));
    writer.run("f = open('own/file', O_RDWR); posix_fadvise(f, 0, 0, POSIX_FADV_RANDOM); seen = []");
    source
}

/// The write stalls for longer than a truncation waits for other calls.
fn assert_no_write_is_unseen(rack: &Rack, mut writer: Puppet, makes_it: bool) {
    let mut truncator = Puppet::on(rack, "compute-1");
    let source = prepare(rack, &mut writer, &mut truncator, makes_it, 1 << 16);
    writer.run("look = lambda: seen.append(pread(f, 1, 0)); look()");
    writer.run("threads = [start(0.5, lambda: pwrite(f, source, 0))]; look()");
    truncator.run("thread = start(4, lambda: truncate('own/file', 10000))");
    writer.run("threads += [start(1, lambda: (stat('own/file'), pread(f, 1, 60000))), start(0.5, look)]");
    source.signal(Signal::CONT);
    writer.run("[thread.join() for thread in threads]; fsync(f); look()");
    assert_eq!(writer.ask("seen == sorted(seen, reverse=True), seen[-1]"), "(True, b'n')");
    truncator.run("thread.join()");
    assert_eq!(truncator.ask("Path('own/file').read_bytes() == b'n' * 8192 + b'o' * 1808"), "True");
}

#[test]
fn a_write_that_stalls_is_not_unseen_when_another_node_truncates_its_file() {
    let rack = Rack::up("--compute 2");
    assert_no_write_is_unseen(&rack, Puppet::on(&rack, "compute-0"), false);
}

#[test]
fn a_write_that_stalls_under_a_lease_is_not_unseen_when_another_node_truncates_its_file() {
    let rack = Rack::up("--compute 2");
    assert_no_write_is_unseen(&rack, Puppet::on(&rack, "compute-0"), true);
}

#[test]
fn a_write_that_stalls_on_a_login_machine_is_not_unseen_when_a_job_truncates_its_file() {
    let (rack, mut user) = (Rack::up("--compute 2"), Puppet::on_login_machine());
    user.run(&format!("chdir({:?})", rack.files()));
    assert_no_write_is_unseen(&rack, user, false);
}

/// The write then wants the page of a read that has found the file empty.
fn assert_a_read_succeeds_beside_an_extending_write(is_truncated_before: bool) {
    let (rack, mut writer, mut truncator) = Puppet::pair();
    let source = prepare(&rack, &mut writer, &mut truncator, false, 100);
    let mut truncate =
        |wait| truncator.run(&format!("thread = start({wait}, lambda: truncate('own/file', 0))"));
    if is_truncated_before {
        truncate("None");
    }
    writer.run("threads = [start(0.5, lambda: pwrite(f, source[-200:], 0))]");
    if !is_truncated_before {
        truncate("0.5");
    }
    writer.run("threads += [start(0.5, lambda: seen.append(pread(f, 1, 0)))]");
    // A read that waits for the kernel's size gives up after five seconds.
    writer.run("threads[1].join(11)");
    source.signal(Signal::CONT);
    assert_eq!(writer.ask(r"[thread.join() for thread in threads]; len(seen), b'\0' in seen"), "(1, False)");
    truncator.run("thread.join()");
}

#[test]
fn a_read_succeeds_although_another_node_empties_the_file_during_a_write_that_extends_it() {
    assert_a_read_succeeds_beside_an_extending_write(false);
}

#[test]
fn a_read_succeeds_although_another_node_has_emptied_the_file_before_a_write_that_extends_it() {
    assert_a_read_succeeds_beside_an_extending_write(true);
}

/// A truncation holds its node's write-backs up, so an `fsync` elsewhere waits for it. It must not wait for that in turn.
#[test]
fn a_truncation_and_another_nodes_fsync_of_a_mapped_file_never_wait_for_each_other() {
    let (rack, mut syncer, mut truncator) = Puppet::pair();
    std::fs::write(rack.files().join("file"), [b'o'; 4096]).unwrap();
    for puppet in [&mut syncer, &mut truncator] {
        puppet.run("f = open('file', O_RDWR); m = mmap.mmap(f, 4096); import time");
    }
    syncer.run("appender = open('file', O_WRONLY | O_APPEND)");
    super::coherence::keep_doing(&mut syncer, "pwrite(f, b'n', 5000); fsync(f)");
    truncator.run("cut = lambda n: (pwrite(f, b'n', 6000), m.__setitem__(0, n), time.monotonic(), ftruncate(f, 4096))[2]");
    // The wait used to end after three seconds. A busy host may cause one or two of its own.
    assert_eq!(truncator.ask("sum(cut(n) + 3 < time.monotonic() for n in range(12)) < 3"), "True");
}

#[test]
fn a_file_that_was_written_a_while_ago_is_truncated_without_asking_its_writer() {
    let (rack, mut job, mut writer) = Puppet::pair();
    std::fs::write(rack.files().join("file"), [b'o'; 1000]).unwrap();
    writer.run("f = open('file', O_RDWR); write(f, b'n'); fsync(f)");
    job.run(&format!("{THREADS}; sizes = iter(range(999, 0, -1))"));
    sk_testkit::wait_until("a truncation ends while the writer's node is stopped", || {
        std::thread::sleep(std::time::Duration::from_secs(1));
        rack.freeze("compute-1");
        let waits = job.ask("thread = start(1, lambda: truncate('file', next(sizes))); thread.is_alive()");
        rack.resume("compute-1");
        job.run("thread.join()");
        waits == "False"
    });
}

mod known_issues {
    use super::*;

    #[test]
    fn a_file_that_was_written_a_while_ago_is_truncated_without_asking_a_login_machine() {
        let (rack, mut user) = (Rack::up(""), Puppet::on_login_machine());
        let (mount, mut job) = (SecondMount::of(&rack), Puppet::on(&rack, "compute-0"));
        std::fs::write(rack.files().join("file"), [b'o'; 1000]).unwrap();
        user.run(&format!("f = open({:?}, O_RDWR); write(f, b'n'); fsync(f)", mount.folder.join("file")));
        job.run(&format!("{THREADS}; import time; time.sleep(3)"));
        mount.signal(Signal::STOP);
        let waits = job.ask("start(1, lambda: truncate('file', 999)).is_alive()");
        mount.signal(Signal::CONT);
        sk_testkit::must_fail_with("it waits", || assert_eq!(waits, "False", "it waits"));
    }
}
