//! An experiment: part of the cache holds evicted pages by their digests, compressed or not.
//!
//! Forked processes that evict the same version share one copy here.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use sk_protocol::page::{Digest, PAGE_BYTES};

#[derive(Default)]
pub struct Tier(Mutex<Pages>);

#[derive(Default)]
struct Pages {
    /// With whether each has been read since its last turn.
    by_digest: HashMap<Digest, (Arc<[u8]>, bool)>,
    order: VecDeque<Digest>,
    bytes: usize,
}

impl Tier {
    pub fn keep(&self, digest: Digest, contents: &[u8], capacity: usize) {
        if self.0.lock().by_digest.contains_key(&digest) {
            return;
        }
        let mut packed = [0; 2 * PAGE_BYTES];
        let kept: Arc<[u8]> = if crate::tune("LZ4", 1) == 1 {
            match lz4_flex::block::compress_into(contents, &mut packed).expect("it has room") {
                length if length < PAGE_BYTES / 4 * 3 => packed[..length].into(),
                _ => return,
            }
        } else {
            contents.into()
        };
        let mut pages = self.0.lock();
        let length = kept.len();
        if pages.by_digest.insert(digest, (kept, false)).is_none() {
            pages.bytes += length;
            pages.order.push_back(digest);
        }
        while pages.bytes > capacity {
            let oldest = pages.order.pop_front().expect("there are bytes");
            if std::mem::take(&mut pages.by_digest.get_mut(&oldest).expect("it is listed").1) {
                pages.order.push_back(oldest);
            } else {
                pages.bytes -= pages.by_digest.remove(&oldest).expect("it is listed").0.len();
            }
        }
    }

    pub fn find(&self, digest: Digest) -> Option<Vec<u8>> {
        let kept =
            self.0.lock().by_digest.get_mut(&digest).map(|(kept, read)| (kept.clone(), *read = true))?.0;
        Some(match kept.len() {
            PAGE_BYTES => kept.to_vec(),
            _ => lz4_flex::block::decompress(&kept, PAGE_BYTES).expect("we packed it"),
        })
    }
}
