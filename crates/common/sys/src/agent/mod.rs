//! The agent: a task that shares a program's address space and makes calls there for the pager.
//!
//! `UFFDIO_MOVE` and `MADV_DONTNEED` work only from inside an address space. The agent is not one of
//! the program's threads, and has a descriptor table of its own. It keeps the privileges that the program had at its
//! birth, so it is [confined](Agent::confine) to calls for which they do not matter.

mod code;
mod setup;
mod words;

use std::fs::File;
use std::io::{self, PipeReader, Write};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Signal, pidfd_send_signal};

pub use self::code::{Area, FINAL_CALL, code};
use self::code::{CALL_BYTES, HEADER_BYTES, MAX_CALLS, MAX_DATA};
pub use self::setup::{AgentResources, Source};
pub use self::words::{MAX_WORDS, MIN_WORDS};
use crate::frame_pipe::{self, FramePipe};

/// The agent's descriptors.
pub const SOCKET: u64 = 0;
pub const USERFAULTFD: u64 = 1;
const OWN_PIDFD: u64 = 2;
/// The writing end of the pipe through which it hands over frames.
pub const PIPE: u64 = 4;
/// An agent that is idle at so many timeouts in a row has never had the request. It can look so just after a freeze.
const MOST_IDLE_TIMEOUTS: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Syscall {
    pub number: i64,
    pub arguments: [u64; 6],
}

impl Syscall {
    /// A call whose remaining arguments are zero.
    pub fn new(number: i64, given: &[u64]) -> Self {
        let mut arguments = [0; 6];
        arguments[..given.len()].copy_from_slice(given);
        Self { number, arguments }
    }
}

/// Turns the raw result of a call into its value or its error.
pub fn checked(result: i64) -> io::Result<u64> {
    match result {
        -4095..0 => Err(io::Error::from_raw_os_error(-result as i32)),
        _ => Ok(result as u64),
    }
}

/// A handle to an agent. Dropping the last clone kills the task.
#[derive(Clone)]
pub struct Agent(Arc<Task>);

struct Task {
    pid: i32,
    pidfd: OwnedFd,
    area: Area,
    channel: Mutex<Channel>,
    pipe: OnceLock<PipeReader>,
    has_staging: AtomicBool,
    catches_faults: OnceLock<bool>,
}

struct Channel {
    socket: UnixStream,
    buffer: Vec<u8>,
}

impl Agent {
    /// It names the address space even after the program's threads are gone. But the job can kill its agent, and then
    /// the pid may come to be another's: whatever could give away data must go through [`Agent::by_pid`].
    pub fn pid(&self) -> i32 {
        self.0.pid
    }

    /// Gives what `look` finds under the agent's pid, if that is still the agent's afterwards.
    pub fn by_pid<T>(&self, look: impl FnOnce(i32) -> io::Result<T>) -> io::Result<T> {
        let found = look(self.0.pid);
        if has_died(self.pidfd(), 0) { Err(Errno::SRCH.into()) } else { found }
    }

    /// Opens one of its files in `/proc`. Unlike the pid, the result never comes to be another's.
    pub fn open_proc(&self, name: &str) -> io::Result<File> {
        self.by_pid(|pid| File::open(format!("/proc/{pid}/{name}")))
    }

