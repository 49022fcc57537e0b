//! What the thread behind a request is calling, where FUSE does not say. The thread must be waiting for its request.
//!
//! Looking can wait for an `execve`, so it is left to a thread that serves no request.

use std::time::Duration;

/// The thread may not have fallen asleep yet.
const LOOK_INTERVAL: Duration = Duration::from_micros(50);

/// What a `pwritev2`'s own flags say, if they do. FUSE passes on only its descriptor's.
pub async fn appends(thread: u32) -> Option<bool> {
    let (_, flags) = call_of(thread).await.filter(|&(number, _)| number == libc::SYS_pwritev2)?;
    (flags & (libc::RWF_APPEND | libc::RWF_NOAPPEND) != 0).then_some(flags & libc::RWF_APPEND != 0)
}

pub async fn is_renaming(thread: u32) -> bool {
    let renames = [libc::SYS_rename, libc::SYS_renameat, libc::SYS_renameat2];
    call_of(thread).await.is_some_and(|(number, _)| renames.contains(&number))
}

pub async fn is_seeking(thread: u32) -> bool {
    call_of(thread).await.is_some_and(|(number, _)| number == libc::SYS_lseek)
}

/// Its number and its sixth argument: proc_pid_syscall(5).
async fn call_of(thread: u32) -> Option<(i64, i32)> {
    let look = move || loop {
        let call = std::fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        let mut fields = call.split_ascii_whitespace();
        match fields.next()? {
            "running" => std::thread::sleep(LOOK_INTERVAL),
            number => {
                let last = u64::from_str_radix(fields.nth(5)?.strip_prefix("0x")?, 16).ok()?;
                return Some((number.parse().ok()?, last as i32));
            }
        }
    };
    sk_colocation::unpin();
    tokio::task::spawn_blocking(look).await.ok()?
}
