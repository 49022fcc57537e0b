//! Frees the servers that were killed together with their watchdogs, as when a whole cgroup is.
//!
//! A thread of theirs may be waiting for their own mount. Until its connection is aborted, that thread keeps the
//! process's port and disk, and the mount's users hang.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_sys::procfs::{field, has_kill};
use sk_sys::ptrace::Tracee;

use crate::watchdog::Connections;

const NAMES: [&str; 3] = ["splitkernel", "job-shim", "spare-shim"];
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
const EXIT_POLL: Duration = Duration::from_millis(10);

/// Aborts their connections, and gives them a moment to let go of what they hold.
pub fn free_killed_servers() {
    let processes = entries_of(Path::new("/proc")).filter(|process| is_killed_server(process));
    let freed: Vec<_> = processes.filter(|process| abort_connections_of(process)).collect();
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while freed.iter().any(|process| descriptors_of(process).next().is_some()) && Instant::now() < deadline {
        std::thread::sleep(EXIT_POLL);
    }
}

/// Whoever passes for one can lose only the connections that they serve.
fn is_killed_server(process: &Path) -> bool {
    if !NAMES.contains(&read(&process.join("comm")).trim_end()) {
        return false;
    }
    let status = read(&process.join("status"));
    let field = |name| field(&status, name).unwrap_or_default();
    // A live server's child has its descriptors until `exec`, so a signal alone will do only for a shim, which is a pid 1.
    field("State:").starts_with('Z') || (has_kill(&status, "ShdPnd:") && field("NSpid:").ends_with("\t1"))
}

/// Says whether it had any.
fn abort_connections_of(process: &Path) -> bool {
    let abort = |connection: &dyn Fn() -> Option<u32>| {
        let number = connection()?;
        let mut abort = Connections::open().ok()?.abort_file(number).ok()?;
        // The pid or the number may have gone to somebody else meanwhile.
        (connection() == Some(number) && is_killed_server(process)).then(|| abort.write(b"1"))
    };
    let served = descriptors_of(process).filter_map(|descriptor| abort(&|| live_connection_of(&descriptor)));
    let mounted = entries_of(&process.join("task")).filter_map(|thread| abort(&|| shared_memory_of(&thread)));
    served.chain(mounted).count() > 0
}

/// Takes a thread's file in `fdinfo`. That goes on showing a connection's number after its mount has gone, when the number
/// may be another mount's. So it counts only if the descriptor is still connected.
fn live_connection_of(descriptor: &Path) -> Option<u32> {
    let number = field(&read(descriptor), "fuse_connection:")?.parse().ok()?;
    let number_in = |path: &Path| path.file_name()?.to_str()?.parse().ok();
    let thread = Tracee(number_in(descriptor.parent()?.parent()?)?);
    let device = thread.descriptor(number_in(descriptor)?).ok()?;
    let errors = poll(&mut [PollFd::new(&device, PollFlags::empty())], Some(&Timespec::default())).ok()?;
    (errors == 0).then_some(number)
}

/// A shim can be stuck in closing its descriptors, which `/proc` then no longer shows. Its mount it still does.
fn shared_memory_of(thread: &Path) -> Option<u32> {
    // Root's, and pid 1 of its namespace, so that no job can pass for one.
    let status = read(&thread.join("status"));
    field(&status, "Uid:").filter(|&users| users == "0\t0\t0\t0")?;
    field(&status, "NStgid:").filter(|ids| ids.ends_with("\t1"))?;
    let mounts = read(&thread.join("mountinfo"));
    let mount = mounts.lines().find(|line| line.contains(" - fuse splitkernel-shm "))?;
    mount.split(' ').nth(2)?.strip_prefix("0:")?.parse().ok()
}

/// Their files in `fdinfo`, for every thread that is left.
fn descriptors_of(process: &Path) -> impl Iterator<Item = PathBuf> {
    entries_of(&process.join("task")).flat_map(|thread| entries_of(&thread.join("fdinfo")))
}

fn entries_of(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn read(file: &Path) -> String {
    fs::read_to_string(file).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use rustix::mount::{FsOpenFlags, fsconfig_create, fsconfig_set_string, fsopen};

    use super::*;

    #[test]
    fn a_descriptor_that_has_outlived_its_mount_names_no_connection() {
        let device = fs::File::options().read(true).write(true).open("/dev/fuse").unwrap();
        let number = device.as_raw_fd().to_string();
        let file_system = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC).unwrap();
        for (key, value) in [("fd", &*number), ("rootmode", "40000"), ("user_id", "0"), ("group_id", "0")] {
            fsconfig_set_string(&file_system, key, value).unwrap();
        }
        fsconfig_create(&file_system).unwrap();
        let descriptor = fs::canonicalize(format!("/proc/thread-self/fdinfo/{number}")).unwrap();
        assert!(live_connection_of(&descriptor).is_some());
        drop(file_system);
        assert!(read(&descriptor).contains("fuse_connection:"));
        assert_eq!(live_connection_of(&descriptor), None);
    }
}
