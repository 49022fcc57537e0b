//! A login machine takes leases while it goes through many names.

use sk_testkit::procfs::Signal;
use sk_testkit::{Rack, wait_until};

use super::{Puppet, SecondMount, names_requests};

/// Makes a folder, and enough files there for leases to be taken.
const BEGIN_COPY: &str = "mkdir('copy'); [Path(f'copy/{n}').write_text(str(n)) for n in range(200)]";

fn login_in(folder: &std::path::Path) -> Puppet {
    let mut login = Puppet::on_login_machine();
    login.run(&format!("chdir({folder:?})"));
    login
}

fn second_login(rack: &Rack) -> (SecondMount, Puppet) {
    let mount = SecondMount::of(rack);
    let login = login_in(&mount.folder);
    (mount, login)
}

#[test]
fn a_login_machine_copies_a_tree_out_in_fewer_requests_than_it_has_files() {
    let rack = Rack::up("");
    let mut login = login_in(rack.dir());
    login.run("sh = lambda command: subprocess.run(command, shell=True, check=True)");
    let make_tree = "[(makedirs(f'tree/{n // 50}', exist_ok=True), Path(f'tree/{n // 50}/{n}').write_text(str(n) * n)) for n in range(1500)]";
    login.run(make_tree);
    Puppet::on(&rack, "compute-0").run(make_tree);
    rack.shell("", "cp -a /rack/tree /rack/copy");
    let before = names_requests(&rack);
    login.run("sh('rsync -a files/copy . && diff -r tree copy')");
    let requests = names_requests(&rack) - before;
    assert!(requests < 1500, "{requests} requests for 1,500 files");
}

#[test]
fn a_mapping_of_a_file_that_a_login_machine_has_just_copied_shows_a_jobs_write() {
    let rack = Rack::up("");
    let ((_mount, mut login), mut job) = (second_login(&rack), Puppet::on(&rack, "compute-0"));
    login.run(&format!("{BEGIN_COPY}; f = open('copy/199', O_RDWR); m = mmap.mmap(f, 3); m[0]"));
    for _ in 0..3 {
        job.run("f = open('copy/199', O_WRONLY); write(f, b'x'); close(f)");
        login.run("m[0] = ord('1'); m.flush()");
        assert_eq!(job.ask("Path('copy/199').read_text()"), "'199'");
    }
}

#[test]
fn a_login_machine_that_goes_silent_during_a_copy_holds_nobody_up_and_keeps_its_files_and_locks() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.grace_seconds = 3600);
    let mount = SecondMount::of(&rack);
    let mut login = login_in(&mount.folder);
    login.run(&format!("f = open('mounted', O_RDONLY); flock(f, LOCK_EX); {BEGIN_COPY}"));
    login.run(&format!(
        "[stat(f'copy/{{n % 200}}') for n in range(600)]; kill({}, signal.SIGSTOP)",
        mount.process.pid()
    ));
    let script = "cd /rack; cat copy/199; rm copy/1*; flock -n mounted true || echo ' locked'";
    assert_eq!(rack.shell("", script), "199 locked\n");
    mount.signal(Signal::CONT);
    assert_eq!(login.ask("path.exists('copy/100'), len(listdir('copy')), fsync(f)"), "(False, 89, None)");
}

#[test]
fn a_mount_that_is_given_up_during_a_copy_loses_no_closed_file_and_confirms_no_open_one() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.grace_seconds = 5);
    let (mount, mut login) = second_login(&rack);
    login.run("flock(open('mounted', O_RDONLY), LOCK_EX)");
    login.run(&format!(
        "{BEGIN_COPY}; f = open('open', O_CREAT | O_WRONLY); write(f, b'x'); kill({}, signal.SIGSTOP)",
        mount.process.pid()
    ));
    let mut job = Puppet::on(&rack, "compute-0");
    // That waits until the mount has been given up.
    job.run("flock(open('mounted', O_RDONLY), LOCK_EX)");
    let saved = job.ask("sum(it.read_text() == it.name for it in Path('copy').iterdir())");

    mount.signal(Signal::CONT);
    assert_eq!(saved, "200");
    let mut newcomer = Puppet::on_login_machine();
    wait_until("it is back", || {
        newcomer.ask(&format!("len(listdir({:?}))", mount.folder.join("copy"))) == "200"
    });
    for call in ["fsync(f)", "close(f)"] {
        let outcome = login.ask(call);
        assert!(["ENOTCONN", "ECONNABORTED"].contains(&outcome.as_str()), "{call}: {outcome}");
    }
}
