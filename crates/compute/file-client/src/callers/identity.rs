//! Whose rights a request has. FUSE gives only the user and the primary group.

use std::ops::Range;
use std::sync::LazyLock;

use fuser::{OpenAccMode, OpenFlags};
use sk_protocol::storage::{Attributes, Identity, Xattrs};
use sk_sys::procfs;

use crate::Result;

/// `CAP_CHOWN`, `CAP_DAC_OVERRIDE`, `CAP_DAC_READ_SEARCH` and `CAP_FOWNER`.
const CAPABILITIES_OVER_FILES: u64 = 0b1111;
/// Among the flags of the kernel's own `open` of a program that it is about to run.
const FMODE_EXEC: i32 = 0x20;

static LINKS_ARE_PROTECTED: LazyLock<bool> = LazyLock::new(|| {
    std::fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|text| text.starts_with(b"1"))
});

/// The thread must be waiting for its request. Gives `None` if there is nothing to check: for root, and for a thread
/// outside our pid namespace, which no job's is.
pub fn of_thread(thread: u32, uid: u32, gid: u32) -> Option<Identity> {
    if uid == 0 || thread == 0 {
        return None;
    }
    let status = thread_file(thread, "status");
    let groups = numbers(procfs::field(&status, "Groups:").unwrap_or_default()).chain([gid]).collect();
    let capabilities = procfs::mask(&status, "CapEff:").unwrap_or(0);
    let privileged_over = match capabilities & CAPABILITIES_OVER_FILES {
        0 => Vec::new(),
        _ => thread_file(thread, "uid_map").lines().filter_map(mapped_users).collect(),
    };
    Some(Identity { uid, groups, privileged_over, links_are_protected: *LINKS_ARE_PROTECTED })
}

/// The process's id in its own pid namespace, or zero if it has gone.
pub fn own_pid(process: u32) -> u32 {
    let status = thread_file(process, "status");
    procfs::field(&status, "NSpid:").and_then(|ids| numbers(ids).last()).unwrap_or(0)
}

pub fn is_for_running(flags: OpenFlags) -> bool {
    flags.0 & FMODE_EXEC != 0
}

/// The kernel has checked the `open` too, but one by way of `/proc/self/fd` against attributes that may be a second old.
pub fn check_open(
    file: &Attributes,
    xattrs: &Xattrs,
    flags: OpenFlags,
    thread: u32,
    (uid, gid): (u32, u32),
) -> Result<()> {
    let wanted = match flags.acc_mode() {
        OpenAccMode::O_RDONLY if is_for_running(flags) => Identity::EXECUTE,
        OpenAccMode::O_RDONLY => Identity::READ,
        OpenAccMode::O_WRONLY => Identity::WRITE,
        OpenAccMode::O_RDWR => Identity::READ | Identity::WRITE,
    };
    // Mostly the caller's other groups make no difference.
    let may_as_member_of =
        |gid| Identity { uid, groups: vec![gid], ..Identity::default() }.check_access(file, wanted).is_ok();
    if xattrs.is_empty() && may_as_member_of(gid) && may_as_member_of(file.gid) {
        return Ok(());
    }
    of_thread(thread, uid, gid).map_or(Ok(()), |user| sk_file_tree::check_access(&user, file, xattrs, wanted))
}

/// Empty if the thread is gone.
pub fn thread_file(thread: u32, name: &str) -> String {
    procfs::read(thread, name).unwrap_or_default()
}

fn numbers(text: &str) -> impl Iterator<Item = u32> {
    text.split_whitespace().filter_map(|number| number.parse().ok())
}

/// From one line of a `uid_map`, as `user_namespaces(7)` describes it.
fn mapped_users(line: &str) -> Option<Range<u32>> {
    let mut numbers = numbers(line).skip(1);
    let (first, count) = (numbers.next()?, numbers.next()?);
    Some(first..first.saturating_add(count))
}
