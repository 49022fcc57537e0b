//! Keeps `echo > /dev/stderr` from emptying a job's output file.
//!
//! Linux opens the file behind such a name anew, at its start, and truncates it if asked. Scripts that were written for
//! a terminal or a pipe would so lose all their earlier output. We make such an open append instead.

use std::ffi::CStr;

use sk_sys::ptrace::Registers;
use sk_sys::rack_files::OUTPUT_FILE_FLAGS;

use crate::addresses::PAGE;
use crate::procfs;
use crate::registers::{arguments, replaced};
use crate::thread_memory::ThreadMemory;

/// Longer than any name that [`descriptor_named`] knows.
const NAME_BYTES_MAX: usize = 32;

/// If this open would overwrite an output file by one of its descriptors' names, gives the call to make in its place.
pub fn appending_instead(thread: &ThreadMemory, entry: &Registers) -> Option<Registers> {
    let [a, b, c, d, ..] = arguments(entry);
    let (number, path, flags, mode) = match i64::from(entry.orig_rax as i32) {
        libc::SYS_creat => (libc::SYS_open, a, libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC, b),
        libc::SYS_open => (libc::SYS_open, a, b as i32, c),
        number => (number, b, c as i32, d),
    };
    if flags & libc::O_ACCMODE == libc::O_RDONLY || flags & libc::O_PATH != 0 {
        return None;
    }
    let present = procfs::descriptor_flags(thread.tracee.0, read_descriptor(thread, path)?)?;
    let flags = (flags & !(libc::O_TRUNC | libc::O_DIRECT) | OUTPUT_FILE_FLAGS) as u64;
    (present & OUTPUT_FILE_FLAGS == OUTPUT_FILE_FLAGS).then(|| match number {
        libc::SYS_open => replaced(entry, number, &[path, flags, mode]),
        _ => replaced(entry, number, &[a, path, flags, mode]),
    })
}

fn read_descriptor(thread: &ThreadMemory, path: u64) -> Option<i32> {
    let mut name = [0; NAME_BYTES_MAX];
    // The name may end with its page, and the next may not be mapped.
    let (head, tail) = name.split_at_mut(NAME_BYTES_MAX.min((PAGE - path % PAGE) as usize));
    thread.read(path, head).ok()?;
    if !head.contains(&0) && !tail.is_empty() {
        thread.read(path + head.len() as u64, tail).ok()?;
    }
    descriptor_named(CStr::from_bytes_until_nul(&name).ok()?.to_str().ok()?)
}

fn descriptor_named(name: &str) -> Option<i32> {
    match name {
        "/dev/stdout" => Some(libc::STDOUT_FILENO),
        "/dev/stderr" => Some(libc::STDERR_FILENO),
        _ => name.strip_prefix("/dev/fd/").or(name.strip_prefix("/proc/self/fd/"))?.parse().ok(),
    }
}
