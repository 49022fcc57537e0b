//! Finds out whether a `pwritev2` appends. FUSE passes on only its descriptor's flags, and on a login machine no
//! supervisor refuses the call's own.

use std::time::Duration;

/// The thread may not have fallen asleep yet.
const LOOK_INTERVAL: Duration = Duration::from_micros(50);

/// The thread must be waiting for its request. Gives `None` if its call has no such flag. This can wait for an `execve`,
/// so no thread that serves requests may call it.
pub fn appends(thread: u32) -> Option<bool> {
    loop {
        let call = std::fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        if !call.starts_with("running") {
            return parse(&call);
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
}

/// proc_pid_syscall(5): the call's number, and then its arguments.
fn parse(call: &str) -> Option<bool> {
    let mut fields = call.split(' ');
    fields.next()?.parse().ok().filter(|number: &i64| *number == libc::SYS_pwritev2)?;
    let flags = u64::from_str_radix(fields.nth(5)?.strip_prefix("0x")?, 16).ok()? as i32;
    (flags & (libc::RWF_APPEND | libc::RWF_NOAPPEND) != 0).then_some(flags & libc::RWF_APPEND != 0)
}
