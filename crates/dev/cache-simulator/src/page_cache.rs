//! A model of the kernel's cache of FUSE files: its page locks, read-around, writes and write-back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use sk_cache::shared::{Asker, Object, Run, SharedObjects};
use sk_cache::table::{PAGE, runs};
use sk_protocol::page::PAGE_BYTES;

use crate::clock::clock;
use crate::contents::{Value, decode, encode};
use crate::host::Host;
use crate::tasks::{self, Shared, may_be_preempted, note, one_in, wait_for};

/// 300 ms.
const STARVATION_STEPS: u64 = 150_000;

pub type Place = (Object, u64);

#[derive(Clone, Default)]
pub struct Cached {
    /// None while it is being read.
    pub value: Option<Value>,
    pub is_dirty: bool,
    pub is_locked: bool,
    pub is_being_written_back: bool,
    /// A write has filled it, perhaps after the room for it was taken back. The next write sees to that.
    pub is_new: bool,
}

pub struct PageCache {
    pub objects: SharedObjects,
    pub host: Arc<Host>,
    pub pages: Shared<BTreeMap<Place, Cached>>,
    /// The page that something writes to behind the page tables.
    pub pinned: Shared<Option<Place>>,
}

/// The job has been killed, and its requests may never be answered.
pub struct Killed;

/// No timeout may stand in for knowing that a thread has run.
fn may_be_starved(odds: u64) {
    if one_in(odds) { tasks::sleep(STARVATION_STEPS) } else { may_be_preempted() }
}

impl PageCache {
    pub fn wait(&self, what: &'static str, mut has_come: impl FnMut() -> bool) -> Result<(), Killed> {
        let mut came = false;
        wait_for(what, || {
            came = has_come();
            came || sk_cache::Host::is_killed(&*self.host)
        });
        if came { Ok(()) } else { Err(Killed) }
    }

    /// Sends a request, and waits for its answer.
    pub fn ask(
        &self,
        what: &'static str,
        ask: impl FnOnce(&SharedObjects, Asker),
    ) -> Result<Vec<u8>, Killed> {
        let answer: Arc<Shared<Option<Vec<u8>>>> = Arc::default();
        let (slot, thread) = (answer.clone(), tasks::within(0..3) as u32);
        let reply = Box::new(move |data: &[u8]| *slot.get() = Some(data.to_vec()));
        may_be_preempted();
        ask(&self.objects, Asker { thread, since: clock(), is_urgent: false, reply });
        self.wait(what, || answer.get().is_some())?;
        may_be_starved(2048);
        Ok(answer.get().take().expect("it has come"))
    }

    /// Returns once the page is valid and free, with no preemption since. A miss reads what is absent of `around`.
    pub fn fault_in(&self, (object, index): Place, around: Range<u64>) -> Result<(), Killed> {
        loop {
            self.wait_until_free((object, index))?;
            let pages = self.pages.get();
            let absent: Vec<u64> = match pages.get(&(object, index)) {
                Some(Cached { value: Some(_), .. }) => return Ok(()),
                Some(_) => vec![index],
                None => around.clone().filter(|&other| !pages.contains_key(&(object, other))).collect(),
            };
            drop(pages);
            for run in runs(absent) {
                // Another thread may have come first, and then this one looks again.
                let is_taken = |other| {
                    self.pages
                        .get()
                        .get(&(object, other))
                        .is_some_and(|it| it.is_locked || it.value.is_some())
                };
                if run.clone().any(is_taken) {
                    break;
                }
                run.clone()
                    .for_each(|other| self.pages.get().entry((object, other)).or_default().is_locked = true);
                note("shared reads", format_args!("{object:?} {run:?}"));
                let data =
                    self.ask("a read", |it, asker| it.read(object, run.start * PAGE..run.end * PAGE, asker))?;
                assert_eq!(data.len() as u64, (run.end - run.start) * PAGE);
                for (other, contents) in run.zip(data.chunks(PAGE_BYTES)) {
                    self.pages.get().insert(
                        (object, other),
                        Cached { value: Some(decode(contents)), ..Cached::default() },
                    );
                }
            }
        }
    }

    /// What a `write` of whole pages has the file system do first.
    pub fn expect(&self, object: Object, indexes: Range<u64>) -> Result<(), Killed> {
        note("shared writes", format_args!("{object:?} {indexes:?}"));
        let filled = self.present(object, &indexes);
        self.ask("room for a write", |objects, asker| objects.expect(object, vec![indexes], asker))?;
        for place in filled {
            self.pages.get().entry(place).and_modify(|page| page.is_new = false);
        }
        Ok(())
    }

