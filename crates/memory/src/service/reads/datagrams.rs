//! Answers requests that come by datagram. Whatever is wrong with one, the answer is silence.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use sk_memory_link::PageSource;
use sk_memory_link::datagram::{BATCH_PAGES, DatagramSocket, MAX_REQUESTS, RequestId};
use sk_protocol::ids::Epoch;
use sk_protocol::memory::JobKey;
use sk_protocol::page::PageVersion;
use sk_sys::buffer::prefetch;

use super::sessions::{Session, Sessions};

/// A request that is authentic and new.
pub struct Asked {
    pub job: JobKey,
    pub pages: Vec<PageVersion>,
    id: RequestId,
    session: Arc<Session>,
    from: SocketAddr,
}

impl Asked {
    pub fn open(sessions: &Sessions, datagram: &mut [u8], from: SocketAddr) -> Option<Self> {
        let id = RequestId::claimed_by(datagram).filter(|id| id.sequence() < MAX_REQUESTS)?;
        let session = sessions.get(id.session()).filter(|session| session.address == from.ip())?;
        let (attempt, pages) = session.key.open_request(datagram)?;
        let is_new = session.answered.lock().admit(id.sequence());
        is_new.then(|| Self { job: JobKey { attempt, owner: session.owner }, pages, id, session, from })
    }

    /// Any thread may call it, at any time. It takes the request, since a second answer would reuse a nonce.
    pub fn answer(
        self,
        socket: &DatagramSocket,
        map_epoch: Epoch,
        frames: &impl PageSource,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        for first in (0..self.pages.len().max(1)).step_by(BATCH_PAGES) {
            let pages = (first..self.pages.len()).take(BATCH_PAGES).map(|index| {
                // Memory is slower than the cipher, so the next page loads while this one is encrypted.
                if index + 1 < self.pages.len() {
                    prefetch(frames.page(index + 1));
                }
                (index, frames.page(index))
            });
            let (batch, each_bytes) = self.session.key.seal_answer(self.id, map_epoch, pages, buffer);
            socket.send_batch(batch, each_bytes, self.from)?;
        }
        Ok(())
    }
}
