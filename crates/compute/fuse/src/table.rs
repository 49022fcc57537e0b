//! Reads the kernel's table of mounts, in the format of fstab(5).

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

/// The source and the directory of each FUSE mount, oldest first.
pub fn mounts_in(table: &[u8]) -> impl Iterator<Item = (&[u8], PathBuf)> {
    table.split(|&byte| byte == b'\n').filter_map(|line| {
        let mut fields = line.split(|&byte| byte == b' ');
        let (source, directory, kind) = (fields.next()?, fields.next()?, fields.next()?);
        kind.starts_with(b"fuse").then(|| (source, unescape(directory)))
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
