//! A folder's `flock` holds between jobs and login machines, whose kernels never pass it on.

use sk_testkit::procfs::Signal;
use sk_testkit::{Rack, must_fail_with, wait_until};

use super::coherence::keep_doing;
use super::{Puppet, SecondMount};

fn user_in(folder: &std::path::Path) -> Puppet {
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({folder:?})"));
    user
}

fn user_and_job(rack: &Rack) -> (Puppet, Puppet) {
    let (mut user, job) = (user_in(&rack.files()), Puppet::on(rack, "compute-0"));
    user.run("mkdir('folder')");
    (user, job)
}

#[test]
fn a_flock_of_a_folder_on_a_login_machine_keeps_jobs_out() {
    let rack = Rack::up("");
    let (mut user, mut job) = user_and_job(&rack);
    for folder in [".", "folder"] {
        user.run(&format!("f = open('{folder}', O_RDONLY); flock(f, LOCK_EX)"));
        assert_eq!(
            job.ask(&format!("f = open('{folder}', O_RDONLY); flock(f, LOCK_SH | LOCK_NB)")),
            "EAGAIN"
        );
        user.run("flock(f, LOCK_SH)");
        job.run("flock(f, LOCK_SH | LOCK_NB)");
        assert_eq!(job.ask("flock(f, LOCK_EX | LOCK_NB)"), "EAGAIN");
        assert_eq!(job.ask("signal.setitimer(0, 0.3); flock(f, LOCK_EX)"), "EINTR");
        // The refused job has left nothing behind.
        user.run("flock(f, LOCK_EX)");
        job.begin("flock(f, LOCK_EX); path.exists('done')");
        user.run("import time; time.sleep(0.3); Path('done').touch(); close(f)");
        assert_eq!(job.outcome(), "True");
        job.run("unlink('done'); close(f)");
    }
}

#[test]
fn a_jobs_flock_of_a_folder_keeps_login_machines_out_until_it_is_given_up() {
    let rack = Rack::up("");
    let (mut user, mut job) = user_and_job(&rack);
    user.run("f = open('folder', O_RDONLY)");
    job.run("f = open('folder', O_RDONLY); flock(f, LOCK_EX)");
    assert_eq!(user.ask("flock(f, LOCK_SH | LOCK_NB)"), "EAGAIN");
    assert_eq!(user.ask("close(f); f = open('folder', O_RDONLY); flock(f, LOCK_SH | LOCK_NB)"), "EAGAIN");
    let mount = SecondMount::of(&rack);
    assert_eq!(user_in(&mount.folder).ask("flock(open('folder', O_RDONLY), LOCK_SH | LOCK_NB)"), "EAGAIN");

    job.run("flock(f, LOCK_SH)");
    user.run("flock(f, LOCK_SH | LOCK_NB)");
    assert_eq!(user.ask("flock(f, LOCK_EX | LOCK_NB)"), "EAGAIN");
    job.run("flock(f, LOCK_UN)");
    user.run("flock(f, LOCK_EX); flock(f, LOCK_UN)");
    job.run("flock(f, LOCK_EX)");
    user.begin("flock(f, LOCK_EX)");
    rack.kill("compute-0");
    assert_eq!(user.outcome(), "None");
}

#[test]
fn a_silent_login_machine_keeps_its_lock_on_a_folder_under_a_new_leader() {
    let rack = Rack::up("");
    let (_, mut job) = user_and_job(&rack);
    let mount = SecondMount::of(&rack);
    let mut user = user_in(&mount.folder);
    user.run("flock(open('folder', O_RDONLY), LOCK_EX)");
    job.run("f = open('folder', O_RDONLY)");
    mount.signal(Signal::STOP);
    rack.kill(&crate::storage::names_leader(&rack));
    let outcome = job.ask("signal.setitimer(0, 5); flock(f, LOCK_EX)");
    mount.signal(Signal::CONT);
    assert_eq!(outcome, "EINTR");
    drop(user);
    job.run("flock(f, LOCK_EX)");
}

