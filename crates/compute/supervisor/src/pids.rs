//! Keeps a job's new pids inside a range that no other job on its node has. The job's pid 1 provides the ranges.
//!
//! A `clone` can draw a pid even if it fails, so each stops at its entry, and goes on only once the range has a pid left for it.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use sk_sys::ptrace::{PidNamespace, Tracee};

/// For agents and visitors, whose pids are drawn with no stop.
const SLACK_PIDS: u32 = 64;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(120);

pub enum PidRequest {
    /// For a [`PidRange`] with so many left.
    Range(u32),
    /// Whether another job holds this pid. The answer is one byte.
    IsAnothers(u32),
    /// That the next task get this pid, which the job holds already. The answer is one byte.
    Next(u32),
}

impl PidRequest {
    pub fn receive(socket: &UnixStream) -> io::Result<Self> {
        let (kind, number) = (receive_number(socket)?, receive_number(socket)?);
        Ok(match kind {
            0 => Self::Range(number),
            1 => Self::IsAnothers(number),
            _ => Self::Next(number),
        })
    }

    fn send(&self, mut socket: &UnixStream) -> io::Result<()> {
        let words = match *self {
            Self::Range(needed) => [0, needed],
            Self::IsAnothers(pid) => [1, pid],
            Self::Next(pid) => [2, pid],
        };
        socket.write_all(words.map(u32::to_ne_bytes).as_flattened())
    }
}

/// Pid 1's answer to a request for a number of pids.
#[derive(Default)]
pub struct PidRange {
    pub pids: Range<u32>,
    /// The kernel gives this one next, or a later one.
    pub next: u32,
}

impl PidRange {
    pub fn has_left(&self, needed: u32) -> bool {
        self.pids.contains(&self.next) && self.pids.end - self.next >= needed
    }

    pub fn send(&self, mut socket: &UnixStream) -> io::Result<()> {
        socket.write_all([self.pids.start, self.pids.end, self.next].map(u32::to_ne_bytes).as_flattened())
    }

    fn request(socket: &UnixStream, needed: u32) -> io::Result<Self> {
        PidRequest::Range(needed).send(socket)?;
        Ok(Self { pids: receive_number(socket)?..receive_number(socket)?, next: receive_number(socket)? })
    }
}

fn receive_number(mut socket: &UnixStream) -> io::Result<u32> {
    let mut bytes = [0; 4];
    socket.read_exact(&mut bytes).map(|()| u32::from_ne_bytes(bytes))
}

pub struct Pids {
    namespace: PidNamespace,
    init: UnixStream,
    range: PidRange,
    /// The threads that have begun a `clone`, and have reported no child since.
    cloning: HashSet<Tracee>,
}

impl Pids {
    pub fn new(first_process: Tracee, init: UnixStream) -> io::Result<Self> {
        init.set_read_timeout(Some(ANSWER_TIMEOUT))?;
        Ok(Self {
            namespace: first_process.pid_namespace()?,
            init,
            range: PidRange::default(),
            cloning: HashSet::new(),
        })
    }

    /// For a thread at the entry to a `clone`.
    pub fn begin_clone(&mut self, thread: Tracee) -> io::Result<()> {
        self.end_clone(thread);
        self.cloning.insert(thread);
        self.keep_enough()
    }

    /// Counts the pid that the thread's last `clone` may have drawn.
    pub fn end_clone(&mut self, thread: Tracee) {
        self.range.next += u32::from(self.cloning.remove(&thread));
    }

    /// Returns the child's pid as the job sees it, or 0 if it is gone.
    pub fn note_child(&mut self, child: Tracee) -> io::Result<i32> {
        // A child that is gone already has still used a pid. We then ask where the kernel has got to.
        let own_pid = self.namespace.id_of(child.0).unwrap_or(0);
        self.note(own_pid).map(|()| own_pid)
    }

    /// The task's pid as the job sees it.
    pub fn own_pid(&self, task: Tracee) -> io::Result<i32> {
        self.namespace.id_of(task.0)
    }

    /// For a rebuild, while no other thread can fork.
    pub fn choose_next(&self, pid: i32) -> io::Result<()> {
        PidRequest::Next(pid as u32).send(&self.init)?;
        (&self.init).read_exact(&mut [0])
    }

    /// Call it after the last [`Self::choose_next`].
    pub fn take_new_range(&mut self) -> io::Result<()> {
        self.note(0)
    }

    /// Whether `kill(pid, 0)` is to succeed, though the job has no such process.
    ///
    /// A program breaks a lock whose owner is on its host and dead. So any pid that another job on the node holds counts as alive.
    pub fn is_anothers(&self, pid: i32) -> io::Result<bool> {
        if self.range.pids.contains(&(pid as u32)) {
            return Ok(false);
        }
        PidRequest::IsAnothers(pid as u32).send(&self.init)?;
        let mut answer = [0];
        (&self.init).read_exact(&mut answer).map(|()| answer != [0])
    }

    /// As [`Self::note_child`], for a pid as the job sees it, such as an agent's.
    pub fn note(&mut self, own_pid: i32) -> io::Result<()> {
        let pid = own_pid as u32;
        // After a pid outside the range, only pid 1 knows where the kernel has got to.
        self.range.next =
            if self.range.pids.contains(&pid) { self.range.next.max(pid + 1) } else { self.range.pids.end };
        self.keep_enough()
    }

    fn keep_enough(&mut self) -> io::Result<()> {
        let needed = self.cloning.len() as u32 + SLACK_PIDS;
        if !self.range.has_left(needed) {
            self.range = PidRange::request(&self.init, needed).map_err(|error| {
                io::Error::other(format!("its compute node could not give it {needed} more pids ({error})"))
            })?;
        }
        Ok(())
    }
}
