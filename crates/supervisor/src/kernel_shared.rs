//! Shared memory that only the kernel can provide: System V segments, and memfds that can be sealed.
//!
//! It cannot be paged, so it is charged to the job's cache and reservation as it is.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use sk_sys::ptrace::Tracee;

const INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct KernelShared {
    has_segments: bool,
    has_memfds: bool,
    measured: Option<(Instant, u64)>,
}

struct Segment {
    key: i64,
    bytes: u64,
    resident_bytes: u64,
}

impl KernelShared {
    /// Whether a `shmget` that may create a segment keeps the job's segments within `limit`.
    pub fn admit_segment(&mut self, tracee: Tracee, key: i32, bytes: u64, limit: u64) -> io::Result<bool> {
        if !std::mem::replace(&mut self.has_segments, true) {
            // Only this thread moves. /proc lists the segments of its reader's namespace.
            let namespace = File::open(format!("/proc/{}/ns/ipc", tracee.0))?;
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::InterProcessCommunication))?;
        }
        let segments = segments()?;
        let exists = key != libc::IPC_PRIVATE && segments.iter().any(|segment| segment.key == key.into());
        Ok(exists || segments.iter().map(|segment| segment.bytes).fold(bytes, u64::saturating_add) <= limit)
    }

    pub fn note_memfd(&mut self) {
        self.has_memfds = true;
    }

    pub fn resident_bytes(&mut self, now: Instant, processes: impl Iterator<Item = Tracee>) -> u64 {
        if let Some((_, bytes)) = self.measured.filter(|(at, _)| now < *at + INTERVAL) {
            return bytes;
        }
        let mut bytes = 0;
        if self.has_segments {
            bytes += segments().unwrap_or_default().iter().map(|segment| segment.resident_bytes).sum::<u64>();
        }
        if self.has_memfds {
            let by_inode: HashMap<u64, u64> = processes.flat_map(memfds).collect();
            bytes += by_inode.values().sum::<u64>();
        }
        self.measured = Some((now, bytes));
        bytes
    }
}

fn segments() -> io::Result<Vec<Segment>> {
    let parse = |line: &str| {
        let fields: Vec<_> = line.split_ascii_whitespace().collect();
        let (key, bytes, resident) = (fields.first()?, fields.get(3)?, fields.get(14)?);
        Some(Segment {
            key: key.parse().ok()?,
            bytes: bytes.parse().ok()?,
            resident_bytes: resident.parse().ok()?,
        })
    };
    Ok(fs::read_to_string("/proc/sysvipc/shm")?.lines().filter_map(parse).collect())
}

/// The inode and resident bytes of each memfd that a process has open or mapped.
fn memfds(process: Tracee) -> impl Iterator<Item = (u64, u64)> {
    let folders = ["fd", "map_files"].map(|folder| fs::read_dir(format!("/proc/{}/{folder}", process.0)));
    let links = folders.into_iter().flatten().flatten().flatten().map(|entry| entry.path());
    links
        .filter(|link| {
            fs::read_link(link).is_ok_and(|target| target.to_string_lossy().starts_with("/memfd:"))
        })
        .filter_map(|link| fs::metadata(link).ok())
        .map(|file| (file.ino(), file.blocks() * 512))
}
