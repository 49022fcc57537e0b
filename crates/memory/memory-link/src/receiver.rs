//! The receiving half of a link.

use std::io::{self, ErrorKind, IoSliceMut, Read};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use sk_transport::SyncReader;

use crate::{Direction, Readiness, WakeThreshold};

/// The largest messages have a layout of [`MAX_MAPPINGS`](sk_protocol::memory::MAX_MAPPINGS).
const MAX_MESSAGE_BYTES: usize = 256 << 20;
/// Pages that are read along with their message must be copied again, so this is small.
const READ_AHEAD_BYTES: usize = 4 << 10;
const MAX_READ_BYTES: usize = 1 << 20;

pub struct Receiver {
    reader: SyncReader,
    readiness: Arc<Readiness>,
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    threshold: WakeThreshold,
}

impl Receiver {
    pub(crate) fn new(reader: SyncReader, readiness: Arc<Readiness>) -> Self {
        Self { reader, readiness, buffer: Vec::new(), start: 0, end: 0, threshold: WakeThreshold::default() }
    }

    pub async fn message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let length = self.take(4).await?.try_into().expect("four bytes were taken");
        let length = u32::from_le_bytes(length) as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(io::Error::new(ErrorKind::InvalidData, format!("a message claims {length} bytes")));
        }
        postcard::from_bytes(self.take(length).await?)
            .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }

    /// Fills the slices with the pages that follow a message. `later_bytes` more are sure to come after them.
    pub async fn pages(&mut self, mut slices: &mut [IoSliceMut<'_>], later_bytes: usize) -> io::Result<()> {
        let buffered = (&self.buffer[self.start..self.end]).read_vectored(slices)?;
        self.start += buffered;
        IoSliceMut::advance_slices(&mut slices, buffered);
        while !slices.is_empty() {
            let bytes: usize = slices.iter().map(|slice| slice.len()).sum();
            let length = self.read(slices, bytes + later_bytes).await?;
            IoSliceMut::advance_slices(&mut slices, length);
        }
        Ok(())
    }

    /// The buffer grows only as bytes arrive, so a false length costs nothing.
    async fn take(&mut self, length: usize) -> io::Result<&[u8]> {
        while self.end - self.start < length {
            let mut buffer = std::mem::take(&mut self.buffer);
            if self.start > 0 {
                buffer.copy_within(self.start..self.end, 0);
                (self.start, self.end) = (0, self.end - self.start);
            }
            buffer.resize(length.min(self.end + MAX_READ_BYTES).max(READ_AHEAD_BYTES), 0);
            if length <= READ_AHEAD_BYTES {
                buffer.shrink_to(READ_AHEAD_BYTES);
            }
            self.end += self.read(&mut [IoSliceMut::new(&mut buffer[self.end..])], 1).await?;
            self.buffer = buffer;
        }
        self.start += length;
        Ok(&self.buffer[self.start - length..self.start])
    }

    async fn read(&mut self, slices: &mut [IoSliceMut<'_>], expected_bytes: usize) -> io::Result<usize> {
        let attempt = || {
            let outcome = self.reader.read_vectored(slices);
            if outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
                self.threshold.expect(&self.reader, expected_bytes)?;
            }
            outcome
        };
        let length = self.readiness.retry(Direction::Read, attempt).await?;
        if length == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(length) }
    }
}
