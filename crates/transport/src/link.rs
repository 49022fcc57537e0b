//! An authenticated byte stream for plain threads. In the clear, each call is one system call.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::Connection;

use crate::AsyncLink;
use crate::allowance::Allowance;
use crate::frame::FrameReader;

/// The most ciphertext that one half of a link holds.
const TLS_BUFFER_BYTES: usize = 64 * 1024;

/// A connection that has finished its handshake.
pub struct Link {
    socket: Arc<TcpStream>,
    tls: Option<Arc<Mutex<Connection>>>,
    /// Set on links that a user has made to this node.
    pub(crate) allowance: Option<Allowance>,
}

impl Link {
    pub(crate) fn new(socket: TcpStream, tls: Option<Connection>) -> Self {
        Self { socket: Arc::new(socket), tls: tls.map(|tls| Arc::new(Mutex::new(tls))), allowance: None }
    }

    /// The link starts out blocking.
    pub fn into_sync(self) -> io::Result<SyncLink> {
        self.socket.set_nonblocking(false)?;
        Ok(self.into_halves())
    }

    /// Binds the link to the current tokio runtime.
    pub fn into_async(mut self) -> io::Result<AsyncLink> {
        AsyncLink::new(self.socket.clone(), FrameReader::new(self.allowance.take()), self.into_halves())
    }

    fn into_halves(self) -> SyncLink {
        let decrypt = self.tls.clone().map(|tls| Decrypt { tls, ciphertext: Vec::new(), unread: 0..0 });
        let encrypt = self.tls.map(|tls| Encrypt { tls, ciphertext: Vec::new(), sent: 0 });
        SyncLink {
            reader: SyncReader { socket: self.socket.clone(), decrypt },
            writer: SyncWriter { socket: self.socket, encrypt },
        }
    }
}

/// Behaves like its socket, but an encrypted link buffers, which matters to callers that poll:
/// read until `WouldBlock` before waiting, and after writing, flush until that succeeds.
pub struct SyncLink {
    reader: SyncReader,
    writer: SyncWriter,
}

impl SyncLink {
    /// The halves may block on different threads without holding each other up.
    pub fn split(self) -> (SyncReader, SyncWriter) {
        (self.reader, self.writer)
    }
}

pub struct SyncReader {
    socket: Arc<TcpStream>,
    decrypt: Option<Decrypt>,
}

pub struct SyncWriter {
    socket: Arc<TcpStream>,
    encrypt: Option<Encrypt>,
}

impl SyncWriter {
    /// Whether bytes that `write` took have yet to reach the socket. Never so in the clear.
    pub fn needs_flush(&self) -> bool {
        self.encrypt.as_ref().is_some_and(|encrypt| !encrypt.ciphertext.is_empty())
    }
}

/// The session's lock is never held across a system call.
struct Decrypt {
    tls: Arc<Mutex<Connection>>,
    ciphertext: Vec<u8>,
    unread: Range<usize>,
}

impl Decrypt {
    fn read(&mut self, mut socket: &TcpStream, into: &mut [u8]) -> io::Result<usize> {
        loop {
            let filled = self.read_buffered(into)?;
            if filled > 0 || into.is_empty() {
                return Ok(filled);
            }
            self.ciphertext.resize(TLS_BUFFER_BYTES, 0);
            self.unread = 0..socket.read(&mut self.ciphertext)?;
            if self.unread.is_empty() {
                return Ok(0);
            }
        }
    }

    fn read_buffered(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let mut tls = self.tls.lock();
        let mut filled = 0;
        while filled < into.len() {
            match tls.reader().read(&mut into[filled..]) {
                Ok(0) => break,
                Ok(length) => filled += length,
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                Err(_) if self.unread.is_empty() => break,
                Err(_) => {
                    self.unread.start += tls.read_tls(&mut &self.ciphertext[self.unread.clone()])?;
                    tls.process_new_packets()
                        .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
                }
            }
        }
        Ok(filled)
    }
}

struct Encrypt {
    tls: Arc<Mutex<Connection>>,
    ciphertext: Vec<u8>,
    sent: usize,
}

impl Encrypt {
    fn write(&mut self, socket: &TcpStream, slices: &[IoSlice]) -> io::Result<usize> {
        self.flush(socket)?;
        let mut tls = self.tls.lock();
        let taken = tls.writer().write_vectored(slices)?;
        while tls.wants_write() {
            tls.write_tls(&mut self.ciphertext)?;
        }
        drop(tls);
        match self.flush(socket) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(taken),
        }
    }

    fn flush(&mut self, mut socket: &TcpStream) -> io::Result<()> {
        while self.sent < self.ciphertext.len() {
            match socket.write(&self.ciphertext[self.sent..]) {
                Ok(length) => self.sent += length,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.ciphertext.clear();
        self.sent = 0;
        Ok(())
    }
}

impl Read for SyncReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match &mut self.decrypt {
            None => (&*self.socket).read(into),
            Some(decrypt) => decrypt.read(&self.socket, into),
        }
    }

    fn read_vectored(&mut self, slices: &mut [IoSliceMut]) -> io::Result<usize> {
        if self.decrypt.is_none() {
            return (&*self.socket).read_vectored(slices);
        }
        slices.iter_mut().find(|slice| !slice.is_empty()).map_or(Ok(0), |slice| self.read(slice))
    }
}

impl Write for SyncWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.encrypt {
            None => (&*self.socket).write(bytes),
            Some(encrypt) => encrypt.write(&self.socket, &[IoSlice::new(bytes)]),
        }
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match &mut self.encrypt {
            None => (&*self.socket).write_vectored(slices),
            Some(encrypt) => encrypt.write(&self.socket, slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.encrypt.as_mut().map_or(Ok(()), |encrypt| encrypt.flush(&self.socket))
    }
}

impl Read for SyncLink {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.reader.read(into)
    }

    fn read_vectored(&mut self, slices: &mut [IoSliceMut]) -> io::Result<usize> {
        self.reader.read_vectored(slices)
    }
}

impl Write for SyncLink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.writer.write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

macro_rules! expose_socket {
    ($type:ty, $($socket:ident).+, $($tls:ident).+) => {
        impl $type {
            /// For options, timeouts and `shutdown`, which apply to both halves.
            pub fn socket(&self) -> &TcpStream {
                &self.$($socket).+
            }

            /// If not, the socket may also be read and written directly.
            pub fn is_encrypted(&self) -> bool {
                self.$($tls).+.is_some()
            }
        }

        impl AsFd for $type {
            fn as_fd(&self) -> BorrowedFd<'_> {
                self.socket().as_fd()
            }
        }

        impl AsRawFd for $type {
            fn as_raw_fd(&self) -> RawFd {
                self.socket().as_raw_fd()
            }
        }
    };
}

expose_socket!(Link, socket, tls);
expose_socket!(SyncLink, reader.socket, reader.decrypt);
expose_socket!(SyncReader, socket, decrypt);
expose_socket!(SyncWriter, socket, encrypt);
