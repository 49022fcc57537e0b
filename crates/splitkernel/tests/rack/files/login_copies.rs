//! A login machine takes leases while it goes through many names.

use sk_testkit::procfs::Signal;
use sk_testkit::{Rack, wait_until};

use super::small_files::log_entries_for;
use super::{Puppet, SecondMount, names_requests};

/// Makes a folder, and enough files there for it to be delegated.
const BEGIN_COPY: &str = "mkdir('copy'); [Path(f'copy/{n}').write_text(str(n)) for n in range(200)]";

fn login_in(folder: &std::path::Path) -> Puppet {
    let mut login = Puppet::on_login_machine();
    login.run(&format!("chdir({folder:?})"));
    login
}

#[test]
fn a_login_machine_copies_a_tree_in_and_out_in_fewer_requests_than_it_has_files() {
    let rack = Rack::up("");
    let mut login = login_in(rack.dir());
    login.run("[(makedirs(f'tree/{n // 50}', exist_ok=True), Path(f'tree/{n // 50}/{n}').write_text(str(n) * n)) for n in range(1500)]");
    login.run("sh = lambda command: subprocess.run(command, shell=True, check=True)");
    let entries = log_entries_for(&rack, &mut login, "sh('rsync -a tree files')");
    assert!(entries < 1500, "{entries} log entries for 1,500 files");

    rack.shell("", "cp -a /rack/tree /rack/copy");
    let before = names_requests(&rack);
    login.run("sh('rsync -a files/copy . && diff -r tree copy')");
    let requests = names_requests(&rack) - before;
    assert!(requests < 1500, "{requests} requests for 1,500 files");
}

#[test]
fn a_mapping_of_a_file_that_a_login_machine_has_just_copied_shows_a_jobs_write() {
    let rack = Rack::up("");
    let (mut login, mut job) = (login_in(&rack.files()), Puppet::on(&rack, "compute-0"));
    login.run(&format!("{BEGIN_COPY}; f = open('copy/199', O_RDWR); m = mmap.mmap(f, 3); m[0]"));
    for _ in 0..3 {
        job.run("f = open('copy/199', O_WRONLY); write(f, b'x'); close(f)");
        login.run("m[0] = ord('1'); m.flush()");
        assert_eq!(job.ask("Path('copy/199').read_text()"), "'199'");
    }
}

#[test]
fn a_login_machine_that_goes_silent_after_a_copy_has_saved_it_and_is_in_nobodys_way() {
    let rack = Rack::up("");
    let mount = SecondMount::of(&rack);
    let mut login = login_in(&mount.folder);
    login.run(&format!("{BEGIN_COPY}; f = open('copy/0', O_RDONLY)"));
    wait_until("its paths ask the storage nodes again", || {
        let before = names_requests(&rack);
        login.run("[stat('copy/199') for _ in range(100)]");
        names_requests(&rack) - before >= 400
    });
    mount.signal(Signal::STOP);
    assert_eq!(rack.shell("", "cat /rack/copy/199; rm /rack/copy/1*"), "199");
    mount.signal(Signal::CONT);
    assert_eq!(login.ask("len(listdir('copy')), read(f, 9)"), "(89, b'0')");
}

#[test]
fn a_login_machine_that_goes_silent_during_a_copy_is_soon_given_up_and_its_next_syncfs_says_so() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.grace_seconds = 3600);
    let mount = SecondMount::of(&rack);
    let mut login = login_in(&mount.folder);
    login.run(&format!("{BEGIN_COPY}; kill({}, signal.SIGSTOP)", mount.process.pid()));
    // That waits until the mount has been given up. What is left is a state that existed.
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("mkdir('copy/late'); count = len(listdir('copy')) - 1; texts = [Path(f'copy/{n}').read_text() for n in range(count)]");
    assert_eq!(job.ask("texts[:-1] == list(map(str, range(count - 1)))"), "True");
    let is_whole = job.ask("texts[-1]") == "'199'";

    mount.signal(Signal::CONT);
    wait_until("it is mounted again", || mount.folder.join("copy/late").exists());
    let syncs = || rustix::fs::syncfs(std::fs::File::open(&mount.folder).unwrap()).is_ok();
    assert!(!syncs() || is_whole);
    assert!(syncs());
}
