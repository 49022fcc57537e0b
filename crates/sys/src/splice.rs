//! Sends memory to a socket by reference, through a pipe, so that the sender copies nothing.

use std::fs::File;
use std::io::{self, IoSlice, PipeReader, PipeWriter};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::ptr;

/// Pipes count against their user, and past a limit that user's jobs get tiny ones. See pipe(7).
const PIPE_BYTES: i32 = 256 << 10;

/// The peer gets whatever the memory holds when the kernel reads it, which can be long after the call.
pub struct Splicer {
    reader: PipeReader,
    writer: PipeWriter,
    bin: File,
}

impl Splicer {
    /// Fails if this user may not have a large pipe, since copying beats a small one.
    pub fn new() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        // SAFETY: this takes no pointer.
        length(unsafe { libc::fcntl(writer.as_raw_fd(), libc::F_SETPIPE_SZ, PIPE_BYTES) } as isize)?;
        Ok(Self { reader, writer, bin: File::options().write(true).open("/dev/null")? })
    }

    /// Like a vectored write. The pipe is empty afterwards, so one splicer serves any number of sockets.
    pub fn send(&mut self, socket: BorrowedFd, slices: &[IoSlice]) -> io::Result<usize> {
        let (pipe, vectors) = (self.writer.as_raw_fd(), slices.as_ptr().cast());
        // SAFETY: `IoSlice` is an `iovec`. On a pipe's writing end the kernel only reads the pages, and it
        // holds them itself, so freeing them early is harmless.
        let mut left =
            length(unsafe { libc::vmsplice(pipe, vectors, slices.len(), libc::SPLICE_F_NONBLOCK) })?;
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

fn length(outcome: isize) -> io::Result<usize> {
    usize::try_from(outcome).map_err(|_| io::Error::last_os_error())
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::net::UnixStream;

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
}
