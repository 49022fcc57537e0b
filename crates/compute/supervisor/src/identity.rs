//! How a file or a machine is recognised again on another node.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, makedev, statx};
use sk_manifest::{MOUNTS, NodeClass};
use sk_sys::ptrace::Tracee;

use crate::vdso;

/// A file up to this long is hashed whole.
pub const SMALL_FILE_BYTES: u64 = 64 << 10;
/// A job's script is no longer. The image may have a tmpfs of the host's too, whose files could outgrow the shim.
const SCRIPT_BYTES_MAX: u64 = 4 << 20;

/// What the kernel knows of an inode without asking its file system.
#[derive(Clone, Copy)]
pub struct Identity {
    pub device: u64,
    pub number: u64,
    pub kind: FileType,
    pub mode: u32,
    pub links: u32,
    pub owner: [u32; 2],
    /// Of the device that it stands for.
    pub major: u32,
}

impl Identity {
    pub fn of(path: impl AsRef<Path>) -> io::Result<Self> {
        let found = statx(CWD, path.as_ref(), AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS)?;
        Ok(Self {
            device: makedev(found.stx_dev_major, found.stx_dev_minor),
            number: found.stx_ino,
            kind: FileType::from_raw_mode(found.stx_mode.into()),
            mode: u32::from(found.stx_mode) & 0o7777,
            links: found.stx_nlink,
            owner: [found.stx_uid, found.stx_gid],
            major: found.stx_rdev_major,
        })
    }
}

/// The devices of a job's own mounts on this node.
pub struct Mounts(pub [u64; MOUNTS.len()]);

impl Mounts {
    pub fn of(process: Tracee) -> io::Result<Self> {
        let mut devices = [0; MOUNTS.len()];
        for (device, path) in devices.iter_mut().zip(MOUNTS) {
            *device = Identity::of(format!("/proc/{}/root{path}", process.0))?.device;
        }
        Ok(Self(devices))
    }

    pub fn device(&self, path: &str) -> u64 {
        self.0[MOUNTS.iter().position(|mount| *mount == path).expect("it is one of the job's mounts")]
    }
}

/// Tells a regular file of the system image from another version of it. The kernel's own files have no fingerprint.
///
/// A large one goes by its length, its time, which packages keep, and its beginning, which for a program has its build id.
/// That decides only if it has no [digest](crate::system_files).
pub fn fingerprint(link: &Path) -> io::Result<Option<u64>> {
    let kind = rustix::fs::statfs(link)?.f_type;
    let name = std::fs::read_link(link)?;
    let is_generated = [libc::PROC_SUPER_MAGIC, libc::SYSFS_MAGIC].contains(&kind)
        || kind == libc::FUSE_SUPER_MAGIC && name.iter().any(|part| part == "proc" || part == "sys");
    if is_generated || !Identity::of(link)?.kind.is_file() {
        return Ok(None);
    }
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(link)?;
    let found = file.metadata()?;
    // Each node writes the job's script afresh, so that has another time there.
    let is_whole =
        found.len() <= SMALL_FILE_BYTES || kind == libc::TMPFS_MAGIC && found.len() <= SCRIPT_BYTES_MAX;
    let mut sample =
        [found.len(), if is_whole { 0 } else { found.mtime() as u64 }].map(u64::to_le_bytes).concat();
    sample.reserve(SMALL_FILE_BYTES as usize);
    file.take(if is_whole { u64::MAX } else { SMALL_FILE_BYTES }).read_to_end(&mut sample)?;
    Ok(Some(sk_manifest::hash(&sample)))
}

/// For a regular file in a site folder. That is the same file on every machine, and its server may not let root read it.
///
/// Gives its fingerprint and its digest. Only the digest has the change time, which no program can put back.
pub fn by_attributes(link: &Path) -> io::Result<Option<[u64; 2]>> {
    let found = link.metadata()?;
    let times = [found.mtime(), found.mtime_nsec(), found.ctime(), found.ctime_nsec()];
    let bytes = [&found.len().to_le_bytes(), times.map(i64::to_le_bytes).as_flattened()].concat();
    Ok(found.is_file().then(|| [&bytes[..3 * size_of::<u64>()], &bytes[..]].map(sk_manifest::hash)))
}

pub fn node_class() -> io::Result<NodeClass> {
    Ok(NodeClass {
        processor: sk_sys::checkpoint::instruction_sets(),
        possible_cpus: std::fs::read_to_string("/sys/devices/system/cpu/possible")?,
        vdso: sk_manifest::hash(&vdso::contents()?),
    })
}
