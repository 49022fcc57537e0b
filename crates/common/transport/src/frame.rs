//! Messages on a link: a header, the message in the rack's [`codec`], then the message's payloads.

use std::io::{self, ErrorKind, IoSlice};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sk_protocol::codec;
use sk_protocol::rpc::Payload;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::OwnedSemaphorePermit;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::CallError;
use crate::allowance::Allowance;

/// The largest message, payloads included.
pub const MAX_FRAME_BYTES: usize = 64 << 20;
/// The largest that a user may send, apart from payloads. Linux starts no program with over 6 MiB of arguments.
const USER_MESSAGE_BYTES_MAX: usize = 8 << 20;
/// A list of one-letter words is this much larger once it is decoded.
const DECODING_FACTOR: usize = 24;
/// However small a message is, handling it is reckoned to take this much memory.
const SMALLEST_CHARGE_BYTES: usize = 16 << 10;
/// Small frames are read ahead in one system call; larger ones go straight to their own buffer.
const READ_AHEAD_BYTES: usize = 4096;
/// No call has this number.
const NUDGE: u64 = u64::MAX;
/// Set in the number of an empty response that stands for [`CallError::TooLarge`].
const TOO_LARGE: u64 = 1 << 63;
/// Set in the number of a response that says why the request could not be decoded.
const NOT_UNDERSTOOD: u64 = 1 << 62;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    /// Pairs a response with its request.
    call: U64,
    message_bytes: U32,
    payload_bytes: U32,
}

impl Header {
    fn body_bytes(&self) -> usize {
        self.message_bytes.get() as usize + self.payload_bytes.get() as usize
    }

    fn charge(&self) -> u32 {
        self.body_bytes().max(SMALLEST_CHARGE_BYTES) as u32
    }

    /// A user's message may be made to grow. One that is too large is read, but never decoded.
    fn charge_to_user(&self) -> u32 {
        let message = self.message_bytes.get() as usize;
        let decoded = if message <= USER_MESSAGE_BYTES_MAX { message * DECODING_FACTOR } else { 0 };
        self.charge().max((self.body_bytes() + decoded) as u32)
    }
}

pub(crate) struct Frame {
    header: Header,
    message: Bytes,
    /// A received frame has all its payloads in one piece.
    payloads: Vec<Bytes>,
    /// What it has drawn on a user's allowance.
    pub drawn: Option<OwnedSemaphorePermit>,
}

fn check_size(bytes: usize) -> io::Result<()> {
    if bytes > MAX_FRAME_BYTES {
        return Err(invalid(format!("a message of {bytes} bytes is over the limit of {MAX_FRAME_BYTES}")));
    }
    Ok(())
}

fn invalid(cause: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause.to_string())
}

impl Frame {
    pub fn encode<T: Serialize>(call: u64, message: &T) -> io::Result<Self> {
        let mut bytes = Vec::with_capacity(512);
        let (outcome, payloads) = Payload::detach(|| codec::encode_to(message, &mut bytes));
        outcome.map_err(invalid)?;
        let message = Bytes::from(bytes);
        let payload_bytes: usize = payloads.iter().map(Bytes::len).sum();
        check_size(message.len() + payload_bytes).or(Err(CallError::TooLarge))?;
        let header = Header {
            call: call.into(),
            message_bytes: (message.len() as u32).into(),
            payload_bytes: (payload_bytes as u32).into(),
        };
        Ok(Self { header, message, payloads, drawn: None })
    }

    /// It says nothing, and gets no answer.
    pub fn nudge() -> Self {
        Self::encode(NUDGE, &()).expect("it is empty")
    }

    pub fn is_nudge(&self) -> bool {
        self.header.call.get() == NUDGE
    }

    /// In place of the response to a call, so that its caller does not try for ever, and the others go on.
    pub fn too_large(call: u64) -> Self {
        Self::encode(call | TOO_LARGE, &()).expect("it is empty")
    }

