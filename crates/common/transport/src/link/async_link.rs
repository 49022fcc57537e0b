//! A link for tokio tasks: the non-blocking halves of a [`SyncLink`], woken by the runtime.

use std::io::{self, IoSlice, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::frame::{Frame, FrameReader};
use crate::{CallError, SyncLink, SyncReader, SyncWriter};

type Readiness = Arc<AsyncFd<Registered<Arc<TcpStream>>>>;

/// Registers a socket, owned or borrowed, with the runtime.
// The deprecation is about types that can swap their descriptor while registered, and this one cannot.
#[allow(deprecated)]
pub(crate) fn readiness<S: AsFd>(socket: S) -> io::Result<AsyncFd<Registered<S>>> {
    AsyncFd::new(Registered(socket))
}

pub(crate) struct Registered<S>(S);

impl<S: AsFd> AsRawFd for Registered<S> {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

/// Carries either messages (`send`, `receive`) or raw bytes, but not one after the other.
pub struct AsyncLink {
    reader: AsyncReader,
    writer: AsyncWriter,
}

pub struct AsyncReader {
    bytes: ByteReader,
    frames: FrameReader,
}

struct ByteReader {
    readiness: Readiness,
    half: SyncReader,
    is_new: bool,
}

pub struct AsyncWriter {
    readiness: Readiness,
    half: SyncWriter,
}

impl AsyncLink {
    pub(crate) fn new(socket: Arc<TcpStream>, frames: FrameReader, link: SyncLink) -> io::Result<Self> {
        let readiness = Arc::new(readiness(socket)?);
        let (reader, writer) = link.split();
        let bytes = ByteReader { readiness: readiness.clone(), half: reader, is_new: true };
        Ok(Self { reader: AsyncReader { bytes, frames }, writer: AsyncWriter { readiness, half: writer } })
    }

    /// The connection closes when both halves are dropped.
    pub fn split(self) -> (AsyncReader, AsyncWriter) {
        (self.reader, self.writer)
    }

    pub async fn send<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        self.writer.send(message).await
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        self.reader.receive().await
    }

    /// For a message that will be kept. It counts against its user's allowance until the second value is dropped.
    ///
    /// If it cannot be decoded, its sender is told why.
    pub async fn receive_charged<T: DeserializeOwned>(
        &mut self,
    ) -> io::Result<Option<(T, impl Send + use<T>)>> {
        let Some(frame) = self.reader.receive_frame().await? else { return Ok(None) };
        let message = frame.decode();
        if let Err(CallError::Malformed(cause)) = &message {
            Frame::write_all(&[Frame::not_understood(0, cause)], &mut self.writer).await?;
        }
        Ok(Some((message?, frame.drawn)))
    }
}

impl AsyncReader {
    /// Gives `None` when the peer has closed between messages. Safe to cancel, as in `select!`.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        Ok(self.receive_frame().await?.map(|frame| frame.decode()).transpose()?)
    }

    pub(crate) async fn receive_frame(&mut self) -> io::Result<Option<Frame>> {
        self.frames.next(&mut self.bytes).await
    }
}

impl AsyncWriter {
    /// Sends and flushes one message. If this is cancelled, the link must be dropped.
    pub async fn send<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        Frame::write_all(&[Frame::encode(0, message)?], self).await
    }

    fn poll_with<T>(
        &mut self,
        context: &mut Context,
        mut write: impl FnMut(&mut SyncWriter) -> io::Result<T>,
    ) -> Poll<io::Result<T>> {
        loop {
            let mut guard = ready!(self.readiness.poll_write_ready(context))?;
            if let Ok(result) = guard.try_io(|_| write(&mut self.half)) {
                return Poll::Ready(result);
            }
        }
    }
}

/// Readiness is cleared only by `WouldBlock`, so it also stands for what TLS has buffered.
/// A new link may have such bytes before its socket was ever ready, and so reads before it waits.
impl AsyncRead for ByteReader {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { readiness, half, is_new } = self.get_mut();
        let mut read = || half.read(into.initialize_unfilled()).map(|length| into.advance(length));
        if *is_new {
            match read() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => *is_new = false,
                result => return Poll::Ready(result),
            }
        }
        loop {
            let mut guard = ready!(readiness.poll_read_ready(context))?;
            if let Ok(result) = guard.try_io(|_| read()) {
                return Poll::Ready(result);
            }
        }
    }
}

impl AsyncRead for AsyncReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.bytes).poll_read(context, into)
    }
}

impl AsyncWrite for AsyncWriter {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_with(context, |half| half.write(bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll_with(context, |half| half.write_vectored(slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.half.needs_flush() { self.poll_with(context, Write::flush) } else { Poll::Ready(Ok(())) }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Poll::Ready(self.half.socket().shutdown(Shutdown::Write))
    }
}

impl AsyncRead for AsyncLink {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reader).poll_read(context, into)
    }
}

impl AsyncWrite for AsyncLink {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.writer).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}
