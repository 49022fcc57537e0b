//! Memory that has a file behind it, or that we put one behind.
//!
//! A userfaultfd cannot serve a private file mapping, so a large writable one becomes anonymous memory
//! that the pager fills from the file. Shared memory becomes a nameless file in the job's `/dev/shm`.

use std::fs::File;
use std::io;
use std::sync::Arc;

use rustix::fs::OFlags;
use sk_sys::agent::Syscall;
use sk_sys::ptrace::Tracee;

use super::Paged;
use super::layout::Traits;
use crate::call::{Map, PAGE};
use crate::procfs::{self, Mapping};

/// Smaller writable file mappings, which are nearly all libraries' data, stay as they are.
const LARGE_FILE_MAPPING: u64 = 2 << 20;
/// Smaller shared mappings, which are nearly all counters and locks, stay in the kernel.
const LARGE_SHARED_MAPPING: u64 = 1 << 20;
pub(super) const SHARED_MEMORY_FOLDER: &[u8] = b"/dev/shm\0";
pub(super) const NAMELESS_FILE: i32 = libc::O_TMPFILE | libc::O_RDWR;
const DEV_ZERO: (u32, u32) = (1, 5);

/// What a new mapping is, for our purposes.
pub(super) enum Backing {
    Anonymous,
    SharedAnonymous,
    LargePrivateFile(File),
    /// The kernel's business alone.
    Other,
}

/// Whether a light process that makes this mapping must be adopted, however little it has so far.
pub fn must_be_paged(tracee: Tracee, map: &Map) -> bool {
    match Backing::of(tracee, map) {
        Backing::LargePrivateFile(_) => true,
        Backing::SharedAnonymous => map.length >= LARGE_SHARED_MAPPING,
        // It would look like a file mapping at adoption.
        Backing::Anonymous => !map.has(libc::MAP_ANONYMOUS),
        Backing::Other => false,
    }
}

impl Backing {
    pub(super) fn of(tracee: Tracee, map: &Map) -> Self {
        // The loader maps every library with `MAP_DENYWRITE`, so those need no closer look.
        let is_large = map.length >= LARGE_FILE_MAPPING && map.is_writable() && !map.is_shared();
        let mut is_anonymous = map.has(libc::MAP_ANONYMOUS);
        if !is_anonymous && (is_large || !map.has(libc::MAP_DENYWRITE)) {
            let Some((kind, device)) = procfs::open_file(tracee.0, map.descriptor) else {
                return Self::Other;
            };
            is_anonymous = kind.is_char_device() && device == DEV_ZERO;
            if is_large && kind.is_file() && map.offset.is_multiple_of(PAGE) && map.offset < 1 << 62 {
                return readable_copy(tracee, map.descriptor).map_or(Self::Other, Self::LargePrivateFile);
            }
        }
        match (is_anonymous, map.is_shared()) {
            (true, false) => Self::Anonymous,
            (true, true) => Self::SharedAnonymous,
            (false, _) => Self::Other,
        }
    }
}

/// Our own descriptor for the thread's file, if the thread may read it and it is an ordinary one.
fn readable_copy(tracee: Tracee, descriptor: i32) -> Option<File> {
    let file = File::from(tracee.descriptor(descriptor).ok()?);
    let flags = rustix::fs::fcntl_getfl(&file).ok()?;
    // The files of /proc and /sys, which could tell root more than the job, claim at most a page.
    let is_ordinary = file.metadata().is_ok_and(|it| it.is_file() && it.len() > PAGE);
    (is_ordinary && !flags.intersects(OFlags::WRONLY | OFlags::PATH | OFlags::DIRECT)).then_some(file)
}

impl Paged {
    pub(super) fn wants_file_for(&mut self, map: &Map) -> io::Result<bool> {
        Ok(map.length >= LARGE_SHARED_MAPPING || !self.unpaged.admit_shared(self.agent.pid(), map.length)?)
    }

    /// Makes a shared anonymous mapping from a new file, and returns what `mmap` should.
    ///
    /// The agent does it, so the program never sees the descriptor.
    pub(super) fn map_shared_file(&self, map: &Map) -> io::Result<i64> {
        let open = Syscall::new(libc::SYS_open, &[self.agent.data_address(), NAMELESS_FILE as u64, 0o600]);
        let Ok(file) = u64::try_from(self.agent.run(&[open], SHARED_MEMORY_FOLDER)?[0]) else {
            return Ok(-i64::from(libc::ENOMEM));
        };
        let dropped = libc::MAP_ANONYMOUS | libc::MAP_POPULATE | libc::MAP_LOCKED;
        let (protection, flags) = (map.protection as u64, (map.flags & !dropped) as u64);
        let calls = [
            Syscall::new(libc::SYS_ftruncate, &[file, map.length]).expecting(0),
            Syscall::new(libc::SYS_mmap, &[map.address, map.length, protection, flags, file]),
        ];
        let results = self.agent.run(&calls, &[])?;
        self.call(libc::SYS_close, &[file])?;
        Ok(results.get(1).copied().unwrap_or(-i64::from(libc::ENOMEM)))
    }

    /// Pages the large data segments that `execve` mapped. The program must not have run yet.
    pub(super) fn page_initialised_data(&mut self, mappings: &[Mapping]) -> io::Result<()> {
        let is_large =
            |it: &&Mapping| it.is_private_file() && it.is_writable() && it.bytes() >= LARGE_FILE_MAPPING;
        for mapping in mappings.iter().filter(is_large) {
            let (start, end) = (mapping.range.start, mapping.range.end);
            let Ok(file) = File::open(format!("/proc/{}/map_files/{start:x}-{end:x}", self.agent.pid()))
            else {
                continue;
            };
            // The kernel has cleared the end of the last page, where .bss begins.
            let range = start..end - PAGE;
            let mut change = self.space().change(std::slice::from_ref(&range));
            if self.map_at(&range, mapping.protection, libc::MAP_FIXED)? {
                self.add(&mut change, range, Traits::of_file(Arc::new(file), mapping.offset, start))?;
            }
        }
        Ok(())
    }
}
