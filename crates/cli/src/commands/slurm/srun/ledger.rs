//! The file by which a job's steps agree, since they have no server.
//!
//! Its length is the number of steps so far, and locks on its bytes say which CPUs are taken. It has no data and is made
//! with the job, so no quota or umask stands in its way, and a script that empties `/tmp` does not remove it.

use std::fs::{self, File};
use std::io;

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use sk_protocol::compute::STEPS_PATH;
use sk_protocol::ids::JobId;

/// A job that began before its rack was upgraded to protocol 14 keeps the file here.
const OLDER_FOLDER: &str = "/tmp/.srun";
/// Room for a node's turn and all its CPUs.
const BYTES_PER_NODE: usize = 1 << 20;
/// Beyond all nodes' bytes.
const HEADS_OFFSET: usize = 1 << 40;

/// What a step can lock. A `node` is an index into the job's nodes.
#[derive(Clone, Copy)]
pub enum Entry {
    Count,
    /// Where a job has no sandbox its tasks run as a child job, whose `srun` holds this to say whose they are.
    Head(JobId),
    /// The right to look for free CPUs on all nodes.
    Search,
    /// The right to collect a node's CPUs.
    Turn {
        node: usize,
    },
    Cpu {
        node: usize,
        cpu: usize,
    },
}

/// Dropping it frees its locks.
pub struct Ledger(File);

impl Ledger {
    pub fn open() -> io::Result<Self> {
        match File::options().write(true).open(STEPS_PATH) {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::NotFound) =>
            {
                fs::create_dir_all(OLDER_FOLDER)?;
                File::options().create(true).append(true).open(format!("{OLDER_FOLDER}/steps"))
            }
            file => file,
        }
        .map(Self)
    }

    /// Returns the new step's number.
    pub fn count_step(self) -> io::Result<u32> {
        self.lock(Entry::Count)?;
        let number = self.0.metadata()?.len();
        self.0.set_len(number + 1)?;
        Ok(number as u32)
    }

    /// The job of whose step this one is a part, if any.
    pub fn head(&self) -> io::Result<Option<JobId>> {
        let mut found = libc::flock { l_len: 0, ..Entry::Head(JobId(0)).lock() };
        fcntl(&self.0, FcntlArg::F_OFD_GETLK(&mut found))?;
        Ok((i32::from(found.l_type) != libc::F_UNLCK)
            .then(|| JobId(found.l_start as u64 - HEADS_OFFSET as u64)))
    }

    pub fn lock(&self, entry: Entry) -> io::Result<()> {
        Ok(fcntl(&self.0, FcntlArg::F_OFD_SETLKW(&entry.lock())).map(drop)?)
    }

    /// Returns whether it was free.
    pub fn try_lock(&self, entry: Entry) -> io::Result<bool> {
        match fcntl(&self.0, FcntlArg::F_OFD_SETLK(&entry.lock())) {
            Err(Errno::EAGAIN) => Ok(false),
            locked => Ok(locked.map(|_| true)?),
        }
    }
}

impl Entry {
    fn lock(self) -> libc::flock {
        let offset = match self {
            Self::Count => 0,
            Self::Search => HEADS_OFFSET - 1,
            Self::Head(job) => HEADS_OFFSET + job.0 as usize,
            Self::Turn { node } => 1 + node * BYTES_PER_NODE,
            Self::Cpu { node, cpu } => 2 + node * BYTES_PER_NODE + cpu,
        };
        libc::flock {
            l_type: libc::F_WRLCK as _,
            l_whence: libc::SEEK_SET as _,
            l_start: offset as _,
            l_len: 1,
            l_pid: 0,
        }
    }
}
