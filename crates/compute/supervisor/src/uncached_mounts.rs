//! Mounts of the node's own on which a plain `read` may act as with `O_DIRECT`, such as mergerfs or `sshfs -o direct_io`.
//!
//! Such a read pins its buffer and fills it behind the page tables, and an eviction meanwhile would lose the bytes. The file
//! system decides at each open, and has no flag that we could take away. So an open that gives such a file is refused.

use std::os::fd::AsFd;

use rustix::fs::makedev;
use sk_sys::ptrace::Tracee;

use crate::identity::Identity;
use crate::procfs;

const KINDS: [&str; 6] = ["fuse", "fuseblk", "virtiofs", "9p", "cifs", "smb3"];

/// Those that a process has, by its name in `/proc`. Most nodes have none.
pub fn devices(process: &str) -> Vec<u64> {
    let parse = |line: &str| {
        let ((major, minor), (_, rest)) = (line.split(' ').nth(2)?.split_once(':')?, line.split_once(" - ")?);
        // The kind is followed by a subtype or else by the source.
        let mut words = rest.split([' ', '.']);
        let is_suspect = KINDS.contains(&words.next()?) && !words.next()?.starts_with("splitkernel");
        is_suspect.then_some(makedev(major.parse().ok()?, minor.parse().ok()?))
    };
    let table = std::fs::read(format!("/proc/{process}/mountinfo")).unwrap_or_default();
    String::from_utf8_lossy(&table).lines().filter_map(parse).collect()
}

/// Whether the descriptor is on one of the `devices`, and is read in that way.
pub fn is_read_directly(devices: &[u64], thread: Tracee, descriptor: i32) -> bool {
    !devices.is_empty()
        && Identity::of(procfs::descriptor_path(thread.0, descriptor))
            .is_ok_and(|it| it.kind.is_file() && devices.contains(&it.device))
        && thread.descriptor(descriptor).is_ok_and(|file| sk_sys::descriptors::pins_buffers(file.as_fd()))
}
