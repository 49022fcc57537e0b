//! A login machine on a slow link is late, but right, and holds nobody up for ever.

use sk_testkit::{CuttableLink, Rack, wait_until};

use super::coherence::keep_doing;
use super::{Puppet, SecondMount};

/// They stand between the login mount and the storage nodes.
fn links_of_mount(rack: &Rack) -> [CuttableLink; 3] {
    ["storage-0", "storage-1", "storage-2"].map(|node| {
        let link = CuttableLink::new(rack, "mount", node);
        rack.wait_until_replicated();
        link
    })
}

#[test]
fn getcwd_follows_a_rename_however_long_the_folder_takes_to_find() {
    let rack = Rack::up("");
    let links = links_of_mount(&rack);
    let (mount, mut other, mut user) =
        (SecondMount::of(&rack), Puppet::on_login_machine(), Puppet::on_login_machine());
    other.run(&format!("chdir({:?})", mount.folder));
    let path = format!("old{}", "/deep".repeat(6));
    other.run(&format!("makedirs('{path}')"));
    user.run(&format!("chdir({:?})", rack.files().join(path)));
    links.iter().for_each(|link| link.delay(300));
    other.run("rename('old', 'renamed')");
    wait_until("the path is the new one", || user.ask("'/renamed/' in getcwd()") == "True");
    links.iter().for_each(|link| link.delay(0));
}

/// The mount's answer takes longer than the leader holds a request.
#[test]
fn a_job_locks_a_folder_that_a_slow_login_machine_has_open() {
    let rack = Rack::up("");
    let links = links_of_mount(&rack);
    let (mut job, mut user) = (Puppet::on(&rack, "compute-0"), Puppet::on_login_machine());
    job.run("mkdir('folder'); f = open('folder', O_RDONLY)");
    user.run(&format!("f = open({:?}, O_RDONLY)", rack.files().join("folder")));
    links.iter().for_each(|link| link.delay(300));
    job.run("flock(f, LOCK_EX)");
    assert_eq!(user.ask("flock(f, LOCK_SH | LOCK_NB)"), "EAGAIN");
    links.iter().for_each(|link| link.delay(0));
}

/// Whatever a layout names as the header is gone a round trip later.
#[test]
fn a_file_is_read_although_its_header_changes_faster_than_the_reader_can_ask() {
    let rack = Rack::up("");
    let links = links_of_mount(&rack);
    let (mount, mut other, mut user) =
        (SecondMount::of(&rack), Puppet::on_login_machine(), Puppet::on_login_machine());
    other.run(&format!("chdir({:?})", mount.folder));
    other.run(
        "f = open('table', O_CREAT | O_WRONLY); put = lambda at, data: (pwrite(f, data, 8 * at), fsync(f))",
    );
    other.run("[put(at, b'%7d\\n' % at) for at in range(20)]; import itertools; counts = itertools.count()");
    keep_doing(&mut other, "put(0, b'%8d' % next(counts))");
    links.iter().for_each(|link| link.delay(30));
    let rows = format!("Path({:?}).read_bytes()[8:].split()", rack.files().join("table"));
    for _ in 0..3 {
        assert_eq!(user.ask(&format!("list(map(int, {rows})) == list(range(1, 20))")), "True");
    }
    links.iter().for_each(|link| link.delay(0));
}