    /// In place of the response to a request that is damaged, or that only a newer build knows.
    pub fn not_understood(call: u64, cause: &str) -> Self {
        Self::encode(call | NOT_UNDERSTOOD, &cause).expect("it is short")
    }

    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, CallError> {
        let is_users = self.drawn.is_some();
        if self.header.call.get() & TOO_LARGE != 0
            || (is_users && self.message.len() > USER_MESSAGE_BYTES_MAX)
        {
            return Err(CallError::TooLarge);
        }
        if self.header.call.get() & NOT_UNDERSTOOD != 0 {
            let cause: &str = codec::decode(&self.message)?;
            return Err(CallError::Incompatible(format!(
                "the node does not understand the request, and may run an older release ({cause})"
            )));
        }
        let payloads = self.payloads.last().cloned().unwrap_or_default();
        Ok(Payload::attach(payloads, || codec::decode(&self.message))?)
    }

    pub fn call(&self) -> u64 {
        self.header.call.get() & !(TOO_LARGE | NOT_UNDERSTOOD)
    }

    /// The memory that handling it is reckoned to take.
    pub fn charge(&self) -> u32 {
        self.header.charge()
    }

    /// A response takes over what its request drew, since a small request may have a large answer that is never read.
    pub fn in_place_of(mut self, request: Option<OwnedSemaphorePermit>) -> io::Result<Self> {
        if let Some(mut drawn) = request {
            let more = self.charge().saturating_sub(drawn.num_permits() as u32);
            let more = drawn.semaphore().clone().try_acquire_many_owned(more);
            drawn.merge(more.map_err(|_| invalid("the user has left too many responses unread"))?);
            self.drawn = Some(drawn);
        }
        Ok(self)
    }

    pub async fn write_all(frames: &[Frame], writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut slices = Vec::with_capacity(3 * frames.len());
        for frame in frames {
            slices.extend([IoSlice::new(frame.header.as_bytes()), IoSlice::new(&frame.message)]);
            slices.extend(frame.payloads.iter().map(|payload| IoSlice::new(payload)));
        }
        let mut unsent = &mut slices[..];
        while !unsent.is_empty() {
            let sent = writer.write_vectored(unsent).await?;
            IoSlice::advance_slices(&mut unsent, sent);
        }
        writer.flush().await
    }
}

/// Keeps a partly read frame between calls, so that reading can be cancelled.
pub(crate) struct FrameReader {
    allowance: Option<Allowance>,
    ahead: Vec<u8>,
    partial: Option<PartialFrame>,
}

struct PartialFrame {
    header: Header,
    body: Vec<u8>,
    filled: usize,
    drawn: Option<OwnedSemaphorePermit>,
}

impl PartialFrame {
    fn into_frame(self) -> Frame {
        let mut payloads = Bytes::from(self.body);
        let message = payloads.split_to(self.header.message_bytes.get() as usize);
        Frame { header: self.header, message, payloads: vec![payloads], drawn: self.drawn }
    }
}

impl FrameReader {
    pub fn new(allowance: Option<Allowance>) -> Self {
        Self { allowance, ahead: Vec::new(), partial: None }
    }

    pub async fn next(&mut self, reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<Frame>> {
        loop {
            if let Some(done) = self.partial.take_if(|partial| partial.filled == partial.body.len()) {
                return Ok(Some(done.into_frame()));
            } else if let Some(partial) = &mut self.partial {
                match reader.read(&mut partial.body[partial.filled..]).await? {
                    0 => return Err(ErrorKind::UnexpectedEof.into()),
                    length => partial.filled += length,
                }
            } else if let Ok((header, rest)) = Header::read_from_prefix(&self.ahead) {
                check_size(header.body_bytes())?;
                let drawn = match &self.allowance {
                    Some(allowance) => Some(allowance.draw(header.charge_to_user()).await),
                    None => None,
                };
                let mut body = vec![0; header.body_bytes()];
                let filled = rest.len().min(body.len());
                body[..filled].copy_from_slice(&rest[..filled]);
                self.ahead.drain(..size_of::<Header>() + filled);
                self.partial = Some(PartialFrame { header, body, filled, drawn });
            } else {
                self.ahead.reserve_exact(READ_AHEAD_BYTES - self.ahead.len());
                if reader.read_buf(&mut self.ahead).await? == 0 {
                    return if self.ahead.is_empty() {
                        Ok(None)
                    } else {
                        Err(ErrorKind::UnexpectedEof.into())
                    };
                }
            }
        }
    }
}
