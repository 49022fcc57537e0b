//! `F_GET_SEALS` and `F_ADD_SEALS`, which the kernel would refuse for our memfds. See fcntl(2).

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use rustix::fs::OFlags;
use sk_shared_memory::{AGAINST_WRITES, Seals};
use sk_sys::ptrace::{Stop, Tracee};

use super::tracees::{Reason, Tracees};
use crate::job::Job;
use crate::procfs;
use crate::registers::failure;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
const IMMUTABLE: Seals = AGAINST_WRITES.union(Seals::SHRINK).union(Seals::GROW);
const KNOWN: Seals = IMMUTABLE.union(Seals::SEAL).union(Seals::EXEC);

/// Gives `None` for a file that is not ours.
pub fn get(job: &Job, tracee: Tracee, descriptor: i32) -> Option<Seals> {
    job.shared_files.seals(&procfs::descriptor_path(tracee.0, descriptor))
}

/// The one `F_ADD_SEALS` that is under way.
///
/// It must wait for writes in progress. One of those may be in a page fault that waits for a layout call, and so for the
/// tracer. So another thread does the waiting, and the caller stays stopped until that is done.
#[derive(Default)]
pub struct Sealing {
    outcome: Option<Receiver<io::Result<()>>>,
    /// Unless it has been killed.
    caller: Option<Tracee>,
    is_new: bool,
}

pub enum Begun {
    NotOurs,
    Refused(i64),
    UnderWay,
}

impl Sealing {
    pub fn next_look(&self) -> Option<Instant> {
        self.outcome.as_ref().map(|_| Instant::now() + LOOK_INTERVAL)
    }

    pub fn is_under_way(&self) -> bool {
        self.outcome.is_some()
    }

    /// For a call that gets or adds seals. Returns false if the thread must wait, as none may hear of a seal before it holds.
    pub fn admit(&self, tracees: &mut Tracees, tracee: Tracee) -> bool {
        tracees.admit_unless(self.is_under_way(), tracee, Stop::Trapped, Reason::Sealing)
    }

    pub fn begin(
        &mut self,
        job: &Job,
        tracees: &Tracees,
        tracee: Tracee,
        descriptor: i32,
        seals: u32,
    ) -> Begun {
        // Another thread may close the descriptor, so from here on we use a copy.
        let file =
            get(job, tracee, descriptor).and_then(|_| tracee.descriptor(descriptor).ok()).map(File::from);
        let Some((old, file)) =
            file.and_then(|file| Some((job.shared_files.seals(&procfs::own_path(&file))?, file)))
        else {
            return Begun::NotOurs;
        };
        let (tell, outcome) = mpsc::channel();
        let started = seal(job, tracees, &file, old, Seals::from_bits_retain(seals)).and_then(|()| {
            // This takes the lock that a write holds.
            let enforce = move || tell.send(file.sync_all());
            std::thread::Builder::new().name("sealer".into()).spawn(enforce)
        });
        if let Err(error) = started {
            return Begun::Refused(result_of(&error));
        }
        (self.outcome, self.caller, self.is_new) = (Some(outcome), Some(tracee), true);
        Begun::UnderWay
    }

    /// The caller and its result, if the call has just ended.
    pub fn take_ended(&mut self) -> Option<(Tracee, i64)> {
        let timeout = if std::mem::take(&mut self.is_new) { LOOK_INTERVAL } else { Duration::ZERO };
        let outcome = self.outcome.as_ref()?.recv_timeout(timeout).ok()?;
        self.outcome = None;
        Some((self.caller.take()?, outcome.map_or_else(|error| result_of(&error), |()| 0)))
    }

    pub fn forget(&mut self, tracee: Tracee) {
        self.caller.take_if(|caller| *caller == tracee);
    }
}

fn result_of(error: &io::Error) -> i64 {
    failure(error.raw_os_error().unwrap_or(libc::EIO))
}

fn seal(job: &Job, tracees: &Tracees, file: &File, old: Seals, mut added: Seals) -> io::Result<()> {
    let (access, status) = (rustix::fs::fcntl_getfl(file)? & OFlags::RWMODE, file.metadata()?);
    let refusal = match added {
        _ if access == OFlags::RDONLY => Some(libc::EPERM),
        _ if !KNOWN.contains(added) => Some(libc::EINVAL),
        _ if old.contains(Seals::SEAL) => Some(libc::EPERM),
        _ if (added - old).contains(Seals::WRITE) && is_mapped_for_writing(tracees, status.ino()) => {
            Some(libc::EBUSY)
        }
        _ => None,
    };
    if let Some(refusal) = refusal {
        return Err(io::Error::from_raw_os_error(refusal));
    }
    if added.contains(Seals::EXEC) && status.mode() & 0o111 != 0 {
        added |= IMMUTABLE;
    }
    job.shared_files.set_seals(&procfs::own_path(file), old | added);
    Ok(())
}

fn is_mapped_for_writing(tracees: &Tracees, inode: u64) -> bool {
    let has_it = |user: Tracee| {
        let mappings = procfs::mappings(user.0).unwrap_or_default();
        let may_write = |start| procfs::settings(user.0, start).is_some_and(|it| it.may_write);
        mappings.iter().any(|it| it.shared && it.inode == inode && may_write(it.range.start))
    };
    tracees.spaces().filter_map(|space| tracees.running_user(space)).any(has_it)
}
