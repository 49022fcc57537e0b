//! What a supervisor asks of the file client, about calls that the kernel does not pass on to FUSE.
//!
//! These are `ioctl`s on any directory of the rack's files. Only root may make them, except for [`flock_command`].

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

/// The upper half of each says how many bytes are passed in.
pub const SAVE_ALL: u32 = 0x4008_5370;
pub const NOTE_MAPPING: u32 = 0x4020_5371;
/// For a mapping that is not writable yet, but could be made so.
pub const NOTE_READ_MAPPING: u32 = 0x4020_5372;
pub const SAVE_STORES: u32 = 0x4008_5373;
pub const LOCATE_FOLDER: u32 = 0x4008_5377;
/// This one is made on a file. Its answer has up to [`LOCKS_MAX`] locks.
pub const LOCKS: u32 = 0x8000_537f | (size_of::<[LockWords; LOCKS_MAX]>() as u32) << 16;
pub const LOCKS_MAX: usize = 512;
/// These two are made on a file that has been opened with [`SEQUENTIAL_OUTPUT_FLAGS`].
pub const NEXT_OFFSET: u32 = 0x8008_53a0;
pub const SET_NEXT_OFFSET: u32 = 0x4008_53a1;

/// A job's output files are opened with these. `O_ASYNC` does nothing to a regular file, and `fcntl` cannot take it away
/// from one, so it marks the descriptor for the supervisor, wherever that is passed.
pub const OUTPUT_FILE_FLAGS: i32 = libc::O_APPEND | libc::O_ASYNC;
/// An output file that a program has opened again, by a name such as `/dev/stdout`, has these. Like a pipe, it cannot be
/// emptied or sought in. `O_NONBLOCK` does nothing to a regular file either.
pub const REOPENED_OUTPUT_FLAGS: i32 = OUTPUT_FILE_FLAGS | libc::O_NONBLOCK;
/// It has these instead if the program has asked neither to empty it nor to append, and so may place its writes with `pwrite`.
/// The file client appends each write that begins where the descriptor's last one ended, and refuses any other.
/// The first may begin at the file's start or at its end.
pub const SEQUENTIAL_OUTPUT_FLAGS: i32 = REOPENED_OUTPUT_FLAGS & !libc::O_APPEND;
/// The file client gives this error for such an open that lacks those flags. The supervisor then repeats it with them.
pub const MUST_APPEND: i32 = libc::ESPIPE;

const FLOCK: u32 = 0x5380;

/// The `ioctl` that a program makes in place of a `flock` of a directory, if the operation is valid.
pub fn flock_command(operation: i32) -> Option<u32> {
    matches!(operation & !libc::LOCK_NB, libc::LOCK_SH | libc::LOCK_EX | libc::LOCK_UN)
        .then(|| FLOCK | operation as u32)
}

/// The other way round.
pub fn flock_operation(command: u32) -> Option<i32> {
    Some((command ^ FLOCK) as i32).filter(|&operation| flock_command(operation).is_some())
}

/// Returns once all that has been written on this node is durable or lost. It reports the losses of this thread's job.
pub fn save_all(directory: BorrowedFd<'_>, thread: i32) -> io::Result<()> {
    request(directory, SAVE_ALL, &[thread as u64])
}

/// Call it before a thread maps these bytes of the file with this inode number, shared and by a descriptor that can write.
pub fn note_mapping(
    directory: BorrowedFd<'_>,
    inode: u64,
    thread: i32,
    bytes: Range<u64>,
    is_writable: bool,
) -> io::Result<()> {
    let command = if is_writable { NOTE_MAPPING } else { NOTE_READ_MAPPING };
    request(directory, command, &[inode, thread as u64, bytes.start, bytes.end])
}

/// Call it before such a mapping ends. Returns once other machines can read what has been stored to it, unless a `close`
/// is still to come.
pub fn save_stores(directory: BorrowedFd<'_>, inode: u64) -> io::Result<()> {
    request(directory, SAVE_STORES, &[inode])
}

/// Has the kernel look up the folder with this inode number where it is now. It gives `ENOENT` if that has been removed.
pub fn locate_folder(directory: BorrowedFd<'_>, inode: u64) -> io::Result<()> {
    request(directory, LOCATE_FOLDER, &[inode])
}

/// Where the next write must begin, if the file has been opened with [`SEQUENTIAL_OUTPUT_FLAGS`].
pub fn next_offset(file: BorrowedFd<'_>) -> io::Result<Option<u64>> {
    let mut offset = 0u64;
    // SAFETY: the command's number bounds the answer to one word.
    match unsafe { libc::ioctl(file.as_raw_fd(), NEXT_OFFSET.into(), &raw mut offset) } {
        ..0 => Err(io::Error::last_os_error()),
        words => Ok((words > 0).then_some(offset)),
    }
}

pub fn set_next_offset(file: BorrowedFd<'_>, offset: u64) -> io::Result<()> {
    request(file, SET_NEXT_OFFSET, &[offset])
}

/// A lock that was taken through an open file description.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeldLock {
    /// Otherwise it is from `fcntl`. FUSE does not say whether a process owns that, or the description.
    pub is_flock: bool,
    pub is_exclusive: bool,
    pub first: u64,
    /// Inclusive.
    pub last: u64,
    /// The process that took it, as its job sees it, or zero if that has gone.
    pub pid: u32,
}

type LockWords = [u64; 3];

impl HeldLock {
    /// Its part of the answer to [`LOCKS`].
    pub fn to_bytes(self) -> Vec<u8> {
        let kind = u64::from(self.pid) << 2 | u64::from(self.is_flock) << 1 | u64::from(self.is_exclusive);
        [kind, self.first, self.last].map(u64::to_ne_bytes).concat()
    }

    fn from_words(&[kind, first, last]: &LockWords) -> Self {
        Self { is_flock: kind & 2 != 0, is_exclusive: kind & 1 != 0, first, last, pid: (kind >> 2) as u32 }
    }
}

/// The kernel keeps no record of the locks on the rack's files. The file must be a regular one.
pub fn locks(file: BorrowedFd<'_>) -> io::Result<Vec<HeldLock>> {
    let mut answer = [LockWords::default(); LOCKS_MAX];
    // SAFETY: the command's number bounds the answer to the size of this array.
    let count = unsafe { libc::ioctl(file.as_raw_fd(), LOCKS.into(), &raw mut answer) };
    let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
    Ok(answer.iter().take(count).map(HeldLock::from_words).collect())
}

fn request(directory: BorrowedFd<'_>, command: u32, argument: &[u64]) -> io::Result<()> {
    assert_eq!(command as usize >> 16, 0x4000 | size_of_val(argument));
    // SAFETY: the command's number says that the kernel only reads, and just the argument's bytes.
    match unsafe { libc::ioctl(directory.as_raw_fd(), command.into(), argument.as_ptr()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
