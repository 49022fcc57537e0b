//! Messages and their pages on the way into a socket that may take only some of them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::os::fd::AsFd;

use rustix::net::{SendFlags, send};
use serde::Serialize;
use sk_protocol::page::PAGE_BYTES;
use sk_sys::splice::Splicer;
use sk_transport::SyncWriter;

use crate::urgent;

const MAX_SLICES: usize = 128;
/// More than an encrypted link takes at a time.
const MAX_ENCRYPTED_SLICES: usize = 72;
/// Lending takes two more system calls than copying.
const MIN_LENT_PAGES: usize = 8;
/// As many as a splicer's pipe holds.
const MAX_LENT_SLICES: usize = 64;

thread_local! {
    static SPLICER: RefCell<Option<Splicer>> = RefCell::new(Splicer::new().ok());
}

/// The contents of some pages. They must not change while anyone holds this.
pub trait PageSource: Send + Sync {
    fn page(&self, index: usize) -> &[u8];

    /// From one to `limit` pages that lie together, starting with `first`. Long runs are cheaper to send.
    fn run(&self, first: usize, _limit: usize) -> &[u8] {
        self.page(first)
    }
}

pub struct Parcel {
    header: Vec<u8>,
    pages: Option<Box<dyn PageSource>>,
    page_count: usize,
    is_lent: bool,
    is_background: bool,
}

impl Parcel {
    pub fn raw(header: Vec<u8>) -> Self {
        Self { header, pages: None, page_count: 0, is_lent: false, is_background: false }
    }

    /// A message behind its length, as [`Receiver::message`](crate::Receiver::message) expects.
    ///
    /// It is positional, since names would cost every write of a page. So any change needs a new protocol version.
    pub fn of(message: &impl Serialize) -> Self {
        let mut header = postcard::to_extend(message, vec![0; 4]).expect("every message can be encoded");
        let length = u32::try_from(header.len() - 4).expect("no message has 4 GiB");
        header[..4].copy_from_slice(&length.to_le_bytes());
        Self::raw(header)
    }

    pub fn with_pages(self, page_count: usize, pages: impl PageSource + 'static) -> Self {
        Self { pages: Some(Box::new(pages)), page_count, ..self }
    }

    /// Has the kernel read the pages in place, if that is cheaper. It may do so after the parcel is gone, so
    /// the receiver must check them, and expect that pages which nobody needs any more can arrive changed.
    pub fn lent(self) -> Self {
        Self { is_lent: self.page_count >= MIN_LENT_PAGES, ..self }
    }

    /// Counts it apart, so that its sender can bound such work however much else is queued. It keeps its place in the order.
    pub fn in_background(self) -> Self {
        Self { is_background: true, ..self }
    }

    pub(crate) fn background_bytes(&self) -> usize {
        if self.is_background { self.bytes() } else { 0 }
    }

    pub fn bytes(&self) -> usize {
        self.header.len() + self.page_count * PAGE_BYTES
    }

    fn add_slices<'a>(&'a self, sent: usize, slices: &mut Vec<IoSlice<'a>>, limit: usize) {
        if sent < self.header.len() && slices.len() < limit {
            slices.push(IoSlice::new(&self.header[sent..]));
        }
        let Some(pages) = &self.pages else { return };
        let mut offset = sent.saturating_sub(self.header.len());
        while offset < self.page_count * PAGE_BYTES && slices.len() < limit {
            let first = offset / PAGE_BYTES;
            let run = &pages.run(first, self.page_count - first)[offset % PAGE_BYTES..];
            slices.push(IoSlice::new(run));
            offset += run.len();
        }
    }
}

#[derive(Default)]
pub struct Outbox {
    parcels: VecDeque<Parcel>,
    /// How much of the first parcel has gone.
    sent: usize,
    bytes: usize,
    /// Of the parcels that have not wholly gone.
    background_bytes: usize,
}

impl Outbox {
    pub fn push(&mut self, parcel: Parcel) {
        self.bytes += parcel.bytes();
        self.background_bytes += parcel.background_bytes();
        self.parcels.push_back(parcel);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn background_bytes(&self) -> usize {
        self.background_bytes
    }

    /// Sends everything, or as much as fits and then fails with `WouldBlock`.
    pub fn write_to(&mut self, writer: &mut SyncWriter) -> io::Result<()> {
        while let Some(first) = self.parcels.front() {
            let lent = (first.is_lent && !writer.is_encrypted())
                .then(|| SPLICER.with_borrow_mut(|splicer| Some(self.lend(splicer.as_mut()?, writer))));
            let written = lent.flatten().unwrap_or_else(|| self.copy(writer))?;
            self.bytes -= written;
            self.sent += written;
            while let Some(parcel) = self.parcels.pop_front_if(|parcel| parcel.bytes() <= self.sent) {
                self.sent -= parcel.bytes();
                self.background_bytes -= parcel.background_bytes();
            }
            urgent::serve();
        }
        writer.flush()
    }

    fn slice_limit(&self, most: usize) -> usize {
        if urgent::is_assigned() { most.min(urgent::SLICE_PAGES + usize::from(self.sent == 0)) } else { most }
    }

    fn copy(&self, writer: &mut SyncWriter) -> io::Result<usize> {
        let most = if writer.is_encrypted() { MAX_ENCRYPTED_SLICES } else { MAX_SLICES };
        writer.write_vectored(&self.slices_to_copy(most))
    }

    /// From the first parcel, and those after it that are not to be lent.
    fn slices_to_copy(&self, most: usize) -> Vec<IoSlice<'_>> {
        let limit = self.slice_limit(most);
        let mut slices = Vec::with_capacity(limit.min(self.bytes / PAGE_BYTES + self.parcels.len()));
        self.parcels[0].add_slices(self.sent, &mut slices, limit);
        for parcel in self.parcels.iter().take(limit).skip(1).take_while(|parcel| !parcel.is_lent) {
            parcel.add_slices(0, &mut slices, limit);
        }
        slices
    }

    /// Sends from the first parcel. Its header is copied, since that is freed as soon as it is sent.
    fn lend(&self, splicer: &mut Splicer, writer: &SyncWriter) -> io::Result<usize> {
        let parcel = &self.parcels[0];
        if self.sent < parcel.header.len() {
            return Ok(send(writer, &parcel.header[self.sent..], SendFlags::MORE | SendFlags::NOSIGNAL)?);
        }
        // Lending a page takes half as long as copying it.
        let limit = if urgent::is_assigned() { MAX_LENT_SLICES / 2 } else { MAX_LENT_SLICES };
        let mut slices = Vec::with_capacity(parcel.page_count.min(limit));
        parcel.add_slices(self.sent, &mut slices, limit);
        splicer.send(writer.as_fd(), &slices)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Zeros;

    impl PageSource for Zeros {
        fn page(&self, _: usize) -> &[u8] {
            &[0; PAGE_BYTES]
        }
    }

    #[test]
    fn a_thread_that_answers_demand_reads_sends_one_packet_at_a_time_even_if_none_has_come() {
        let mut outbox = Outbox::default();
        outbox.push(Parcel::raw(vec![0; 8]).with_pages(512, Zeros));
        assert_eq!(outbox.slices_to_copy(MAX_SLICES).len(), MAX_SLICES);
        urgent::assign([Box::new(|| false) as urgent::Server]);
        assert!(outbox.slices_to_copy(MAX_SLICES).iter().map(|slice| slice.len()).sum::<usize>() <= 64 << 10);
    }
}
