//! The locks that were taken through a descriptor. The kernel lists them, except in `/rack`, where the file client does.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::os::fd::AsFd;

use sk_manifest::{FileIndex, Lock, LockKind};
use sk_sys::ptrace::Tracee;
use sk_sys::rack_files::{self, HeldLock};

use super::{Result, lasting, not_now};
use crate::identity::Identity;
use crate::job::Job;
use crate::procfs::{self, Fields};

const NOT_BY_A_PROCESS: &str = "it has locked one of the rack's files with F_OFD_SETLK";

/// For each open file in `/rack`, the locks that have yet to be given to a descriptor.
#[derive(Default)]
pub struct RackLocks(HashMap<FileIndex, Vec<HeldLock>>);

impl RackLocks {
    /// Gives those that this process is to take again.
    pub fn take(&mut self, job: &Job, process: Tracee, number: i32, file: FileIndex) -> Result<Vec<Lock>> {
        let held = match self.0.entry(file) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert(ask(job, process, number)?),
        };
        let pid = job.pids.borrow().own_pid(process)? as u32;
        let own = held.extract_if(.., |lock| lock.is_flock || lock.pid == pid);
        let convert = |HeldLock { is_flock, is_exclusive, first, last, .. }| Lock {
            kind: if is_flock { LockKind::Flock } else { LockKind::OfProcess },
            is_exclusive,
            start: first,
            length: if last >= i64::MAX as u64 { 0 } else { last - first + 1 },
        };
        Ok(own.map(convert).collect())
    }

    pub fn finish(&self) -> Result<()> {
        if self.0.values().all(Vec::is_empty) { Ok(()) } else { not_now(NOT_BY_A_PROCESS) }
    }
}

fn ask(job: &Job, process: Tracee, number: i32) -> Result<Vec<HeldLock>> {
    let found = Identity::of(procfs::descriptor_path(process.0, number))?;
    if !found.kind.is_file() || procfs::is_path_only(process.0, number) {
        return Ok(Vec::new());
    }
    let held = rack_files::locks(process.descriptor(number)?.as_fd())?;
    // FUSE is not told whether a process owns such a lock, or the open file.
    if job.has_locked_open_files.get() && held.iter().any(|lock| !lock.is_flock) {
        return not_now(NOT_BY_A_PROCESS.trim_start_matches("it "));
    }
    Ok(held)
}

/// From a descriptor's `fdinfo`.
pub fn listed_in(details: &Fields) -> Result<Vec<Lock>> {
    details
        .all("lock:")
        .map(parse)
        .collect::<Option<_>>()
        .map_or_else(|| lasting("has a lease on a file"), Ok)
}

/// As in proc_locks(5). Gives nothing for a lease.
fn parse(line: &str) -> Option<Lock> {
    let [_, kind, _, mode, _, _, first, last] = line.split_ascii_whitespace().collect::<Vec<_>>()[..] else {
        return None;
    };
    let kind = match kind {
        "FLOCK" => LockKind::Flock,
        "POSIX" => LockKind::OfProcess,
        "OFDLCK" => LockKind::OfOpenFile,
        _ => return None,
    };
    let start = first.parse().ok()?;
    Some(Lock {
        kind,
        is_exclusive: mode == "WRITE",
        start,
        length: last.parse().map_or(0, |last: u64| last - start + 1),
    })
}
