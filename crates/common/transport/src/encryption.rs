//! The two directions of one TLS session, which different threads may drive.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::Connection;

/// The most ciphertext that one half of a link holds.
const TLS_BUFFER_BYTES: usize = 64 * 1024;

/// The session's lock is never held across a system call.
pub(crate) struct Decrypt {
    tls: Arc<Mutex<Connection>>,
    ciphertext: Vec<u8>,
    unread: Range<usize>,
}

impl Decrypt {
    pub fn new(tls: Arc<Mutex<Connection>>) -> Self {
        Self { tls, ciphertext: Vec::new(), unread: 0..0 }
    }

    pub fn read(&mut self, mut socket: &TcpStream, into: &mut [u8]) -> io::Result<usize> {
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

pub(crate) struct Encrypt {
    tls: Arc<Mutex<Connection>>,
    ciphertext: Vec<u8>,
    sent: usize,
}

impl Encrypt {
    pub fn new(tls: Arc<Mutex<Connection>>) -> Self {
        Self { tls, ciphertext: Vec::new(), sent: 0 }
    }

    pub fn needs_flush(&self) -> bool {
        !self.ciphertext.is_empty()
    }

    pub fn write(&mut self, socket: &TcpStream, slices: &[IoSlice]) -> io::Result<usize> {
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

    pub fn flush(&mut self, mut socket: &TcpStream) -> io::Result<()> {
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
