//! Keeps `getcwd` right when another machine moves a working folder in `/rack`, or a folder above it.
//!
//! That call reads the kernel's cache of names, and asks no file system (`fs/d_path.c`). So we look its answer up first.

use std::fs::read_link;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, Statx, StatxFlags, open, openat2, statx};
use sk_sys::rack_files;

use crate::registers::failure;

/// A folder that keeps moving gets the last path that we have found for it.
const MOST_CORRECTIONS: usize = 8;

/// How often in a row a thread has made its `getcwd` again.
///
/// If the folder moves after we have let the call go, any lookup of the old path, ours too, makes the kernel take the folder
/// for removed. The next try corrects that, or is refused if it has really been removed.
#[derive(Default)]
pub struct Repeats(usize);

impl Repeats {
    /// Takes the kernel's answer.
    pub fn is_another_due(&mut self, result: i64) -> bool {
        let is_due = result == failure(libc::ENOENT) && self.0 < MOST_CORRECTIONS;
        self.0 = if is_due { self.0 + 1 } else { 0 };
        is_due
    }
}

/// A stopped thread's working folder, which is one of the rack's.
pub struct WorkingFolder {
    pub thread: i32,
    pub identity: Statx,
}

impl WorkingFolder {
    /// Whether the kernel knows its path to be right without asking the file client, as under leases. It never waits.
    pub fn is_surely_in_place(&self) -> bool {
        self.is_in_place(ResolveFlags::CACHED)
    }

    /// Returns once the kernel has the folder at its present place, or gives `ENOENT` if it has been removed.
    pub fn correct(&self, open_rack: impl Fn() -> rustix::io::Result<OwnedFd>) -> io::Result<()> {
        for _ in 0..MOST_CORRECTIONS {
            if self.is_in_place(ResolveFlags::empty()) {
                break;
            }
            rack_files::locate_folder(open_rack()?.as_fd(), self.identity.stx_ino)?;
        }
        Ok(())
    }

    fn is_in_place(&self, how: ResolveFlags) -> bool {
        let key = |it: &Statx| (it.stx_dev_major, it.stx_dev_minor, it.stx_ino);
        match self.look_up(how) {
            Ok(found) => key(&found) == key(&self.identity),
            // `getcwd` fails too, and the C library then walks the folders itself.
            Err(error) => error.raw_os_error() == Some(libc::ENAMETOOLONG),
        }
    }

    /// What is at the path that the kernel would give. A symbolic link that has taken an old name is not followed.
    fn look_up(&self, how: ResolveFlags) -> io::Result<Statx> {
        let [root, folder] = ["root", "cwd"].map(|link| format!("/proc/{}/{link}", self.thread));
        let (path, flags) = (read_link(folder)?, OFlags::PATH | OFlags::CLOEXEC);
        let path = Path::new("/").join(path.strip_prefix(read_link(&root)?).unwrap_or(&path));
        let how = how | ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS;
        let found = openat2(open(root, flags, Mode::empty())?, path, flags, Mode::empty(), how)?;
        Ok(statx(found, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?)
    }
}
