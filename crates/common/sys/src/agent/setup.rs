//! Connects to a newly created agent, and gives it its userfaultfd and the anchor for that.
//!
//! When a userfaultfd's last descriptor closes, evicted pages read as zeros. So the address space maps an
//! [`Anchor`] that holds it open, and a fault then waits for ever instead, whoever else is killed.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::code::PAGE;
use super::{Agent, Area, Channel, PIPE, Syscall, Task, USERFAULTFD, checked, has_died};
use crate::anchor::Anchor;
use crate::measuring::same_address_space;
use crate::ptrace::Tracee;
use crate::seccomp::{Instruction, NotificationFd};
use crate::splice::as_pipe_owner;

const USERFAULTFD_IOC_NEW: u64 = 0xAA00;
/// The agent starts with both ends of its socket pair. This is the monitor's.
const FAR_END: u64 = 1;
const ANCHOR: u64 = 3;
/// Free once the anchor is mapped.
const LENT: u64 = 3;
/// The kernel insists on choosing an anchor's address. The low end of a mapping this large is in nobody's way.
const VAST_BYTES: u64 = 256 << 30;

/// Where an agent's userfaultfd comes from.
pub enum Source<'a> {
    /// It makes one with `/dev/userfaultfd`, which it holds for one call. That lets an unprivileged process
    /// have the faults of its system calls served too.
    Device(BorrowedFd<'a>),
    /// The kernel made this one for a forked child.
    Fork(BorrowedFd<'a>),
}

/// What [`Agent::set_up`] has set up.
pub struct AgentResources {
    pub userfaultfd: OwnedFd,
    /// The page where the anchor is mapped.
    pub anchor: Range<u64>,
}

impl Agent {
    /// Takes charge of the agent that `creator` has just made by running [`mod@super::code`] in `area`.
    ///
    /// `own_pid`, the agent's in the job's namespace, is only the job's word.
    pub fn connect(creator: Tracee, own_pid: i32, area: Area) -> io::Result<Self> {
        let host_pid = creator.resolve(own_pid)?;
        let pidfd = pidfd_open(Pid::from_raw(host_pid).ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
        // Were it the job's pid 1, or a stranger that has just been given the pid, we would read that for the job.
        if !same_address_space(host_pid as u32, creator.0 as u32) || has_died(pidfd.as_fd(), 0) {
            return Err(io::Error::other("its agent is not in its address space"));
        }
        let socket = UnixStream::from(pidfd_getfd(&pidfd, FAR_END as i32, PidfdGetfdFlags::empty())?);
        // The program can take a copy of the agent's end, which then stays open when the agent dies.
        socket.set_read_timeout(Some(Duration::from_millis(500)))?;
        socket.set_write_timeout(Some(Duration::from_secs(5)))?;
        let channel = Mutex::new(Channel { socket, buffer: Vec::new() });
        Ok(Self(Arc::new(Task {
            pid: host_pid,
            pidfd,
            area,
            channel,
            pipe: OnceLock::new(),
            has_staging: false.into(),
            catches_faults: OnceLock::new(),
        })))
    }

    /// Has it call `mmap` on one of our files, and returns the raw result. The descriptor in `arguments` is ignored.
    pub fn map(
        &self,
        notification_fd: &NotificationFd,
        file: BorrowedFd,
        mut arguments: [u64; 6],
    ) -> io::Result<i64> {
        arguments[4] = LENT;
        let calls = [
            Syscall::new(NotificationFd::CALL, &[]),
            Syscall::new(libc::SYS_mmap, &arguments),
            Syscall::new(libc::SYS_close, &[LENT]),
        ];
        let mut channel = self.channel();
        channel.send(&calls, &[])?;
        notification_fd.add_descriptors(self.pid(), self.pidfd(), &[(file, LENT)])?;
        Ok(channel.receive(calls.len(), self)?[1])
    }

    /// Adds a seccomp filter to it.
    pub fn confine(&self, filter: &[Instruction]) -> io::Result<()> {
        let data = crate::seccomp::encode(filter, self.data_address());
        let arguments = [libc::PR_SET_SECCOMP as u64, libc::SECCOMP_MODE_FILTER.into(), self.data_address()];
        checked(self.run(&[Syscall::new(libc::SYS_prctl, &arguments)], &data)?[0]).map(drop)
    }

    /// `own_pid` is the agent's in its own namespace.
    pub fn set_up(
        &self,
        notification_fd: &NotificationFd,
        source: Source,
        own_pid: i32,
    ) -> io::Result<AgentResources> {
        let (anchor, (reader, writer)) = (Anchor::new()?, as_pipe_owner(io::pipe)?);
        let map = |bytes| Syscall::new(libc::SYS_mmap, &[0, bytes, 0, libc::MAP_SHARED as u64, ANCHOR]);
        let mut calls = vec![
            Syscall::new(NotificationFd::CALL, &[]),
            Syscall::new(NotificationFd::CALL, &[]),
            Syscall::new(libc::SYS_chdir, &[self.data_address()]),
        ];
        if let Source::Device(_) = source {
            // The new descriptor is 2 until it takes the device's place.
            calls.push(Syscall::new(
                libc::SYS_ioctl,
                &[USERFAULTFD, USERFAULTFD_IOC_NEW, libc::O_NONBLOCK as u64],
            ));
            calls.extend([
                Syscall::new(libc::SYS_dup2, &[2, USERFAULTFD]),
                Syscall::new(libc::SYS_close, &[2]),
            ]);
        }
        calls.extend([Syscall::new(libc::SYS_pidfd_open, &[own_pid as u64]), map(VAST_BYTES)]);

        let (Source::Device(file) | Source::Fork(file)) = source;
        let mut channel = self.channel();
        channel.send(&calls, b"/\0")?;
        notification_fd.add_descriptors(
            self.pid(),
            self.pidfd(),
            &[(file, USERFAULTFD), (anchor.as_fd(), ANCHOR)],
        )?;
        match notification_fd.add_descriptors(self.pid(), self.pidfd(), &[(writer.as_fd(), PIPE)]) {
            // The program's limit leaves no room for this descriptor, and the agent can do without it.
            Err(error) if matches!(error.raw_os_error(), Some(libc::EBADF | libc::EMFILE)) => {}
            outcome => outcome.map(|()| _ = self.0.pipe.set(reader))?,
        }
        let mut results = channel.receive(calls.len(), self)?;
        drop(channel);
        let vast = results.pop().map(checked);
        results.into_iter().try_for_each(|result| checked(result).map(drop))?;
        let (start, bytes) = match vast {
            Some(Ok(start)) => (start, VAST_BYTES),
            // The program has limited its address space.
            _ => (checked(self.run(&[map(PAGE)], &[])?[0])?, PAGE),
        };
        if start.checked_add(bytes).is_none() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let trim = [
            Syscall::new(libc::SYS_munmap, &[start + PAGE, bytes - PAGE]),
            Syscall::new(libc::SYS_madvise, &[start, PAGE, libc::MADV_DONTFORK as u64]),
            Syscall::new(libc::SYS_close, &[ANCHOR]),
        ];
        self.run(&trim, &[])?;
        let userfaultfd = pidfd_getfd(self.pidfd(), USERFAULTFD as i32, PidfdGetfdFlags::empty())?;
        anchor.hold(userfaultfd.as_fd())?;
        Ok(AgentResources { userfaultfd, anchor: start..start + PAGE })
    }
}