    /// Fills a page without reading it, and returns with no preemption since.
    pub fn overwrite(&self, place: Place, value: Value) -> Result<(), Killed> {
        self.wait_until_free(place)?;
        let mut pages = self.pages.get();
        let page = pages.entry(place).or_insert(Cached { is_new: true, ..Cached::default() });
        (page.value, page.is_dirty) = (Some(value), true);
        Ok(())
    }

    /// Cleans the dirty pages of a range that nobody else is at. `own` is one that the caller has locked.
    pub fn write_back(&self, object: Object, indexes: Range<u64>, own: Option<u64>) -> Result<(), Killed> {
        let mut dirty = BTreeMap::new();
        for (&(_, index), page) in self.pages.get().range_mut((object, indexes.start)..(object, indexes.end))
        {
            if page.is_dirty
                && !page.is_being_written_back
                && (!page.is_locked || own == Some(index))
                && dirty.len() < 64
            {
                (page.is_dirty, page.is_being_written_back) = (false, true);
                dirty.insert(index, page.value.expect("a dirty page is valid"));
            }
        }
        for run in runs(dirty.keys().copied()) {
            let mut data = vec![0; (run.end - run.start) as usize * PAGE_BYTES];
            run.clone()
                .zip(data.chunks_mut(PAGE_BYTES))
                .for_each(|(index, page)| encode(dirty[&index], page));
            note("shared write-backs", format_args!("{object:?} {run:?}"));
            self.ask("a write-back", |objects, asker| {
                objects.write_back(object, run.start * PAGE, &data, asker)
            })?;
            run.for_each(|index| {
                self.pages.get().get_mut(&(object, index)).unwrap().is_being_written_back = false
            });
        }
        Ok(())
    }

    /// Drops the pages, dirty or not.
    pub fn truncate(&self, object: Object, indexes: &Range<u64>) -> Result<(), Killed> {
        for place in self.present(object, indexes) {
            self.wait_until_free(place)?;
            self.pages.get().remove(&place);
        }
        Ok(())
    }

    /// As when the host is short of memory. The cache is not told.
    pub fn reclaim(&self, object: Object, indexes: Range<u64>) {
        let is_idle = |place: &Place, page: &mut Cached| {
            !(page.is_dirty || page.is_locked || page.is_being_written_back)
                && *self.pinned.get() != Some(*place)
        };
        self.pages.get().extract_if((object, indexes.start)..(object, indexes.end), is_idle).for_each(drop);
    }

    /// The pages that the cache has let in.
    pub fn used(&self) -> u64 {
        self.pages.get().values().filter(|page| page.value.is_some() && !page.is_new).count() as u64
    }

    pub fn present(&self, object: Object, indexes: &Range<u64>) -> Vec<Place> {
        self.pages
            .get()
            .range((object, indexes.start)..(object, indexes.end))
            .map(|(place, _)| *place)
            .collect()
    }

    pub fn wait_until_free(&self, place: Place) -> Result<(), Killed> {
        self.wait("a page's lock", || {
            self.pages.get().get(&place).is_none_or(|page| !page.is_locked && !page.is_being_written_back)
        })
    }

    fn launder_and_drop(&self, place @ (object, index): Place) -> Result<(), Killed> {
        self.wait_until_free(place)?;
        let Some(()) = self.pages.get().get_mut(&place).map(|page| page.is_locked = true) else {
            return Ok(());
        };
        self.write_back(object, index..index + 1, Some(index))?;
        assert_ne!(*self.pinned.get(), Some(place), "a pinned page is dropped");
        self.pages.get().remove(&place);
        Ok(())
    }
}

impl sk_cache::shared::PageCache for PageCache {
    fn start_write_back(&self, runs: &[Run]) {
        runs.iter()
            .filter(|_| !one_in(4))
            .for_each(|run| _ = self.write_back(run.object, run.indexes.clone(), None));
    }

    fn invalidate(&self, run: &Run) {
        may_be_starved(2048);
        note("invalidations", format_args!("{run:?}"));
        let next = |first| {
            Some(*self.pages.get().range((run.object, first)..(run.object, run.indexes.end)).next()?.0)
        };
        let mut first = run.indexes.start;
        while let Some(place @ (_, index)) = next(first)
            && self.launder_and_drop(place).is_ok()
        {
            first = index + 1;
        }
        tasks::note_progress();
    }
}
