//! Reads the kernel's tables of mounts.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use rustix::mount::MountAttrFlags;

/// One of the places where a file system shows.
pub struct Place {
    /// The kernel gives it to another mount once this one is gone.
    pub id: u64,
    pub directory: PathBuf,
    /// The part that shows there.
    pub part: PathBuf,
    pub restrictions: MountAttrFlags,
}

/// From a table in the format of proc_pid_mountinfo(5).
pub fn places_in(table: &[u8], (major, minor): (u32, u32)) -> impl Iterator<Item = Place> {
    let wanted = format!("{major}:{minor}");
    table.split(|&byte| byte == b'\n').filter_map(move |line| {
        let mut fields = line.split(|&byte| byte == b' ');
        let id = str::from_utf8(fields.next()?).ok()?.parse().ok()?;
        let (device, part, directory, options) =
            (fields.nth(1)?, fields.next()?, fields.next()?, fields.next()?);
        let restrictions = options.split(|&byte| byte == b',').filter_map(|option| match option {
            b"ro" => Some(MountAttrFlags::MOUNT_ATTR_RDONLY),
            b"noexec" => Some(MountAttrFlags::MOUNT_ATTR_NOEXEC),
            b"nosymfollow" => Some(MountAttrFlags::MOUNT_ATTR_NOSYMFOLLOW),
            _ => None,
        });
        (device == wanted.as_bytes()).then(|| Place {
            id,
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
