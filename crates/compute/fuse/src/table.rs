//! Reads the kernel's tables of mounts.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use rustix::mount::{MountAttrFlags, MountFlags};

/// One of the places where a file system shows.
pub struct Place {
    /// The kernel gives it to another mount once this one is gone.
    pub id: u64,
    pub device: (u32, u32),
    /// The type of the file system, such as `nfs4`.
    pub kind: String,
    pub directory: PathBuf,
    /// The part that shows there.
    pub part: PathBuf,
    pub restrictions: MountAttrFlags,
}

impl Place {
    pub fn is_writable(&self) -> bool {
        !self.restrictions.contains(MountAttrFlags::MOUNT_ATTR_RDONLY)
    }

    /// Changes the mount at `directory`, which is this one or a copy, but none below it. It sends the file system no request.
    ///
    /// Making it read-only fails with `EBUSY` while a file there is open or mapped for writing, or a change is under way.
    /// Set-user-id bits and device files never work afterwards.
    pub fn set_writable(&self, directory: &Path, is_writable: bool) -> rustix::io::Result<()> {
        let mut flags = MountFlags::BIND | MountFlags::NOSUID | MountFlags::NODEV;
        flags.set(MountFlags::RDONLY, !is_writable);
        flags.set(MountFlags::NOEXEC, self.restrictions.contains(MountAttrFlags::MOUNT_ATTR_NOEXEC));
        flags
            .set(MountFlags::NOSYMFOLLOW, self.restrictions.contains(MountAttrFlags::MOUNT_ATTR_NOSYMFOLLOW));
        rustix::mount::mount_remount(directory, flags, "")
    }
}

/// Those of one file system, from a table in the format of proc_pid_mountinfo(5).
pub fn places_in(table: &[u8], device: (u32, u32)) -> impl Iterator<Item = Place> {
    all_places_in(table).filter(move |place| place.device == device)
}

/// A mount comes after any that it covers.
pub fn all_places_in(table: &[u8]) -> impl Iterator<Item = Place> {
    table.split(|&byte| byte == b'\n').filter_map(|line| {
        let mut fields = line.split(|&byte| byte == b' ');
        let id = str::from_utf8(fields.next()?).ok()?.parse().ok()?;
        let (major, minor) = str::from_utf8(fields.nth(1)?).ok()?.split_once(':')?;
        let (part, directory, options) = (fields.next()?, fields.next()?, fields.next()?);
        let restrictions = options.split(|&byte| byte == b',').filter_map(|option| match option {
            b"ro" => Some(MountAttrFlags::MOUNT_ATTR_RDONLY),
            b"noexec" => Some(MountAttrFlags::MOUNT_ATTR_NOEXEC),
            b"nosymfollow" => Some(MountAttrFlags::MOUNT_ATTR_NOSYMFOLLOW),
            _ => None,
        });
        let kind = fields.skip_while(|field| *field != b"-").nth(1).unwrap_or_default();
        Some(Place {
            id,
            device: (major.parse().ok()?, minor.parse().ok()?),
            kind: String::from_utf8_lossy(kind).into(),
            directory: unescape(directory),
            part: unescape(part),
            restrictions: restrictions.collect(),
        })
    })
}

/// The name and the directory of each FUSE mount, oldest first, from a table in the format of fstab(5).
pub fn mounts_in(table: &[u8]) -> impl Iterator<Item = (&[u8], PathBuf)> {
    table.split(|&byte| byte == b'\n').filter_map(|line| {
        let mut fields = line.split(|&byte| byte == b' ');
        let (source, directory, kind) = (fields.next()?, fields.next()?, fields.next()?);
        let name = kind.strip_prefix(b"fuseblk.").unwrap_or(source);
        kind.starts_with(b"fuse").then(|| (name, unescape(directory)))
    })
}

/// The table writes blanks and backslashes as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut pieces = field.split(|&byte| byte == b'\\');
    let mut path = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_first_chunk::<3>()) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | (digit & 7)));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}
