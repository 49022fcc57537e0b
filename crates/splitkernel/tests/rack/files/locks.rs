//! `flock` and `fcntl` locks between nodes.

use sk_testkit::{CuttableLink, Rack, wait_until};

use super::Puppet;

#[test]
fn a_close_frees_a_lock_whatever_its_thread_is_called() {
    let (_rack, mut holder, mut other) = Puppet::pair();
    holder.run("import ctypes, threading; f = open('file', O_CREAT | O_WRONLY); dup(f); lockf(f, LOCK_EX)");
    holder
        .run("thread = threading.Thread(None, lambda: (ctypes.CDLL(None).prctl(15, b'sk-agent'), close(f)))");
    holder.run("thread.start(); thread.join()");
    other.run("lockf(open('file', O_WRONLY), LOCK_EX | LOCK_NB)");
}

#[test]
fn a_lock_revalidates_and_an_unlock_publishes() {
    let (_rack, mut first, mut second) = Puppet::pair();
    for lock in ["flock", "lockf"] {
        // Each round reads what the other node left, and leaves a longer or shorter number.
        let step = format!(
            "{lock}(f, LOCK_EX), pwrite(f, text := b'%0*d' % (3 + i % 5, int(pread(f, fstat(f).st_size, 0)) + 1), 0), \
             i % 2 and fstat(f).st_size == len(text) or ftruncate(f, len(text)), {lock}(f, LOCK_UN)"
        );
        first.run("Path('counter').write_text('0')");
        for puppet in [&mut first, &mut second] {
            puppet.begin(&format!("f = open('counter', O_RDWR); [({step}) for i in range(40)]; None"));
        }
        assert_eq!([first.outcome(), second.outcome()], ["None", "None"]);
        assert_eq!(first.ask("int(Path('counter').read_text())"), "80", "{lock}");
    }

    first.run("Path('mapped').write_text('old')");
    for puppet in [&mut first, &mut second] {
        puppet.run("f = open('mapped', O_RDWR); m = mmap.mmap(f, 0); m[:]");
    }
    first.run("lockf(f, LOCK_EX); m[:] = b'new'; lockf(f, LOCK_UN)");
    assert_eq!(second.ask("lockf(f, LOCK_SH); m[:]"), "b'new'");
}

#[test]
fn locks_conflict_across_nodes_as_they_do_on_one() {
    let (_rack, mut first, mut second) = Puppet::pair();
    for puppet in [&mut first, &mut second] {
        puppet.run("f = open('locked', O_CREAT | O_RDWR); flock(f, LOCK_SH)");
    }
    first.run("lockf(f, LOCK_EX, 10, 0)");
    assert_eq!(second.ask("lockf(f, LOCK_SH | LOCK_NB, 1, 9)"), "EAGAIN");
    second.run("lockf(f, LOCK_EX | LOCK_NB, 1, 10)");
    let probe = "struct.unpack('hhqqi', fcntl(f, F_GETLK, struct.pack('hhqqi', F_RDLCK, 0, 5, 1, 0)))[2:4]";
    assert_eq!(second.ask(probe), "(0, 10)");
    assert_eq!(second.ask("flock(f, LOCK_EX | LOCK_NB)"), "EAGAIN");

    // Closing any descriptor frees a process's record locks, but only the last one frees a `flock`.
    first.run("close(dup(f))");
    second.run("lockf(f, LOCK_EX | LOCK_NB, 10, 0)");
    assert_eq!(second.ask("flock(f, LOCK_EX | LOCK_NB)"), "EAGAIN");
    first.run("close(f)");
    second.run("flock(f, LOCK_EX)");
}

#[test]
fn waiting_for_a_lock_ends_with_a_signal_a_kill_or_the_holders_node() {
    let (rack, mut holder, mut waiter) = Puppet::pair();
    holder.run("f = open('locked', O_CREAT | O_RDWR); flock(f, LOCK_EX); lockf(f, LOCK_EX)");
    waiter.run("f = open('locked', O_RDWR)");
    for lock in ["flock", "lockf"] {
        assert_eq!(waiter.ask(&format!("signal.setitimer(0, 0.2); {lock}(f, LOCK_EX)")), "EINTR");
    }
    assert_eq!(
        waiter.ask("subprocess.call('timeout --foreground -s KILL 0.2 flock locked true'.split())"),
        "137"
    );

    waiter.begin("flock(f, LOCK_EX); lockf(f, LOCK_EX)");
    rack.kill("compute-0");
    assert_eq!(waiter.outcome(), "None");
}

#[test]
fn the_locks_of_a_node_that_is_cut_from_storage_are_freed() {
    let (rack, mut holder, mut waiter) = Puppet::pair();
    let links = ["storage-0", "storage-1", "storage-2"].map(|node| {
        let link = CuttableLink::new(&rack, "compute-0", node);
        rack.wait_until_replicated();
        link
    });
    holder.run("f = open('locked', O_CREAT | O_RDWR); flock(f, LOCK_EX)");

    links.iter().for_each(CuttableLink::cut);
    waiter.run("f = open('locked', O_RDWR); flock(f, LOCK_EX)");
    assert!(holder.0.finish_without_closing_input().refusal().contains("compute-0"));
}

