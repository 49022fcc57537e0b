//! The bytes of one job's shared files: which pages are zeros, which are here, and which are on memory nodes.
//!
//! This is plain data. An operation that needs a page from a memory node changes nothing, says which, and is
//! tried again with it.

mod blocks;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use sk_protocol::page::{Digest, DigestKey, PAGE_BYTES, PageNumber, PageVersion, SpaceId};

pub use self::blocks::Blocks;

pub const PAGE: u64 = PAGE_BYTES as u64;
const FILE_PAGE_BITS: u32 = 36;
pub const FILE_BYTES_MAX: u64 = PAGE << FILE_PAGE_BITS;
static ZEROS: Page = [0; PAGE_BYTES];

pub type Page = [u8; PAGE_BYTES];

/// The pages that an operation could not do without.
pub type Missing = Vec<PageVersion>;

/// Pages that were read from memory nodes, in ascending order. Any of them may be out of date by now.
#[derive(Default)]
pub struct Fetched {
    pub versions: Vec<PageVersion>,
    pub bytes: Vec<u8>,
}

/// Pages of one file, on their way to memory nodes.
pub struct Outgoing {
    pub file: SpaceId,
    pub versions: Vec<PageVersion>,
    pub pages: Vec<Arc<Page>>,
}

/// What memory nodes may forget. They must hear of it before any later write.
#[derive(Debug)]
pub enum Release {
    Pages(SpaceId, Range<PageNumber>),
    File(SpaceId),
}

#[derive(Default)]
struct File {
    stored_pages: u64,
    was_sent: bool,
}

pub struct Contents {
    digest_key: DigestKey,
    pub blocks: Blocks,
    files: HashMap<SpaceId, File>,
    /// The stored pages that two memory nodes don't hold yet.
    buffer: BTreeMap<(SpaceId, u64), Arc<Page>>,
    /// Those of them that are not on their way either.
    unsent: BTreeSet<(SpaceId, u64)>,
    pub releases: Vec<Release>,
}

/// Placement goes by page number, so files start at different ones, or all would begin on the same nodes.
fn number_of(file: SpaceId, page: u64) -> PageNumber {
    PageNumber(((file.0 % (1 << 15)) << FILE_PAGE_BITS) + page)
}

pub fn pages_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / PAGE..bytes.end.div_ceil(PAGE)
}

/// Splits a range of bytes into each page's number, and its part within that page.
fn pieces(bytes: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let part_in = move |page: u64| {
        let (start, end) = (bytes.start.saturating_sub(page * PAGE), (bytes.end - page * PAGE).min(PAGE));
        (page, start as usize..end as usize)
    };
    pages_of(&bytes).map(part_in).filter(|(_, part)| !part.is_empty())
}

impl Contents {
    pub fn new(digest_key: DigestKey) -> Self {
        let (blocks, files, buffer, unsent, releases) = Default::default();
        Self { digest_key, blocks, files, buffer, unsent, releases }
    }

    pub fn buffered_bytes(&self) -> u64 {
        self.buffer.len() as u64 * PAGE
    }

    pub fn stored_bytes(&self, file: SpaceId) -> u64 {
        self.files.get(&file).map_or(0, |file| file.stored_pages * PAGE)
    }

    pub fn read(&self, file: SpaceId, bytes: Range<u64>, fetched: &Fetched) -> Result<Vec<u8>, Missing> {
        self.require(file, pages_of(&bytes), fetched)?;
        let mut data = Vec::with_capacity(bytes.end.saturating_sub(bytes.start) as usize);
        for (page, part) in pieces(bytes) {
            data.extend_from_slice(&self.page(file, page, fetched).expect("it was required")[part]);
        }
        Ok(data)
    }

    pub fn write(
        &mut self,
        file: SpaceId,
        offset: u64,
        mut data: &[u8],
        fetched: &Fetched,
    ) -> Result<(), Missing> {
        let bytes = offset..offset + data.len() as u64;
        let partial = pieces(bytes.clone()).filter(|(_, part)| part.len() < PAGE_BYTES);
        self.require(file, partial.map(|(page, _)| page), fetched)?;
        for (page, part) in pieces(bytes) {
            let piece = data.split_off(..part.len()).expect("the pieces add up to the data");
            self.patch(file, page, part, piece, fetched);
        }
        Ok(())
    }

    /// For truncation and for punching holes.
    pub fn zero(&mut self, file: SpaceId, bytes: Range<u64>, fetched: &Fetched) -> Result<(), Missing> {
        let whole = bytes.start.div_ceil(PAGE)..(bytes.end / PAGE).max(bytes.start.div_ceil(PAGE));
        let head = pieces(bytes.start..bytes.end.min(whole.start * PAGE));
        let edges: Vec<_> = head.chain(pieces((whole.end * PAGE).min(bytes.end)..bytes.end)).collect();
        self.require(file, edges.iter().map(|(page, _)| *page), fetched)?;
        for (page, part) in edges {
            self.patch(file, page, part.clone(), &ZEROS[part], fetched);
        }
        if self.remove_pages(file, &whole) {
            self.releases
                .push(Release::Pages(file, number_of(file, whole.start)..number_of(file, whole.end)));
        }
        Ok(())
    }

