//! Reads by datagram: their layout and their encryption. There is no socket or clock in this file.
//!
//! ```text
//! request   session, sequence                       | ReadRequest, ReadEntry... | tag
//! answer    session, sequence, piece, pieces, epoch | a page, or a piece of one | tag | padding
//! ```
//!
//! The first part is authenticated and the second also encrypted, with AES-GCM under the session's key. The nonce
//! is the direction, the sequence number and the piece. So a node must answer a number at most once
//! ([`ReplayWindow`]).

mod replay;
mod socket;
#[cfg(test)]
mod tests;

use std::ops::Range;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use sk_protocol::ids::{AttemptId, Epoch};
use sk_protocol::memory::{ReadEntry, ReadGrant, ReadRequest};
use sk_protocol::page::{PAGE_BYTES, PageVersion};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub use self::replay::ReplayWindow;
pub use self::socket::{DatagramSocket, MAX_BATCH_BYTES, datagram_bytes};

/// In one request, which then fits the smallest packets that we use.
pub const MAX_PAGES: usize = 45;
/// The answer for this many is one call to the kernel, which takes 64 KiB and 64 packets.
pub const BATCH_PAGES: usize = 15;
/// A key then has encrypted under 2^37 blocks, so AES-GCM's bound stays below 2^-54.
pub const MAX_REQUESTS: u32 = 1 << 23;
/// Of one page. A network with smaller packets is left to TCP.
const MAX_PIECES: usize = 4;
const TAG_BYTES: usize = 16;
const PIECE_OVERHEAD: usize = size_of::<PieceHeader>() + TAG_BYTES;

/// Names a request, and its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct RequestId {
    session: U64,
    sequence: U32,
}

impl RequestId {
    /// What a request says of itself, which proves nothing.
    pub fn claimed_by(datagram: &[u8]) -> Option<Self> {
        Some(Self::read_from_prefix(datagram).ok()?.0)
    }

    pub fn session(self) -> u64 {
        self.session.get()
    }

    pub fn sequence(self) -> u32 {
        self.sequence.get()
    }

    /// A request has no piece.
    fn nonce(self, piece: Option<u8>) -> Nonce {
        let mut nonce = [0; 12];
        nonce[..4].copy_from_slice(self.sequence.as_bytes());
        nonce[4..6].copy_from_slice(&piece.map_or([0, 0], |piece| [1, piece]));
        Nonce::assume_unique_for_key(nonce)
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct PieceHeader {
    request: RequestId,
    /// Counted through the whole answer.
    piece: u8,
    /// To a page. Zero in the answer to a request for no pages.
    pieces: u8,
    map_epoch: U64,
}

/// The size of every datagram of an answer. The kernel can then cut them apart, and join them, in one call.
fn answer_bytes(pieces: u8) -> usize {
    PIECE_OVERHEAD + if pieces == 0 { 0 } else { PAGE_BYTES.div_ceil(pieces.into()) }
}

/// One datagram of an answer. Nothing about it is true until [`SessionKey::open_piece`] has said so.
pub struct Piece<'a> {
    header: &'a PieceHeader,
    sealed: &'a [u8],
}

impl<'a> Piece<'a> {
    /// Those in what one call received.
    pub fn all_in(mut batch: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let (header, rest) = PieceHeader::ref_from_prefix(batch).ok()?;
            let (sealed, rest) =
                rest.split_at_checked(answer_bytes(header.pieces) - size_of::<PieceHeader>())?;
            batch = rest;
            (usize::from(header.pieces) <= MAX_PIECES).then_some(Self { header, sealed })
        })
    }

    pub fn request(&self) -> RequestId {
        self.header.request
    }

    /// Whether it answers a request for no pages.
    pub fn is_empty(&self) -> bool {
        self.header.pieces == 0
    }

    /// The map that the node answered under.
    pub fn map_epoch(&self) -> Epoch {
        Epoch(self.header.map_epoch.get())
    }
}

/// Where a piece belongs.
pub struct Position {
    /// Among those of the request.
    pub page: usize,
    /// One of the bits of [`SessionKey::whole_page`].
    pub bit: u8,
    pub bytes: Range<usize>,
}

pub struct SessionKey {
    session: U64,
    key: LessSafeKey,
    pieces: u8,
}

