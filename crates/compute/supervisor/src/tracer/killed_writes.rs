//! Writes whose thread was killed halfway, by a signal that `kills` could not hold back: the kernel's, or the job's end.
//!
//! The kernel may then have bytes that the file never got, and that would vanish at the next eviction. So the file's pages
//! are dropped before anybody hears of the death.

use std::os::fd::AsFd;

use rustix::fs::FileType;
use sk_sys::ptrace::{Registers, Tracee};

use crate::job::Job;
use crate::procfs;
use crate::registers::arguments;

/// Each with the argument that is its target.
const WRITES: [(i64, usize); 8] = [
    (libc::SYS_write, 0),
    (libc::SYS_pwrite64, 0),
    (libc::SYS_writev, 0),
    (libc::SYS_pwritev, 0),
    (libc::SYS_pwritev2, 0),
    (libc::SYS_sendfile, 0),
    (libc::SYS_splice, 2),
    (libc::SYS_copy_file_range, 2),
];

/// For a thread at its exit.
pub fn undo(job: &Job, tracee: Tracee, registers: &Registers) {
    for descriptor in written_descriptors(tracee, registers) {
        // Shared memory has the kernel's write-back cache, where a write is never withdrawn.
        if job.shared_files.seals(&procfs::descriptor_path(tracee.0, descriptor)).is_none()
            && procfs::open_file(tracee.0, descriptor).is_some_and(|(kind, _)| kind == FileType::RegularFile)
        {
            _ = tracee.descriptor(descriptor).and_then(|file| sk_sys::write_back::drop_pages(file.as_fd()));
        }
    }
}

/// Whether the call may be writing to a file.
pub fn is_write(number: i64) -> bool {
    number == libc::SYS_io_submit || WRITES.iter().any(|(write, _)| *write == number)
}

/// Where the thread's last call may have been writing to, unless it plainly got to its end.
fn written_descriptors(tracee: Tracee, registers: &Registers) -> Vec<i32> {
    match i64::from(registers.orig_rax as i32) {
        // It names them in memory.
        libc::SYS_io_submit => procfs::writable_descriptors(tracee.0),
        libc::SYS_write | libc::SYS_pwrite64 if registers.rax == registers.rdx => Vec::new(),
        number => {
            let write = WRITES.into_iter().find(|(it, _)| *it == number);
            Vec::from_iter(write.map(|(_, index)| arguments(registers)[index] as i32))
        }
    }
}
