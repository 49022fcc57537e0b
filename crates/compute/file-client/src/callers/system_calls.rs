//! What the thread behind a request is calling, where FUSE does not say. The thread must be waiting for its request.
//!
//! Looking can wait for an `execve`, so it is left to a thread that serves no request.

use std::ffi::{CStr, CString};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use sk_protocol::storage::{FileError, Name};
use sk_sys::procfs;

use crate::Result;

/// What FUSE calls a thread outside the mount's pid namespace.
pub const UNSEEN: u32 = 0;
/// The thread may not have fallen asleep yet.
const LOOK_INTERVAL: Duration = Duration::from_micros(50);
const PLACING_FLAGS: i32 = libc::RWF_APPEND | libc::RWF_NOAPPEND;
/// Linux takes no more in one `io_submit`, unless `fs.aio-max-nr` is raised.
const SUBMITTED_MAX: u64 = 1 << 16;

/// Whether a write appends, as far as its call shows. FUSE passes on only whether its descriptor does, which its own flags
/// can overrule. Gives `None` for io_uring, whose requests we cannot see.
pub async fn appends(thread: u32, descriptor_appends: bool) -> Result<Option<bool>> {
    let overrules =
        move |flags: i32| flags & PLACING_FLAGS != 0 && (flags & libc::RWF_APPEND != 0) != descriptor_appends;
    match call_of(thread).await {
        Some((libc::SYS_io_uring_enter, _)) => Ok(None),
        Some((libc::SYS_pwritev2, [.., flags])) => Ok(Some(descriptor_appends != overrules(flags as i32))),
        Some((libc::SYS_io_submit, [_, count, pointers, ..])) => {
            // We cannot tell which of its writes this is.
            let look = move || submitted_flags(thread, pointers, count).any(overrules);
            let may_overrule = tokio::task::spawn_blocking(look).await.unwrap_or(false);
            if may_overrule { Err(FileError::Invalid) } else { Ok(Some(descriptor_appends)) }
        }
        _ => Ok(Some(descriptor_appends)),
    }
}

/// Those of each `struct iocb`: linux/aio_abi.h.
fn submitted_flags(thread: u32, pointers: u64, count: u64) -> impl Iterator<Item = i32> {
    let memory = File::open(format!("/proc/{thread}/mem")).ok();
    (0..count.min(SUBMITTED_MAX)).map_while(move |index| {
        let (memory, mut address, mut flags) = (memory.as_ref()?, [0; 8], [0; 4]);
        memory.read_exact_at(&mut address, pointers.checked_add(8 * index)?).ok()?;
        memory.read_exact_at(&mut flags, u64::from_ne_bytes(address).checked_add(12)?).ok()?;
        Some(i32::from_ne_bytes(flags))
    })
}

pub async fn is_renaming(thread: u32) -> bool {
    is_in(thread, &[libc::SYS_rename, libc::SYS_renameat, libc::SYS_renameat2]).await
}

/// The last part of the new path, if the thread is in a rename.
pub async fn new_name(thread: u32) -> Option<Name> {
    let address = match call_of(thread).await? {
        (libc::SYS_rename, [_, address, ..])
        | (libc::SYS_renameat | libc::SYS_renameat2, [_, _, _, address, ..]) => address,
        _ => return None,
    };
    let look = move || {
        let path = path_at(thread, address)?;
        path.to_bytes().rsplit(|&byte| byte == b'/').find(|part| !part.is_empty()).map(Name::from)
    };
    tokio::task::spawn_blocking(look).await.ok()?
}

pub(super) fn path_at(thread: u32, address: u64) -> Option<CString> {
    // The read ends early at a page that is missing.
    let mut bytes = [0; libc::PATH_MAX as usize];
    let length = File::open(format!("/proc/{thread}/mem")).ok()?.read_at(&mut bytes, address).ok()?;
    CStr::from_bytes_until_nul(&bytes[..length]).ok().map(CString::from)
}

/// Gives `None` for io_uring, whose requests we cannot see.
pub async fn is_writing(thread: u32) -> Option<bool> {
    use libc::*;
    let writes = [SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2, SYS_io_submit];
    let copies = [SYS_sendfile, SYS_splice, SYS_copy_file_range];
    match call_of(thread).await {
        Some((libc::SYS_io_uring_enter, _)) => None,
        call => Some(call.is_some_and(|(number, _)| writes.contains(&number) || copies.contains(&number))),
    }
}

