//! What `/proc` says about a task. See proc(5).

mod descriptors;
mod fields;
mod mappings;
mod signals;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::process::Rlimit;
use sk_sys::procfs::{field, numbers_in, read};

pub use self::descriptors::*;
pub use self::fields::*;
pub use self::mappings::*;
pub use self::signals::*;
use crate::addresses::PAGE;

const LOOK_INTERVAL: Duration = Duration::from_micros(20);
const MOST_LOOKS: u32 = 2000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Sizes {
    pub mapped_bytes: u64,
    /// Private writable mappings and the stack, touched or not.
    pub writable_bytes: u64,
    pub resident_bytes: u64,
    pub anonymous_resident_bytes: u64,
}

pub fn sizes(pid: i32) -> io::Result<Sizes> {
    let text = read(pid, "statm")?;
    let pages: Vec<u64> = text.split_ascii_whitespace().filter_map(|field| field.parse().ok()).collect();
    let [mapped, resident, file_backed, _, _, writable, ..] = pages[..] else { return Err(malformed()) };
    Ok(Sizes {
        mapped_bytes: mapped * PAGE,
        writable_bytes: writable * PAGE,
        resident_bytes: resident * PAGE,
        anonymous_resident_bytes: resident.saturating_sub(file_backed) * PAGE,
    })
}

pub fn locked_bytes(pid: i32) -> io::Result<u64> {
    let kibibytes = status_field(pid, "VmLck:")?;
    Ok(number(kibibytes.trim_end_matches("kB").trim(), 10)? << 10)
}

/// Reads even what the task may not, but fails at a page that is evicted.
pub fn peek(pid: i32, address: u64, into: &mut [u8]) -> io::Result<()> {
    File::open(format!("/proc/{pid}/mem"))?.read_exact_at(into, address)
}

pub fn heap_start(pid: i32) -> io::Result<u64> {
    stat_field(pid, 47)?.parse().map_err(|_| malformed())
}

/// Where the stack pointer was when its program began.
pub fn stack_start(pid: i32) -> io::Result<u64> {
    stat_field(pid, 28)?.parse().map_err(|_| malformed())
}

pub fn arguments_and_environment(pid: i32) -> io::Result<[Range<u64>; 2]> {
    let address = |field| stat_field(pid, field)?.parse::<u64>().map_err(|_| malformed());
    Ok([address(48)?..address(49)?, address(50)?..address(51)?])
}

pub fn has_exited(pid: i32) -> bool {
    stat_field(pid, 3).map_or(true, |state| state == "Z" || state == "X")
}

/// Whether it has taken a fatal signal, which it does before its stop at its exit.
pub fn is_dying(pid: i32) -> bool {
    const PF_SIGNALED: u64 = 0x400;
    stat_field(pid, 9).ok().and_then(|it| it.parse::<u64>().ok()).is_none_or(|flags| flags & PF_SIGNALED != 0)
}

/// Whether it is stopped for its tracer, or dead.
pub fn is_still(pid: i32) -> bool {
    stat_field(pid, 3).map_or(true, |state| matches!(&*state, "t" | "Z" | "X"))
}

/// Whether it has executed no program since its fork.
pub fn is_only_forked(pid: i32) -> io::Result<bool> {
    Ok(stat(pid)?[9] & libc::PF_FORKNOEXEC as u64 != 0)
}

/// Whether it is in a wait that a signal would end.
pub fn is_asleep(pid: i32) -> bool {
    stat_field(pid, 3).is_ok_and(|state| state == "S")
}

/// The call that it sleeps in, which is -1 in a page fault. Gives nothing while it runs, but may if it has only just been woken.
pub fn blocked_call(pid: i32) -> Option<i64> {
    read(pid, "syscall").ok()?.split(' ').next()?.parse().ok()
}

/// How many seccomp filters the task has been given since the job's first.
pub fn later_filters(pid: i32) -> io::Result<usize> {
    Ok(filters(pid)?.saturating_sub(filters(std::process::id() as i32)? + 1) as usize)
}

/// Where in its file the call begins in which the task is waiting, or about to, if that is a read.
pub fn read_offset(pid: i32) -> Option<u64> {
    let mut call = read(pid, "syscall").ok()?;
    // The thread may not have gone to sleep yet.
    for _ in 0..MOST_LOOKS {
        if !call.starts_with("running") {
            break;
        }
        std::thread::sleep(LOOK_INTERVAL);
        call = read(pid, "syscall").ok()?;
    }
    let mut words = call.split(' ');
    let number = words.next()?.parse().ok()?;
    let mut argument = |skipped| u64::from_str_radix(words.nth(skipped)?.strip_prefix("0x")?, 16).ok();
    let (descriptor, offset) = (argument(0)? as i32, argument(2)?);
    match number {
        libc::SYS_pread64 | libc::SYS_preadv | libc::SYS_preadv2 if offset != u64::MAX => Some(offset),
        libc::SYS_read | libc::SYS_readv | libc::SYS_preadv2 => descriptor_offset(pid, descriptor),
        _ => None,
    }
}

fn filters(pid: i32) -> io::Result<u32> {
    status_field(pid, "Seccomp_filters:")?.parse().map_err(|_| malformed())
}

/// Its id in its own namespace.
pub fn own_pid(pid: i32) -> Option<i32> {
    status_field(pid, "NSpid:").ok()?.split_ascii_whitespace().last()?.parse().ok()
}

/// The job's live processes that nobody traces, which only the agent's code can make.
pub fn untraced_processes() -> Vec<i32> {
    let is_untraced = |&pid: &i32| {
        let has_our_filter = filters(pid).ok() > filters(std::process::id() as i32).ok();
        has_our_filter && status_field(pid, "TracerPid:").is_ok_and(|it| it == "0") && !has_exited(pid)
    };
    numbers_in("/proc").map(|pid| pid as i32).filter(is_untraced).collect()
}

pub struct Limits(String);

impl Limits {
    pub fn of(pid: i32) -> io::Result<Self> {
        read(pid, "limits").map(Self)
    }

    pub fn get(&self, name: &str) -> io::Result<Rlimit> {
        let line = field(&self.0, name).ok_or_else(malformed)?;
        let mut values = line.split_ascii_whitespace().map(|value| value.parse().ok());
        Ok(Rlimit { current: values.next().flatten(), maximum: values.next().flatten() })
    }
}

/// What follows `label` in the task's status.
pub fn status_field(pid: i32, label: &str) -> io::Result<String> {
    let text = read(pid, "status")?;
    field(&text, label).map(str::to_owned).ok_or_else(malformed)
}

/// Fields count from 1. The second is the task's name, which may hold anything.
fn stat_field(pid: i32, number: usize) -> io::Result<String> {
    let text = read(pid, "stat")?;
    sk_sys::procfs::stat_field(&text, number).map(str::to_owned).ok_or_else(malformed)
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a file in /proc has an unknown format")
}
