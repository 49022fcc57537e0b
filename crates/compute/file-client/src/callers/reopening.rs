//! Tells whether an `open` has reached its file through a link in `/proc/PID/fd`, as a link to `/dev/stdout` does.
//!
//! The supervisor knows such names only by their text, since following links could make it wait for the storage nodes.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags, ResolveFlags, open, openat2};
use rustix::io::Errno;

use super::system_calls::{call_of, path_at};

/// The kernel gives up on a path with `..` if anything on the node is renamed meanwhile.
const TRIES: usize = 16;

/// The thread must be waiting for its request.
pub async fn is_by_a_descriptors_name(thread: u32, appends: bool) -> bool {
    let Some((number, [first, second, ..])) = call_of(thread).await else { return false };
    let (folder, address) = match number {
        libc::SYS_open | libc::SYS_creat => (libc::AT_FDCWD, first),
        // The supervisor cannot repeat this call, and need not.
        libc::SYS_openat2 if appends => return false,
        libc::SYS_openat | libc::SYS_openat2 => (first as i32, second),
        _ => return false,
    };
    let look = move || {
        let Some(path) = path_at(thread, address) else { return false };
        let path = Path::new(OsStr::from_bytes(path.to_bytes()));
        // The supervisor has found that this descriptor is no standard stream, or is itself rebuilding the job.
        let is_judged = number != libc::SYS_openat2 && path.starts_with("/proc/self/fd");
        let is_plain = |path: &Path| has_only_plain_links(thread, folder, path);
        // A path such as `/proc/self/cwd/out` needs `/proc` only to reach its folder.
        let is_number = path.file_name().is_some_and(|name| name.as_bytes().iter().all(u8::is_ascii_digit));
        !is_judged && !is_plain(path) && (is_number || is_plain(&path.with_file_name(".")))
    };
    tokio::task::spawn_blocking(look).await.unwrap_or(false)
}

/// The path has just led the thread to a file. So if it leads us nowhere, it needs one of the links in `/proc`.
fn has_only_plain_links(thread: u32, folder: i32, path: &Path) -> bool {
    let start = match folder {
        libc::AT_FDCWD => format!("/proc/{thread}/cwd"),
        _ => format!("/proc/{thread}/fd/{folder}"),
    };
    if path.is_relative() && leads_somewhere(&start, path, ResolveFlags::BENEATH) {
        return true;
    }
    let full_path = std::fs::read_link(start).unwrap_or_default().join(path);
    let root = format!("/proc/{thread}/root");
    // A job's root is a folder in its mount namespace, and the kernel shows us paths from the top of that.
    let in_root = std::fs::read_link(&root).ok().and_then(|top| full_path.strip_prefix(top).ok());
    leads_somewhere(&root, in_root.unwrap_or(&full_path), ResolveFlags::IN_ROOT)
}

fn leads_somewhere(start: &str, path: &Path, scope: ResolveFlags) -> bool {
    let (flags, rules) = (OFlags::PATH | OFlags::CLOEXEC, scope | ResolveFlags::NO_MAGICLINKS);
    let follow = |_| openat2(open(start, flags, Mode::empty())?, path, flags, Mode::empty(), rules).map(drop);
    (0..TRIES).map(follow).find(|outcome| *outcome != Err(Errno::AGAIN)) == Some(Ok(()))
}
