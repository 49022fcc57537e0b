//! An authenticated byte stream for plain threads. In the clear, each call is one system call.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::Connection;

use crate::AsyncLink;
use crate::allowance::Allowance;
use crate::encryption::{Decrypt, Encrypt};
use crate::frame::FrameReader;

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

    /// Breaks the link once bytes have gone unacknowledged for this long. After an outage a new link works at once,
    /// while TCP's backoff may keep an old one silent for as long again, or for ever if outages recur.
    pub(crate) fn break_if_stuck_for(&self, limit: Duration) {
        // A job's link to its own compute node is no TCP socket, and has no outages.
        _ = rustix::net::sockopt::set_tcp_user_timeout(&self.socket, limit.as_millis() as u32);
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
        let decrypt = self.tls.clone().map(Decrypt::new);
        let encrypt = self.tls.map(Encrypt::new);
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
        self.encrypt.as_ref().is_some_and(Encrypt::needs_flush)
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
