//! The standard streams of `run`.
//!
//! Other processes share them, so they must not be made non-blocking, and may already be so. Hence plain
//! calls, on threads that may wait.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags};
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::pipe::PIPE_BUF;
use rustix::stdio::{stderr, stdout};
use sk_protocol::compute::{STREAM_PIECE_BYTES, STREAM_WINDOW_BYTES};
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

pub fn is_file(stream: BorrowedFd<'_>) -> bool {
    rustix::fs::fstat(stream).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_file())
}

fn is_device(stream: BorrowedFd<'_>) -> bool {
    rustix::fs::fstat(stream).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_char_device())
}

pub async fn write_all(
    stream: BorrowedFd<'static>,
    data: Bytes,
    on_progress: impl Fn() + Send + 'static,
) -> io::Result<()> {
    spawn_blocking(move || write_records(stream, &data, on_progress)).await?
}

/// Others may write to the same pipe, which keeps only a small write whole. So each is small, and ends with a record.
pub fn write_records(stream: BorrowedFd<'_>, mut data: &[u8], on_progress: impl Fn()) -> io::Result<()> {
    let is_file = is_file(stream);
    while !data.is_empty() {
        let mut piece = data;
        if !is_file && data.len() > PIPE_BUF {
            let last = |end| data[..PIPE_BUF].iter().rposition(|&byte| byte == end);
            piece = &data[..last(b'\n').or_else(|| last(0)).map_or(PIPE_BUF, |at| at + 1)];
        }
        match rustix::io::write(stream, piece) {
            Err(Errno::AGAIN | Errno::INTR) => wait_until(stream, PollFlags::OUT),
            written => data = &data[written?..],
        }
        on_progress();
    }
    Ok(())
}

/// Lets a pipe take all that a job can have written, so that its reader can have it after we are gone.
pub fn enlarge_pipe(stream: BorrowedFd<'_>) -> bool {
    rustix::pipe::fcntl_setpipe_size(stream, 2 * STREAM_WINDOW_BYTES).is_ok()
}

pub fn has_room(stream: BorrowedFd<'_>) -> bool {
    rustix::event::poll(&mut [PollFd::new(&stream, PollFlags::OUT)], Some(&Default::default())) == Ok(1)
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
