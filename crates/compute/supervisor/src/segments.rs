//! A job's System V segments.
//!
//! The kernel keeps their names, permissions and counts of attachments, and the contents of those that fit in a page. The
//! others' are files in the job's `/dev/shm`, which `paged/calls/segments.rs` maps in their place.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::time::{Duration, Instant};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use sk_shared_memory::SharedFiles;
use sk_sys::ptrace::Tracee;

use crate::addresses::PAGE;
use crate::procfs::{Mapping, own_path};

const INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Segments {
    /// Absent until the job first uses one.
    listed: Option<Instant>,
    by_id: HashMap<i32, Segment>,
    /// Each with its device and inode.
    files: HashMap<i32, (File, [u64; 2])>,
}

struct Segment {
    bytes: u64,
    resident_bytes: u64,
}

impl Segments {
    /// Call it at each `shmget` and `shmat`.
    pub fn refresh(&mut self, tracee: Tracee) -> io::Result<()> {
        if self.listed.is_none() {
            // Only this thread moves. /proc lists the segments of its reader's namespace.
            let namespace = File::open(format!("/proc/{}/ns/ipc", tracee.0))?;
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::InterProcessCommunication))?;
        }
        self.list()
    }

    fn list(&mut self) -> io::Result<()> {
        let parse = |line: &str| {
            let fields: Vec<_> = line.split_ascii_whitespace().collect();
            let number = |index: usize| fields.get(index)?.parse::<u64>().ok();
            let segment = Segment { bytes: number(3)?.next_multiple_of(PAGE), resident_bytes: number(14)? };
            Some((number(1)? as i32, segment))
        };
        self.by_id = fs::read_to_string("/proc/sysvipc/shm")?.lines().filter_map(parse).collect();
        self.files.retain(|id, _| self.by_id.contains_key(id));
        self.listed = Some(Instant::now());
        Ok(())
    }

    /// In whole pages, or 0 if there is no such segment.
    pub fn bytes(&self, id: i32) -> u64 {
        self.by_id.get(&id).map_or(0, |segment| segment.bytes)
    }

    /// The result only names the file, which must be opened anew.
    pub fn file(&mut self, id: i32, files: &SharedFiles) -> io::Result<&File> {
        if !self.files.contains_key(&id) {
            // Closing any other kind of descriptor waits for write-backs, and a shim that is killed would wait for itself.
            let created = files.create(self.bytes(id))?;
            let file = File::options().read(true).custom_flags(libc::O_PATH).open(own_path(&created))?;
            let metadata = file.metadata()?;
            self.files.insert(id, (file, [metadata.dev(), metadata.ino()]));
        }
        Ok(&self.files[&id].0)
    }

    /// Whether `mapping` is of that segment's file.
    pub fn is_mapped_by(&self, id: i32, mapping: &Mapping) -> bool {
        mapping.shared
            && self.files.get(&id).is_some_and(|(_, file)| *file == [mapping.device, mapping.inode])
    }

    /// What the kernel itself holds. This also frees the files of segments that are gone.
    pub fn resident_bytes(&mut self, now: Instant) -> u64 {
        if self.listed.is_some_and(|at| now >= at + INTERVAL) {
            let _ = self.list();
        }
        self.by_id.values().map(|segment| segment.resident_bytes).sum()
    }
}
