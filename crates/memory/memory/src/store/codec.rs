//! Compresses single pages, so that a read decompresses only what it asks for.

use std::cell::RefCell;

use sk_protocol::page::PAGE_BYTES;
use zstd_safe::{CCtx, DCtx};

/// A page that shrinks by less than an eighth is not worth decompressing at every read.
pub const COMPRESSED_BYTES_MAX: usize = PAGE_BYTES * 7 / 8;
/// Higher levels gain 2% on pages, for three times the time.
const LEVEL: i32 = 1;
const WORD_BYTES: usize = 8;
const WORDS: usize = PAGE_BYTES / WORD_BYTES;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// How a page's bytes are ordered for Zstandard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filter {
    None,
    /// The first bytes of all its words, then their second bytes, and so on, as in Blosc. Numbers and pointers
    /// resemble their neighbours in their high bytes only.
    Shuffle,
}

impl Filter {
    pub fn best_for(page: &[u8]) -> Self {
        let length = |filter: &Self| filter.compress(page, &mut Vec::new()).unwrap_or(PAGE_BYTES);
        [Self::None, Self::Shuffle].into_iter().min_by_key(length).expect("there are two")
    }

    /// Appends the page and returns its length, unless it does not shrink enough.
    pub fn compress(self, page: &[u8], to: &mut Vec<u8>) -> Option<usize> {
        let mut scratch = [0; 2 * PAGE_BYTES];
        let filtered = match self {
            Self::None => page,
            Self::Shuffle => &shuffle(page),
        };
        let length =
            COMPRESSOR.with_borrow_mut(|context| context.compress(&mut scratch[..], filtered, LEVEL));
        let length = length.ok().filter(|&length| length <= COMPRESSED_BYTES_MAX)?;
        to.extend_from_slice(&scratch[..length]);
        Some(length)
    }

    /// Returns false if the bytes have gone so bad that they are no page at all.
    pub fn decompress(self, bytes: &[u8], page: &mut [u8]) -> bool {
        let decompress = |into: &mut [u8]| {
            DECOMPRESSOR.with_borrow_mut(|context| context.decompress(into, bytes)) == Ok(PAGE_BYTES)
        };
        match self {
            Self::None => decompress(page),
            Self::Shuffle => {
                let mut shuffled = [0; PAGE_BYTES];
                let is_whole = decompress(&mut shuffled);
                unshuffle(&shuffled, page);
                is_whole
            }
        }
    }
}

fn shuffle(page: &[u8]) -> [u8; PAGE_BYTES] {
    let mut shuffled = [0; PAGE_BYTES];
    for (word, bytes) in page[..PAGE_BYTES].chunks_exact(WORD_BYTES).enumerate() {
        bytes.iter().enumerate().for_each(|(place, &byte)| shuffled[place * WORDS + word] = byte);
    }
    shuffled
}

fn unshuffle(shuffled: &[u8; PAGE_BYTES], page: &mut [u8]) {
    for (word, bytes) in page[..PAGE_BYTES].chunks_exact_mut(WORD_BYTES).enumerate() {
        bytes.iter_mut().enumerate().for_each(|(place, byte)| *byte = shuffled[place * WORDS + word]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_shuffled_and_either_filter_gives_the_page_back_or_says_that_it_cannot() {
        let page: Vec<u8> = (0..512u64).flat_map(|at| (0x7f3a_9c00_0000 + at * 48).to_le_bytes()).collect();
        assert_eq!(Filter::best_for(&page), Filter::Shuffle);
        for filter in [Filter::None, Filter::Shuffle] {
            let (mut bytes, mut back) = (Vec::new(), [0; PAGE_BYTES]);
            filter.compress(&page, &mut bytes).unwrap();
            assert!(filter.decompress(&bytes, &mut back) && back[..] == page);
            assert!(!filter.decompress(&bytes[..bytes.len() - 1], &mut back));
        }
    }
}
