//! A job's kernel has each folder where it really is, whatever other machines have done during the job's own calls.

use std::time::Duration;

use sk_testkit::{Rack, wait_until};

use super::Puppet;
use super::coherence::keep_doing;
use super::folder_holder::{Holder, await_call};
use super::kernel_cache::cache_names;

const IS_LISTED_ABOVE: &str = "stat('.').st_ino in [it.inode() for it in scandir('..')]";

/// A job works in `queue/a`, whose name its kernel has been lent. It makes `call`, and after the kernel has resolved that name,
/// a login machine swaps it with the empty `queue/b`.
///
/// The call waits for the folder's lock. A lookup holds that, since the file that it finds is delegated to a frozen node.
fn swap_during(call: &str) -> (Rack, Puppet) {
    let ((rack, mut job, mut writer), mut user) = (Puppet::pair(), Puppet::on_login_machine());
    user.run(&format!(
        "mkdir(top := {:?}); chdir(top); [makedirs(it) for it in ('queue/a', 'queue/b', 'done')]",
        rack.files().join("top")
    ));
    user.run("mknod('../log'); link('../log', 'queue/a/log'); import ctypes; libc = ctypes.CDLL(None)");
    writer.run("import time; log = open('log', O_WRONLY); add = lambda: (write(log, b'x'), fsync(log))");
    writer.run("[add() for _ in range(50)]");
    keep_doing(&mut writer, "add(), time.sleep(0.01)");
    job.run("import threading; chdir('top/queue/a')");
    cache_names(&mut job, "['/rack/top/queue/a']");
    rack.freeze("compute-1");
    job.run("threading.Thread(target=stat, args=['log']).start(); time.sleep(0.1)");
    job.begin(call);
    std::thread::sleep(Duration::from_millis(100));
    // If the call has not waited, a name is missing.
    user.run("libc.renameat2(-100, b'queue/a', -100, b'queue/b', 2)");
    rack.resume("compute-1");
    (rack, job)
}

#[test]
fn dot_dot_is_right_after_a_lent_name_was_swapped_during_its_rename() {
    let (_rack, mut job) = swap_during("rename('/rack/top/queue/a', '/rack/top/done/a')");
    assert_eq!(job.outcome(), "None");
    assert_eq!(job.ask(IS_LISTED_ABOVE), "True");
}

/// The thread's last lookups are of other names.
#[test]
fn a_folder_keeps_its_names_if_its_lent_name_was_swapped_during_an_rmdir() {
    let (_rack, mut job) =
        swap_during("path.exists('/rack/x'), path.exists('/rack/y'); rmdir('/rack/top/queue/a')");
    assert!(["None", "ENOTEMPTY"].contains(&job.outcome().as_str()));
    assert_eq!(job.ask("listdir('.')"), "['log']");
}

/// The file client has the kernel follow the first move, so that `/proc` is right.
#[test]
fn dot_dot_is_right_after_an_idle_jobs_folder_has_moved_away_and_back() {
    let rack = Rack::up("");
    let (mut job, path) = (Puppet::on(&rack, "compute-0"), |name: &str| rack.files().join(name));
    for round in 0..2 {
        let (home, away) = (format!("home/{round}"), format!("away-{round}"));
        std::fs::create_dir_all(path(&home)).unwrap();
        job.run(&format!("chdir('/rack/{home}')"));
        std::fs::rename(path(&home), path(&away)).unwrap();
        wait_until("the kernel has followed", || job.ask("readlink('/proc/self/cwd')").contains(&away));
        std::fs::rename(path(&away), path(&home)).unwrap();
        assert_eq!(job.ask(IS_LISTED_ABOVE), "True");
    }
}

fn user_in(folder: &std::path::Path) -> Puppet {
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({folder:?})"));
    user
}

/// The kernel cannot move a folder in its cache while a rename between any two folders is under way.
#[test]
fn dot_dot_is_right_although_a_neighbours_rename_waits_for_long() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("[makedirs(it) for it in ('old/work', 'new', 'inbox/letter', 'busy')]");
    job.run("[Path(it, 'label').write_text(it) for it in ('old', 'new')]; Path('old/work/result').touch()");
    let [mut mover, mut reader] = [(); 2].map(|()| user_in(&rack.files().join("old/work")));
    let (holder, mut neighbour) =
        (Holder::of_folder(&rack, &rack.files().join("busy")), user_in(&rack.files()));
    neighbour.begin("rename('inbox/letter', 'busy/letter')");
    await_call(&neighbour, &[libc::SYS_rename, libc::SYS_renameat, libc::SYS_renameat2]);
    job.run("rename('old/work', 'new/work')");
    mover.begin("rename('result', '../result')");
    reader.begin("Path('../label').read_text()");
    // The calls must outlast any short patience of the mount's.
    std::thread::sleep(Duration::from_secs(7));
    holder.release();
    assert_eq!([neighbour.outcome(), mover.outcome(), reader.outcome()], ["None", "None", "'new'"]);
    assert_eq!(job.ask("[path.exists(it + '/result') for it in ('old', 'new')]"), "[False, True]");
}

/// The kernel judges by its cache whether a folder would end up below itself.
#[test]
fn a_folder_is_not_taken_for_an_ancestor_once_another_machine_has_moved_what_lay_between() {
    let rack = Rack::up("");
    let (mut job, path) = (Puppet::on(&rack, "compute-0"), |name: String| rack.files().join(name));
    job.run("import ctypes; libc = ctypes.CDLL(None)");
    let calls = [
        "rename(top + '/old', 'old')",
        "libc.renameat2(-100, b'leaf', -100, top.encode() + b'/old', 2)",
        "rename('leaf', top + '/old/a')",
        "access('arrived', F_OK) - 1",
    ];
    for (round, call) in calls.iter().cycle().take(2 * calls.len()).enumerate() {
        std::fs::create_dir_all(path(format!("{round}/old/a/b/work/leaf"))).unwrap();
        job.run(&format!("top = '/rack/{round}'; chdir(top + '/old/a/b/work')"));
        if round >= calls.len() {
            cache_names(&mut job, "[top + '/old', '.']");
        }
        std::fs::rename(path(format!("{round}/old/a/b")), path(format!("{round}/b"))).unwrap();
        if call.contains("arrived") {
            std::fs::rename(path(format!("{round}/old")), path(format!("{round}/b/work/arrived"))).unwrap();
        }
        assert_eq!(job.ask(&format!("{call} or None")), "None", "round {round}: {call}");
    }
}

/// The `unlink` has found the file, and waits for its lock.
#[test]
fn a_file_can_be_linked_after_its_name_was_swapped_during_an_unlink() {
    let rack = Rack::up("");
    let (mut job, mut user) = (Puppet::on(&rack, "compute-0"), user_in(&rack.files()));
    job.run("mknod('out'); mknod('spare'); import ctypes; libc = ctypes.CDLL(None)");
    user.run("pinned = open('out', O_PATH)");
    let holder = Holder::of_file(&rack, &rack.files().join("out"));
    user.begin("unlink('out')");
    await_call(&user, &[libc::SYS_unlink, libc::SYS_unlinkat]);
    assert_eq!(job.ask("libc.renameat2(-100, b'out', -100, b'spare', 2)"), "0");
    holder.release();
    assert_eq!(user.outcome(), "None");
    user.run("link('spare', 'second')");
}
