//! Ways in which `/rack` still differs from one machine's disk. docs/known-issues.md lists them.

use std::time::{Duration, Instant};

use sk_testkit::procfs::Signal;
use sk_testkit::{Rack, must_fail_with, start};

use super::{Puppet, SecondMount};

#[test]
fn the_offset_after_an_append_is_the_end_of_its_bytes() {
    let (_rack, mut first, mut second) = Puppet::pair();
    first.run("f = open('log', O_CREAT | O_WRONLY | O_APPEND)");
    second.run("f = open('log', O_WRONLY | O_APPEND); write(f, b'12345'); close(f)");
    let offset = first.ask("write(f, b'6'); lseek(f, 0, SEEK_CUR)");
    must_fail_with(r#"left: "1""#, || assert_eq!(offset, "6"));
}

#[test]
fn a_program_that_runs_on_another_node_cannot_be_opened_for_writing() {
    let (_rack, mut runner, mut writer) = Puppet::pair();
    runner.run("import shutil; shutil.copy('/bin/sleep', '.'); child = subprocess.Popen(['./sleep', '99'])");
    let outcome = writer.ask("close(open('sleep', O_WRONLY))");
    must_fail_with(r#"left: "None""#, || assert_eq!(outcome, "ETXTBSY"));
}

#[test]
fn a_stopped_mount_serves_no_cached_bytes_once_its_lock_is_gone() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.grace_seconds = 5);
    let (mount, mut login) = (SecondMount::of(&rack), Puppet::on_login_machine());
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("Path('file').write_text('old')");
    login.run(&format!("f = open({:?}, O_RDONLY); flock(f, LOCK_EX)", mount.folder.join("file")));
    login.run("m = mmap.mmap(f, 3, prot=mmap.PROT_READ); m[:]");
    mount.signal(Signal::STOP);
    job.run("f = open('file', O_WRONLY); flock(f, LOCK_EX); write(f, b'new'); close(f)");
    let bytes = login.ask("m[:]");
    mount.signal(Signal::CONT);
    sk_testkit::wait_until("it is back", || std::fs::read(mount.folder.join("file")).is_ok());
    must_fail_with("old", || assert_ne!(bytes, "b'old'"));
}

#[test]
fn a_mapping_leaves_a_login_mount_within_its_cache() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.file_cache = sk_protocol::size::ByteSize(48 << 20));
    let (mount, mut login) = (SecondMount::of(&rack), Puppet::on_login_machine());
    rack.shell("", "head -c 128M /dev/urandom > /rack/file");
    login.run(&format!("f = open({:?}, O_RDWR); m = mmap.mmap(f, 0)", mount.folder.join("file")));
    let size = format!("int(Path('/proc/{}/statm').read_text().split()[1]) * 4096", mount.process.pid());
    let is_within = login.ask(&format!("before = {size}; m[::4096]; {size} - before < 96 << 20"));
    login.run("m.close(); close(f)");
    must_fail_with(r#"left: "False""#, || assert_eq!(is_within, "True"));
}

#[test]
fn a_refusal_by_a_quota_delays_no_other_user_in_that_folder() {
    let rack = Rack::up("");
    let (user, mut other) = (rack.account(1001), Puppet::on(&rack, "compute-0"));
    other.run("mkdir('all'); chmod('all', 0o777)");
    rack.cli("quota set --user 1001 --files 10").succeeded();
    let mut job = start(user.command("run -D /rack/all -- sh -c").arg("while mktemp -p .; do :; done"));
    let mut longest = Duration::ZERO;
    while job.is_running() {
        let began = Instant::now();
        other.run("mkdir('all/other'); rmdir('all/other')");
        longest = longest.max(began.elapsed());
    }
    must_fail_with("it waited", || assert!(longest < Duration::from_secs(1), "it waited {longest:?}"));
}

#[test]
fn getcwd_needs_no_storage_node_after_another_node_has_changed_a_folder_above() {
    let (rack, mut worker, mut other) = Puppet::pair();
    worker.run("import threading; makedirs('project/a'); chdir('project/a')");
    let storage = ["storage-0", "storage-1", "storage-2"];
    must_fail_with("it waits", || {
        // A lease that the worker has asked for may be granted only after a change.
        for number in 0..10 {
            other.run(&format!("mkdir('project/{number}'); sync()"));
            storage.iter().for_each(|node| rack.freeze(node));
            let is_waiting = worker.ask(
                "asker = threading.Thread(target=getcwd); asker.start(); asker.join(1); asker.is_alive()",
            );
            storage.iter().for_each(|node| rack.resume(node));
            assert_eq!(is_waiting, "False", "it waits");
        }
    });
}

#[test]
fn getcwd_on_a_login_machine_follows_a_jobs_rename_at_once() {
    let rack = Rack::up("");
    let (mut worker, mut other) = (Puppet::on_login_machine(), Puppet::on(&rack, "compute-0"));
    worker.run(&format!("chdir({:?}); mkdir('old'); chdir('old')", rack.files()));
    // The mount's poll may fall between a rename and the call, but not every time.
    must_fail_with("it gave", || {
        for (from, to) in [("old", "new"), ("new", "old")].repeat(50) {
            other.run(&format!("rename('{from}', '{to}')"));
            let path = worker.ask("getcwd()");
            assert!(path.ends_with(&format!("/{to}'")), "it gave {path}");
        }
    });
}

#[test]
fn a_small_job_with_hundreds_of_large_writes_under_way_outlives_a_pause_of_the_storage_nodes() {
    let rack = Rack::up("");
    let mut job = Puppet(rack.spawn("--mem 100M -D /rack", &super::PUPPET));
    job.run("import threading; data = urandom(1 << 20); files = [open(str(n), O_CREAT | O_WRONLY) for n in range(400)]; sync()");
    let storage = ["storage-0", "storage-1", "storage-2"];
    storage.iter().for_each(|node| rack.freeze(node));
    job.begin("[threading.Thread(target=write, args=[f, data]).start() for f in files]; sys.exit()");
    let began = Instant::now();
    while !rack.log("compute-0").contains("exceeded its quota") && began.elapsed().as_secs() < 30 {
        std::thread::sleep(Duration::from_millis(100));
    }
    storage.iter().for_each(|node| rack.resume(node));
    let ended = job.0.finish();
    must_fail_with("memory", || {
        assert!(ended.status.success() && ended.stderr.is_empty(), "{}", ended.stderr)
    });
}
