//! Puts pages into a process.

use sk_protocol::page::PAGE_BYTES;

use crate::process::Process;
use crate::table::{PAGE, Page};

/// Installs `contents` at ascending `pages`, and wakes nobody. Returns the pages that did not go in.
pub fn install(process: &Process, pages: &[Page], mut contents: &[u8]) -> Vec<Page> {
    let mut missing = Vec::new();
    for run in pages.chunk_by(|a, b| a + 1 == *b) {
        let (part, rest) = contents.split_at(run.len() * PAGE_BYTES);
        install_run(process, run[0], part, &mut missing);
        contents = rest;
    }
    missing
}

fn install_run(process: &Process, mut first: Page, mut contents: &[u8], missing: &mut Vec<Page>) {
    while !contents.is_empty() {
        let Err(stop) = process.uffd.install(first * PAGE, contents) else { return };
        let pages = contents.len() / PAGE_BYTES;
        let done = match stop.error.raw_os_error() {
            _ if stop.bytes > 0 => stop.bytes / PAGE_BYTES,
            // What the kernel has is newer than anything of ours.
            Some(libc::EEXIST) => 1,
            // The run crosses from one of the kernel's mappings to another, as after `mprotect`.
            Some(libc::ENOENT) if pages > 1 => {
                install_run(process, first, &contents[..pages / 2 * PAGE_BYTES], missing);
                pages / 2
            }
            _ => return missing.extend(first..first + pages as u64),
        };
        (first, contents) = (first + done as u64, &contents[done * PAGE_BYTES..]);
    }
}
