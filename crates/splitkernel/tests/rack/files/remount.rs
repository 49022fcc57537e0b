//! A login machine's mount comes back after the rack has given it up, or its process has died.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::sync::Arc;

use sk_testkit::{Rack, finish, wait_until};

use super::Puppet;

/// Calls `check` after each of the two ways to lose the mount.
fn lose_mount_twice(rack: &Rack, check: impl Fn()) {
    let (mut user, mut job) = (Puppet::on_login_machine(), Puppet::on(rack, "compute-0"));
    user.run(&format!("flock(open({:?}, O_CREAT), LOCK_EX)", rack.files().join("lock")));
    rack.freeze("mount");
    // The lock comes free only when the rack has given the mount up.
    job.run("flock(open('lock', O_RDONLY), LOCK_EX)");
    let mountings = || rack.log("mount").matches(r#""mounted""#).count();
    let before = mountings();
    rack.resume("mount");
    wait_until("it is mounted again", || mountings() > before);
    check();
    rack.kill("mount");
    rack.cli("up").succeeded();
    check();
}

fn impatient_rack() -> Rack {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.grace_seconds = 5);
    rack
}

#[test]
fn the_disk_below_a_mount_never_shows_while_it_comes_back() {
    let rack = impatient_rack();
    let (files, disk) = (Arc::new(rack.files()), fs::metadata(rack.dir()).unwrap().dev());
    let watched = Arc::downgrade(&files);
    let watcher = std::thread::spawn(move || {
        let is_bare = |files: Arc<_>| fs::metadata(&*files).is_ok_and(|found| found.dev() == disk);
        std::iter::from_fn(|| watched.upgrade()).any(is_bare)
    });
    lose_mount_twice(&rack, || assert!(rack.files().join("lock").exists()));
    drop(files);
    assert!(!watcher.join().unwrap(), "a file could have been saved below the mount");
}

#[test]
fn binds_of_a_mount_come_back_with_it_and_keep_their_restrictions() {
    let rack = impatient_rack();
    let binds = "mkdir home view files/.home; mount --bind files/.home home; mount --bind -o ro files view";
    finish(Command::new("sh").args(["-ec", binds]).current_dir(rack.dir())).succeeded();
    lose_mount_twice(&rack, || {
        let (file, view) = (rack.dir().join("home/file"), rack.dir().join("view/.home/file"));
        wait_until("the binds work", || fs::write(&file, "kept").is_ok() && view.exists());
        assert_eq!(fs::remove_file(view).unwrap_err().kind(), std::io::ErrorKind::ReadOnlyFilesystem);
        fs::remove_file(file).unwrap();
    });
}

#[test]
fn a_mount_that_has_been_cut_off_for_the_grace_time_serves_no_cached_bytes_to_a_holder_of_a_lock() {
    let (rack, mut user) = (impatient_rack(), Puppet::on_login_machine());
    fs::write(rack.files().join("file"), "old").unwrap();
    user.run(&format!("f = open({:?}, O_RDONLY); flock(f, LOCK_SH); read(f, 3)", rack.files().join("file")));
    let storage = ["storage-0", "storage-1", "storage-2"];
    storage.iter().for_each(|node| rack.freeze(node));
    user.run("import threading, time; time.sleep(6); seen = []");
    user.run("thread = threading.Thread(None, lambda: seen.append(pread(f, 3, 0))); thread.start()");
    let seen = user.ask("thread.join(1); seen");
    storage.iter().for_each(|node| rack.resume(node));
    assert_eq!(seen, "[]");
    user.run("thread.join()");
}

#[test]
fn a_mount_goes_on_when_a_folder_above_it_is_renamed() {
    let rack = Rack::up("");
    let [old, new] = ["old", "new"].map(|name| rack.dir().join(name));
    fs::create_dir(&old).unwrap();
    let mount = sk_testkit::start(rack.command("mount").arg(old.join("files")));
    fs::write(rack.files().join("file"), "short").unwrap();
    wait_until("it is mounted", || fs::read(old.join("files/file")).is_ok());
    fs::rename(&old, &new).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    fs::write(rack.files().join("file"), "much longer").unwrap();
    let text = fs::read_to_string(new.join("files/file"));
    fs::rename(&new, &old).unwrap();
    assert_eq!(text.unwrap(), "much longer");
    rustix::mount::unmount(old.join("files"), rustix::mount::UnmountFlags::DETACH).unwrap();
    mount.finish().succeeded();
}
