//! What the thread behind a request is calling, where FUSE does not say. The thread must be waiting for its request.
//!
//! Looking can wait for an `execve`, so it is left to a thread that serves no request.

use std::ffi::{CStr, CString};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::time::Duration;

use sk_protocol::storage::{FileError, Name};
use sk_sys::procfs;

use crate::Result;

/// What FUSE calls a thread outside the mount's pid namespace.
pub const UNSEEN: u32 = 0;
/// The thread may not have fallen asleep yet.
const LOOK_INTERVAL: Duration = Duration::from_micros(50);
/// The kernel's function that goes through the parts of a path (`fs/namei.c`).
const PATH_WALK: &str = "link_path_walk";
const STACK_LOOKS_MAX: u32 = 20;
const PLACING_FLAGS: i32 = libc::RWF_APPEND | libc::RWF_NOAPPEND;
const COPIES: [i64; 3] = [libc::SYS_sendfile, libc::SYS_splice, libc::SYS_copy_file_range];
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
            let look = move || submitted(thread, pointers, count).any(|it| overrules(it.flags));
            let may_overrule = tokio::task::spawn_blocking(look).await.unwrap_or(false);
            if may_overrule { Err(FileError::Invalid) } else { Ok(Some(descriptor_appends)) }
        }
        _ => Ok(Some(descriptor_appends)),
    }
}

/// What we need of a `struct iocb`: linux/aio_abi.h.
struct Submitted {
    flags: i32,
    offset: u64,
}

fn submitted(thread: u32, pointers: u64, count: u64) -> impl Iterator<Item = Submitted> {
    let memory = memory_of(thread);
    (0..count.min(SUBMITTED_MAX)).map_while(move |index| {
        let memory = memory.as_ref()?;
        let block = word_at(memory, pointers.checked_add(8 * index)?)?;
        let field = |offset| word_at(memory, block.checked_add(offset)?);
        Some(Submitted { flags: field(12)? as i32, offset: field(40)? })
    })
}

fn memory_of(thread: u32) -> Option<File> {
    File::open(format!("/proc/{thread}/mem")).ok()
}

fn word_at(memory: &File, address: u64) -> Option<u64> {
    let mut bytes = [0; 8];
    memory.read_exact_at(&mut bytes, address).ok().map(|()| u64::from_ne_bytes(bytes))
}

async fn read_word(thread: u32, address: u64) -> Option<u64> {
    tokio::task::spawn_blocking(move || word_at(&memory_of(thread)?, address)).await.ok()?
}

pub async fn is_renaming(thread: u32) -> bool {
    is_in(thread, &[libc::SYS_rename, libc::SYS_renameat, libc::SYS_renameat2]).await
}

/// Whether the thread is going through the parts of a path, and so has no folder's lock. A call takes those only once it has
/// resolved all its paths. Gives `None` if the kernel does not show that: see proc_pid_stack(5).
pub async fn is_walking_a_path(thread: u32) -> Option<bool> {
    static HAS_SYMBOL: LazyLock<bool> = LazyLock::new(|| {
        let names_it = |line: String| line.split(' ').nth(2).is_some_and(|name| name.starts_with(PATH_WALK));
        File::open("/proc/kallsyms")
            .is_ok_and(|all| BufReader::new(all).lines().map_while(|it| it.ok()).any(names_it))
    });
    call_of(thread).await?;
    let look = move || match stack_of(thread)? {
        stack if stack.contains(PATH_WALK) => Some(true),
        stack => (stack.contains("] fuse_") && *HAS_SYMBOL).then_some(false),
    };
    tokio::task::spawn_blocking(look).await.ok()?
}

/// Whether the thread is known to be outside any change of attributes. Unlike most questions, it is also for a thread that waits for a CPU.
pub async fn is_outside_setattr(thread: u32) -> bool {
    let look = move || stack_of(thread).is_some_and(|stack| !stack.contains("] fuse_setattr"));
    tokio::task::spawn_blocking(look).await.unwrap_or(false)
}

/// The kernel's functions that the thread is in. A thread that runs meanwhile shows them in part at most, so two looks must agree.
fn stack_of(thread: u32) -> Option<String> {
    let mut last = String::new();
    for _ in 0..STACK_LOOKS_MAX {
        let stack = std::fs::read_to_string(format!("/proc/{thread}/stack")).ok()?;
        if stack == last && stack.contains("+0x") {
            return Some(stack);
        }
        last = stack;
        std::thread::sleep(LOOK_INTERVAL);
    }
    None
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
    let length = memory_of(thread)?.read_at(&mut bytes, address).ok()?;
    CStr::from_bytes_until_nul(&bytes[..length]).ok().map(CString::from)
}

/// Gives `None` for io_uring, whose requests we cannot see.
pub async fn is_writing(thread: u32) -> Option<bool> {
    use libc::*;
    let writes = [SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2, SYS_io_submit];
    match call_of(thread).await {
        Some((libc::SYS_io_uring_enter, _)) => None,
        call => Some(call.is_some_and(|(number, _)| writes.contains(&number) || COPIES.contains(&number))),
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

/// Whether the thread is in a copy, and its latest part, which begins at `offset`, is not known to be the first.
pub async fn is_in_later_part_of_copy(thread: u32, offset: Option<u64>) -> bool {
    if !is_in(thread, &COPIES).await {
        return false;
    }
    let Some(offset) = offset else { return true };
    has_written_before(thread, offset, 0).await != Some(false)
}

/// Whether a request for these bytes is not the first of its thread's call. Gives `None` if we cannot see that, as with io_uring.
pub async fn has_written_before(thread: u32, offset: u64, length: u32) -> Option<bool> {
    const AT_POSITION: u64 = u64::MAX;
    // A position, in a descriptor or in the caller's memory, moves only when the call returns.
    let start = match call_of(thread).await? {
        (libc::SYS_write | libc::SYS_pwrite64, [_, _, count, ..]) if count == u64::from(length) => offset,
        (libc::SYS_write | libc::SYS_writev | libc::SYS_sendfile, [descriptor, ..])
        | (libc::SYS_pwritev2, [descriptor, _, _, AT_POSITION, ..])
        | (libc::SYS_splice | libc::SYS_copy_file_range, [_, _, descriptor, 0, ..]) => {
            // See proc_pid_fdinfo(5).
            let info = procfs::read(thread, &format!("fdinfo/{}", descriptor as u32)).ok()?;
            procfs::field(&info, "pos:")?.parse().ok()?
        }
        (libc::SYS_pwrite64 | libc::SYS_pwritev | libc::SYS_pwritev2, [_, _, _, start, ..]) => start,
        (libc::SYS_splice | libc::SYS_copy_file_range, [_, _, _, address, ..]) => {
            read_word(thread, address).await?
        }
        (libc::SYS_io_submit, [_, count, pointers, ..]) => {
            let look = move || submitted(thread, pointers, count).all(|it| it.offset != offset);
            return tokio::task::spawn_blocking(look).await.ok();
        }
        _ => return None,
    };
    Some(start != offset)
}

/// That of an array of `struct iovec`.
fn total_length(thread: u32, vectors: u64, count: u64) -> Option<u64> {
    let mut bytes = vec![0; size_of::<libc::iovec>() * count.min(libc::UIO_MAXIOV as u64) as usize];
    memory_of(thread)?.read_exact_at(&mut bytes, vectors).ok()?;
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
        (libc::SYS_openat2, [_, _, how, ..]) => read_word(thread, how).await?,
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
