//! Follows a path that a job has given, without leaving the job's root.

use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use rustix::io::{Errno, Result};

const PATIENCE: Duration = Duration::from_secs(2);
/// The first few can be slow, as they bring the names into the kernel's cache.
const TRIES_MIN: usize = 16;

/// Opens `path` with `O_PATH`. The kernel gives up on a `..` if anything on the machine is renamed or mounted meanwhile, so
/// this tries again.
pub fn locate(start: impl AsFd, path: impl AsRef<Path>, rules: ResolveFlags) -> Result<OwnedFd> {
    let began = Instant::now();
    let tries = (0..).take_while(|&made| made < TRIES_MIN || began.elapsed() < PATIENCE);
    tries
        .map(|_| openat2(&start, path.as_ref(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), rules))
        .find(|outcome| !matches!(outcome, Err(Errno::AGAIN)))
        .unwrap_or(Err(Errno::AGAIN))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;

    #[test]
    fn a_path_with_dot_dot_is_followed_while_other_files_are_renamed() {
        let folder = tempfile::tempdir().unwrap();
        let [a, b] = ["a", "b"].map(|name| folder.path().join(name));
        fs::write(&a, "").unwrap();
        let renaming = std::thread::spawn(move || {
            (0..2000).try_for_each(|_| fs::rename(&a, &b).and_then(|()| fs::rename(&b, &a)))
        });
        let root = File::open("/").unwrap();
        while !renaming.is_finished() {
            locate(&root, "/usr/bin/../../etc", ResolveFlags::IN_ROOT).unwrap();
        }
        renaming.join().unwrap().unwrap();
    }
}
