//! Copies between our memory and a job's.
//!
//! The fast calls take a bare pid, and a job can free its agent's pid at any moment. So what was read counts only if
//! the agent still has that pid afterwards.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use crate::agent::Agent;

const MOST_VECTORS: usize = libc::UIO_MAXIOV as usize;

pub struct ProcessMemory {
    agent: Agent,
}

impl ProcessMemory {
    pub fn of(agent: &Agent) -> Self {
        Self { agent: agent.clone() }
    }

    /// Fills `into` from `ranges`, in order, whatever their protection. The pages must be resident.
    pub fn gather(&self, ranges: &[Range<u64>], mut into: &mut [u8]) -> io::Result<()> {
        for ranges in ranges.chunks(MOST_VECTORS) {
            let remote: Vec<_> =
                ranges.iter().map(|range| vector(range.start, range.end - range.start)).collect();
            let (part, rest) = into.split_at_mut(remote.iter().map(|vector| vector.iov_len).sum());
            let local = vector(part.as_mut_ptr() as u64, part.len() as u64);
            let read = self.agent.by_pid(|pid| {
                // SAFETY: the only memory of ours that is written is `part`, which we borrow mutably.
                Ok(unsafe { libc::process_vm_readv(pid, &local, 1, remote.as_ptr(), remote.len() as _, 0) })
            });
            if read.inspect_err(|_| part.fill(0))? != part.len() as isize {
                self.gather_by_force(ranges, part)?;
            }
            into = rest;
        }
        Ok(())
    }

    /// Slower, but reads pages that the program has made unreadable. Nor does it pin pages, for which the kernel would first
    /// copy those that a fork has shared.
    pub fn gather_by_force(&self, ranges: &[Range<u64>], mut into: &mut [u8]) -> io::Result<()> {
        let memory = self.agent.open_proc("mem")?;
        for range in ranges {
            let (part, rest) = into.split_at_mut((range.end - range.start) as usize);
            memory.read_exact_at(part, range.start)?;
            into = rest;
        }
        Ok(())
    }

    /// Writes to the agent's staging area, and nowhere else, since a write to a stale pid cannot be taken back.
    ///
    /// The caller's pid namespace must hold only the job and itself, and it must have called `Area::keep_ours_empty`.
    pub fn write(&self, address: u64, bytes: &[u8]) -> io::Result<()> {
        let staging = self.agent.staging();
        assert!(staging.start <= address && address + bytes.len() as u64 <= staging.end);
        let pid = self.agent.by_pid(Ok)?;
        let (local, remote) =
            (vector(bytes.as_ptr() as u64, bytes.len() as u64), vector(address, bytes.len() as u64));
        // SAFETY: of our memory only `bytes` is used, and only read; `pid` is another process.
        match unsafe { libc::process_vm_writev(pid, &local, 1, &remote, 1, 0) } {
            -1 => Err(io::Error::last_os_error()),
            written if written as usize == bytes.len() => Ok(()),
            _ => Err(io::ErrorKind::WriteZero.into()),
        }
    }
}

fn vector(address: u64, length: u64) -> libc::iovec {
    libc::iovec { iov_base: address as *mut _, iov_len: length as usize }
}
