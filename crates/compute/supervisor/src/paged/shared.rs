//! Shared memory, which becomes nameless files in the job's `/dev/shm`: anonymous mappings, memfds and System V segments.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;

use libc::*;
use sk_shared_memory::{AGAINST_WRITES, Seals};
use sk_sys::ptrace::{Registers, Tracee};

use super::Paged;
use crate::call::Map;
use crate::job::Job;
use crate::procfs;
use crate::registers::{failure, replaced};

const FOLDER: &[u8] = b"/dev/shm\0";
const NAMELESS_FILE: i32 = O_TMPFILE | O_RDWR;
/// These would bypass the cache's bound.
const EAGER: i32 = MAP_POPULATE | MAP_LOCKED;

impl Paged {
    /// Makes a shared anonymous mapping from a new file, and returns what `mmap` should.
    ///
    /// The agent does it, so the program never sees the descriptor.
    pub(super) fn map_new_file(&self, job: &Job, map: &Map) -> io::Result<i64> {
        match job.shared_files.create(map.length) {
            Ok(file) => {
                self.map_file(job, &file, &Map { offset: 0, flags: map.flags & !MAP_ANONYMOUS, ..*map })
            }
            Err(_) => Ok(failure(ENOMEM)),
        }
    }

    /// Makes a shared mapping of a memfd. It is complete before any other call can add a seal.
    pub(super) fn map_sealable(&self, job: &Job, file: &File, seals: Seals, map: &Map) -> io::Result<i64> {
        match (seals.intersects(AGAINST_WRITES), map.is_writable()) {
            (false, _) => self.map_file(job, file, map),
            (true, true) => Ok(failure(EPERM)),
            (true, false) => self.map_file(job, &read_only(file)?, map),
        }
    }

    pub(super) fn map_file(&self, job: &Job, file: &File, map: &Map) -> io::Result<i64> {
        let (protection, flags) = (map.protection as u64, (map.flags & !EAGER) as u64);
        self.agent.map(
            job.notification_fd()?,
            file.as_fd(),
            [map.address, map.length, protection, flags, 0, map.offset],
        )
    }

    /// Turns a `memfd_create` into an `open`.
    pub(super) fn open_memfd(&self, tracee: Tracee, entry: &Registers, flags: u32) -> io::Result<Registers> {
        tracee.write(self.area().scratch(), FOLDER)?;
        let mode = if flags & MFD_NOEXEC_SEAL != 0 { 0o666 } else { 0o777 };
        let flags = NAMELESS_FILE | if flags & MFD_CLOEXEC != 0 { O_CLOEXEC } else { 0 };
        Ok(replaced(entry, SYS_open, &[self.area().scratch(), flags as u64, mode]))
    }
}

/// No mapping of the result can be made writable.
pub(super) fn read_only(file: &File) -> io::Result<File> {
    File::open(procfs::own_path(file))
}
