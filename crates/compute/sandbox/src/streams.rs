//! Carries standard streams over one link. `run` and the monitor each have a set of ends.
//!
//! A sender reads its source only while the receiver has room, so a slow reader holds the writer up just as
//! a pipe would, and the link itself is always free.

use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use sk_protocol::compute::{Flow, STREAM_PIECE_BYTES, STREAM_WINDOW_BYTES, Stream};
use tokio::sync::{Notify, mpsc, watch};

const OUTBOX_MESSAGES: usize = 8;

pub struct Streams {
    outbox: mpsc::Sender<(Stream, Flow)>,
    ends: [End; 3],
}

/// A stream uses only its sending or only its receiving half.
#[derive(Default)]
struct End {
    window: watch::Sender<Window>,
    inbox: Mutex<Inbox>,
    arrived: Notify,
}

#[derive(Default)]
struct Window {
    unconsumed_bytes: usize,
    broken: bool,
}

#[derive(Default)]
struct Inbox {
    bytes: BytesMut,
    ended: bool,
}

impl Streams {
    /// Whatever comes out of the receiver must be sent to the other side, and given to its `handle`.
    pub fn new() -> (Arc<Self>, mpsc::Receiver<(Stream, Flow)>) {
        let (outbox, to_send) = mpsc::channel(OUTBOX_MESSAGES);
        (Arc::new(Self { outbox, ends: Default::default() }), to_send)
    }

    /// Never waits. Fails if the other side sent more than it may.
    pub fn handle(&self, stream: Stream, flow: Flow) -> io::Result<()> {
        let end = &self.ends[stream as usize];
        match flow {
            Flow::Data(data) => {
                let mut inbox = end.inbox.lock();
                if inbox.bytes.len() + data.len() > STREAM_WINDOW_BYTES {
                    return Err(io::Error::other("a stream overran its window"));
                }
                inbox.bytes.extend_from_slice(&data);
            }
            Flow::End => end.inbox.lock().ended = true,
            Flow::Consumed(bytes) => end.window.send_modify(|window| {
                window.unconsumed_bytes = window.unconsumed_bytes.saturating_sub(bytes as usize);
            }),
            Flow::Broken => end.window.send_modify(|window| window.broken = true),
        }
        end.arrived.notify_one();
        Ok(())
    }

    /// Sends what `read` gives, up to `STREAM_PIECE_BYTES` at a time, until that is empty or the other
    /// side's reader is gone.
    pub async fn send<F: Future<Output = Bytes>>(&self, stream: Stream, mut read: impl FnMut() -> F) {
        let window = &self.ends[stream as usize].window;
        let (mut room, mut breakage) = (window.subscribe(), window.subscribe());
        let copy = async {
            loop {
                _ = room
                    .wait_for(|window| window.unconsumed_bytes + STREAM_PIECE_BYTES <= STREAM_WINDOW_BYTES)
                    .await;
                let piece = read().await;
                if piece.is_empty() {
                    return;
                }
                window.send_modify(|window| window.unconsumed_bytes += piece.len());
                self.post(stream, Flow::Data(piece)).await;
            }
        };
        tokio::select! {
            () = copy => {}
            _ = breakage.wait_for(|window| window.broken) => {}
        }
        self.post(stream, Flow::End).await;
    }

    /// Gives `write` what arrives, until the stream ends or that fails.
    pub async fn receive<F>(&self, stream: Stream, mut write: impl FnMut(Bytes) -> F) -> io::Result<()>
    where
        F: Future<Output = io::Result<()>>,
    {
        let end = &self.ends[stream as usize];
        loop {
            let (data, ended) = {
                let mut inbox = end.inbox.lock();
                (std::mem::take(&mut inbox.bytes).freeze(), inbox.ended)
            };
            match data.len() {
                0 if ended => return Ok(()),
                0 => end.arrived.notified().await,
                length => {
                    let written = write(data).await;
                    let answer = if written.is_ok() { Flow::Consumed(length as u32) } else { Flow::Broken };
                    self.post(stream, answer).await;
                    written?;
                }
            }
        }
    }

    async fn post(&self, stream: Stream, flow: Flow) {
        // If the link is gone, its owner is the one to notice.
        _ = self.outbox.send((stream, flow)).await;
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test]
    async fn a_sender_stops_at_the_window_and_ends_when_its_reader_is_gone() {
        let (streams, mut sent) = Streams::new();
        let sender = streams.clone();
        tokio::spawn(async move {
            sender.send(Stream::Output, || ready(vec![1; STREAM_PIECE_BYTES].into())).await
        });
        for _ in 0..STREAM_WINDOW_BYTES / STREAM_PIECE_BYTES {
            assert!(matches!(sent.recv().await, Some((_, Flow::Data(_)))));
        }
        tokio::task::yield_now().await;
        streams.handle(Stream::Output, Flow::Broken).unwrap();
        assert_eq!(sent.recv().await, Some((Stream::Output, Flow::End)));
    }

    #[test]
    fn a_peer_that_ignores_the_window_is_refused() {
        let (streams, _sent) = Streams::new();
        streams.handle(Stream::Input, Flow::Data(vec![0; STREAM_WINDOW_BYTES].into())).unwrap();
        assert!(streams.handle(Stream::Input, Flow::Data(vec![0].into())).is_err());
    }
}
