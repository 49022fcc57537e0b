//! Two machines change the same names.

use std::fs;

use sk_testkit::{Rack, start};

use super::Puppet;

fn repeat_for_a_while(puppet: &mut Puppet, work: &str) {
    puppet.run("import time; end = time.monotonic() + 6");
    puppet.run(&format!("[({work}) for _ in iter(lambda: time.monotonic() < end, False)]"));
}

#[test]
fn a_folder_that_moves_away_just_before_it_is_replaced_keeps_its_names() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("import ctypes; libc = ctypes.CDLL(None)");
    for round in 0..10 {
        job.run(&format!("makedirs('/rack/{round}/current'); chdir('/rack/{round}'); mkdir('new'); open('current/data', O_CREAT)"));
        job.begin("list(iter(lambda: libc.rename(b'new', b'current'), 0)); listdir('old')");
        std::thread::sleep(std::time::Duration::from_millis(50));
        let top = rack.files().join(round.to_string());
        fs::rename(top.join("current"), top.join("old")).unwrap();
        assert_eq!(job.outcome(), "['data']");
    }
}

#[test]
fn a_file_can_be_linked_after_renames_over_names_that_another_machine_gave_it() {
    let rack = Rack::up("");
    let (mut job, path) = (Puppet::on(&rack, "compute-0"), |name: &str| rack.files().join(name));
    fs::write(path("file"), "").unwrap();
    for name in ["a", "b", "c"] {
        job.run(&format!("link('file', '{name}')"));
        fs::write(path("new"), "").unwrap();
        fs::rename(path("new"), path(name)).unwrap();
    }
    job.run("link('file', 'last')");
    fs::hard_link(path("file"), path("mine")).unwrap();
}

#[test]
fn a_lock_file_with_an_acl_opens_while_another_node_makes_and_removes_it() {
    let (_rack, mut first, mut second) = Puppet::pair();
    first.run("mkdir('team'); entries = b''.join(struct.pack('<HHi', tag, 7, 9 if tag == 2 else -1) for tag in (1, 2, 4, 16, 32))");
    first.run("setxattr('team', 'system.posix_acl_default', struct.pack('<I', 2) + entries)");
    for job in [&mut first, &mut second] {
        job.begin("import ctypes; libc = ctypes.CDLL(None); len([(close(open('team/lock', O_CREAT | O_WRONLY)), libc.unlink(b'team/lock')) for _ in range(500)])");
    }
    assert_eq!([first.outcome(), second.outcome()], ["500"; 2]);
}

#[test]
fn a_file_that_is_being_written_opens_while_another_node_makes_and_removes_its_name() {
    let rack = Rack::up("--compute 2");
    let (mut first, mut second) = (Puppet::on(&rack, "compute-0"), Puppet::on(&rack, "compute-1"));
    // The name keeps coming back for a file that the other node has open for writing.
    second.run("held = open('file', O_CREAT | O_RDWR, 0o4755); import ctypes; libc = ctypes.CDLL(None)");
    first.run("import ctypes; libc = ctypes.CDLL(None)");
    super::coherence::keep_doing(&mut first, "libc.link(b'file', b'lock'), libc.unlink(b'lock')");
    super::coherence::keep_doing(&mut first, "libc.link(b'file', b'lock'), libc.unlink(b'lock')");
    super::coherence::keep_doing(&mut second, "pwrite(held, b'x', 0)");
    second.run("[close(open('lock', O_CREAT | O_WRONLY | n % 2 * O_TRUNC)) for n in range(1000)]");
}

#[test]
fn a_login_machine_opens_a_shrinking_file_whose_name_it_has_lost_the_race_to_make() {
    let rack = Rack::up("");
    let (mut job, mut login) = (Puppet::on(&rack, "compute-0"), Puppet::on_login_machine());
    job.run("import itertools; names = map(str, itertools.count())");
    let publish = "f = open(name := next(names), O_CREAT | O_WRONLY); ftruncate(f, 9), rename(name, 'lock')";
    super::coherence::keep_doing(
        &mut job,
        &format!("{publish}, [ftruncate(f, 8 - n) for n in range(9)], close(f)"),
    );
    login.run(&format!("chdir({:?})", rack.files()));
    repeat_for_a_while(&mut login, "close(open('lock', O_CREAT | O_RDWR)), unlink('lock')");
}

