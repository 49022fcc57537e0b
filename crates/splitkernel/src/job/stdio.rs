//! The standard streams of `run`.
//!
//! Other processes share them, so they must not be made non-blocking, and may already be so. Hence plain
//! calls, on threads that may wait.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use bytes::{Buf, Bytes};
use rustix::event::{PollFd, PollFlags};
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::stdio::{stderr, stdout};
use sk_protocol::compute::STREAM_PIECE_BYTES;
use tokio::task::spawn_blocking;

use crate::output;

const FOREGROUND_POLL: Duration = Duration::from_millis(200);

/// Whether output and errors go to the same place, as after `2>&1` or on a terminal.
pub fn outputs_are_one() -> bool {
    let identity = |stream| rustix::fs::fstat(stream).map(|stat| (stat.st_dev, stat.st_ino));
    identity(stdout()).is_ok_and(|output| identity(stderr()) == Ok(output))
}

/// Empty at the end of the input.
pub async fn read_piece(input: impl AsFd + Send + 'static) -> io::Result<Bytes> {
    let read = move || loop {
        wait_until(input.as_fd(), PollFlags::IN);
        // Reading a terminal from the background would stop us, though the job may never want input.
        if rustix::termios::tcgetpgrp(&input).is_ok_and(|group| group != rustix::process::getpgrp()) {
            std::thread::sleep(FOREGROUND_POLL);
            continue;
        }
        let mut piece = Vec::with_capacity(STREAM_PIECE_BYTES);
        match rustix::io::read(&input, rustix::buffer::spare_capacity(&mut piece)) {
            Ok(_) => return Ok(Bytes::from(piece)),
            Err(Errno::AGAIN | Errno::INTR) => {}
            // There never was any input, as under `nohup`, or the terminal has hung up.
            Err(Errno::BADF) => return Ok(Bytes::new()),
            Err(Errno::IO) if is_device(input.as_fd()) => return Ok(Bytes::new()),
            Err(error) => return Err(error.into()),
        }
    };
    spawn_blocking(read).await?
}

fn is_device(stream: BorrowedFd<'_>) -> bool {
    rustix::fs::fstat(stream).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_char_device())
}

pub async fn write_all(stream: BorrowedFd<'static>, mut data: Bytes) -> io::Result<()> {
    let write = move || {
        while !data.is_empty() {
            match rustix::io::write(stream, &data) {
                Err(Errno::AGAIN | Errno::INTR) => wait_until(stream, PollFlags::OUT),
                written => data.advance(written?),
            }
        }
        Ok(())
    };
    spawn_blocking(write).await?
}

/// See [`output::flush`].
pub async fn flush(stream: BorrowedFd<'static>) -> io::Result<()> {
    spawn_blocking(move || output::flush(stream)).await?
}

/// Lets a pipeline see the end of the output when the job closes it, and not only when the job exits.
pub fn close_output() {
    if let Ok(nothing) = std::fs::File::open("/dev/null") {
        _ = rustix::stdio::dup2_stdout(nothing);
    }
}

fn wait_until(stream: BorrowedFd<'_>, ready: PollFlags) {
    _ = rustix::io::retry_on_intr(|| rustix::event::poll(&mut [PollFd::new(&stream, ready)], None));
}
