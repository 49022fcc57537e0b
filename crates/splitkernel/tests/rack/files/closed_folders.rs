//! Another machine's change to a folder's permissions holds at once, whatever this machine's programs are doing there.

use std::time::Duration;

use sk_testkit::{Rack, wait_until};

use super::folder_holder::Holder;
use super::{Puppet, SecondMount};

const USER: u32 = 61001;

fn guest_in(folder: &std::path::Path) -> Puppet {
    let mut guest = Puppet::on_login_machine();
    guest.run(&format!("import ctypes; libc = ctypes.CDLL(None); chdir({folder:?}); setgroups([]); setgid({USER}); setuid({USER})"));
    guest
}

/// The folder's lock is taken throughout. A neighbour keeps asking for its permissions, and gets a CPU only long after each
/// answer. So it applies an old answer while the guest waits for a new one, which the kernel then discards.
#[test]
fn a_folder_is_closed_at_once_although_it_is_locked_and_an_old_answer_comes_late() {
    let rack = Rack::up("");
    let (mut owner, folder) = (Puppet::on(&rack, "compute-0"), rack.files().join("folder"));
    owner.run("mkdir('folder'); Path('folder/secret').touch()");
    let (mut guest, mut neighbour) = (guest_in(&folder), guest_in(&folder));
    guest.run("pinned = open('secret', O_PATH)");
    let holder = Holder::of_folder(&rack, &folder);
    neighbour.run(
        "cpus = sorted(sched_getaffinity(0)); sched_setaffinity(0, [cpus[getpid() % len(cpus)]]); nice(10)",
    );
    (0..5).for_each(|_| super::coherence::keep_doing(&mut neighbour, "pass"));
    let ask = "sched_setscheduler(0, SCHED_IDLE, sched_param(0)), access('.', R_OK)";
    super::coherence::keep_doing(&mut neighbour, ask);
    for round in 0..20 {
        for (mode, outcome) in [("0o700", "EACCES"), ("0o755", "None")] {
            // The guest's last answer has made the neighbour's void. The change should meet its next one at any stage.
            std::thread::sleep(Duration::from_millis(50 + 2 * round));
            owner.run(&format!("chmod('folder', {mode})"));
            assert_eq!(guest.ask("close(open('secret', O_RDONLY))"), outcome, "round {round}");
        }
    }
    drop(neighbour);
    holder.release();
}

/// These calls have the folder's lock when the kernel asks for its permissions.
#[test]
fn names_can_be_made_and_removed_just_while_a_busy_folder_is_open() {
    let rack = Rack::up("");
    let (mount, folder) = (SecondMount::of(&rack), rack.files().join("folder"));
    let mut owner = Puppet::on_login_machine();
    owner.run(&format!("chdir({:?}); mkdir('folder')", mount.folder));
    let mut guest = guest_in(&folder);
    for work in
        ["access('.', R_OK)", "libc.mkdir(b'busy', 0o777), libc.rmdir(b'busy')", "libc.utime(b'.', None)"]
    {
        super::coherence::keep_doing(&mut guest, work);
    }
    for round in 0..15 {
        owner.run("chmod('folder', 0o777)");
        guest.run("mkdir('own'); rename('own', 'other'); rmdir('other'); close(open('file', O_CREAT)); unlink('file')");
        owner.run("chmod('folder', 0o700)");
        assert_eq!(["mkdir('own')", "listdir()"].map(|call| guest.ask(call)), ["EACCES"; 2], "round {round}");
    }
}

/// The folder's last `setattr` was by a thread that now spins, and gets a CPU for a few milliseconds in many seconds.
#[test]
fn new_permissions_wait_for_no_starved_thread_that_has_left_its_call() {
    let rack = Rack::up("");
    let (mut owner, folder) = (Puppet::on(&rack, "compute-0"), rack.files().join("folder"));
    owner.run("mkdir('folder'); chmod('folder', 0o777)");
    let [mut guest, mut starved, mut busy] = [(); 3].map(|()| guest_in(&folder));
    let pin = format!(
        "cpus = sorted(sched_getaffinity(0)); sched_setaffinity(0, [cpus[{} % len(cpus)]])",
        guest.0.pid()
    );
    [&mut starved, &mut busy].into_iter().for_each(|it| it.run(&pin));
    starved.run("utime('.')");
    (0..5).for_each(|_| super::coherence::keep_doing(&mut busy, "pass"));
    starved.begin("sched_setscheduler(0, SCHED_IDLE, sched_param(0)); any(iter(int, 1))");
    let pid = starved.0.pid();
    wait_until("it spins", || guest.ask(&format!("sched_getscheduler({pid}) == SCHED_IDLE")) == "True");
    let nanoseconds_run = || {
        let times = std::fs::read_to_string(format!("/proc/{pid}/schedstat")).unwrap();
        times.split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    // It may still be using up the time that it was given before.
    wait_until("it is starved", || {
        let before = nanoseconds_run();
        std::thread::sleep(Duration::from_millis(100));
        nanoseconds_run() == before
    });
    owner.run("chmod('folder', 0o700)");
    let before = nanoseconds_run();
    assert_eq!(guest.ask("listdir()"), "EACCES");
    // Without a look at its stack, only this much of a CPU would show that it has left its call.
    assert!(nanoseconds_run() - before < 10_000_000);
}
