//! `F_GET_SEALS` and `F_ADD_SEALS`, which the kernel would refuse for our memfds. See fcntl(2).

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::fs::OFlags;
use sk_shared_memory::{AGAINST_WRITES, Seals};
use sk_sys::ptrace::Tracee;

use super::Tracer;
use crate::procfs;
use crate::registers::failure;

const IMMUTABLE: Seals = AGAINST_WRITES.union(Seals::SHRINK).union(Seals::GROW);
const KNOWN: Seals = IMMUTABLE.union(Seals::SEAL).union(Seals::EXEC);

// Both give `None` for a file that is not ours.
impl Tracer {
    pub(super) fn get_seals(&self, tracee: Tracee, descriptor: i32) -> Option<Seals> {
        self.job.shared_files.seals(&procfs::descriptor_path(tracee.0, descriptor))
    }

    pub(super) fn add_seals(&self, tracee: Tracee, descriptor: i32, seals: u32) -> Option<i64> {
        self.get_seals(tracee, descriptor)?;
        // Another thread may close the descriptor, so from here on we use a copy.
        let file = File::from(tracee.descriptor(descriptor).ok()?);
        let old = self.job.shared_files.seals(&procfs::own_path(&file))?;
        let added = self.seal(&file, old, Seals::from_bits_retain(seals));
        Some(added.map_or_else(|error| failure(error.raw_os_error().unwrap_or(libc::EIO)), |()| 0))
    }

    fn seal(&self, file: &File, old: Seals, mut added: Seals) -> io::Result<()> {
        let (access, status) = (rustix::fs::fcntl_getfl(file)? & OFlags::RWMODE, file.metadata()?);
        let refusal = match added {
            _ if access == OFlags::RDONLY => Some(libc::EPERM),
            _ if !KNOWN.contains(added) => Some(libc::EINVAL),
            _ if old.contains(Seals::SEAL) => Some(libc::EPERM),
            _ if (added - old).contains(Seals::WRITE) && self.is_mapped_for_writing(status.ino()) => {
                Some(libc::EBUSY)
            }
            _ => None,
        };
        if let Some(refusal) = refusal {
            return Err(io::Error::from_raw_os_error(refusal));
        }
        if added.contains(Seals::EXEC) && status.mode() & 0o111 != 0 {
            added |= IMMUTABLE;
        }
        self.job.shared_files.set_seals(&procfs::own_path(file), old | added)
    }

    fn is_mapped_for_writing(&self, inode: u64) -> bool {
        let has_it = |user: &Tracee| {
            let mappings = procfs::mappings(user.0).unwrap_or_default();
            let may_write = |start| procfs::settings(user.0, start).is_some_and(|it| it.may_write);
            mappings.iter().any(|it| it.shared && it.inode == inode && may_write(it.range.start))
        };
        let is_running = |user: &&Tracee| self.tasks[user].exit_words.is_none();
        self.spaces.values().filter_map(|space| space.users.iter().find(is_running)).any(has_it)
    }
}