impl SessionKey {
    /// `None` if the packets are too small.
    pub fn new(grant: &ReadGrant) -> Option<Self> {
        let pieces =
            (1..=MAX_PIECES as u8).find(|&pieces| answer_bytes(pieces) <= grant.datagram_bytes.into())?;
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &grant.key).expect("it has 128 bits"));
        Some(Self { session: grant.session.into(), key, pieces })
    }

    /// No sequence number may be used twice.
    pub fn seal_request(
        &self,
        sequence: u32,
        attempt: AttemptId,
        pages: impl ExactSizeIterator<Item = PageVersion>,
        datagram: &mut Vec<u8>,
    ) -> RequestId {
        let id = RequestId { session: self.session, sequence: sequence.into() };
        datagram.clear();
        datagram.extend(id.as_bytes());
        datagram.extend(ReadRequest::new(attempt, pages.len()).as_bytes());
        pages.for_each(|page| datagram.extend(ReadEntry::from(page).as_bytes()));
        let body = &mut datagram[size_of::<RequestId>()..];
        let tag = self.key.seal_in_place_separate_tag(id.nonce(None), Aad::from(id.as_bytes()), body);
        datagram.extend(tag.expect("a request is not too long").as_ref());
        id
    }

    pub fn open_request(&self, datagram: &mut [u8]) -> Option<(AttemptId, Vec<PageVersion>)> {
        let (id, sealed) = RequestId::mut_from_prefix(datagram).ok()?;
        let body = self.key.open_in_place(id.nonce(None), Aad::from(id.as_bytes()), sealed).ok()?;
        let (request, entries) = ReadRequest::ref_from_prefix(body).ok()?;
        let entries =
            <[ReadEntry]>::ref_from_bytes(entries).ok().filter(|entries| entries.len() <= MAX_PAGES)?;
        Some((request.attempt(), entries.iter().map(|&entry| entry.into()).collect()))
    }

    /// Encrypts pages, which are numbered within their request, from where they lie into `batch`. Returns the
    /// datagrams, and the size of each.
    pub fn seal_answer<'a, 'b>(
        &self,
        request: RequestId,
        map_epoch: Epoch,
        pages: impl Iterator<Item = (usize, &'a [u8])>,
        batch: &'b mut [u8],
    ) -> (&'b [u8], usize) {
        let mut length = 0;
        let mut seal = |piece: usize, pieces: u8, plain: &[u8]| {
            let piece = u8::try_from(piece).expect("a request has few pages");
            let header = PieceHeader { request, piece, pieces, map_epoch: map_epoch.0.into() };
            let datagram = &mut batch[length..][..answer_bytes(pieces)];
            length += datagram.len();
            let (start, rest) = datagram.split_at_mut(size_of::<PieceHeader>());
            let (sealed, rest) = rest.split_at_mut(plain.len());
            let (tag, padding) = rest.split_at_mut(TAG_BYTES);
            start.copy_from_slice(header.as_bytes());
            padding.fill(0);
            let (nonce, header) = (request.nonce(Some(piece)), Aad::from(header.as_bytes()));
            let outcome = self.key.seal_out_of_place_scatter(nonce, header, plain, sealed, &[], tag);
            outcome.expect("the lengths agree");
        };
        let mut pieces = 0;
        for (index, page) in pages {
            pieces = self.pieces;
            for (piece, plain) in (index * usize::from(pieces)..).zip(page.chunks(self.piece_bytes())) {
                seal(piece, pieces, plain);
            }
        }
        if pieces == 0 {
            seal(0, 0, &[]);
        }
        (&batch[..length], answer_bytes(pieces))
    }

    pub fn position(&self, piece: &Piece) -> Position {
        let (page, within) = (piece.header.piece / self.pieces, piece.header.piece % self.pieces);
        let start = usize::from(within) * self.piece_bytes();
        Position {
            page: page.into(),
            bit: 1 << within,
            bytes: start..PAGE_BYTES.min(start + self.piece_bytes()),
        }
    }

    pub fn whole_page(&self) -> u8 {
        (1 << self.pieces) - 1
    }

    /// Says whether the node sent it. If not, `into` is spoiled.
    pub fn open_piece(&self, piece: &Piece, into: &mut [u8]) -> bool {
        let Some(sealed) = piece.sealed.get(..into.len() + TAG_BYTES) else { return false };
        let ((sealed, tag), header) = (sealed.split_at(into.len()), piece.header);
        let nonce = header.request.nonce(Some(header.piece));
        self.key.open_separate_gather(nonce, Aad::from(header.as_bytes()), sealed, tag, into).is_ok()
    }

    fn piece_bytes(&self) -> usize {
        answer_bytes(self.pieces) - PIECE_OVERHEAD
    }
}
