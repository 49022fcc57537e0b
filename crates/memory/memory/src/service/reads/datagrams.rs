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

/// One reader's requests, which are authentic and new. Their answers share calls to the kernel, which cost more
/// than the pages do.
pub struct Asked {
    pub job: JobKey,
    pub pages: Vec<PageVersion>,
    /// Each with its number of pages.
    requests: Vec<(RequestId, usize)>,
    session: Arc<Session>,
    from: SocketAddr,
}

impl Asked {
    pub fn open(sessions: &Sessions, datagram: &mut [u8], from: SocketAddr) -> Option<Self> {
        let id = RequestId::claimed_by(datagram).filter(|id| id.sequence() < MAX_REQUESTS)?;
        let session = sessions.get(id.session()).filter(|session| session.address == from.ip())?;
        let (attempt, pages) = session.key.open_request(datagram)?;
        let is_new = session.answered.lock().admit(id.sequence());
        let (job, requests) = (JobKey { attempt, owner: session.owner }, vec![(id, pages.len())]);
        is_new.then_some(Self { job, pages, requests, session, from })
    }

    pub fn add_to(mut self, all: &mut Vec<Self>) {
        // The answer to a probe has another size, so the kernel cannot send it with pages.
        let is_alike = |other: &&mut Self| {
            (other.from, other.job) == (self.from, self.job)
                && Arc::ptr_eq(&other.session, &self.session)
                && !(other.pages.is_empty() || self.pages.is_empty())
        };
        match all.iter_mut().find(is_alike) {
            Some(other) => {
                other.pages.append(&mut self.pages);
                other.requests.append(&mut self.requests);
            }
            None => all.push(self),
        }
    }

    /// Into single requests.
    pub fn split(self) -> impl Iterator<Item = Self> {
        let Self { job, pages, requests, session, from } = self;
        let mut pages = pages.into_iter();
        requests.into_iter().map(move |(id, count)| {
            let pages = pages.by_ref().take(count).collect();
            Self { job, pages, requests: vec![(id, count)], session: session.clone(), from }
        })
    }

    /// Any thread may call it, at any time. It takes the requests, since a second answer would reuse a nonce.
    pub fn answer(
        self,
        socket: &DatagramSocket,
        map_epoch: Epoch,
        frames: &impl PageSource,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let key = &self.session.key;
        if self.pages.is_empty() {
            let (datagram, _) = key.seal_answer(self.requests[0].0, map_epoch, std::iter::empty(), buffer);
            return socket.send(datagram, self.from);
        }
        let places = self.requests.iter().flat_map(|&(id, count)| (0..count).map(move |place| (id, place)));
        let mut length = 0;
        prefetch(frames.page(0));
        for (index, (id, place)) in places.enumerate() {
            let is_last = index + 1 == self.pages.len();
            // Memory is slower than the cipher, so the next page loads while this one is encrypted.
            if !is_last {
                prefetch(frames.page(index + 1));
            }
            let page = std::iter::once((place, frames.page(index)));
            let (sealed, each_bytes) = key.seal_answer(id, map_epoch, page, &mut buffer[length..]);
            length += sealed.len();
            if is_last || (index + 1) % BATCH_PAGES == 0 {
                socket.send_batch(&buffer[..std::mem::take(&mut length)], each_bytes, self.from)?;
                sk_memory_link::urgent::serve();
            }
        }
        Ok(())
    }
}
