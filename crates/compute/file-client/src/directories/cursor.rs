//! Reading directories, a page of names at a time.

use sk_protocol::storage::{FileKind, InodeId, Name};
use sk_storage_client::Session;

use crate::Result;

const PAGE_ENTRIES: u32 = 1024;

pub struct Entry {
    pub name: Name,
    pub inode: InodeId,
    pub kind: FileKind,
}

/// Positions count entries, and each page goes on from the last name of the one before,
/// so removing names while reading skips no others.
pub struct Cursor {
    directory: InodeId,
    page: Vec<Entry>,
    page_position: u64,
    /// The name after which the next page starts, if there is one.
    next: Option<Name>,
}

impl Cursor {
    pub fn new(directory: InodeId) -> Self {
        Self { directory, page: Vec::new(), page_position: 0, next: Some(Name::new()) }
    }

    pub fn bytes(&self) -> u64 {
        self.page.iter().map(|entry| size_of::<Entry>() + entry.name.len()).sum::<usize>() as u64
    }

    /// Whether it holds every entry.
    pub fn is_whole(&self) -> bool {
        self.page_position == 0 && self.next.is_none()
    }

    pub async fn seek(&mut self, session: &Session, position: u64) -> Result<()> {
        if position == 0 || position < self.page_position {
            *self = Self::new(self.directory);
        }
        while position >= self.page_position + self.page.len() as u64
            && let Some(after) = self.next.clone()
        {
            self.turn_page(session, after).await?;
        }
        Ok(())
    }

    /// After a `seek` to `position`: some entries from there on, or none at the end.
    pub fn entries_from(&self, position: u64) -> &[Entry] {
        self.page.get((position - self.page_position) as usize..).unwrap_or_default()
    }

    async fn turn_page(&mut self, session: &Session, after: Name) -> Result<()> {
        let is_first = after.is_empty();
        let (parent, entries, more) = match self.directory {
            InodeId::SCRATCH => (self.directory, Vec::new(), false),
            directory => {
                let listing = session.list(directory, after, PAGE_ENTRIES).await?;
                (listing.parent, listing.entries, listing.more)
            }
        };
        self.next = entries.last().filter(|_| more).map(|(name, ..)| name.clone());
        self.page_position += self.page.len() as u64;
        self.page.clear();
        if is_first {
            let dots = [(".", self.directory), ("..", parent)];
            self.page.extend(dots.map(|(name, inode)| Entry {
                name: name.into(),
                inode,
                kind: FileKind::Directory,
            }));
        }
        let visible = entries.into_iter().filter(|&(_, inode, _)| inode != InodeId::SCRATCH);
        self.page.extend(visible.map(|(name, inode, kind)| Entry { name, inode, kind }));
        Ok(())
    }
}
