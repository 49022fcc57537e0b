//! Gives a job pids that no other job on its node has.
//!
//! Programs name work files, locks and seeds after their pids, but every pid namespace counts from 1. So a job holds a
//! *range* of its node's `table`, and we point its namespace's `ns_last_pid` there. The supervisor sees each `clone`, and
//! asks for another range before this one can run out. Only a member of the namespace can set that counter.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;

use anyhow::Context;
use rustix::thread::CapabilitySet;
use sk_manifest::Seed;
use sk_protocol::ids::AttemptId;
use sk_sandbox::pid_table::{self as table, PidTable};
use sk_supervisor::{PidRange, PidRequest};
use sk_sys::launch::send_signal;

use super::privileges;
use crate::control;
use crate::sandbox::PID_TABLE;

const LAST_PID: &str = "/proc/sys/kernel/ns_last_pid";
/// A new range has this many pids besides those that are asked for. It is a prime, as a slot's length is.
const SPARE_PIDS: u32 = 1021;
const STACK_BYTES: usize = 64 << 10;

pub struct PidAllocator {
    table: PidTable,
    last_pid: File,
    /// The supervisor's requests.
    requests: UnixStream,
    current: Range<u32>,
    /// It is held whole, since a thread may be in a fork that has its pid from there and is not visible yet.
    previous: Range<u32>,
    /// The pids of earlier ranges that were still in use when we last looked.
    survivors: Vec<u32>,
}

/// The files that a [`PidAllocator`] needs, which are out of reach inside the job's image.
///
/// They wait inside a socket, because a path of the user's, such as `-o /proc/self/fd/7`, can open any descriptor of ours again.
pub struct PidFiles(UnixStream);

impl PidFiles {
    pub fn open() -> anyhow::Result<Self> {
        let open = |path| File::options().read(true).write(true).open(path);
        let last_pid =
            open(LAST_PID).context("cannot choose its pids; run `splitkernel doctor` on this node")?;
        let (holder, observer) = (open(PID_TABLE)?, open(PID_TABLE)?);
        let (sender, receiver) = UnixStream::pair()?;
        control::send_descriptors(sender, &[holder.as_fd(), observer.as_fd(), last_pid.as_fd()])?;
        Ok(Self(receiver))
    }
}

impl PidAllocator {
    /// From now on, new processes have pids of this job's own. With a `seed`, the next two are those of the job's old
    /// parent and first process.
    pub fn begin(
        files: PidFiles,
        requests: UnixStream,
        attempt: AttemptId,
        seed: Option<&Seed>,
    ) -> anyhow::Result<Self> {
        let files = control::receive_descriptors(files.0)?.context("it is out of descriptors")?;
        let [holder, observer, last_pid] = files.map(File::from);
        let table = PidTable::new(holder, observer);
        let mut this =
            Self { table, last_pid, requests, current: 0..0, previous: 0..0, survivors: Vec::new() };
        if let Some(seed) = seed {
            this.survivors = seed.pids.iter().map(|&pid| pid as u32).collect();
            for &pid in &this.survivors {
                anyhow::ensure!(
                    this.table.take(&(pid..pid + 1))?,
                    "another job on this node holds its pid {pid}"
                );
            }
            return Ok(this.point_at(seed.first_process as u32 - 1).map(|()| this)?);
        }
        this.current = match table::slot_of(attempt) {
            Some(slot) if this.table.take(&slot)? => slot,
            _ => this.take_range(0)?,
        };
        this.point_at(this.current.start)?;
        Ok(this)
    }

    /// The supervisor waits for each answer, so they come from a thread that no file of the job's can hold up.
    pub fn serve_in_background(mut self) -> io::Result<()> {
        if self.current.is_empty() {
            // The job is being rebuilt, and our thread must take none of its pids.
            self.point_at(2)?;
        }
        let serve = move || {
            _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), sk_pager::NICENESS);
            let served = privileges::keep(CapabilitySet::CHECKPOINT_RESTORE).map_err(io::Error::from);
            // The supervisor takes the closed socket for a refusal, and ends the job. Until then its pids stay its own.
            _ = served.and_then(|()| self.serve());
            drop(self.requests);
            std::mem::forget(self.table);
        };
        std::thread::Builder::new().name("job-pids".into()).stack_size(STACK_BYTES).spawn(serve).map(drop)
    }

    fn serve(&mut self) -> io::Result<()> {
        loop {
            match PidRequest::receive(&self.requests)? {
                PidRequest::Range(needed) => self.provide(needed)?,
                PidRequest::Next(pid) => self.point_at(pid).and_then(|()| self.requests.write_all(&[0]))?,
                PidRequest::IsAnothers(pid) => {
                    self.requests.write_all(&[self.table.is_anothers(pid)?.into()])?
                }
            }
        }
    }

    fn provide(&mut self, needed: u32) -> io::Result<()> {
        let range = PidRange { pids: self.current.clone(), next: self.next_pid()? };
        if range.has_left(needed) {
            return range.send(&self.requests);
        }
        let pids = self.take_range(needed)?;
        self.point_at(pids.start)?;
        PidRange { pids: pids.clone(), next: pids.start }.send(&self.requests)?;
        let retired = std::mem::replace(&mut self.previous, std::mem::replace(&mut self.current, pids));
        self.give_back_unused(retired)
    }

    /// A job gets far more than it asks for, so that it seldom has to ask, unless pids in use leave no such gap.
    fn take_range(&self, needed: u32) -> io::Result<Range<u32>> {
        for count in [3 * needed + SPARE_PIDS, needed + needed / 8] {
            if let Some(pids) = self.table.take_next(count)? {
                return Ok(pids);
            }
        }
        Err(io::Error::other("the compute node has no pids left"))
    }

    fn give_back_unused(&mut self, retired: Range<u32>) -> io::Result<()> {
        let survivors = std::mem::take(&mut self.survivors).into_iter().map(|pid| pid..pid + 1);
        for mut pids in survivors.chain([retired]) {
            for used in pids.clone().filter(|&pid| is_in_use(pid)) {
                self.table.give_back(&(pids.start..used))?;
                self.survivors.push(used);
                pids.start = used + 1;
            }
            self.table.give_back(&pids)?;
        }
        Ok(())
    }

    fn next_pid(&self) -> io::Result<u32> {
        let mut text = [0; 16];
        let length = self.last_pid.read_at(&mut text, 0)?;
        let last: u32 = String::from_utf8_lossy(&text[..length]).trim().parse().map_err(io::Error::other)?;
        Ok(last + 1)
    }

    fn point_at(&self, next_pid: u32) -> io::Result<()> {
        self.last_pid.write_all_at((next_pid - 1).to_string().as_bytes(), 0)
    }
}

/// Whether a process, a thread or a process group has this id.
fn is_in_use(pid: u32) -> bool {
    let exists =
        |target| !send_signal(target, 0).is_err_and(|error| error.raw_os_error() == Some(libc::ESRCH));
    exists(pid as i32) || exists(-(pid as i32))
}
