//! Copies between our memory and another process's.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

const MOST_VECTORS: usize = 1024;

pub struct ProcessMemory {
    pid: i32,
}

impl ProcessMemory {
    /// The caller keeps `pid` from being reused for as long as this lives.
    pub fn of(pid: i32) -> Self {
        assert_ne!(pid as u32, std::process::id());
        Self { pid }
    }

    /// Fills `into` from `ranges`, in order, whatever their protection. The pages must be resident.
    pub fn gather(&self, ranges: &[Range<u64>], mut into: &mut [u8]) -> io::Result<()> {
        for ranges in ranges.chunks(MOST_VECTORS) {
            let remote: Vec<_> =
                ranges.iter().map(|range| vector(range.start, range.end - range.start)).collect();
            let (part, rest) = into.split_at_mut(remote.iter().map(|vector| vector.iov_len).sum());
            let local = vector(part.as_mut_ptr() as u64, part.len() as u64);
            // SAFETY: the only memory of ours that is written is `part`, which we borrow mutably.
            let read =
                unsafe { libc::process_vm_readv(self.pid, &local, 1, remote.as_ptr(), remote.len() as _, 0) };
            if read != part.len() as isize {
                self.gather_by_force(ranges, part)?;
            }
            into = rest;
        }
        Ok(())
    }

    /// Slower, but reads pages that the program has made unreadable.
    fn gather_by_force(&self, ranges: &[Range<u64>], mut into: &mut [u8]) -> io::Result<()> {
        let memory = File::open(format!("/proc/{}/mem", self.pid))?;
        for range in ranges {
            let (part, rest) = into.split_at_mut((range.end - range.start) as usize);
            memory.read_exact_at(part, range.start)?;
            into = rest;
        }
        Ok(())
    }

    pub fn write(&self, address: u64, bytes: &[u8]) -> io::Result<()> {
        let (local, remote) =
            (vector(bytes.as_ptr() as u64, bytes.len() as u64), vector(address, bytes.len() as u64));
        // SAFETY: of our memory only `bytes` is used, and only read; `pid` is another process.
        match unsafe { libc::process_vm_writev(self.pid, &local, 1, &remote, 1, 0) } {
            -1 => Err(io::Error::last_os_error()),
            written if written as usize == bytes.len() => Ok(()),
            _ => Err(io::ErrorKind::WriteZero.into()),
        }
    }
}

fn vector(address: u64, length: u64) -> libc::iovec {
    libc::iovec { iov_base: address as *mut _, iov_len: length as usize }
}
