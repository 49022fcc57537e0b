//! Sends memory to a socket by reference, through a pipe, so that the sender copies nothing.

use std::fs::File;
use std::io::{self, IoSlice, PipeReader, PipeWriter};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::ptr;

use rustix::process::{Uid, getuid};
use rustix::thread::set_thread_res_uid;

const PIPE_BYTES: i32 = 256 << 10;
/// Pipes count against the real user that made them, and past a limit that user's jobs get tiny ones: see
/// pipe(7). So ours are made as this one, which is nobody's because it once meant "no user".
const PIPE_OWNER: u32 = 65535;

/// The peer gets whatever the memory holds when the kernel reads it, which can be long after the call.
pub struct Splicer {
    reader: PipeReader,
    writer: PipeWriter,
    bin: File,
}

impl Splicer {
    /// Fails if this user may not have a large pipe, since copying beats a small one.
    pub fn new() -> io::Result<Self> {
        let (reader, writer) = as_pipe_owner(io::pipe)?;
        // SAFETY: this takes no pointer.
        length(unsafe { libc::fcntl(writer.as_raw_fd(), libc::F_SETPIPE_SZ, PIPE_BYTES) } as isize)?;
        Ok(Self { reader, writer, bin: File::options().write(true).open("/dev/null")? })
    }

    /// Like a vectored write. The pipe is empty afterwards, so one splicer serves any number of sockets.
    pub fn send(&mut self, socket: BorrowedFd, slices: &[IoSlice]) -> io::Result<usize> {
        let mut left = lend(&self.writer, slices)?;
        let sent = self.pass_on(socket, left);
        left -= sent.as_ref().unwrap_or(&0);
        while left > 0 {
            left -= self.pass_on(self.bin.as_fd(), left).expect("/dev/null takes anything");
        }
        sent
    }

    fn pass_on(&self, to: BorrowedFd, bytes: usize) -> io::Result<usize> {
        let (from, nowhere) = (self.reader.as_raw_fd(), ptr::null_mut());
        // SAFETY: the call is given no memory of ours.
        length(unsafe {
            libc::splice(from, nowhere, to.as_raw_fd(), nowhere, bytes, libc::SPLICE_F_NONBLOCK)
        })
    }
}

/// Gives the writing end of a pipe references to as much of `slices` as it has room for.
pub(crate) fn lend(pipe: &PipeWriter, slices: &[IoSlice]) -> io::Result<usize> {
    let vectors = slices.as_ptr().cast();
    // SAFETY: `IoSlice` is an `iovec`. On a pipe's writing end the kernel only reads the pages, and it
    // holds them itself, so freeing them early is harmless.
    length(unsafe { libc::vmsplice(pipe.as_raw_fd(), vectors, slices.len(), libc::SPLICE_F_NONBLOCK) })
}

/// Only this thread changes, and it keeps its privileges. One that has none stays who it is.
pub(crate) fn as_pipe_owner<T>(make: impl FnOnce() -> T) -> T {
    let user = getuid();
    let changed = set_thread_res_uid(Uid::from_raw(PIPE_OWNER), None, None).is_ok();
    let made = make();
    if changed {
        set_thread_res_uid(user, None, None).expect("a thread that may change its user may change it back");
    }
    made
}

fn length(outcome: isize) -> io::Result<usize> {
    usize::try_from(outcome).map_err(|_| io::Error::last_os_error())
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::net::UnixStream;

    use rustix::pipe::fcntl_getpipe_size;
    use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

    use super::*;

    #[test]
    fn what_a_full_socket_refuses_does_not_reach_the_next() {
        let (mut splicer, pages) = (Splicer::new().unwrap(), vec![1; 1 << 20]);
        let ((full, _unread), (next, mut peer)) = (UnixStream::pair().unwrap(), UnixStream::pair().unwrap());
        full.set_nonblocking(true).unwrap();
        while splicer.send(full.as_fd(), &[IoSlice::new(&pages)]).is_ok() {}
        assert_eq!(splicer.send(next.as_fd(), &[IoSlice::new(b"next")]).unwrap(), 4);
        drop(next);
        let mut received = Vec::new();
        peer.read_to_end(&mut received).unwrap();
        assert_eq!(received, b"next");
    }

    #[test]
    fn any_number_of_splicers_leave_roots_jobs_their_ordinary_pipes() {
        let allowance = std::fs::read_to_string("/proc/sys/fs/pipe-user-pages-soft").unwrap();
        let too_many = allowance.trim().parse::<usize>().unwrap() * 4096 / PIPE_BYTES as usize + 1;
        let _pipes: Vec<_> = (0..too_many).map(|_| Splicer::new().unwrap().reader).collect();
        let (none, before) = (CapabilitySet::empty(), capabilities(None).unwrap());
        set_capabilities(None, CapabilitySets { effective: none, ..before }).unwrap();
        assert_eq!(fcntl_getpipe_size(io::pipe().unwrap().0), Ok(64 << 10));
    }
}
