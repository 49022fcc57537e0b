//! A folder's `flock` holds between jobs and login machines, whose kernels never pass it on.

use sk_testkit::procfs::Signal;
use sk_testkit::{Rack, must_fail_with};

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
