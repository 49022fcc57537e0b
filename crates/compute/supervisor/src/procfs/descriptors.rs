//! A task's open files.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use super::{malformed, read};

pub fn descriptor_path(pid: i32, descriptor: i32) -> PathBuf {
    format!("/proc/{pid}/fd/{descriptor}").into()
}

/// A path to one of our own open files, even if it has no name.
pub fn own_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// The type and device number of one of the task's open files. Its file system is not asked.
pub fn open_file(pid: i32, descriptor: i32) -> Option<(FileType, (u32, u32))> {
    let status =
        statx(CWD, descriptor_path(pid, descriptor), AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
    Some((FileType::from_raw_mode(status.stx_mode.into()), (status.stx_rdev_major, status.stx_rdev_minor)))
}

/// Whether the descriptor is some `/proc/PID/mem`, opened for writing.
pub fn writes_to_memory(pid: i32, descriptor: i32) -> bool {
    let path = descriptor_path(pid, descriptor);
    std::fs::read_link(&path).is_ok_and(|name| name.ends_with("mem") || name.ends_with("mem (deleted)"))
        && is_in_proc(pid, descriptor)
        && std::fs::symlink_metadata(&path).is_ok_and(|link| link.mode() & 0o200 != 0)
}

/// Whether the descriptor is for one of the kernel's files in the job's `/proc`.
pub fn is_in_proc(pid: i32, descriptor: i32) -> bool {
    // Asking what kind of file system it is on could wait for storage nodes.
    let device = |path: &Path| {
        let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
        Some((status.stx_dev_major, status.stx_dev_minor))
    };
    device(&descriptor_path(pid, descriptor)) == device(format!("/proc/{pid}/root/proc").as_ref())
}

pub fn writable_descriptors(pid: i32) -> Vec<i32> {
    let entries = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let writable = entries.filter(|entry| entry.metadata().is_ok_and(|link| link.mode() & 0o200 != 0));
    writable.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
}

pub fn sockets(pid: i32) -> impl Iterator<Item = i32> {
    let is_socket = |name: PathBuf| name.as_os_str().as_encoded_bytes().starts_with(b"socket:");
    let entries = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let sockets = entries.filter(move |entry| std::fs::read_link(entry.path()).is_ok_and(is_socket));
    sockets.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// Whether the descriptor can neither read nor write, as after an open with `O_PATH`.
pub fn is_path_only(pid: i32, descriptor: i32) -> bool {
    std::fs::symlink_metadata(descriptor_path(pid, descriptor)).is_ok_and(|link| link.mode() & 0o600 == 0)
}

/// As `F_GETFL` gives them.
pub fn descriptor_flags(pid: i32, descriptor: i32) -> Option<i32> {
    let text = read(pid, &format!("fdinfo/{descriptor}")).ok()?;
    text.lines().find_map(|line| i32::from_str_radix(line.strip_prefix("flags:")?.trim(), 8).ok())
}

pub fn descriptor_offset(pid: i32, descriptor: i32) -> Option<u64> {
    let text = read(pid, &format!("fdinfo/{descriptor}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix("pos:")?.trim().parse().ok())
}

/// The number of the task's descriptor for a seccomp filter's listener.
pub fn seccomp_listener(pid: i32) -> io::Result<i32> {
    let is_listener =
        |path| std::fs::read_link(path).is_ok_and(|it| it.as_os_str() == "anon_inode:seccomp notify");
    let entry =
        std::fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().find(|entry| is_listener(entry.path()));
    entry.and_then(|entry| entry.file_name().to_str()?.parse().ok()).ok_or_else(malformed)
}

/// The process that one of the task's descriptors names, if that is a pidfd.
pub fn pidfd_target(pid: i32, descriptor: i32) -> Option<i32> {
    let text = read(pid, &format!("fdinfo/{descriptor}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix("Pid:")?.trim().parse().ok())
}
