//! Reaches a file on which a program has a write lease, so that nobody else can open it: fcntl(2).

use std::fs::File;
use std::io::{self, Read};
use std::mem::ManuallyDrop;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use sk_protocol::storage::InodeId;
use sk_sys::file_handle::open_fuse_inode;
use sk_sys::procfs;

/// The kernel lists its locks a piece at a time, and leaves one out if an earlier one ends in between.
const LOOKS_MAX: usize = 3;
/// Each `read` of the machine's list can wait for an RCU grace period (`locks_start` in `fs/locks.c`), so none should be small.
const LIST_BUFFER_BYTES: usize = 64 << 10;

/// Calls `work` with the file open for reading, or if a lease forbids that, with a [borrowed](Leases::borrow_descriptor) descriptor.
/// `last_taker` remembers the process whose lease was last in the way, or 0, since it is quicker to look there first.
pub fn open_or_borrow<T>(
    mount: &File,
    file: InodeId,
    last_taker: &AtomicU32,
    work: impl FnOnce(&File) -> io::Result<T>,
) -> io::Result<T> {
    for _ in 0..LOOKS_MAX {
        match open_fuse_inode(mount.as_fd(), file.0) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            opened => return work(&opened?.into()),
        }
        let leases = Leases::on_only_handle(mount, file, last_taker.load(Relaxed))?;
        last_taker.store(leases.lines.iter().find_map(|line| taker_of(line)).unwrap_or(0), Relaxed);
        if let Some(borrowed) = leases.borrow_descriptor() {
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

fn leases_in(list: &str, name: &str) -> Vec<String> {
    let is_its = |line: &&str| line.contains("LEASE") && line.split(' ').any(|field| field == name);
    list.lines().filter(is_its).map(String::from).collect()
}

fn taker_of(lease: &str) -> Option<u32> {
    lease.split_ascii_whitespace().nth_back(3)?.parse().ok().filter(|&pid| pid > 0)
}

/// What proc_pid_fdinfo(5) says of a descriptor by which the thread has the file open. That includes its handle's lease.
fn descriptor_info(thread: u32, file: InodeId, name: &str) -> Option<String> {
    procfs::numbers_in(&format!("/proc/{thread}/fdinfo")).find_map(|number| {
        let info = procfs::read(thread, &format!("fdinfo/{number}")).ok()?;
        let flags = i32::from_str_radix(procfs::field(&info, "flags:")?, 8).ok()?;
        if flags & libc::O_PATH != 0 || procfs::field(&info, "ino:")?.parse() != Ok(file.0) {
            return None;
        }
        let link = format!("/proc/{thread}/fd/{number}");
        let found = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        (name_in_lists(&found, found.stx_ino) == name).then_some(info)
    })
}

impl Leases {
    /// It takes milliseconds, and up to a second on a crowded machine.
    fn on(mount: &File, file: InodeId) -> io::Result<Self> {
        let name = name_in_lists(&look_at(mount)?, file.0);
        let mut list = String::with_capacity(LIST_BUFFER_BYTES);
        _ = File::open("/proc/locks").and_then(|mut locks| locks.read_to_string(&mut list));
        Ok(Self { lines: leases_in(&list, &name), name })
    }

    /// For a file that has just one handle. It is quick if the thread `user` has a descriptor of that.
    pub fn on_only_handle(mount: &File, file: InodeId, user: u32) -> io::Result<Self> {
        let name = name_in_lists(&look_at(mount)?, file.0);
        match descriptor_info(user, file, &name) {
            Some(info) => Ok(Self { lines: leases_in(&info, &name), name }),
            None => Self::on(mount, file),
        }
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
            let pid = taker_of(line)?;
            let process = pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty()).ok()?;
            std::fs::read_dir(format!("/proc/{pid}/fdinfo")).ok()?.flatten().find_map(|entry| {
                leases_in(&std::fs::read_to_string(entry.path()).ok()?, &self.name).first()?;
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
