//! The forms that a node's copy of a page can take.

use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};
use sk_protocol::page::PAGE_BYTES;

use super::slots::Slot;
use super::{Media, Page};

/// A page that shrinks by less than a quarter is not worth decompressing at every read.
const COMPRESSED_BYTES_MAX: usize = PAGE_BYTES * 3 / 4;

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
        !matches!(self, Self::Wanted | Self::Lost)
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
}

impl<F: Page> Compressed<F> {
    /// Gives nothing for a page that does not shrink enough, and nothing at all if there are no frames to be had.
    pub fn pack(pages: &[&[u8]], media: &dyn Media<F>) -> Option<Vec<Option<Self>>> {
        let mut packed = Vec::new();
        let mut scratch = [0; get_maximum_output_size(PAGE_BYTES)];
        let append = |page: &&[u8]| {
            let length = compress_into(page, &mut scratch).ok().filter(|&n| n <= COMPRESSED_BYTES_MAX)?;
            packed.extend_from_slice(&scratch[..length]);
            Some((packed.len() - length, length))
        };
        let places: Vec<_> = pages.iter().map(append).collect();
        let frames = media.make_frames(packed.len().div_ceil(PAGE_BYTES), &mut |frames| {
            for (frame, bytes) in frames.iter_mut().zip(packed.chunks(PAGE_BYTES)) {
                frame[..bytes.len()].copy_from_slice(bytes);
            }
        })?;
        let handle = |(start, length): (usize, usize)| {
            let (index, offset) = (start / PAGE_BYTES, start % PAGE_BYTES);
            let second = (offset + length > PAGE_BYTES).then(|| frames[index + 1].clone());
            Self { first: frames[index].clone(), second, offset: offset as u16, length: length as u16 }
        };
        Some(places.into_iter().map(|place| place.map(handle)).collect())
    }

    /// Returns false if the bytes have gone so bad that they are no page at all. The digest finds lesser damage.
    pub fn unpack(&self, into: &mut [u8]) -> bool {
        let (start, length) = (&self.first[self.offset.into()..], usize::from(self.length));
        let outcome = match &self.second {
            None => decompress_into(&start[..length], into),
            Some(second) => {
                let mut joined = [0; COMPRESSED_BYTES_MAX];
                joined[..start.len()].copy_from_slice(start);
                joined[start.len()..length].copy_from_slice(&second[..length - start.len()]);
                decompress_into(&joined[..length], into)
            }
        };
        outcome.is_ok_and(|length| length == PAGE_BYTES)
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
