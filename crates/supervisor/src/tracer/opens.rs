//! Opens after which the kernel could write to a page behind our back.

use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use sk_sys::ptrace::Tracee;

use super::{Sequel, Tracer};
use crate::call::{Flags, PAGE};
use crate::procfs;

/// No name for a process's memory is longer, unless it goes out of its way.
const LONGEST_NAME: u64 = 64;

impl Tracer {
    /// Returns the call's result if it is to be skipped.
    pub(super) fn begin_open(&mut self, tracee: Tracee, folder: i32, name: u64, flags: Flags) -> Option<i64> {
        let flags = match flags {
            Flags::Given(flags) => flags,
            Flags::At(address) => {
                self.reach(tracee).read_words(address).map_or(libc::O_DIRECT, |[flags]| flags as i32)
            }
        };
        // Such a write holds its page for an instant with no call that we see, and an eviction then would lose it.
        if flags & libc::O_ACCMODE != libc::O_RDONLY && self.names_memory(tracee, folder, name) == Some(true)
        {
            return Some(-i64::from(libc::EACCES));
        }
        if flags & libc::O_DIRECT != 0 {
            self.task(tracee).sequel = Some(Sequel::ReadThroughCache);
        }
        None
    }

    /// Whether the name is `/proc/PID/mem`, or a thread's.
    fn names_memory(&mut self, tracee: Tracee, folder: i32, address: u64) -> Option<bool> {
        let mut bytes = [0xFF; LONGEST_NAME as usize];
        let (head, tail) = bytes.split_at_mut(LONGEST_NAME.min(PAGE - address % PAGE) as usize);
        let thread = self.reach(tracee);
        thread.read(address, head).ok()?;
        if !head.contains(&0) && !tail.is_empty() {
            thread.read(address + head.len() as u64, tail).ok()?;
        }
        let name = Path::new(OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes).ok()?.to_bytes()));
        if !name.ends_with("mem") || name.is_absolute() {
            return Some(name.ends_with("mem") && name.starts_with("/proc"));
        }
        let folder = match folder {
            libc::AT_FDCWD => PathBuf::from(format!("/proc/{}/cwd", tracee.0)),
            _ => procfs::descriptor_path(tracee.0, folder),
        };
        Some(rustix::fs::statfs(folder).ok()?.f_type == rustix::fs::PROC_SUPER_MAGIC)
    }
}
