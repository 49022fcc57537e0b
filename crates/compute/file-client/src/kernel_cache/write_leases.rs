//! Reaches a file on which a program has a write lease, so that nobody else can open it: fcntl(2).

use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{AtFlags, Statx, StatxFlags, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use sk_protocol::storage::InodeId;
use sk_sys::file_handle::open_fuse_inode;

/// The kernel lists its locks a piece at a time, and leaves one out if an earlier one ends in between.
const LOOKS_MAX: usize = 3;

/// Calls `work` with the file open for reading, or if a lease forbids that, with a [borrowed](Leases::borrow_descriptor) descriptor.
pub fn open_or_borrow<T>(
    mount: &File,
    file: InodeId,
    work: impl FnOnce(&File) -> io::Result<T>,
) -> io::Result<T> {
    for _ in 0..LOOKS_MAX {
        match open_fuse_inode(mount.as_fd(), file.0) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            opened => return work(&opened?.into()),
        }
        if let Some(borrowed) = Leases::on(mount, file)?.borrow_descriptor() {
            return work(&borrowed);
        }
    }
    Err(io::ErrorKind::WouldBlock.into())
}

/// The leases that one file had a moment ago.
pub struct Leases {
    name: String,
    lines: Vec<String>,
}

/// It sends the file system no request.
fn look_at(file: &File) -> io::Result<Statx> {
    Ok(statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?)
}

/// What proc_locks(5) calls a file with this number on that one's device.
fn name_in_lists(neighbour: &Statx, number: u64) -> String {
    format!("{:02x}:{:02x}:{number}", neighbour.stx_dev_major, neighbour.stx_dev_minor)
}

fn leases_in(list: impl AsRef<Path>, name: &str) -> Vec<String> {
    let is_its = |line: &&str| line.contains("LEASE") && line.split(' ').any(|field| field == name);
    std::fs::read_to_string(list).unwrap_or_default().lines().filter(is_its).map(String::from).collect()
}

impl Leases {
    /// It can take milliseconds.
    pub fn on(mount: &File, file: InodeId) -> io::Result<Self> {
        let name = name_in_lists(&look_at(mount)?, file.0);
        Ok(Self { lines: leases_in("/proc/locks", &name), name })
    }

    /// Whether an `open` for reading would begin to break one.
    pub fn has_write_lease(&self) -> bool {
        self.lines.iter().any(|line| line.contains("WRITE"))
    }

    /// Copies the descriptor by which a lease is held, unless the process that took the lease has closed it.
    ///
    /// Closing the copy waits for the file's write-backs, which our caller may be holding up. So call this on a thread that has
    /// descriptors of its own, and whose end closes them.
    pub fn borrow_descriptor(&self) -> Option<ManuallyDrop<File>> {
        self.lines.iter().find_map(|line| {
            let pid = line.split_ascii_whitespace().nth_back(3)?.parse().ok().filter(|&pid| pid > 0)?;
            let process = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
            std::fs::read_dir(format!("/proc/{pid}/fdinfo")).ok()?.flatten().find_map(|entry| {
                leases_in(entry.path(), &self.name).first()?;
                let number = entry.file_name().to_str()?.parse().ok()?;
                let copy = pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok()?;
                // The process may just have given that number to another file.
                let copy = ManuallyDrop::new(File::from(copy));
                let found = look_at(&copy).ok()?;
                (name_in_lists(&found, found.stx_ino) == self.name).then_some(copy)
            })
        })
    }
}
