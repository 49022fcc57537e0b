//! A moved or resumed job keeps the folders that `[mounts]` gave it, whatever has their names by then.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use sk_testkit::Rack;

use super::{AWAIT_GO, finish, start};

/// The folder `next` has a new edition. The job reads `/data` just before it ends.
fn start_reader(rack: &Rack) -> String {
    rack.reconfigure(|config| config.mounts.extend([("/data".into(), "data".into())]));
    rack.shell("", "mkdir /rack/next; echo old > /data/edition; echo new > /rack/next/edition");
    start(rack, "", &format!("echo ready; {AWAIT_GO}; cat /data/edition 2> /dev/null || echo gone"))
}

#[test]
fn a_resumed_job_never_gets_the_folder_that_has_replaced_a_removed_mount() {
    let rack = Rack::up("--compute 2");
    let id = start_reader(&rack);
    rack.cli(&format!("suspend {id}")).succeeded();
    let [data, next] = ["data", "next"].map(|name| rack.files().join(name));
    fs::remove_file(data.join("edition")).unwrap();
    fs::rename(next, data).unwrap();
    sk_testkit::wait_until("it has left its node", || rack.json(&format!("jobs {id}"))[0]["node"].is_null());
    rack.cli(&format!("resume {id}")).succeeded();
    rack.cli(&format!("move {id}")).succeeded();
    assert_eq!(finish(&rack, &id).0, "ready\ndone\ngone\n");
}

#[test]
fn a_job_keeps_the_folder_of_a_mount_that_is_renamed_just_as_it_arrives() {
    let rack = Rack::up("--compute 2");
    let id = start_reader(&rack);
    rack.shell("", "mkdir /rack/editions; mv /rack/data /rack/editions/a; mkdir /rack/editions/b; mv /rack/next /rack/data");
    let ([a, b], is_done) =
        (["editions/a", "editions/b"].map(|name| rack.files().join(name)), AtomicBool::new(false));
    let moves = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE).unwrap();
            }
        });
        // A node may decline the job if it never catches up with the folder.
        let moves = (0..20).filter(|_| rack.cli(&format!("move {id}")).status.success()).count();
        is_done.store(true, Relaxed);
        moves
    });
    assert!(moves > 0);
    assert_eq!(finish(&rack, &id).0, "ready\ndone\nold\n");
}
