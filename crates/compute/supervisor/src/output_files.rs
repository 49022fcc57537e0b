//! Keeps `echo > /dev/stderr` from emptying a job's output file.
//!
//! Linux opens the file behind such a name anew, at its start, and truncates it if asked. Scripts that were written for
//! a terminal or a pipe would so lose all their earlier output. We make such an open append instead. The program has
//! not asked for that, so the file client refuses it any seek, after which it would write to the wrong place.
//!
//! To refuse seeks is to refuse `pwrite` too, which some programs use for any regular file. They open it without `O_TRUNC`
//! or `O_APPEND`. So such an open may seek, and the file client refuses only the writes that are out of order.

use std::ffi::CStr;

use sk_sys::ptrace::{Registers, Tracee};
use sk_sys::rack_files::{MUST_APPEND, OUTPUT_FILE_FLAGS, REOPENED_OUTPUT_FLAGS, SEQUENTIAL_OUTPUT_FLAGS};

use crate::addresses::PAGE;
use crate::procfs;
use crate::registers::{arguments, failure, replaced};
use crate::thread_memory::ThreadMemory;

/// Longer than any name that [`descriptor_named`] knows.
const NAME_BYTES_MAX: usize = 32;

/// If this open would overwrite an output file by one of its descriptors' names, gives the call to make in its place.
///
/// `refused` has the arguments of the thread's last open, if the file client found that its path led to such a name.
pub fn appending_instead(
    thread: &ThreadMemory,
    entry: &Registers,
    refused: Option<[u64; 6]>,
) -> Option<Registers> {
    let [a, b, c, d, ..] = arguments(entry);
    let (number, path, flags, mode) = match i64::from(entry.orig_rax as i32) {
        libc::SYS_creat => (libc::SYS_open, a, libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC, b),
        libc::SYS_open => (libc::SYS_open, a, b as i32, c),
        number => (number, b, c as i32, d),
    };
    if flags & libc::O_ACCMODE == libc::O_RDONLY || flags & libc::O_PATH != 0 {
        return None;
    }
    let is_output = refused == Some(arguments(entry))
        || read_descriptor(thread, path).is_some_and(|(holder, it)| has_flags(holder, it, OUTPUT_FILE_FLAGS));
    let places_writes = flags & (libc::O_ACCMODE | libc::O_TRUNC | libc::O_APPEND) == libc::O_WRONLY;
    let marks = if places_writes { SEQUENTIAL_OUTPUT_FLAGS } else { REOPENED_OUTPUT_FLAGS };
    let flags = (flags & !(libc::O_TRUNC | libc::O_DIRECT) | marks) as u64;
    is_output.then(|| match number {
        libc::SYS_open => replaced(entry, number, &[path, flags, mode]),
        _ => replaced(entry, number, &[a, path, flags, mode]),
    })
}

/// Whether an open with this result is to be made again, appending. The flags of an `openat2` are not ours to change.
pub fn must_be_repeated(entry: &Registers, result: u64) -> bool {
    result as i64 == failure(MUST_APPEND) && i64::from(entry.orig_rax as i32) != libc::SYS_openat2
}

/// The result of an `ftruncate` that is not to be made. Some programs, such as `sort`, empty their output in this way.
pub fn answer_to_truncation(tracee: Tracee, descriptor: i32, length: u64) -> Option<i64> {
    let result = if length == 0 { 0 } else { failure(libc::EINVAL) };
    // Both kinds of reopened output files have these.
    has_flags(tracee, descriptor, SEQUENTIAL_OUTPUT_FLAGS).then_some(result)
}

fn has_flags(holder: Tracee, descriptor: i32, flags: i32) -> bool {
    procfs::descriptor_flags(holder.0, descriptor).is_some_and(|present| present & flags == flags)
}

pub fn read_descriptor(thread: &ThreadMemory, path: u64) -> Option<(Tracee, i32)> {
    let mut name = [0; NAME_BYTES_MAX];
    // The name may end with its page, and the next may not be mapped.
    let (head, tail) = name.split_at_mut(NAME_BYTES_MAX.min((PAGE - path % PAGE) as usize));
    thread.read(path, head).ok()?;
    if !head.contains(&0) && !tail.is_empty() {
        thread.read(path + head.len() as u64, tail).ok()?;
    }
    descriptor_named(thread.tracee, CStr::from_bytes_until_nul(&name).ok()?.to_str().ok()?)
}

/// Also gives the thread that holds it.
fn descriptor_named(caller: Tracee, name: &str) -> Option<(Tracee, i32)> {
    let (holder, number) = match name {
        "/dev/stdout" => return Some((caller, libc::STDOUT_FILENO)),
        "/dev/stderr" => return Some((caller, libc::STDERR_FILENO)),
        _ => match name.split_once("/fd/")? {
            ("/dev" | "/proc/self" | "/proc/thread-self", number) => (caller, number),
            (folder, number) => {
                (Tracee(caller.resolve(folder.strip_prefix("/proc/")?.parse().ok()?).ok()?), number)
            }
        },
    };
    Some((holder, number.parse().ok()?))
}
