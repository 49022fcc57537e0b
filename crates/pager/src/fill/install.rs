//! Puts pages into a process.

use sk_protocol::page::PAGE_BYTES;

use crate::process::Process;
use crate::table::{PAGE, Page, runs};

/// Installs `contents` at ascending `pages`, and wakes their threads. Returns the pages that did not go in.
pub fn install(process: &Process, pages: &[Page], mut contents: &[u8]) -> Vec<Page> {
    let mut missing = Vec::new();
    let runs = runs(pages.iter().copied());
    // A thread that is woken early would only fault again on a later run.
    let wake_each = runs.len() == 1;
    for run in &runs {
        let (part, rest) = contents.split_at((run.end - run.start) as usize * PAGE_BYTES);
        install_run(process, run.start, part, wake_each, &mut missing);
        contents = rest;
    }
    if !wake_each {
        process.wake(&(pages[0]..pages[pages.len() - 1] + 1));
    }
    missing
}

fn install_run(process: &Process, mut first: Page, mut contents: &[u8], wake: bool, missing: &mut Vec<Page>) {
    while !contents.is_empty() {
        let Err(stop) = process.uffd.install(first * PAGE, contents, wake) else { return };
        let pages = contents.len() / PAGE_BYTES;
        let done = match stop.error.raw_os_error() {
            _ if stop.bytes > 0 => stop.bytes / PAGE_BYTES,
            // What the kernel has is newer than anything of ours.
            Some(libc::EEXIST) => {
                process.wake(&(first..first + 1));
                1
            }
            // The run crosses from one of the kernel's mappings to another, as after `mprotect`.
            Some(libc::ENOENT) if pages > 1 => {
                install_run(process, first, &contents[..pages / 2 * PAGE_BYTES], wake, missing);
                pages / 2
            }
            _ => return missing.extend(first..first + pages as u64),
        };
        (first, contents) = (first + done as u64, &contents[done * PAGE_BYTES..]);
    }
}
