//! Proves that the kernel has done nothing that could make a store copy one of a job's exclusive pages.
//!
//! Swap could do that, and so could a huge page of under 2 MiB, whose split leaves the zero page. An operator can switch
//! either on and off again at any time, so the settings prove nothing. This reads what the kernel records *before* it
//! touches a page, and never takes back. It is read once the frames are held, so no time passes unchecked.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_sys::frame_pipe::has_swap;

pub const HUGE_PAGE_SIZES: &str = "/sys/kernel/mm/transparent_hugepage";

/// Knows whether the machine has had swap at any time since it was made.
pub struct SwapWatch {
    /// A kernel that is built without swap has no such file.
    swaps: Option<File>,
}

impl SwapWatch {
    /// Fails if the machine has swap now.
    pub fn start() -> io::Result<Self> {
        let swaps = open_if_exists(Path::new("/proc/swaps"))?;
        if has_swap() { Err(io::Error::other("the machine has swap")) } else { Ok(Self { swaps }) }
    }

    /// The kernel reports each `swapon` only once, so the caller must remember a false.
    pub fn has_seen_none(&mut self) -> bool {
        let is_unchanged =
            |swaps| poll(&mut [PollFd::new(swaps, PollFlags::PRI)], Some(&Timespec::default())) == Ok(0);
        // A device is in use a moment before it is reported, so the order matters.
        !has_swap() && self.swaps.iter().all(is_unchanged)
    }
}

/// For each size of under 2 MiB, how many huge pages the kernel has allocated since it started, to collapse pages into.
///
/// Only a collapse can put a page that we have installed into a huge page. A kernel that lacks these counts collapses
/// only whole regions.
pub struct SmallCollapses(Vec<File>);

impl SmallCollapses {
    pub fn open(sizes: &Path) -> io::Result<Self> {
        let mut counts = Vec::new();
        for size in fs::read_dir(sizes)? {
            let size = size?;
            if size.file_name() != "hugepages-2048kB" {
                counts.extend(open_if_exists(&size.path().join("stats/collapse_alloc"))?);
            }
        }
        Ok(Self(counts))
    }

    pub fn are_none(&self) -> bool {
        let mut text = [0; 2];
        self.0.iter().all(|count| count.read_exact_at(&mut text, 0).is_ok() && text == *b"0\n")
    }
}

fn open_if_exists(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        file => file.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_collapse_into_a_small_huge_page_shows_at_once_whatever_the_settings_say() {
        let sizes = tempfile::tempdir().unwrap();
        let set = |size: &str, count| {
            let size = sizes.path().join(size);
            fs::create_dir_all(size.join("stats")).unwrap();
            fs::write(size.join("enabled"), "always inherit madvise [never]\n").unwrap();
            fs::write(size.join("stats/collapse_alloc"), count).unwrap();
        };
        set("hugepages-2048kB", "1391\n");
        set("hugepages-16kB", "0\n");
        set("hugepages-64kB", "0\n");
        let collapses = SmallCollapses::open(sizes.path()).unwrap();
        assert!(collapses.are_none());
        set("hugepages-64kB", "1\n");
        assert!(!collapses.are_none());
    }
}
