//! Sends memory to a socket by reference, through a pipe, so that the sender copies nothing.

use std::io::{self, IoSlice, PipeReader, PipeWriter};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr;

const PIPE_BYTES: i32 = 1 << 20;

/// The peer gets whatever the memory holds when the kernel reads it, which can be long after these calls.
pub struct Splicer {
    reader: PipeReader,
    writer: PipeWriter,
    held_bytes: usize,
}

impl Splicer {
    pub fn new() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        // SAFETY: this takes no pointer. If it is refused, the pipe is only smaller.
        unsafe { libc::fcntl(writer.as_raw_fd(), libc::F_SETPIPE_SZ, PIPE_BYTES) };
        Ok(Self { reader, writer, held_bytes: 0 })
    }

    pub fn is_empty(&self) -> bool {
        self.held_bytes == 0
    }

    /// Takes references to as many bytes as fit.
    pub fn load(&mut self, slices: &[IoSlice]) -> io::Result<()> {
        let pipe = self.writer.as_raw_fd();
        // SAFETY: `IoSlice` is an `iovec`. On a pipe's writing end the kernel only reads the pages, and it
        // holds them itself, so freeing them early is harmless.
        let taken =
            unsafe { libc::vmsplice(pipe, slices.as_ptr().cast(), slices.len(), libc::SPLICE_F_NONBLOCK) };
        self.held_bytes += usize::try_from(taken).map_err(|_| io::Error::last_os_error())?;
        Ok(())
    }

    /// Passes on as much as the socket takes, and returns how much that was.
    pub fn send(&mut self, socket: BorrowedFd) -> io::Result<usize> {
        let (from, to, nowhere) = (self.reader.as_raw_fd(), socket.as_raw_fd(), ptr::null_mut());
        // SAFETY: the call is given no memory of ours.
        let sent =
            unsafe { libc::splice(from, nowhere, to, nowhere, self.held_bytes, libc::SPLICE_F_NONBLOCK) };
        let sent = usize::try_from(sent).map_err(|_| io::Error::last_os_error())?;
        self.held_bytes -= sent;
        Ok(sent)
    }
}
