//! The line that marks where a requeued job's output begins again, in a file from which its earlier output cannot be removed.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

/// Appends it on a line of its own, though the last attempt may have died in the middle of one. `length` is the file's.
pub fn append(mut file: &File, length: u64, notice: &str) -> io::Result<()> {
    let mut last = [0];
    // The descriptor is only for writing. Without the right to read, we at worst add an empty line.
    _ = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))
        .and_then(|reader| reader.read_exact_at(&mut last, length - 1));
    let line_end = if last == *b"\n" { "" } else { "\n" };
    file.write_all([line_end, notice].concat().as_bytes())
}

/// How many bytes [`append`] has written at this offset, if any.
pub fn length_at(file: &File, offset: u64, notice: &str) -> u64 {
    let is_there = |text: &String| {
        let mut found = vec![0; text.len()];
        file.read_exact_at(&mut found, offset).is_ok() && found == text.as_bytes()
    };
    [notice.into(), format!("\n{notice}")].into_iter().find(is_there).map_or(0, |text| text.len() as u64)
}