    /// Becomes readable when the agent has died.
    pub fn pidfd(&self) -> BorrowedFd<'_> {
        self.0.pidfd.as_fd()
    }

    /// The userfaultfd in the agent's descriptor table.
    pub fn uffd_number(&self) -> i32 {
        USERFAULTFD as i32
    }

    /// A pidfd for the agent itself in its descriptor table, for `process_madvise`.
    pub fn pidfd_number(&self) -> i32 {
        OWN_PIDFD as i32
    }

    pub fn area(&self) -> Area {
        self.0.area
    }

    /// Where [`Agent::run`] puts its data. It is 16-byte aligned.
    pub fn data_address(&self) -> u64 {
        self.0.area.data()
    }

    /// 64 MiB of untouched private memory, 2 MiB-aligned, that forked children do not inherit. It may not be mapped.
    pub fn staging(&self) -> Range<u64> {
        self.0.area.staging()
    }

    pub fn has_staging(&self) -> bool {
        self.0.has_staging.load(SeqCst)
    }

    /// The part of its area that is mapped.
    pub fn mapped(&self) -> Range<u64> {
        if self.has_staging() { self.area().range() } else { self.area().essential() }
    }

    /// Maps the rest of its area, unless the program has memory there. No fork may be under way.
    pub fn map_staging(&self) -> io::Result<()> {
        let (start, bytes) = (self.area().essential().end, Area::BYTES - Area::ESSENTIAL_BYTES);
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
        let map = [start, bytes, (libc::PROT_READ | libc::PROT_WRITE) as u64, flags as u64, u64::MAX];
        if self.run(&[Syscall::new(libc::SYS_mmap, &map)], &[])? == [start as i64] {
            self.0.has_staging.store(true, SeqCst);
            checked(
                self.run(
                    &[Syscall::new(libc::SYS_madvise, &[start, bytes, libc::MADV_DONTFORK as u64])],
                    &[],
                )?[0],
            )?;
        }
        Ok(())
    }

    pub fn unmap_staging(&self) -> io::Result<()> {
        let rest = [self.area().essential().end, Area::BYTES - Area::ESSENTIAL_BYTES];
        if self.run(&[Syscall::new(libc::SYS_munmap, &rest)], &[])? == [0] {
            self.0.has_staging.store(false, SeqCst);
        }
        Ok(())
    }

    /// Copies up to 32 KiB of `data` to [`Agent::data_address`], then makes up to 512 calls in order.
    ///
    /// Returns the raw result of each. An error means that the agent is dead, or that the job has taken it over.
    pub fn run(&self, calls: &[Syscall], data: &[u8]) -> io::Result<Vec<i64>> {
        if calls.is_empty() {
            return Ok(Vec::new());
        }
        let mut channel = self.channel();
        channel.send(calls, data)?;
        channel.receive(calls.len(), self)
    }

    /// Puts references to the frames of `ranges` into an empty pipe. The agent would wait for a page that is absent.
    ///
    /// It fails if a page is unreadable, and the pipe may then have some of them.
    pub fn hold_frames(&self, ranges: &[Range<u64>], into: &mut FramePipe) -> io::Result<()> {
        let own = self.0.pipe.get().ok_or(io::ErrorKind::NotConnected)?.as_fd();
        let vectors = ranges.iter().flat_map(|range| [range.start, range.end - range.start]);
        let vectors: Vec<u8> = vectors.flat_map(u64::to_ne_bytes).collect();
        let arguments = [PIPE, self.data_address(), ranges.len() as u64, libc::SPLICE_F_NONBLOCK.into()];
        let mut channel = self.channel();
        frame_pipe::enlarge(own)?;
        channel.send(&[Syscall::new(libc::SYS_vmsplice, &arguments)], &vectors)?;
        let held = checked(channel.receive(1, self)?[0])?;
        let (taken, wanted) = (into.take_from(own)? as u64, ranges.iter().map(|it| it.end - it.start).sum());
        if [held, taken] == [wanted; 2] { Ok(()) } else { Err(Errno::FAULT.into()) }
    }

    /// Returns when it no longer uses the address space, or after a second.
    pub fn kill_and_wait(&self) {
        let _ = pidfd_send_signal(&self.0.pidfd, Signal::KILL);
        has_died(self.pidfd(), 1);
    }

    /// Whether it sleeps until a request comes. One that is at work can take any time.
    fn is_idle(&self) -> bool {
        let read = |name| self.open_proc(name).and_then(io::read_to_string).unwrap_or_default();
        read("syscall").starts_with(&format!("{} {SOCKET:#x} ", libc::SYS_read))
            && read("status").contains("\nState:\tS")
    }

    fn channel(&self) -> MutexGuard<'_, Channel> {
        self.0.channel.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Channel {
    fn send(&mut self, calls: &[Syscall], data: &[u8]) -> io::Result<()> {
        assert!(calls.len() <= MAX_CALLS && data.len() <= MAX_DATA, "the request is too large for an agent");
        let padded = data.len().next_multiple_of(8);
        self.buffer.clear();
        self.buffer.reserve(HEADER_BYTES + padded + calls.len() * CALL_BYTES);
        self.buffer.extend((calls.len() as u64).to_ne_bytes());
        self.buffer.extend((padded as u64).to_ne_bytes());
        self.buffer.extend(data);
        self.buffer.resize(HEADER_BYTES + padded, 0);
        for call in calls {
            self.buffer.extend(call.number.to_ne_bytes());
            self.buffer.extend(call.arguments.iter().flat_map(|argument| argument.to_ne_bytes()));
        }
        self.socket.write_all(&self.buffer)
    }

    /// An agent in a frozen cgroup looks idle, but leaves its request in the socket.
    fn is_all_read(&self) -> bool {
        let mut unread: libc::c_int = 0;
        // SAFETY: the kernel writes one `int` for `SIOCOUTQ`, which has this number.
        let result = unsafe { libc::ioctl(self.socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut unread) };
        result == 0 && unread == 0
    }

    fn receive(&mut self, count: usize, agent: &Agent) -> io::Result<Vec<i64>> {
        let results = self.receive_up_to(count, agent)?;
        if results.len() == count {
            Ok(results)
        } else {
            Err(io::Error::new(io::ErrorKind::InvalidData, "the agent lied"))
        }
    }

    fn receive_up_to(&mut self, count: usize, agent: &Agent) -> io::Result<Vec<i64>> {
        self.buffer.resize(count * 8, 0);
        let mut idle_timeouts = 0;
        let length = loop {
            match retry_on_intr(|| rustix::io::read(&self.socket, &mut self.buffer[..])) {
                Err(Errno::AGAIN) if has_died(agent.pidfd(), 0) => break 0,
                Err(Errno::AGAIN) if idle_timeouts == MOST_IDLE_TIMEOUTS => {
                    agent.kill_and_wait();
                    return Err(io::Error::other("the job took a request that was for its agent"));
                }
                Err(Errno::AGAIN) if self.is_all_read() && agent.is_idle() => idle_timeouts += 1,
                Err(Errno::AGAIN) => idle_timeouts = 0,
                length => break length?,
            }
        };
        match length {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the agent is dead")),
            _ => Ok(self.buffer[..length]
                .as_chunks()
                .0
                .iter()
                .map(|bytes| i64::from_ne_bytes(*bytes))
                .collect()),
        }
    }
}

fn has_died(agent: BorrowedFd, timeout_seconds: i64) -> bool {
    let timeout = Timespec { tv_sec: timeout_seconds, tv_nsec: 0 };
    retry_on_intr(|| poll(&mut [PollFd::new(&agent, PollFlags::IN)], Some(&timeout))) != Ok(0)
}

impl Drop for Task {
    fn drop(&mut self) {
        // It fails only if the agent is dead already.
        let _ = pidfd_send_signal(&self.pidfd, Signal::KILL);
    }
}
