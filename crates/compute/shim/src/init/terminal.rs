//! The terminal of `run --pty`. Pid 1 holds its master side, and copies between that and the pipes to the monitor.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustix::pty::OpenptFlags;
use rustix::termios::{InputModes, OptionalActions, SpecialCodeIndex, Winsize};
use sk_protocol::compute::WindowSize;

const PIECE_BYTES: usize = 4096;

pub struct Terminal {
    master: OwnedFd,
    /// With no process on this side, the master would be hung up, though the job might open the terminal again.
    _slave: OwnedFd,
    input: Option<OwnedFd>,
    output: OwnedFd,
    /// Read and not yet written. Neither direction may block, or signals would wait behind it.
    typed: Vec<u8>,
    shown: Vec<u8>,
    is_in_a_line: bool,
}

impl Terminal {
    /// Takes the streams that lead to `run`, and returns the job's. The terminal is the effective user's.
    pub fn open([input, output, _]: [OwnedFd; 3], size: WindowSize) -> io::Result<([OwnedFd; 3], Self)> {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let master = rustix::pty::openpt(flags)?;
        rustix::pty::unlockpt(&master)?;
        let slave = rustix::pty::ioctl_tiocgptpeer(&master, flags)?;
        let mut modes = rustix::termios::tcgetattr(&slave)?;
        modes.input_modes |= InputModes::IUTF8;
        rustix::termios::tcsetattr(&slave, OptionalActions::Now, &modes)?;
        [&master, &input, &output].into_iter().try_for_each(|end| rustix::io::ioctl_fionbio(end, true))?;
        let streams = [slave.try_clone()?, slave.try_clone()?, slave.try_clone()?];
        let (typed, shown, is_in_a_line) = Default::default();
        let terminal = Self { master, _slave: slave, input: Some(input), output, typed, shown, is_in_a_line };
        terminal.resize(size);
        Ok((streams, terminal))
    }

    pub fn resize(&self, WindowSize { rows, columns }: WindowSize) {
        let size = Winsize { ws_row: rows, ws_col: columns, ws_xpixel: 0, ws_ypixel: 0 };
        _ = rustix::termios::tcsetwinsize(&self.master, size);
    }

    /// What would let [`Terminal::copy`] make progress.
    pub fn awaited(&self) -> impl Iterator<Item = PollFd<'_>> {
        let inward = match self.typed.is_empty() {
            true => self.input.as_ref().map(|input| PollFd::new(input, PollFlags::IN)),
            false => Some(PollFd::new(&self.master, PollFlags::OUT)),
        };
        let outward = match self.shown.is_empty() {
            true => PollFd::new(&self.master, PollFlags::IN),
            false => PollFd::new(&self.output, PollFlags::OUT),
        };
        inward.into_iter().chain([outward])
    }

    /// Returns false once nobody reads the output. Dropping the terminal then hangs it up.
    pub fn copy(&mut self) -> bool {
        if self.input.as_ref().is_some_and(|input| !fill(input, &mut self.typed)) {
            // A terminal has no end of input, only the key that stands for it. Within a line, that only ends the line.
            let modes = rustix::termios::tcgetattr(&self.master);
            let key = modes.map(|modes| modes.special_codes[SpecialCodeIndex::VEOF]);
            self.typed.extend(key.iter().cycle().take(1 + usize::from(self.is_in_a_line)));
            self.input = None;
        }
        self.is_in_a_line = self.typed.last().map_or(self.is_in_a_line, |last| !b"\r\n".contains(last));
        drain(&self.master, &mut self.typed);
        fill(&self.master, &mut self.shown);
        drain(&self.output, &mut self.shown)
    }

    /// Copies the rest of the output, once no process is left to write more.
    pub fn finish(mut self) {
        _ = rustix::io::ioctl_fionbio(&self.output, false);
        while fill(&self.master, &mut self.shown) && !self.shown.is_empty() {
            drain(&self.output, &mut self.shown);
        }
    }
}

/// Reads into a buffer that is empty. Returns false at the end of the source.
fn fill(source: impl AsFd, buffer: &mut Vec<u8>) -> bool {
    if !buffer.is_empty() {
        return true;
    }
    buffer.reserve(PIECE_BYTES);
    let read = rustix::io::read(source, rustix::buffer::spare_capacity(buffer));
    matches!(read, Ok(1..) | Err(Errno::AGAIN | Errno::INTR))
}

/// What nobody reads any more is dropped, and false is returned.
fn drain(sink: impl AsFd, buffer: &mut Vec<u8>) -> bool {
    match (!buffer.is_empty()).then(|| rustix::io::write(sink, buffer)) {
        Some(Ok(written)) => drop(buffer.drain(..written)),
        None | Some(Err(Errno::AGAIN | Errno::INTR)) => {}
        Some(Err(_)) => {
            buffer.clear();
            return false;
        }
    }
    true
}
