//! Puts pages into a process.

use sk_protocol::page::PAGE_BYTES;

use super::load::Loaded;
use crate::process::Process;
use crate::table::{PAGE, Page, addresses_of};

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

/// The same for a fill that crosses the end of its file. If the `awaited` page is beyond it, the access fails, as
/// mmap(2) says. A later fill replaces the poison, if the file has grown by then.
pub fn install_within_file(
    process: &Process,
    pages: &[Page],
    loaded: Loaded,
    awaited: Option<Page>,
) -> Vec<Page> {
    let mut missing = Vec::new();
    for (&page, contents) in pages.iter().zip(loaded.contents.chunks(PAGE_BYTES)) {
        if !loaded.past_end.contains(&page) {
            install_run(process, page, contents, &mut missing);
        }
    }
    if let Some(page) = awaited.filter(|page| loaded.past_end.contains(page)) {
        let _ = process.uffd.poison(addresses_of(&(page..page + 1)));
    }
    missing.extend(loaded.past_end);
    missing.sort_unstable();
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
