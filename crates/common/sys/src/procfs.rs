//! Reads and parses a task's files in `/proc`. See proc(5). The task may be gone at any moment.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Read};
use std::time::Duration;

/// `task` is a path below `/proc`, such as an id. A task's name may be any bytes, so invalid UTF-8 is replaced.
pub fn read(task: impl Display, file: &str) -> io::Result<String> {
    // These files claim to be empty, so `fs::read` would begin with tiny reads.
    let mut bytes = Vec::with_capacity(8192);
    File::open(format!("/proc/{task}/{file}"))?.take(u64::MAX).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Reads one thread's own file, where [`read`] could give the sum over its process.
pub fn read_of_thread(thread: impl Display, file: &str) -> io::Result<String> {
    read(format_args!("{thread}/task/{thread}"), file)
}

/// The ids or descriptors that a folder lists. There are none if it is gone.
pub fn numbers_in(folder: &str) -> impl Iterator<Item = u32> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// What follows `label` on the first line that begins with it, in a file such as `status` or `fdinfo`.
///
/// The kernel escapes a newline in a task's name, so the name cannot pass for a field.
pub fn field<'a>(text: &'a str, label: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(label)).map(str::trim)
}

/// A set of signals or capabilities from a `status`.
pub fn mask(status: &str, label: &str) -> Option<u64> {
    u64::from_str_radix(field(status, label)?, 16).ok()
}

/// Whether the set of signals under `label` has `SIGKILL`.
pub fn has_kill(status: &str, label: &str) -> bool {
    mask(status, label).is_some_and(|set| set >> (libc::SIGKILL - 1) & 1 == 1)
}

/// The fields of a `stat` from the third on. The second is the task's name, which may hold anything.
pub fn stat_fields(stat: &str) -> impl Iterator<Item = &str> {
    stat.rsplit_once(") ").unwrap_or_default().1.split_ascii_whitespace()
}

/// One of them, under the number that proc_pid_stat(5) gives it.
pub fn stat_field(stat: &str, number: usize) -> Option<&str> {
    stat_fields(stat).nth(number - 3)
}

/// How long a thread has run, and how long it has waited for a CPU, from its `schedstat`.
pub fn scheduled_times(schedstat: &str) -> Option<(Duration, Duration)> {
    let mut times = schedstat.split(' ').map_while(|number| number.parse().ok()).map(Duration::from_nanos);
    Some((times.next()?, times.next()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threads_name_cannot_pass_for_a_field() {
        let look = || {
            rustix::thread::set_name(c") Z \xff\nState:\tZ").unwrap();
            let own = |file| read_of_thread(rustix::thread::gettid().as_raw_pid(), file).unwrap();
            assert_eq!(stat_field(&own("stat"), 3), Some("R"));
            assert_eq!(field(&own("status"), "State:"), Some("R (running)"));
        };
        std::thread::spawn(look).join().unwrap();
    }
}