#[test]
fn a_lock_has_one_holder_and_is_free_once_its_file_is_closed() {
    Rack::up("").run("-c 2 -D /rack", &["python3", "-c", include_str!("reopened_lock.py")]).succeeded();
}

#[test]
fn a_lock_is_free_on_every_machine_once_its_file_is_closed() {
    let (rack, first, second) = Puppet::pair();
    let mut puppets = [first, second, Puppet::on_login_machine()];
    puppets[2].run(&format!("chdir({:?})", rack.files()));
    let description_lock = "fcntl(f, F_OFD_SETLK, struct.pack('hhqqi4x', F_WRLCK, 0, 0, 0, 0)) and None";
    for lock in ["flock(f, LOCK_EX | LOCK_NB)", description_lock] {
        for turn in 0..90 {
            let puppet = &mut puppets[turn % 3];
            // The store is saved before the lock is freed, which widens the gap.
            puppet.run(&format!(
                "import struct; f = open('locked', O_CREAT | O_RDWR); {lock}; ftruncate(f, 1 << 20)"
            ));
            puppet.run("m = mmap.mmap(f, 0); close(f); m[:] = urandom(1 << 20); m.close()");
        }
    }
}

#[test]
fn a_cycle_of_record_locks_fails_one_waiter_and_a_chain_fails_none() {
    let (_rack, mut first, mut second) = Puppet::pair();
    for (puppet, own) in [(&mut first, "a"), (&mut second, "b")] {
        puppet.run(&format!("a, b = (open(name, O_CREAT | O_RDWR) for name in 'ab'); lockf({own}, LOCK_EX)"));
    }
    for (puppet, own) in [(&mut first, "a"), (&mut second, "b")] {
        let other = if own == "a" { "b" } else { "a" };
        assert_eq!(puppet.ask(&format!("signal.setitimer(0, 2.5); lockf({other}, LOCK_EX)")), "EINTR");
    }
    // Whoever fails gives its own lock up.
    for (puppet, own, other) in [(&mut first, "a", "b"), (&mut second, "b", "a")] {
        puppet.begin(&format!("exec('try: lockf({other}, LOCK_EX)\\nfinally: close({own})')"));
    }
    let mut outcomes = [first.outcome(), second.outcome()];
    outcomes.sort();
    assert_eq!(outcomes, ["EDEADLOCK", "None"]);
}

#[test]
fn two_readers_that_both_ask_for_an_exclusive_flock_both_get_it() {
    let (_rack, mut first, mut second) = Puppet::pair();
    for puppet in [&mut first, &mut second] {
        puppet.run("f = open('locked', O_CREAT | O_RDWR); flock(f, LOCK_SH)");
    }
    for puppet in [&mut first, &mut second] {
        puppet.begin("flock(f, LOCK_EX); close(f)");
    }
    assert_eq!([first.outcome(), second.outcome()], ["None", "None"]);
}

#[test]
fn a_flock_of_a_folder_holds_among_jobs_on_all_nodes() {
    let (_rack, mut first, mut second) = Puppet::pair();
    first.run("mkdir('folder'); f = open('folder', O_RDONLY); flock(f, LOCK_EX); close(dup(f))");
    assert_eq!(first.ask("flock(open('folder', O_RDONLY), LOCK_SH | LOCK_NB)"), "EAGAIN");
    assert_eq!(second.ask("f = open('folder', O_RDONLY); flock(f, LOCK_EX | LOCK_NB)"), "EAGAIN");
    assert_eq!(second.ask("signal.setitimer(0, 0.2); flock(f, LOCK_EX)"), "EINTR");

    // A child's end, which is ignored, interrupts nothing. Python's own `flock` would hide it if it did.
    second.run("import ctypes; child = subprocess.Popen('sleep 0.2; touch ended', shell=True)");
    second.begin("ctypes.CDLL(None).flock(f, LOCK_EX)");
    wait_until("the child has ended", || first.ask("path.exists('ended')") == "True");
    first.run("close(f)");
    assert_eq!(second.outcome(), "0");
    second.run("close(f); f = open('folder', O_RDONLY); flock(f, LOCK_EX | LOCK_NB); flock(f, LOCK_UN)");
    first.run("flock(open('folder', O_RDONLY), LOCK_EX | LOCK_NB)");
}

#[test]
fn giving_up_a_lock_file_publishes_writes_to_other_files_that_stay_open() {
    let (rack, job, mut reader) = Puppet::pair();
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({:?})", rack.files()));
    for mut writer in [job, user] {
        writer.run("log = open('log', O_CREAT | O_TRUNC | O_WRONLY | O_APPEND)");
        let unlocks = ["flock(f, LOCK_UN)", "lockf(f, LOCK_UN)", "close(dup(f))"];
        for (count, unlock) in (1..).zip(unlocks.iter().cycle().take(9)) {
            let lock = if unlock.starts_with("flock") { "flock" } else { "lockf" };
            writer.run(&format!(
                "f = open('lock', O_CREAT | O_RDWR); {lock}(f, LOCK_EX); write(log, b'x'); {unlock}"
            ));
            assert_eq!(reader.ask("len(Path('log').read_bytes())"), count.to_string(), "{unlock}");
        }
    }
}
