//! The `ioctl` by which a supervisor tells the file client how to answer the next request about a name.
//!
//! `sk_fuse::StandIns` says what that is for. It is made on any directory of the mount, by root and from outside any job.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;

/// Three words, and a name that is padded with zeros.
const BYTES: usize = 3 * 8 + 256;
pub const COMMAND: u32 = 0x4000_5378 | (BYTES as u32) << 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StandIn {
    /// As `stat` gives its number.
    pub folder: u64,
    /// It is empty for a file that was made with `O_TMPFILE`.
    pub name: OsString,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The name leads to the inode with this number.
    File(u64),
    /// It leads to an empty folder that does not exist.
    Folder,
    /// It seems to be free, and making it gives the socket that it leads to already.
    Socket,
    /// It is answered truly again.
    Withdrawn,
}

impl StandIn {
    pub fn send(&self, directory: BorrowedFd<'_>) -> io::Result<()> {
        let role = match self.role {
            Role::File(inode) => [0, inode],
            Role::Folder => [1, 0],
            Role::Socket => [2, 0],
            Role::Withdrawn => [3, 0],
        };
        let words = [self.folder, role[0], role[1]].map(u64::to_ne_bytes);
        let mut bytes = [words.as_flattened(), self.name.as_bytes()].concat();
        bytes.resize(BYTES, 0);
        // SAFETY: the kernel reads as many bytes as the command says, and writes none.
        match unsafe { libc::ioctl(directory.as_raw_fd(), COMMAND.into(), bytes.as_ptr()) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (words, name) = bytes.split_at_checked(3 * 8)?;
        let [folder, role, inode] = words.as_chunks().0.first_chunk()?.map(u64::from_ne_bytes);
        let role = *[Role::File(inode), Role::Folder, Role::Socket, Role::Withdrawn].get(role as usize)?;
        Some(Self { folder, name: OsStr::from_bytes(name.split(|&byte| byte == 0).next()?).into(), role })
    }
}