#[test]
fn a_name_opens_while_another_node_makes_and_removes_a_link_or_a_fifo_there() {
    let (_rack, mut other, mut opener) = Puppet::pair();
    [&mut other, &mut opener].into_iter().for_each(|it| it.run("import ctypes; libc = ctypes.CDLL(None)"));
    for make in ["symlink(b'/dev/null', b'name')", "mkfifo(b'name', 0o666)"] {
        super::coherence::keep_doing(&mut other, &format!("libc.{make}, libc.unlink(b'name')"));
    }
    repeat_for_a_while(&mut opener, "close(open('name', O_CREAT | O_RDWR)), libc.unlink(b'name')");
}

#[test]
fn a_file_without_permissions_is_made_while_another_node_makes_and_removes_a_link_there() {
    let rack = Rack::up("");
    let mut other = Puppet::on_login_machine();
    other.run(&format!("chdir({:?}); mkdir('all'); chmod('all', 0o777)", rack.files()));
    let mut opener = Puppet(start(rack.account(1001).command("run -D /rack --").args(super::PUPPET)));
    [&mut other, &mut opener].into_iter().for_each(|it| it.run("import ctypes; libc = ctypes.CDLL(None)"));
    opener.begin("import time; end = time.monotonic() + 6; going_on = iter(lambda: time.monotonic() < end, False); \
         len({(close(open('all/name', O_CREAT | O_RDWR, 0)), libc.unlink(b'all/name') and None)[0] for _ in going_on})");
    repeat_for_a_while(&mut other, "libc.symlink(b'/dev/null', b'all/name') or libc.unlink(b'all/name')");
    assert_eq!(opener.outcome(), "1");
}

#[test]
fn dot_dot_is_right_after_a_rename_has_raced_a_swap() {
    let (_rack, mut job, mut swapper) = Puppet::pair();
    swapper.run("import ctypes; libc = ctypes.CDLL(None)");
    for round in 0..12 {
        job.run(&format!("top = '/rack/{round}/'; [makedirs(top + it) for it in ('queue/a', 'queue/b', 'done')]; chdir(top + 'queue/a')"));
        swapper.begin(&format!(
            "chdir('/rack/{round}/queue'); any(iter(lambda: libc.renameat2(-100, b'a', -100, b'b', 2), -1))"
        ));
        job.run("import time; time.sleep(0.1); rename(top + 'queue/a', top + 'done/a')");
        swapper.outcome();
        assert_eq!(job.ask("stat('.').st_ino in [it.inode() for it in scandir('..')]"), "True");
    }
}

mod limits {
    use super::*;

    #[test]
    fn io_uring_opens_a_name_while_another_node_makes_and_removes_a_link_there() {
        let rack = Rack::up("");
        let (mut job, mut user) = (Puppet::on(&rack, "compute-0"), Puppet::on_login_machine());
        user.run(&format!("chdir({:?})", rack.files()));
        [&mut job, &mut user]
            .into_iter()
            .for_each(|it| it.run("import ctypes as c, time; libc = c.CDLL(None)"));
        for _ in 0..2 {
            super::super::coherence::keep_doing(
                &mut job,
                "libc.symlink(b'/dev/null', b'name'), libc.unlink(b'name')",
            );
        }
        user.run(&format!("exec({:?}); end = time.monotonic() + 50", super::super::appends::RING));
        let opens = "(submit(-100, b'name', 0, O_CREAT | O_RDWR, 18) for _ in iter(lambda: time.monotonic() < end, False))";
        let failure = user.ask(&format!(
            "next((errno.errorcode[-f] for f in {opens} if f < 0 or close(f) or libc.unlink(b'name') > 0), None)"
        ));
        sk_testkit::must_fail_with("ESTALE", || assert_eq!(failure, "None"));
    }
}
