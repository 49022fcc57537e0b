//! Puts pages into a process.

use sk_protocol::page::PAGE_BYTES;

use crate::process::Process;
use crate::table::{PAGE, Page};

/// The pages of a fill that did not go in.
#[derive(Default)]
pub struct LeftOut {
    pub missing: Vec<Page>,
    /// The kernel had these already. What it has is newer than anything of ours.
    pub present: Vec<Page>,
}

/// Installs `contents` at ascending `pages`, and wakes nobody.
pub fn install(process: &Process, pages: &[Page], mut contents: &[u8], protected: bool) -> LeftOut {
    let mut left_out = LeftOut::default();
    for run in pages.chunk_by(|a, b| a + 1 == *b) {
        let (part, rest) = contents.split_at(run.len() * PAGE_BYTES);
        install_run(process, run[0], part, protected, &mut left_out);
        contents = rest;
    }
    left_out
}

fn install_run(
    process: &Process,
    mut first: Page,
    mut contents: &[u8],
    protected: bool,
    left_out: &mut LeftOut,
) {
    while !contents.is_empty() {
        let Err(stop) = process.uffd.install(first * PAGE, contents, protected) else { return };
        let pages = contents.len() / PAGE_BYTES;
        let done = match stop.error.raw_os_error() {
            _ if stop.bytes > 0 => stop.bytes / PAGE_BYTES,
            Some(libc::EEXIST) => {
                left_out.present.push(first);
                1
            }
            // The run crosses from one of the kernel's mappings to another, as after `mprotect`.
            Some(libc::ENOENT) if pages > 1 => {
                install_run(process, first, &contents[..pages / 2 * PAGE_BYTES], protected, left_out);
                pages / 2
            }
            _ => return left_out.missing.extend(first..first + pages as u64),
        };
        (first, contents) = (first + done as u64, &contents[done * PAGE_BYTES..]);
    }
}
