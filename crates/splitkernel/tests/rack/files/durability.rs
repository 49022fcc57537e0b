//! Calls that promise to save something do not return before it is saved.

use sk_testkit::Rack;

use super::Puppet;

/// Enough changes for the working directory, and the files in it, to be delegated.
const WARM_UP: &str = "[(mkdir(urandom(8).hex()), chmod('file', 0o644)) for _ in range(8)]";

/// With the storage nodes frozen for less than a lease's term, so that only the need to save can hold it up.
#[track_caller]
fn assert_waits_for_storage(rack: &Rack, job: &mut Puppet, calls: &str) {
    job.run(&format!("import threading; calls = threading.Thread(target=lambda: ({calls}))"));
    let storage = ["storage-0", "storage-1", "storage-2"];
    storage.iter().for_each(|node| rack.freeze(node));
    let is_waiting = job.ask("calls.start(); calls.join(0.3); calls.is_alive()");
    storage.iter().for_each(|node| rack.resume(node));
    assert_eq!(is_waiting, "True", "{calls}");
    job.run("calls.join()");
}

#[test]
fn the_rename_of_a_file_that_another_node_synced_is_saved_before_it_returns() {
    let (rack, mut renamer, mut writer) = Puppet::pair();
    writer
        .run("mkdir('top'); f = open('top/file', O_CREAT | O_WRONLY); write(f, b'new'); fsync(f); close(f)");
    renamer.run("chdir('top'); import time");
    // A folder that has just been taken from one node is not delegated to another for two seconds.
    renamer.run("[(rename('file', 'other'), rename('other', 'file'), time.sleep(0.02)) for _ in range(150)]");
    assert_waits_for_storage(&rack, &mut renamer, "rename('file', 'current')");
}

#[test]
fn the_rename_of_a_new_file_is_saved_before_it_returns() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("mkdir('top'); chdir('top'); mknod('file')");
    job.run(WARM_UP);
    job.run("Path('next').write_text('new')");
    assert_waits_for_storage(&rack, &mut job, "rename('next', 'file')");
}

#[test]
fn the_unlock_of_a_shared_lock_saves_what_came_before() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run(
        "mkdir('top'); chdir('top'); [mkdir(str(n)) for n in range(8)]; f = open('file', O_CREAT | O_RDWR)",
    );
    job.run(&format!("{WARM_UP}; lockf(f, LOCK_SH)"));
    assert_waits_for_storage(&rack, &mut job, "mkdir('new'), lockf(f, LOCK_UN)");
}

#[test]
fn sync_and_syncfs_save_open_closed_and_mapped_files() {
    let rack = Rack::up("--compute 2");
    for (node, call) in [("compute-0", "syncfs(f)"), ("compute-1", "sync()")] {
        let mut job = Puppet::on(&rack, node);
        job.run(&format!("import ctypes; mkdir('{node}'); chdir('{node}'); [mkdir(name) for name in 'abc']"));
        job.run("f, g = (open(name, O_RDWR | O_CREAT) for name in ('open', 'mapped')); ftruncate(g, 5); m = mmap.mmap(g, 5)");
        job.run(&format!("write(f, b'saved'); m[:] = b'saved'; Path('closed').write_text('saved'); ctypes.CDLL(None).{call}"));
        rack.kill(node);
    }
    for (node, name) in ["compute-0", "compute-1"]
        .into_iter()
        .flat_map(|node| ["open", "closed", "mapped"].map(|name| (node, name)))
    {
        assert_eq!(
            std::fs::read_to_string(rack.files().join(node).join(name)).unwrap(),
            "saved",
            "{node}: {name}"
        );
    }
}

/// A new mount saves each write at once, until it has heard that the rack has room.
const WAIT_FOR_NEWS_OF_ROOM: &str = "import time; time.sleep(2)";

#[test]
fn syncfs_on_a_login_machine_saves_open_and_mapped_files() {
    let (rack, mut user) = (Rack::up(""), Puppet::on_login_machine());
    user.run(&format!("import ctypes; chdir({:?}); {WAIT_FOR_NEWS_OF_ROOM}", rack.files()));
    user.run("f, g = (open(name, O_RDWR | O_CREAT) for name in ('open', 'mapped')); ftruncate(g, 5); m = mmap.mmap(g, 5)");
    let mount = rack.pid("mount");
    user.run(&format!("write(f, b'saved'); m[:] = b'saved'; ctypes.CDLL(None).syncfs(f); kill({mount}, 9)"));
    assert_eq!(rack.shell("-D /rack", "cat open mapped"), "savedsaved");
}
