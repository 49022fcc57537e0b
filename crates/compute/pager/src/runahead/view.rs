//! Shows an interpreter the address space, and notes the pages that it touches.

use std::ops::Range;

use rustc_hash::FxHashSet;
use sk_cache::Reading;
use sk_cache::forecast::Directory;
use sk_cache::table::{PAGE, Page, addresses_of};
use sk_runahead::Program;
use sk_time_budget::time;

use super::tally::Tally;
use crate::job::{Job, Paged};

/// No program has a page beyond this.
const LAST_PAGE: Page = (1 << 35) - 1;
/// What a call to the agent costs, and how many words it reads for the price of one more read of ours.
const READS_PER_AGENT_CALL: usize = 24;
const GATHERED_WORDS_PER_READ: usize = 32;

pub struct View<'a> {
    pub job: &'a Job,
    pub paged: Paged,
    reading: Reading,
    /// Pages that we do not page, such as code, and that the process was seen to have.
    present: &'a mut FxHashSet<Page>,
    /// Extents that we page. A read there fails at once if the page is absent.
    extents: Vec<Range<Page>>,
    pub directory: &'a mut Directory,
    /// Not yet looked up, since that takes locks.
    pub touched: Vec<Page>,
    pub tally: Tally,
}

impl Program for View<'_> {
    fn touch(&mut self, page: Page) {
        self.touched.push(page);
    }

    fn read(&mut self, address: u64, into: &mut [u8]) -> bool {
        if !self.is_safe(address / PAGE) {
            return false;
        }
        self.tally.reads += 1;
        self.reading.peek(address, into)
    }

    fn gather(&mut self, addresses: &[u64]) -> Vec<Option<u64>> {
        let Some(inside) =
            self.paged.process.inside().ok().filter(|_| addresses.len() > READS_PER_AGENT_CALL)
        else {
            return addresses.iter().map(|&address| self.read_word(address)).collect();
        };
        let _timer = time!("runahead: gather", addresses.len());
        // The agent reads only whole words that lie within one page.
        let overhang = |address: u64| (address % PAGE).saturating_sub(PAGE - 8);
        let starts: Vec<u64> = addresses.iter().map(|&address| address - overhang(address)).collect();
        let words = inside.read_words(&starts, |pages| {
            pages.iter().map(|&page| self.directory.is_settled(&self.job.cache, page)).collect()
        });
        self.tally.reads += (READS_PER_AGENT_CALL + addresses.len() / GATHERED_WORDS_PER_READ) as u32;
        let complete = |(word, &address): (Option<u64>, &u64)| match word {
            Some(word) => Some(word >> (8 * overhang(address))),
            None if self.is_paged(address / PAGE) => None,
            None => self.read_word(address),
        };
        words.into_iter().zip(addresses).map(complete).collect()
    }
}

impl<'a> View<'a> {
    /// There is none while the space changes.
    pub fn open(
        job: &'a Job,
        space: sk_protocol::page::SpaceId,
        present: &'a mut FxHashSet<Page>,
        directory: &'a mut Directory,
    ) -> Option<Self> {
        let (extents, touched, tally) = Default::default();
        Some(Self {
            job,
            paged: job.find(space)?,
            reading: job.cache.begin_reading(space)?,
            present,
            extents,
            directory,
            touched,
            tally,
        })
    }

    /// Whether it lies in an extent that this view has come across.
    fn is_paged(&self, page: Page) -> bool {
        self.extents.iter().rev().any(|pages| pages.contains(&page))
    }

    /// Reading a file's page that the process does not have would fetch it, and we would wait.
    fn is_safe(&mut self, page: Page) -> bool {
        if self.is_paged(page) || self.present.contains(&page) {
            return true;
        }
        let Some(inside) = self.paged.process.inside().ok().filter(|_| (1..LAST_PAGE).contains(&page)) else {
            return false;
        };
        if let Some(extent) = self.job.cache.extent_at(self.paged.space.id, page) {
            self.extents.push(extent);
            return true;
        }
        self.tally.reads += 1;
        inside.pagemap.entries(addresses_of(&(page..page + 1))).is_ok_and(|entries| entries[0].is_held())
            && self.present.insert(page)
    }
}
