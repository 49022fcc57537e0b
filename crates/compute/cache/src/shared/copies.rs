//! The shared pages whose contents are in our own memory, on their way to or from the kernel.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use sk_protocol::page::PAGE_BYTES;

use crate::budget::Budget;
use crate::table::Page;

/// So many dirty pages need no room, so that the kernel can always write back. The budget's margin has them.
pub(super) const FREE_DIRTY_PAGES: u64 = 64;
const MOST_DIRTY_PAGES: u64 = 4096;

pub(super) type Contents = Arc<[u8; PAGE_BYTES]>;

pub(super) static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

pub(super) fn copy_of(page: &[u8]) -> Contents {
    Arc::<[u8]>::from(page).try_into().expect("it is a page long")
}

/// New bytes for a part of one page.
pub(super) struct Patch {
    part: Range<usize>,
    /// Zeros outside that part.
    contents: Contents,
}

impl Patch {
    pub fn new(start: usize, bytes: &[u8]) -> Self {
        let part = start..start + bytes.len();
        if part.len() == PAGE_BYTES {
            return Self { part, contents: copy_of(bytes) };
        }
        let mut contents = copy_of(&ZEROS);
        Arc::make_mut(&mut contents)[part.clone()].copy_from_slice(bytes);
        Self { part, contents }
    }

    /// The same bytes, with zeros for the rest of the page.
    pub fn padded(self) -> Self {
        Self { part: 0..PAGE_BYTES, ..self }
    }

    pub fn is_whole(&self) -> bool {
        self.part.len() == PAGE_BYTES
    }

    pub fn is_zeros(&self) -> bool {
        *self.contents == ZEROS
    }

    /// Zeros what lies within `bytes` of its object, where it is for the page with that `index`.
    pub fn erase(&mut self, index: u64, bytes: &Range<u64>) {
        let place =
            |offset: u64| offset.saturating_sub(index * PAGE_BYTES as u64).min(PAGE_BYTES as u64) as usize;
        Arc::make_mut(&mut self.contents)[place(bytes.start)..place(bytes.end)].fill(0);
    }

    /// `None` stands for zeros.
    fn over(&self, base: Option<Contents>) -> Contents {
        let Some(mut base) = base.filter(|_| !self.is_whole()) else { return self.contents.clone() };
        Arc::make_mut(&mut base)[self.part.clone()].copy_from_slice(&self.contents[self.part.clone()]);
        base
    }
}

/// No page is in both.
#[derive(Default)]
pub(super) struct Copies {
    /// What fills have brought, and the kernel has yet to ask for. They are cached pages, and are charged as such.
    fetched: BTreeMap<Page, Contents>,
    /// Newer than their records. The kernel may have them as well, so they are charged as buffers.
    dirty: BTreeMap<Page, Contents>,
    charged: u64,
    /// The most that there have been since the heap was last found to have a surplus.
    peak: u64,
}

fn most_dirty(budget: &Budget) -> u64 {
    (budget.geometry().limit / 16).clamp(2 * FREE_DIRTY_PAGES, MOST_DIRTY_PAGES)
}

impl Copies {
    pub fn has(&self, page: Page) -> bool {
        self.dirty.contains_key(&page) || self.is_fetched(page)
    }

    pub fn is_fetched(&self, page: Page) -> bool {
        self.fetched.contains_key(&page)
    }

    /// A fill has the version of the page's record, so a dirty copy outranks it.
    pub fn add_fetched(&mut self, page: Page, contents: Contents) {
        if !self.dirty.contains_key(&page) {
            self.fetched.insert(page, contents);
        }
        self.peak = self.peak.max(self.len());
    }

    pub fn drop_fetched(&mut self, page: Page) -> bool {
        self.fetched.remove(&page).is_some()
    }

    /// For the kernel. It may drop a page without telling us, so a dirty one stays here too.
    pub fn hand_over(&mut self, page: Page) -> Option<Contents> {
        self.dirty.get(&page).cloned().or_else(|| self.fetched.remove(&page))
    }

    /// Unless the patch is whole, a page that we do not have must be zeros.
    pub fn patch(&mut self, page: Page, patch: &Patch) {
        let base = self.dirty.remove(&page).or_else(|| self.fetched.remove(&page));
        self.dirty.insert(page, patch.over(base));
    }

    pub fn dirty_from(&self, first: Page) -> impl Iterator<Item = (Page, &Contents)> {
        self.dirty.range(first..).map(|(&page, contents)| (page, contents))
    }

    pub fn is_latest(&self, page: Page, contents: &Contents) -> bool {
        self.dirty.get(&page).is_some_and(|latest| Arc::ptr_eq(latest, contents))
    }

    /// The page's record now has its latest version.
    pub fn saved(&mut self, page: Page) {
        self.dirty.remove(&page);
    }

    pub fn discard(&mut self, pages: &Range<Page>) {
        for copies in [&mut self.fetched, &mut self.dirty] {
            copies.extract_if(pages.clone(), |_, _| true).for_each(drop);
        }
    }

    pub fn has_dirty_pages(&self) -> bool {
        !self.dirty.is_empty()
    }

    pub fn is_due_for_saving(&self, budget: &Budget) -> bool {
        self.dirty.len() as u64 > most_dirty(budget) / 2
    }

    /// Takes room for so many more dirty pages. What is not used of it goes back at the next [`charge`](Self::charge).
    pub fn make_room(&mut self, budget: &Budget, pages: u64) -> bool {
        let dirty = self.dirty.len() as u64 + pages;
        let is_reserved = dirty <= most_dirty(budget) && budget.reserve(pages, 0);
        if is_reserved {
            budget.replace_buffers((0, pages), (0, 0));
            self.charged += pages;
        }
        is_reserved || dirty <= FREE_DIRTY_PAGES
    }

    pub fn charge(&mut self, budget: &Budget) {
        let change = (self.charged, self.dirty.len() as u64);
        budget.replace_buffers(change, change);
        self.charged = change.1;
    }

    /// Whether so many copies have been freed, since this last said so, that the heap should be made to give them up.
    pub fn take_surplus(&mut self, budget: &Budget) -> bool {
        let is_large = self.peak > self.len() + most_dirty(budget).max(MOST_DIRTY_PAGES / 4);
        self.peak = if is_large { self.len() } else { self.peak };
        is_large
    }

    fn len(&self) -> u64 {
        (self.fetched.len() + self.dirty.len()) as u64
    }
}