    pub fn remove_file(&mut self, file: SpaceId) {
        self.remove_pages(file, &(0..1 << FILE_PAGE_BITS));
        if self.files.remove(&file).is_some_and(|file| file.was_sent) {
            self.releases.push(Release::File(file));
        }
    }

    /// The pages stay readable here until `acknowledge`.
    pub fn take_unsent(&mut self, pages_max: usize) -> Option<Outgoing> {
        let (file, _) = *self.unsent.first()?;
        let mut outgoing = Outgoing { file, versions: Vec::new(), pages: Vec::new() };
        for (_, page) in self.unsent.extract_if((file, 0)..=(file, u64::MAX), |_| true).take(pages_max) {
            let digest = self.blocks.digest(file, page).expect("an unsent page is stored");
            outgoing.versions.push(PageVersion { number: number_of(file, page), digest });
            outgoing.pages.push(self.buffer[&(file, page)].clone());
        }
        self.files.entry(file).or_default().was_sent = true;
        Some(outgoing)
    }

    /// Two memory nodes hold these. A page that has changed meanwhile stays.
    pub fn acknowledge(&mut self, outgoing: &Outgoing) {
        for (version, sent) in outgoing.versions.iter().zip(&outgoing.pages) {
            let key = (outgoing.file, version.number.0 - number_of(outgoing.file, 0).0);
            if self.buffer.get(&key).is_some_and(|current| Arc::ptr_eq(current, sent)) {
                self.buffer.remove(&key);
            }
        }
    }

    /// A page's bytes, or else the version of it that must be fetched.
    fn page<'a>(&'a self, file: SpaceId, page: u64, fetched: &'a Fetched) -> Result<&'a [u8], PageVersion> {
        let Some(digest) = self.blocks.digest(file, page) else { return Ok(&ZEROS) };
        if let Some(buffered) = self.buffer.get(&(file, page)) {
            return Ok(&**buffered);
        }
        let version = PageVersion { number: number_of(file, page), digest };
        match fetched.versions.binary_search_by_key(&version.number, |version| version.number) {
            Ok(at) if fetched.versions[at] == version => Ok(&fetched.bytes[at * PAGE_BYTES..][..PAGE_BYTES]),
            _ => Err(version),
        }
    }

    /// If any page is missing, asks for all that are not here, so that one fetch is enough.
    fn require(
        &self,
        file: SpaceId,
        pages: impl Iterator<Item = u64>,
        fetched: &Fetched,
    ) -> Result<(), Missing> {
        let (mut remote, mut is_complete, nothing) = (Vec::new(), true, Fetched::default());
        for page in pages {
            if let Err(version) = self.page(file, page, &nothing) {
                remote.push(version);
                is_complete &= self.page(file, page, fetched).is_ok();
            }
        }
        if is_complete { Ok(()) } else { Err(remote) }
    }

    /// Puts `piece` into `part` of a page. If that is not all of it, the page must have been required.
    fn patch(&mut self, file: SpaceId, page: u64, part: Range<usize>, piece: &[u8], fetched: &Fetched) {
        let old = self.blocks.digest(file, page);
        if old.is_none() && piece == &ZEROS[part.clone()] {
            return;
        }
        let base = if part.len() == PAGE_BYTES {
            piece
        } else {
            self.page(file, page, fetched).expect("it was required")
        };
        let mut bytes: Arc<Page> = Arc::<[u8]>::from(base).try_into().expect("a page is a page long");
        if part.len() < PAGE_BYTES {
            Arc::make_mut(&mut bytes)[part].copy_from_slice(piece);
        }
        let digest = Digest::of(self.digest_key, number_of(file, page), &*bytes);
        if old != Some(digest) {
            self.files.entry(file).or_default().stored_pages += u64::from(old.is_none());
            self.blocks.store(file, page, digest);
            self.buffer.insert((file, page), bytes);
            self.unsent.insert((file, page));
        }
    }

    /// Returns whether memory nodes may hold any of them.
    fn remove_pages(&mut self, file: SpaceId, pages: &Range<u64>) -> bool {
        let keys = (file, pages.start)..(file, pages.end);
        self.buffer.extract_if(keys.clone(), |_, _| true).for_each(drop);
        self.unsent.extract_if(keys, |_| true).for_each(drop);
        let removed = self.blocks.remove(file, pages);
        self.files.get_mut(&file).is_some_and(|file| {
            file.stored_pages -= removed;
            file.was_sent && removed > 0
        })
    }
}
