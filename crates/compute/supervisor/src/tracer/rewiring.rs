//! The calls that a process makes for us as it becomes paged, so that it goes on seeing its true size.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use sk_sys::agent::{Area, checked};
use sk_sys::ptrace::Tracee;
use sk_sys::seccomp;

use crate::addresses::pages_touched;
use crate::filter::later;
use crate::filter::own::has_own_filter;
use crate::inject::Borrowed;
use crate::paged::Paged;
use crate::procfs;
use crate::sizes::{Kind, Sizes};

const RSEQ_BYTES: u64 = 32;

/// The process's files must have been covered. No layout call may be under way in it.
pub fn rewire(
    thread: &mut Borrowed,
    paged: &Paged,
    sizes: &Sizes,
    is_alone: bool,
    is_lean: bool,
) -> io::Result<()> {
    let (tracee, area) = (thread.tracee(), paged.agent().area());
    // The kernel stores there as the thread goes on, and a fault that waited for room could be waiting for us.
    let rseq = tracee.rseq_area().ok().filter(|&address| address != 0);
    let _pin =
        rseq.and_then(|address| pages_touched(address, RSEQ_BYTES)).map(|pages| paged.space().pin(pages));
    // Another thread could close a descriptor, and open something else under its number, just before we replace it.
    if is_alone && !has_own_filter(tracee.0)? {
        reopen_descriptors(thread, area, sizes)?;
    }
    for filter in later::lacking_of_all(tracee.0, is_lean)? {
        tracee.write(area.scratch(), &seccomp::encode(&filter, area.scratch()))?;
        checked(thread.call(
            area,
            libc::SYS_seccomp,
            &[libc::SECCOMP_SET_MODE_FILTER.into(), later::FLAGS, area.scratch()],
        )?)?;
    }
    Ok(())
}

/// A program may open its `statm` once, while it is small, and read it from the start again and again.
fn reopen_descriptors(thread: &mut Borrowed, area: Area, sizes: &Sizes) -> io::Result<()> {
    let tracee = thread.tracee();
    for (descriptor, kind) in own_size_files(tracee) {
        let Some(flags) = procfs::descriptor_flags(tracee.0, descriptor) else { continue };
        tracee.write(area.scratch(), format!("/proc/self/{}\0", kind.name()).as_bytes())?;
        let kept_flags = flags & (libc::O_NONBLOCK | libc::O_PATH);
        // It fails if the process may open no more files.
        let Ok(new) = checked(thread.call(area, libc::SYS_open, &[area.scratch(), kept_flags as u64, 0])?)
        else {
            continue;
        };
        if let Some((text, unread_bytes)) = begun_text(tracee, descriptor) {
            thread.call(area, libc::SYS_lseek, &[new, unread_bytes.wrapping_neg(), libc::SEEK_END as u64])?;
            sizes.hand_down(tracee, kind, &text);
        }
        thread.call(area, libc::SYS_dup3, &[new, descriptor as u64, (flags & libc::O_CLOEXEC) as u64])?;
        thread.call(area, libc::SYS_close, &[new])?;
    }
    Ok(())
}

/// The text that the process has begun to read by this descriptor, and how much of it is left.
///
/// The kernel keeps the rest for a read at the offset where the last one ended, and makes the text anew for any other.
fn begun_text(process: Tracee, descriptor: i32) -> Option<(Vec<u8>, u64)> {
    let offset = procfs::descriptor_offset(process.0, descriptor).filter(|&offset| offset > 0)?;
    let file = File::from(process.descriptor(descriptor).ok()?);
    let read_from = |start: u64| {
        let (mut text, mut piece) = (Vec::new(), [0; 4096]);
        while let Ok(length @ 1..) = file.read_at(&mut piece, start + text.len() as u64) {
            text.extend(&piece[..length]);
        }
        text
    };
    let (rest, mut text) = (read_from(offset), read_from(0));
    text.truncate(offset as usize);
    text.extend(&rest);
    Some((text, rest.len() as u64))
}

fn own_size_files(process: Tracee) -> Vec<(i32, Kind)> {
    let entries = std::fs::read_dir(format!("/proc/{}/fd", process.0)).into_iter().flatten().flatten();
    let describe = |entry: std::fs::DirEntry| {
        let path = std::fs::read_link(entry.path()).ok()?;
        let kind =
            Kind::ALL.into_iter().find(|kind| kind.slack_bytes().is_some() && path.ends_with(kind.name()))?;
        let descriptor = entry.file_name().to_str()?.parse().ok()?;
        let is_own = path.parent()?.ends_with(procfs::own_pid(process.0)?.to_string());
        (is_own && procfs::is_in_proc(process.0, descriptor)).then_some((descriptor, kind))
    };
    entries.filter_map(describe).collect()
}
