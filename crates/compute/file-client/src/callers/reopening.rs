//! Tells whether a call has reached its file through a link in `/proc/PID/fd`, as a link to `/dev/stdout` does.
//!
//! The supervisor knows such names only by their text, since following links could make it wait for the storage nodes.

use std::os::fd::OwnedFd;

use rustix::fs::{CWD, Mode, OFlags, PROC_SUPER_MAGIC, fstat, fstatfs, openat, readlinkat};
use rustix::io::{Errno, Result};

use super::system_calls::{call_of, path_at};

/// As in the kernel.
const LINKS_MAX: usize = 40;
const FOLDER: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// For an `open` or a `truncate`. The thread must be waiting for its request.
pub async fn is_by_a_descriptors_name(thread: u32, appends: bool) -> bool {
    let Some((number, [first, second, third, ..])) = call_of(thread).await else { return false };
    let can_write = |flags: u64| flags as i32 & libc::O_ACCMODE != libc::O_RDONLY;
    let (folder, address, is_supervised) = match number {
        libc::SYS_truncate => (libc::AT_FDCWD, first, false),
        libc::SYS_creat => (libc::AT_FDCWD, first, true),
        libc::SYS_open => (libc::AT_FDCWD, first, can_write(second)),
        libc::SYS_openat => (first as i32, second, can_write(third)),
        // The supervisor cannot repeat this call, and need not if it appends.
        libc::SYS_openat2 if !appends => (first as i32, second, false),
        _ => return false,
    };
    let look = move || {
        let Some(path) = path_at(thread, address) else { return false };
        // The supervisor has found that this descriptor is no standard stream, or is itself rebuilding the job.
        let descriptor = path.to_bytes().strip_prefix(b"/proc/self/fd/");
        let is_judged = is_supervised && descriptor.is_some_and(|it| it.iter().all(u8::is_ascii_digit));
        !is_judged && ends_at_a_link_in_proc(thread, folder, path.to_bytes()) == Ok(true)
    };
    tokio::task::spawn_blocking(look).await.unwrap_or(false)
}

/// Follows the path one name at a time, because `/` and `/proc/self` mean other folders to the thread than to us.
fn ends_at_a_link_in_proc(thread: u32, folder: i32, path: &[u8]) -> Result<bool> {
    let of_thread = |name: &str| openat(CWD, format!("/proc/{thread}/{name}"), FOLDER, Mode::empty());
    let identity = |folder: &OwnedFd| fstat(folder).map(|found| (found.st_dev, found.st_ino));
    let last_first = |path: &[u8]| Vec::from_iter(path.rsplit(|&byte| byte == b'/').map(<[u8]>::to_vec));
    let (mut names, mut links) = (last_first(path), 0);
    let mut here = match folder {
        _ if path.starts_with(b"/") => of_thread("root")?,
        libc::AT_FDCWD => of_thread("cwd")?,
        _ => of_thread(&format!("fd/{folder}"))?,
    };
    while let Some(name) = names.pop() {
        let is_in_proc = fstatfs(&here)?.f_type == PROC_SUPER_MAGIC;
        match &name[..] {
            b"" | b"." => {}
            b".." if identity(&here)? == identity(&of_thread("root")?)? => {}
            b"self" | b"thread-self" if is_in_proc => here = of_thread("")?,
            name => match readlinkat(&here, name, Vec::new()) {
                Ok(_) if links == LINKS_MAX => return Err(Errno::LOOP),
                Ok(target) if !is_in_proc => {
                    if target.to_bytes().starts_with(b"/") {
                        here = of_thread("root")?;
                    }
                    names.extend(last_first(target.to_bytes()));
                    links += 1;
                }
                link if names.is_empty() => return Ok(link.is_ok()),
                _ => here = openat(&here, name, FOLDER, Mode::empty())?,
            },
        }
    }
    Ok(false)
}
