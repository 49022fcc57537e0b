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
use sk_pager::SharedLock;
use sk_shared_memory::SharedFiles;
use sk_sys::ptrace::Tracee;

use crate::addresses::PAGE;
use crate::procfs::{Mapping, own_path};

/// In a segment's mode: it goes with its last attachment.
pub const SHM_DEST: u32 = 0o1000;
pub const SHM_LOCKED: u32 = 0o2000;
const INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Segments {
    /// Present once any has a file.
    volume: Option<SharedFiles>,
    /// Absent until the job first uses one.
    listed: Option<Instant>,
    by_id: HashMap<i32, Segment>,
    /// Each with its device and inode.
    files: HashMap<i32, (File, [u64; 2])>,
    /// For those that have `SHM_LOCK`.
    locks: HashMap<i32, SharedLock>,
}

struct Segment {
    bytes: u64,
    resident_bytes: u64,
    key: i32,
    /// As the program asked, and not in whole pages.
    exact_bytes: u64,
    mode: u32,
    owner: [u32; 2],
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
            let segment = Segment {
                bytes: number(3)?.next_multiple_of(PAGE),
                resident_bytes: number(14)?,
                key: fields[0].parse().ok()?,
                exact_bytes: number(3)?,
                mode: u32::from_str_radix(fields[2], 8).ok()?,
                owner: [number(7)? as u32, number(8)? as u32],
            };
            Some((number(1)? as i32, segment))
        };
        self.by_id = fs::read_to_string("/proc/sysvipc/shm")?.lines().filter_map(parse).collect();
        self.follow_locks();
        self.files.retain(|id, _| self.by_id.contains_key(id));
        self.listed = Some(Instant::now());
        Ok(())
    }

    fn follow_locks(&mut self) {
        let locked = |id: &i32| self.by_id.get(id).filter(|segment| segment.mode & SHM_LOCKED != 0);
        self.locks.retain(|id, _| locked(id).is_some());
        for (id, (_, [_, inode])) in &self.files {
            if let Some((segment, volume)) = locked(id).zip(self.volume.as_ref())
                && !self.locks.contains_key(id)
            {
                self.locks.extend(volume.lock(*inode, 0..segment.bytes / PAGE).map(|lock| (*id, lock)));
            }
        }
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
            self.keep(id, file, files)?;
        }
        Ok(&self.files[&id].0)
    }

    pub fn save(&mut self, any_process: Tracee) -> io::Result<Vec<sk_manifest::Segment>> {
        self.refresh(any_process)?;
        let save = |(&id, segment): (&i32, &Segment)| {
            let file = self.files.get(&id).map(|(_, [_, inode])| *inode);
            let contents = if segment.bytes <= PAGE {
                sk_sys::checkpoint::first_page_of_segment(id)?
            } else {
                Vec::new()
            };
            let Segment { key, exact_bytes: bytes, mode, owner, .. } = *segment;
            Ok(sk_manifest::Segment { id, key, bytes, mode, owner, file, contents })
        };
        self.by_id.iter().map(save).collect()
    }

    /// Has the job's next new segment get this id.
    pub fn choose_next_id(&mut self, any_process: Tracee, id: i32) -> io::Result<()> {
        self.refresh(any_process)?;
        fs::write("/proc/sys/kernel/shm_next_id", id.to_string())
    }

    /// The kernel has just made the segment again.
    pub fn restore(&mut self, saved: &sk_manifest::Segment, files: &SharedFiles) -> io::Result<()> {
        if let Some(inode) = saved.file {
            self.keep(saved.id, files.open(inode, rustix::fs::OFlags::PATH)?, files)?;
        }
        self.list()
    }

    fn keep(&mut self, id: i32, file: File, files: &SharedFiles) -> io::Result<()> {
        let metadata = file.metadata()?;
        self.files.insert(id, (file, [metadata.dev(), metadata.ino()]));
        self.volume.get_or_insert_with(|| files.clone());
        self.follow_locks();
        Ok(())
    }

    /// Whether `mapping` is of that segment's file.
    pub fn is_mapped_by(&self, id: i32, mapping: &Mapping) -> bool {
        mapping.shared
            && self.files.get(&id).is_some_and(|(_, file)| *file == [mapping.device, mapping.inode])
    }

    /// Frees the files of removed segments that have just lost their last attachment, so that the job is not charged for them.
    pub fn note_detaching(&mut self) {
        if self.files.keys().any(|id| self.by_id.get(id).is_some_and(|it| it.mode & SHM_DEST != 0)) {
            _ = self.list();
        }
    }

    /// What the kernel itself holds. This also frees the files of segments that are gone.
    pub fn resident_bytes(&mut self, now: Instant) -> u64 {
        if self.listed.is_some_and(|at| now >= at + INTERVAL) {
            let _ = self.list();
        } else {
            self.note_detaching();
        }
        self.by_id.values().map(|segment| segment.resident_bytes).sum()
    }
}
