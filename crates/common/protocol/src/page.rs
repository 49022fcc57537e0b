//! How pages are named and checked.

use std::cell::RefCell;
use std::fmt;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::typed_number;

pub const PAGE_BYTES: usize = 4096;
/// A region's pages live on the same memory nodes. It is as large as a huge page.
pub const REGION_PAGES: usize = 512;
pub const REGION_BYTES: usize = REGION_PAGES * PAGE_BYTES;

typed_number! {
    /// One address space or shared-memory object of a job. The compute node counts them up.
    SpaceId(u64)
}

typed_number! {
    /// A page's lasting name within its space.
    ///
    /// The space's layout maps addresses to these. A page keeps its number through `mremap` and `fork`, and
    /// placement depends on the job and the number alone, so neither call moves data.
    PageNumber(u64)
}

/// A job's random key for digests. Their bound holds only while the job can learn neither this nor any digest.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DigestKey(pub [u8; 16]);

impl fmt::Debug for DigestKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("DigestKey(..)")
    }
}

impl PageNumber {
    pub fn region(self) -> u64 {
        self.0 / REGION_PAGES as u64
    }

    /// Its place in its region.
    pub fn slot(self) -> usize {
        (self.0 % REGION_PAGES as u64) as usize
    }

    /// The same page's number in another bank than the first.
    pub fn in_bank(self, bank: Bank) -> Self {
        Self(self.0 + u64::from(bank.0) * Bank::PAGES)
    }
}

/// The top byte of a page's number. A page may be stored in any bank, and has the same digest in each.
///
/// Banks are placed apart, so forked processes' many versions of one page need not all lie on the same two nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bank(pub u8);

impl Bank {
    pub const PAGES: u64 = 1 << 56;
}

/// Names one version of one page of one job: 96 bits of the GMAC of its contents, with its number as the nonce.
///
/// The writer keeps it, so it both checks a fetched page and tells whether a cached page has changed. That needs a
/// proof: GHASH over 257 blocks, cut to 96 bits, gives any two contents the same digest under at most one key in 2^87
/// (McGrew and Viega, "The Security and Performance of the Galois/Counter Mode of Operation", lemma 2).
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(transparent)]
pub struct Digest(pub [u8; 12]);

impl Digest {
    pub fn of(key: DigestKey, number: PageNumber, contents: &[u8]) -> Self {
        thread_local! {
            /// Expanding a key costs half as much as a digest, and a thread's next page is mostly the same job's.
            static LAST_KEY: RefCell<Option<(DigestKey, LessSafeKey)>> = const { RefCell::new(None) };
        }
        assert_eq!(contents.len(), PAGE_BYTES);
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&(number.0 % Bank::PAGES).to_le_bytes());
        let tag = LAST_KEY.with_borrow_mut(|last| {
            last.take_if(|(last, _)| *last != key);
            let expand = || LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key.0).expect("it has 128 bits"));
            let (_, expanded) = last.get_or_insert_with(|| (key, expand()));
            expanded.seal_in_place_separate_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(contents),
                &mut [],
            )
        });
        Self(*tag.expect("a page is not too long").as_ref().first_chunk().expect("a tag has 128 bits"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageVersion {
    pub number: PageNumber,
    pub digest: Digest,
}

impl PageVersion {
    pub fn matches(&self, digest_key: DigestKey, contents: &[u8]) -> bool {
        Digest::of(digest_key, self.number, contents) == self.digest
    }
}

/// One entry of a space's layout: `pages` pages from `address` on are numbered from `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mapping {
    pub address: u64,
    pub pages: u64,
    pub first: PageNumber,
}
