//! The forms that a node's copy of a page can take.

use sk_protocol::page::PAGE_BYTES;

use super::codec::{COMPRESSED_BYTES_MAX, Filter};
use super::slots::Slot;
use super::{Media, Page};

/// Neighbours hold the same kind of data, so the first of this many chooses the filter for all.
const PAGES_A_FILTER: usize = 32;

#[derive(Clone)]
pub enum Contents<F> {
    Held(F),
    Compressed(Compressed<F>),
    /// On this node's disk.
    Spilled(Slot),
    /// To be fetched from another node.
    Wanted,
    /// No other node had it either.
    Lost,
}

impl<F: Page> Contents<F> {
    pub fn is_here(&self) -> bool {
        self.form().is_some()
    }

    pub fn form(&self) -> Option<Form> {
        match self {
            Self::Held(_) => Some(Form::Plain),
            Self::Compressed(_) => Some(Form::Compressed),
            Self::Spilled(_) => Some(Form::Spilled),
            Self::Wanted | Self::Lost => None,
        }
    }

    /// Whether both are the very same bytes in the same place, and not merely equal.
    pub fn is_same(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Held(one), Self::Held(other)) => one.as_ptr() == other.as_ptr(),
            (Self::Compressed(one), Self::Compressed(other)) => one.start() == other.start(),
            (Self::Spilled(one), Self::Spilled(other)) => one.number() == other.number(),
            _ => false,
        }
    }
}

/// Compressed pages lie end to end in ordinary frames, so that one pool bounds both. A frame is freed with the last
/// page in it.
#[derive(Clone)]
pub struct Compressed<F> {
    first: F,
    second: Option<F>,
    offset: u16,
    length: u16,
    filter: Filter,
}

impl<F: Page> Compressed<F> {
    /// Gives nothing for a page that does not shrink enough, and nothing at all if there are no frames to be had.
    pub fn pack(pages: &[&[u8]], media: &dyn Media<F>) -> Option<Vec<Option<Self>>> {
        let (mut packed, mut places) = (Vec::new(), Vec::new());
        for neighbours in pages.chunks(PAGES_A_FILTER) {
            let filter = Filter::best_for(neighbours[0]);
            for page in neighbours {
                let start = packed.len();
                places.push(filter.compress(page, &mut packed).map(|length| (start, length, filter)));
            }
        }
        let frames = media.make_frames(packed.len().div_ceil(PAGE_BYTES), &mut |frames| {
            for (frame, bytes) in frames.iter_mut().zip(packed.chunks(PAGE_BYTES)) {
                frame[..bytes.len()].copy_from_slice(bytes);
            }
        })?;
        let handle = |(start, length, filter): (usize, usize, Filter)| {
            let (index, offset) = (start / PAGE_BYTES, start % PAGE_BYTES);
            let second = (offset + length > PAGE_BYTES).then(|| frames[index + 1].clone());
            Self {
                first: frames[index].clone(),
                second,
                offset: offset as u16,
                length: length as u16,
                filter,
            }
        };
        Some(places.into_iter().map(|place| place.map(handle)).collect())
    }

    /// Returns false if the bytes have gone so bad that they are no page at all. The digest finds lesser damage.
    pub fn unpack(&self, into: &mut [u8]) -> bool {
        let (start, length) = (&self.first[self.offset.into()..], usize::from(self.length));
        match &self.second {
            None => self.filter.decompress(&start[..length], into),
            Some(second) => {
                let mut joined = [0; COMPRESSED_BYTES_MAX];
                joined[..start.len()].copy_from_slice(start);
                joined[start.len()..length].copy_from_slice(&second[..length - start.len()]);
                self.filter.decompress(&joined[..length], into)
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.length.into()
    }

    pub fn frames(&self) -> impl Iterator<Item = &F> {
        [&self.first].into_iter().chain(&self.second)
    }

    fn start(&self) -> *const u8 {
        self.first[self.offset.into()..].as_ptr()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Plain,
    Compressed,
    Spilled,
}

impl Form {
    /// Every move that a page can make, with its name. Compressed pages are packed again when many have died.
    pub const MOVES: [(Self, Self, &str); 6] = [
        (Self::Plain, Self::Compressed, "plain_to_compressed"),
        (Self::Plain, Self::Spilled, "plain_to_spilled"),
        (Self::Compressed, Self::Plain, "compressed_to_plain"),
        (Self::Compressed, Self::Compressed, "repacked"),
        (Self::Compressed, Self::Spilled, "compressed_to_spilled"),
        (Self::Spilled, Self::Plain, "spilled_to_plain"),
    ];
}