/// Whether the thread's call is known to write exactly this many bytes, so that a request of that length is all of it.
pub async fn writes_only(thread: u32, length: u32) -> bool {
    let total = match call_of(thread).await {
        Some((libc::SYS_write | libc::SYS_pwrite64, [_, _, count, ..])) => Some(count),
        Some((libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2, [_, vectors, count, ..])) => {
            tokio::task::spawn_blocking(move || total_length(thread, vectors, count)).await.ok().flatten()
        }
        _ => None,
    };
    total == Some(length.into())
}

/// That of an array of `struct iovec`.
fn total_length(thread: u32, vectors: u64, count: u64) -> Option<u64> {
    let mut bytes = vec![0; size_of::<libc::iovec>() * count.min(libc::UIO_MAXIOV as u64) as usize];
    File::open(format!("/proc/{thread}/mem")).ok()?.read_exact_at(&mut bytes, vectors).ok()?;
    let lengths = bytes.as_chunks().0.iter().skip(1).step_by(2);
    lengths.copied().map(u64::from_ne_bytes).try_fold(0, u64::checked_add)
}

/// Only a 32-bit program's `open` can lack `O_LARGEFILE`. The numbers are i386's `open`, `openat` and `open_by_handle_at`.
pub async fn is_opening_in_32_bits(thread: u32) -> bool {
    is_in(thread, &[5, 295, 342]).await
}

pub async fn is_stat(thread: u32) -> bool {
    use libc::*;
    is_in(thread, &[SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx]).await
}

/// These calls sync a mount as `syncfs` does, but pass on no error.
pub async fn ignores_syncs_outcome(thread: u32) -> bool {
    is_in(thread, &[libc::SYS_sync, libc::SYS_umount2, libc::SYS_mount]).await
}

async fn is_in(thread: u32, calls: &[i64]) -> bool {
    call_of(thread).await.is_some_and(|(number, _)| calls.contains(&number))
}

pub async fn is_seeking(thread: u32) -> bool {
    is_in(thread, &[libc::SYS_lseek]).await
}

/// The size that the thread's call gives a file, if that is a truncation.
pub async fn truncates_to(thread: u32) -> Option<u64> {
    let flags = match call_of(thread).await? {
        (libc::SYS_truncate | libc::SYS_ftruncate, [_, size, ..]) => return Some(size),
        (libc::SYS_creat, _) => return Some(0),
        (libc::SYS_open, [_, flags, ..]) | (libc::SYS_openat, [_, _, flags, ..]) => flags,
        (libc::SYS_openat2, [_, _, how, ..]) => {
            let look = move || {
                let mut flags = [0; 8];
                File::open(format!("/proc/{thread}/mem")).ok()?.read_exact_at(&mut flags, how).ok()?;
                Some(u64::from_ne_bytes(flags))
            };
            tokio::task::spawn_blocking(look).await.ok()??
        }
        _ => return None,
    };
    (flags as i32 & libc::O_TRUNC != 0).then_some(0)
}

/// Any thread can take an agent's name, but only an agent can escape its supervisor's trace. Unlike the other questions, this one
/// waits for nothing.
pub fn is_agent(thread: u32) -> bool {
    let is_untraced = |status: String| procfs::field(&status, "TracerPid:") == Some("0");
    procfs::read(thread, "comm").is_ok_and(|name| name == "sk-agent\n")
        && procfs::read(thread, "status").is_ok_and(is_untraced)
}

/// As the read-ahead thread is.
pub fn is_in_this_process(thread: u32) -> bool {
    std::fs::exists(format!("/proc/self/task/{thread}")).is_ok_and(|exists| exists)
}

/// Its number and its arguments: proc_pid_syscall(5). The kernel's own threads for io_uring count as in `io_uring_enter`.
pub async fn call_of(thread: u32) -> Option<(i64, [u64; 6])> {
    let look = move || loop {
        let call = std::fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        let mut fields = call.split_ascii_whitespace();
        match fields.next()? {
            "running" => std::thread::sleep(LOOK_INTERVAL),
            // Only those have no stack pointer and no program counter. Their other registers are their creator's.
            _ if call.ends_with(" 0x0 0x0\n") => return Some((libc::SYS_io_uring_enter, [0; 6])),
            number => {
                let parse = |field: &str| u64::from_str_radix(field.strip_prefix("0x")?, 16).ok();
                let arguments: Vec<_> = fields.take(6).map_while(parse).collect();
                return Some((number.parse().ok()?, arguments.try_into().ok()?));
            }
        }
    };
    sk_colocation::unpin();
    tokio::task::spawn_blocking(look).await.ok()?
}