#[test]
fn jobs_and_a_login_machine_that_contend_for_a_folder_never_hold_it_together() {
    const TAKE_TURNS: &str = "subprocess.run('for i in $(seq 25); do flock folder sh -c \"mkdir inside && rmdir inside\" || exit; done', shell=True).returncode";
    let rack = Rack::up("--compute 2");
    let (user, job) = user_and_job(&rack);
    let mut all = [user, job, Puppet::on(&rack, "compute-1")];
    all.iter_mut().for_each(|puppet| puppet.begin(TAKE_TURNS));
    assert_eq!(all.each_mut().map(Puppet::outcome), ["0"; 3]);
}

#[test]
fn a_silent_login_machine_holds_up_only_the_folders_that_it_has_open() {
    let rack = Rack::up("");
    let (_, mut job) = user_and_job(&rack);
    let mount = SecondMount::of(&rack);
    let mut user = user_in(&mount.folder);
    user.run("mkdir('free'); f = open('folder', O_RDONLY)");
    job.run("free, f = open('free', O_RDONLY), open('folder', O_RDONLY)");
    let mut while_silent = |call: &str| {
        mount.signal(Signal::STOP);
        let outcome = job.ask(call);
        mount.signal(Signal::CONT);
        outcome
    };
    wait_until("the mount has listed its folders", || {
        // It needs time for its heartbeats between the tries.
        std::thread::sleep(std::time::Duration::from_secs(1));
        while_silent("flock(free, LOCK_EX | LOCK_NB)") == "None"
    });
    assert_eq!(while_silent("flock(f, LOCK_EX | LOCK_NB)"), "EAGAIN");
    // Its mount has never been asked about this lock.
    assert_eq!(user.ask("flock(open('free', O_RDONLY), LOCK_SH | LOCK_NB)"), "EAGAIN");
    user.run("flock(f, LOCK_EX)");
}

/// The lock is never free, since each unlock hands it to a waiter.
#[test]
fn a_job_gets_its_turn_at_a_folder_that_login_programs_queue_for() {
    let rack = Rack::up("");
    let (mut user, mut job) = user_and_job(&rack);
    user.run("import time");
    let turn = "f = open('folder', O_RDONLY); flock(f, LOCK_EX); time.sleep(0.1); close(f); time.sleep(0.01)";
    (0..4).for_each(|_| keep_doing(&mut user, turn));
    job.run("f = open('folder', O_RDONLY)");
    wait_until("they have begun", || job.ask("flock(f, LOCK_EX | LOCK_NB); flock(f, LOCK_UN)") == "EAGAIN");
    for _ in 0..5 {
        job.run("flock(f, LOCK_EX)");
        assert_eq!(user.ask("flock(open('folder', O_RDONLY), LOCK_SH | LOCK_NB)"), "EAGAIN");
        job.run("flock(f, LOCK_UN)");
    }
}

/// The mount is stopped meanwhile, so it serves the calls before it notices.
#[test]
fn a_mount_that_was_detached_grants_no_lock_that_a_job_has() {
    let rack = Rack::up("");
    let (_, mut job) = user_and_job(&rack);
    let mount = SecondMount::of(&rack);
    let mut user = user_in(&mount.folder.join("folder"));
    job.run("flock(open('folder', O_RDONLY), LOCK_EX)");
    user.run("import ctypes; libc = ctypes.CDLL(None)");
    mount.signal(Signal::STOP);
    let detach = format!("libc.umount2({:?}.encode(), 2)", mount.folder);
    assert_eq!(user.ask(&detach), "0");
    user.begin("flock(open('.', O_RDONLY), LOCK_EX | LOCK_NB)");
    mount.signal(Signal::CONT);
    assert_ne!(user.outcome(), "None");
}

mod known_issues {
    use super::*;

    #[test]
    fn a_flock_of_a_folder_on_a_login_machine_keeps_another_login_machine_out() {
        let rack = Rack::up("");
        let (mut user, _) = user_and_job(&rack);
        let mount = SecondMount::of(&rack);
        user.run("flock(open('folder', O_RDONLY), LOCK_EX)");
        let outcome = user_in(&mount.folder).ask("flock(open('folder', O_RDONLY), LOCK_EX | LOCK_NB)");
        must_fail_with("left: \"None\"", || assert_eq!(outcome, "EAGAIN"));
    }
}
