//! What lies behind a mapping that a program asks for, which decides whether and how we page it.

use std::fs::File;
use std::os::fd::AsRawFd;

use rustix::fs::OFlags;
use rustix::process::{Resource, getrlimit};
use sk_shared_memory::Seals;
use sk_sys::ptrace::Tracee;

use crate::addresses::PAGE;
use crate::call::Map;
use crate::filter::LARGE_FILE_MAPPING;
use crate::job::Job;
use crate::procfs;

/// A job's first small shared mappings, which are nearly all counters and locks, stay in the kernel up to this sum.
/// A file would cost their processes an agent each.
const MOST_UNPAGED_BYTES: u64 = 256 << 10;
/// Its device number. A mapping of it is anonymous memory.
const DEV_ZERO: (u32, u32) = (1, 5);

pub(super) enum Backing {
    Anonymous,
    SharedAnonymous,
    LargePrivateFile(File),
    /// A shared mapping of a memfd that is open for writing.
    Sealable(File, Seals),
    /// The kernel's business alone.
    Other,
}

/// Whether a light process that makes this mapping must be adopted, however little it has so far.
pub fn must_be_paged(job: &Job, tracee: Tracee, map: &Map) -> bool {
    match Backing::of(job, tracee, map) {
        Backing::LargePrivateFile(_) | Backing::Sealable(..) => true,
        Backing::SharedAnonymous => needs_file(job, map),
        // At adoption it would look like a file mapping, or like one that neither grows nor is locked.
        Backing::Anonymous => {
            !map.has(libc::MAP_ANONYMOUS) || map.has(libc::MAP_GROWSDOWN | libc::MAP_LOCKED)
        }
        // Only a paged process's size counts the shared pages that have been evicted, and only its locks keep them here.
        Backing::Other => {
            map.is_shared()
                && (map.length >= LARGE_FILE_MAPPING || map.has(libc::MAP_LOCKED))
                && job.shared_files.seals(&procfs::descriptor_path(tracee.0, map.descriptor)).is_some()
        }
    }
}

/// Whether a shared anonymous mapping is to become a file.
pub(super) fn needs_file(job: &Job, map: &Map) -> bool {
    job.unpaged_shared_bytes.get() + map.length > MOST_UNPAGED_BYTES
}

/// For a mapping that is left to the kernel.
pub fn count_if_shared(job: &Job, tracee: Tracee, map: &Map) {
    if map.is_shared() && matches!(Backing::of(job, tracee, map), Backing::SharedAnonymous) {
        job.unpaged_shared_bytes.update(|bytes| bytes + map.length);
    }
}

impl Backing {
    pub(super) fn of(job: &Job, tracee: Tracee, map: &Map) -> Self {
        // The loader maps every library with `MAP_DENYWRITE`, so those need no closer look.
        let is_large = map.length >= LARGE_FILE_MAPPING && map.is_writable() && !map.is_shared();
        let mut is_anonymous = map.has(libc::MAP_ANONYMOUS);
        if !is_anonymous && (is_large || !map.has(libc::MAP_DENYWRITE)) {
            let Some((kind, device)) = procfs::open_file(tracee.0, map.descriptor) else {
                return Self::Other;
            };
            is_anonymous = kind.is_char_device() && device == DEV_ZERO && !map.has(libc::MAP_GROWSDOWN);
            let is_valid =
                map.offset.is_multiple_of(PAGE) && map.offset < 1 << 62 && !map.has(libc::MAP_GROWSDOWN);
            if is_large && kind.is_file() && is_valid {
                return readable_copy(tracee, map.descriptor).map_or(Self::Other, Self::LargePrivateFile);
            }
            if map.is_shared() && kind.is_file() {
                return sealable(job, tracee, map.descriptor).unwrap_or(Self::Other);
            }
        }
        match (is_anonymous, map.is_shared()) {
            (true, false) => Self::Anonymous,
            (true, true) => Self::SharedAnonymous,
            (false, _) => Self::Other,
        }
    }
}

/// Our own descriptor for the thread's file, if the thread may read it and it is an ordinary one.
fn readable_copy(tracee: Tracee, descriptor: i32) -> Option<File> {
    let file = File::from(tracee.descriptor(descriptor).ok()?);
    let flags = rustix::fs::fcntl_getfl(&file).ok()?;
    (is_ordinary(&file) && may_be_kept(&file) && !flags.intersects(OFlags::WRONLY | OFlags::PATH))
        .then_some(file)
}

/// A paged mapping keeps a descriptor of ours, and a quarter of those are for processes and for links to memory nodes.
/// Linux gives out the lowest free number, so all below a new one are in use.
pub(super) fn may_be_kept(file: &File) -> bool {
    getrlimit(Resource::Nofile).current.is_none_or(|limit| (file.as_raw_fd() as u64) < limit / 4 * 3)
}

/// We read the file as root, so it must not be one of /proc or /sys, which could tell root more than the job.
/// Those claim to be at most a page long.
pub fn is_ordinary(file: &File) -> bool {
    let is_on_the_rack = || rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == libc::FUSE_SUPER_MAGIC);
    file.metadata().is_ok_and(|it| it.is_file() && (it.len() > PAGE || is_on_the_rack()))
}

fn sealable(job: &Job, tracee: Tracee, descriptor: i32) -> Option<Backing> {
    let seals = job.shared_files.seals(&procfs::descriptor_path(tracee.0, descriptor))?;
    let file = File::from((seals != Seals::SEAL).then(|| tracee.descriptor(descriptor).ok())??);
    let access = rustix::fs::fcntl_getfl(&file).ok()? & OFlags::RWMODE;
    (access == OFlags::RDWR).then_some(Backing::Sealable(file, seals))
}
