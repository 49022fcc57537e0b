//! Connects to a newly created agent and gives it its userfaultfd.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex};

use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::{Agent, Area, Channel, OWN_PIDFD, SOCKET, Syscall, Task, USERFAULTFD, checked};

const USERFAULTFD_IOC_NEW: u64 = 0xAA00;
const IOCB_CMD_POLL: u64 = 5;
/// The agent starts with both ends of its socket pair. This is the monitor's.
const FAR_END: u64 = 1;

impl Agent {
    /// Takes charge of the agent that a thread has just created by running [`super::code`] in `area`.
    pub fn connect(host_pid: i32, area: Area) -> io::Result<Self> {
        let pidfd = pidfd_open(Pid::from_raw(host_pid).ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
        let socket = pidfd_getfd(&pidfd, FAR_END as i32, PidfdGetfdFlags::empty())?.into();
        let channel = Mutex::new(Channel { socket, buffer: Vec::new() });
        Ok(Self(Arc::new(Task { pid: host_pid, pidfd, area, channel })))
    }

    /// Has the agent create its address space's userfaultfd, and returns the monitor's copy.
    ///
    /// `device` is `/dev/userfaultfd`, which the agent holds for one call. It lets an unprivileged
    /// process have the faults of its system calls served too.
    pub fn create_userfaultfd(&self, device: BorrowedFd, own_pid: i32) -> io::Result<OwnedFd> {
        // The device arrives as descriptor 1, so the new descriptor is 2 until it takes that place.
        let create = [
            Syscall::new(libc::SYS_ioctl, &[1, USERFAULTFD_IOC_NEW, libc::O_NONBLOCK as u64]),
            Syscall::new(libc::SYS_dup2, &[2, USERFAULTFD]),
            Syscall::new(libc::SYS_close, &[2]),
        ];
        self.hand_over(device, &create, own_pid)?;
        Ok(pidfd_getfd(self.pidfd(), USERFAULTFD as i32, PidfdGetfdFlags::empty())?)
    }

    /// Gives the agent of a forked child the userfaultfd that the fork event made.
    pub fn give_userfaultfd(&self, userfaultfd: BorrowedFd, own_pid: i32) -> io::Result<()> {
        self.hand_over(userfaultfd, &[], own_pid)
    }

    /// Makes the address space itself hold the userfaultfd. Call it after the API handshake.
    ///
    /// When a userfaultfd's last descriptor closes, evicted pages read as zeros. An AIO poll for no
    /// events never completes, and keeps its file open until the address space dies, so after this a
    /// fault waits for ever instead, whoever else is killed.
    pub fn anchor_userfaultfd(&self) -> io::Result<()> {
        let (data, context) = (self.data_address(), self.area().scratch() + 4080);
        checked(self.run(&[Syscall::new(libc::SYS_io_setup, &[1, context])], &[])?[0])?;
        // The context is the address of its ring, whose header gives its length in 32-byte events.
        let ring = self.read_word(context)?;
        let ring_bytes = ((self.read_word(ring)? >> 32) + 1) * 32;
        let mut request = [0; 9];
        request[0] = data + 8;
        request[3] = USERFAULTFD << 32 | IOCB_CMD_POLL;
        let calls = [
            Syscall::new(libc::SYS_io_submit, &[ring, 1, data]),
            Syscall::new(libc::SYS_io_getevents, &[ring, 0, 1, data, 0]),
            Syscall::new(libc::SYS_munmap, &[ring, ring_bytes]),
        ];
        let results = self.run(&calls, &bytes_of(&request))?;
        match (checked(results[0])?, checked(results[1])?) {
            (1, 0) => Ok(()),
            _ => Err(io::Error::other("the poll that keeps the userfaultfd open ended at once")),
        }
    }

    /// Makes a pipe. Returns its read end, and the number of its write end in the agent's table.
    pub fn pipe(&self) -> io::Result<(OwnedFd, i32)> {
        // Other threads' calls would overwrite the data area, so the numbers go at the scratch page's end.
        let ends = self.area().scratch() + 4088;
        checked(self.run(&[Syscall::new(libc::SYS_pipe2, &[ends, 0])], &[])?[0])?;
        let ends = self.read_word(ends)?;
        let (read_end, write_end) = (ends as i32, (ends >> 32) as i32);
        let ours = pidfd_getfd(self.pidfd(), read_end, PidfdGetfdFlags::empty())?;
        self.run(&[Syscall::new(libc::SYS_close, &[read_end as u64])], &[])?;
        Ok((ours, write_end))
    }

    /// Sends `descriptor`, which becomes the agent's descriptor 1, and then runs `then`.
    fn hand_over(&self, descriptor: BorrowedFd, then: &[Syscall], own_pid: i32) -> io::Result<()> {
        let data = self.data_address();
        // A `msghdr` with no buffers, the path "/", and room for one control message.
        let (root, control) = (data + 56, data + 64);
        let header = [0, 0, 0, 0, control, 24, 0, u64::from(b'/')];
        let mut calls = vec![
            Syscall::new(libc::SYS_close, &[FAR_END]),
            Syscall::new(libc::SYS_recvmsg, &[SOCKET, data]),
            Syscall::new(libc::SYS_chdir, &[root]),
        ];
        calls.extend(then);
        calls.push(Syscall::new(libc::SYS_pidfd_open, &[own_pid as u64]));

        let mut channel = self.channel();
        channel.send(&calls, &bytes_of(&header))?;
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut rights = SendAncillaryBuffer::new(&mut space);
        let descriptors = [descriptor];
        rights.push(SendAncillaryMessage::ScmRights(&descriptors));
        sendmsg(&channel.socket, &[IoSlice::new(&[0])], &mut rights, SendFlags::NOSIGNAL)?;
        let results =
            channel.receive(calls.len())?.into_iter().map(checked).collect::<io::Result<Vec<_>>>()?;
        match results.last() {
            Some(&OWN_PIDFD) => Ok(()),
            _ => Err(io::Error::other("the agent did not receive its descriptor")),
        }
    }

    fn read_word(&self, address: u64) -> io::Result<u64> {
        let mut word = [0; 8];
        let remote = RemoteIoVec { base: address as usize, len: word.len() };
        process_vm_readv(
            nix::unistd::Pid::from_raw(self.pid()),
            &mut [IoSliceMut::new(&mut word)],
            &[remote],
        )?;
        Ok(u64::from_ne_bytes(word))
    }
}

fn bytes_of(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_ne_bytes()).collect()
}
