//! An authenticated byte stream for plain threads. In the clear, each call is one system call.

mod async_link;

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::Connection;
use sk_protocol::version::Version;

pub(crate) use self::async_link::readiness;
pub use self::async_link::{AsyncLink, AsyncReader, AsyncWriter};
use crate::allowance::Allowance;
use crate::encryption::{Decrypt, Encrypt};
use crate::frame::FrameReader;
use crate::records::{RecordReader, RecordWriter, Secrets};

pub(crate) enum Protection {
    None,
    Tls(Box<Connection>),
    Records(Secrets),
}

enum ReadCipher {
    Tls(Decrypt),
    Records(Box<RecordReader>),
}

enum WriteCipher {
    Tls(Encrypt),
    Records(Box<RecordWriter>),
}

/// A connection that has finished its handshake.
pub struct Link {
    socket: Arc<TcpStream>,
    ciphers: Option<(ReadCipher, WriteCipher)>,
    version: Version,
    /// Set on links that a user has made to this node.
    pub(crate) allowance: Option<Allowance>,
    /// The attempt for which a compute node made this link.
    pub job: Option<sk_protocol::ids::AttemptId>,
    /// When the credential of whoever called was made, unless that is a job.
    pub(crate) credential_issued: Option<sk_protocol::job::Timestamp>,
}

impl Link {
    pub(crate) fn new(socket: TcpStream, protection: Protection, version: Version) -> Self {
        let ciphers = match protection {
            Protection::None => None,
            Protection::Tls(tls) => {
                let tls = Arc::new(Mutex::new(*tls));
                Some((ReadCipher::Tls(Decrypt::new(tls.clone())), WriteCipher::Tls(Encrypt::new(tls))))
            }
            Protection::Records(secrets) => {
                let (reader, writer) = secrets.into_halves();
                Some((ReadCipher::Records(reader.into()), WriteCipher::Records(writer.into())))
            }
        };
        Self {
            socket: Arc::new(socket),
            ciphers,
            version,
            allowance: None,
            job: None,
            credential_issued: None,
        }
    }

    /// The newest version that both ends speak. It decides the layout of whatever is positional on this link, and of the
    /// datagrams of a session that this link grants.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Tells how many segments the link has sent again so far, also once it has taken another form.
    pub fn count_retransmissions(&self) -> impl Fn() -> u32 + use<> {
        let socket = self.socket.clone();
        move || sk_sys::socket::retransmissions(&socket).unwrap_or(0)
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
        let (decrypt, encrypt) = self.ciphers.unzip();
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
    decrypt: Option<ReadCipher>,
}

pub struct SyncWriter {
    socket: Arc<TcpStream>,
    encrypt: Option<WriteCipher>,
}

impl SyncWriter {
    /// Whether bytes that `write` took have yet to reach the socket. Never so in the clear.
    pub fn needs_flush(&self) -> bool {
        match &self.encrypt {
            None => false,
            Some(WriteCipher::Tls(tls)) => tls.needs_flush(),
            Some(WriteCipher::Records(records)) => records.needs_flush(),
        }
    }
}

impl SyncReader {
    /// Whether a read may give something although the socket has nothing. Never so in the clear.
    pub fn may_have_buffered(&self) -> bool {
        match &self.decrypt {
            None => false,
            Some(ReadCipher::Tls(_)) => true,
            Some(ReadCipher::Records(records)) => records.has_buffered(),
        }
    }
}

impl Read for SyncReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match &self.decrypt {
            None => (&*self.socket).read(into),
            Some(_) => self.read_vectored(&mut [IoSliceMut::new(into)]),
        }
    }

    fn read_vectored(&mut self, slices: &mut [IoSliceMut]) -> io::Result<usize> {
        match &mut self.decrypt {
            None => (&*self.socket).read_vectored(slices),
            Some(ReadCipher::Tls(tls)) => slices
                .iter_mut()
                .find(|slice| !slice.is_empty())
                .map_or(Ok(0), |slice| tls.read(&self.socket, slice)),
            Some(ReadCipher::Records(records)) => records.read(&*self.socket, slices),
        }
    }
}

impl Write for SyncWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &self.encrypt {
            None => (&*self.socket).write(bytes),
            Some(_) => self.write_vectored(&[IoSlice::new(bytes)]),
        }
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match &mut self.encrypt {
            None => (&*self.socket).write_vectored(slices),
            Some(WriteCipher::Tls(tls)) => tls.write(&self.socket, slices),
            Some(WriteCipher::Records(records)) => records.write(&*self.socket, slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match &mut self.encrypt {
            None => Ok(()),
            Some(WriteCipher::Tls(tls)) => tls.flush(&self.socket),
            Some(WriteCipher::Records(records)) => records.flush(&*self.socket),
        }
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

expose_socket!(Link, socket, ciphers);
expose_socket!(SyncLink, reader.socket, reader.decrypt);
expose_socket!(SyncReader, socket, decrypt);
expose_socket!(SyncWriter, socket, encrypt);
