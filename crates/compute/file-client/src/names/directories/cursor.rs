//! Reading directories, a page of names at a time.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use sk_protocol::storage::{FileKind, InodeId, Name};
use sk_storage_client::Session;

use crate::Result;

const PAGE_ENTRIES: u32 = 1024;

pub struct Entry {
    pub position: u64,
    pub name: Name,
    pub inode: InodeId,
    pub kind: FileKind,
}

/// A name keeps the position at which it was first read until the directory is rewound, whatever is removed
/// meanwhile. Only one page of names is kept. Of the others, hashes are enough to find each name's position again.
pub struct Cursor {
    directory: InodeId,
    pages: Vec<Page>,
    /// A page's number, and those of its entries that were there when it was last read.
    current: Option<(usize, Vec<Entry>)>,
    hasher: RandomState,
}

struct Page {
    position: u64,
    hashes: Vec<u64>,
    /// `None` for the last page.
    last_name: Option<Name>,
}

impl Page {
    fn end(&self) -> u64 {
        self.position + self.hashes.len() as u64
    }
}

impl Cursor {
    pub fn new(directory: InodeId) -> Self {
        Self { directory, pages: Vec::new(), current: None, hasher: RandomState::new() }
    }

    pub fn bytes(&self) -> u64 {
        let names =
            self.entries_from(0).iter().map(|entry| size_of::<Entry>() + entry.name.len()).sum::<usize>();
        names as u64 + self.pages.last().map_or(0, Page::end) * size_of::<u64>() as u64
    }

    /// Whether it holds every entry.
    pub fn is_whole(&self) -> bool {
        matches!(self.pages[..], [Page { last_name: None, .. }])
    }

    pub async fn seek(&mut self, session: &Session, position: u64) -> Result<()> {
        if position == 0 {
            *self = Self::new(self.directory);
        }
        let mut number = self.pages.partition_point(|page| page.end() <= position);
        while number == 0 || self.pages[number - 1].last_name.is_some() {
            if number == self.pages.len() {
                self.current = Some((number, self.read_new_page(session).await?));
            } else if self.current.as_ref().is_none_or(|(current, _)| *current != number) {
                self.current = Some((number, self.read_again(session, number).await?));
            }
            if !self.entries_from(position).is_empty() {
                break;
            }
            number += 1;
        }
        Ok(())
    }

    /// After a `seek` to `position`: some entries from there on, or none at the end.
    pub fn entries_from(&self, position: u64) -> &[Entry] {
        let entries = self.current.as_ref().map_or(&[][..], |(_, entries)| entries);
        &entries[entries.partition_point(|entry| entry.position < position)..]
    }

    async fn read_new_page(&mut self, session: &Session) -> Result<Vec<Entry>> {
        let (mut entries, last_name) = self.list(session, self.name_before(self.pages.len())).await?;
        let position = self.pages.last().map_or(0, Page::end);
        entries.iter_mut().zip(position..).for_each(|(entry, position)| entry.position = position);
        let hashes = entries.iter().map(|entry| self.hasher.hash_one(&entry.name)).collect();
        self.pages.push(Page { position, hashes, last_name });
        Ok(entries)
    }

    /// Names that were made since have no position, and are left out, as readdir(3p) allows.
    async fn read_again(&self, session: &Session, number: usize) -> Result<Vec<Entry>> {
        let page = &self.pages[number];
        let mut positions: HashMap<_, _> = page.hashes.iter().copied().zip(page.position..).collect();
        let (mut found, mut next) = (Vec::new(), Some(self.name_before(number)));
        while let Some(after) = next.filter(|after| page.last_name.as_ref().is_none_or(|last| after < last)) {
            let entries;
            (entries, next) = self.list(session, after).await?;
            found.extend(entries.into_iter().filter_map(|entry| {
                Some(Entry { position: positions.remove(&self.hasher.hash_one(&entry.name))?, ..entry })
            }));
        }
        Ok(found)
    }

    fn name_before(&self, page: usize) -> Name {
        self.pages[..page].last().and_then(|page| page.last_name.clone()).unwrap_or_default()
    }

    /// Gives entries that have no positions yet, and the last name if more follow.
    async fn list(&self, session: &Session, after: Name) -> Result<(Vec<Entry>, Option<Name>)> {
        let is_first = after.is_empty();
        let (parent, entries, more) = match self.directory {
            InodeId::SCRATCH => (self.directory, Vec::new(), false),
            directory => {
                let listing = session.list(directory, after, PAGE_ENTRIES).await?;
                (listing.directory.parent, listing.entries, listing.more)
            }
        };
        let last_name = entries.last().filter(|_| more).map(|(name, ..)| name.clone());
        let dots = [(".", self.directory), ("..", parent)]
            .map(|(name, inode)| (name.into(), inode, FileKind::Directory));
        let visible = entries.into_iter().filter(|&(_, inode, _)| inode != InodeId::SCRATCH);
        let all = dots.into_iter().filter(|_| is_first).chain(visible);
        Ok((all.map(|(name, inode, kind)| Entry { position: 0, name, inode, kind }).collect(), last_name))
    }
}
