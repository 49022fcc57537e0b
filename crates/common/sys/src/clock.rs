//! The time with which the kernel stamps files.

use std::time::{Duration, SystemTime};

/// For a file system some of whose times the kernel sets itself. A finer clock would put an earlier change after a later one.
///
/// No clock gives it: since Linux 6.13 it is the coarse clock, or the last fine stamp if that is later. But a new pipe has it.
pub fn file_time() -> SystemTime {
    let stamp =
        rustix::pipe::pipe_with(rustix::pipe::PipeFlags::CLOEXEC).and_then(|(end, _)| rustix::fs::fstat(end));
    stamp.map_or_else(
        |_| SystemTime::now(),
        |stamp| SystemTime::UNIX_EPOCH + Duration::new(stamp.st_mtime as u64, stamp.st_mtime_nsec as u32),
    )
}
