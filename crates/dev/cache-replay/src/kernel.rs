//! As much of a kernel as the policies can tell. A page's contents are the number of its last store.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use sk_cache::table::{PAGE, Page, REGION, overlap, region_pages, regions_of};
use sk_cache::{Frame, Piece, Slot, Stopped};
use sk_protocol::page::{PAGE_BYTES, REGION_PAGES};

use crate::price::{Meter, cost};

/// How many processes have each frame. Frame 0 stands for none.
pub struct Frames {
    sharers: Vec<u32>,
    free: Vec<u32>,
    stores: u64,
}

pub struct Process {
    regions: Mutex<BTreeMap<u64, Box<Region>>>,
    frames: Arc<Mutex<Frames>>,
    meter: Meter,
}

#[derive(Clone)]
struct Region {
    frames: [u32; REGION_PAGES],
    is_protected: [bool; REGION_PAGES],
    /// Kept while a page is away too, so nobody else need store anything.
    contents: [u64; REGION_PAGES],
}

pub enum Access {
    Done,
    Missing,
    Protected,
}

impl Frames {
    pub fn new() -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { sharers: vec![0], free: Vec::new(), stores: 0 }))
    }

    fn take(&mut self) -> u32 {
        let frame =
            self.free.pop().unwrap_or_else(|| (self.sharers.push(0), self.sharers.len() as u32 - 1).1);
        self.sharers[frame as usize] = 1;
        frame
    }

    fn release(&mut self, frame: &mut u32) {
        if let frame @ 1.. = std::mem::take(frame) {
            self.sharers[frame as usize] -= 1;
            self.free.extend(Some(frame).filter(|_| self.sharers[frame as usize] == 0));
        }
    }
}

impl Process {
    pub fn new(frames: Arc<Mutex<Frames>>, meter: Meter) -> Self {
        Self { regions: Mutex::default(), frames, meter }
    }

    pub fn fork(&self) -> Self {
        let (regions, mut frames) = (self.regions.lock().clone(), self.frames.lock());
        regions
            .values()
            .flat_map(|it| it.frames)
            .filter(|&it| it != 0)
            .for_each(|it| frames.sharers[it as usize] += 1);
        Self { regions: Mutex::new(regions), frames: self.frames.clone(), meter: self.meter.clone() }
    }

    /// A page of zeros is taken to be stored to, since the recording may never have seen it leave.
    pub fn access(&self, page: Page, is_store: bool) -> Access {
        let (mut regions, at) = (self.regions.lock(), (page % REGION) as usize);
        let Some(region) = regions.get_mut(&(page / REGION)).filter(|it| it.frames[at] != 0) else {
            return Access::Missing;
        };
        if is_store || region.contents[at] == 0 {
            if region.is_protected[at] {
                return Access::Protected;
            }
            let mut frames = self.frames.lock();
            if frames.sharers[region.frames[at] as usize] > 1 {
                frames.release(&mut region.frames[at]);
                region.frames[at] = frames.take();
            }
            frames.stores += 1;
            region.contents[at] = frames.stores;
        }
        Access::Done
    }

    pub fn discard(&self, pages: &Range<Page>) {
        self.release(pages);
        self.visit(pages, |region, places| region.contents[places].fill(0));
    }

    pub fn relocate(&self, from: &Range<Page>, to: Page) {
        for (page, target) in from.clone().zip(to..) {
            let mut moved = (0, false, 0);
            self.visit(&(page..page + 1), |it, Range { start: at, .. }| {
                moved = (
                    std::mem::take(&mut it.frames[at]),
                    it.is_protected[at],
                    std::mem::take(&mut it.contents[at]),
                );
            });
            if moved != (0, false, 0) {
                self.edit(target, |it, at| (it.frames[at], it.is_protected[at], it.contents[at]) = moved);
            }
        }
    }

    fn release(&self, pages: &Range<Page>) {
        let mut frames = self.frames.lock();
        self.visit(pages, |region, places| {
            region.frames[places].iter_mut().for_each(|it| frames.release(it))
        });
    }

    fn fill(&self, pages: Range<Page>, is_protected: bool) {
        for page in pages {
            let frame = self.frames.lock().take();
            self.edit(page, |region, at| {
                (region.frames[at], region.is_protected[at]) = (frame, is_protected)
            });
        }
    }

    fn set_protection(&self, pages: &Range<Page>, is_protected: bool) -> io::Result<()> {
        self.meter.spend(if pages.end - pages.start > 16 || is_protected {
            cost::SHOOTDOWN
        } else {
            cost::RUN
        });
        self.visit(pages, |region, places| region.is_protected[places].fill(is_protected));
        Ok(())
    }

    fn copy_out(&self, page: Page, into: &mut [u8]) {
        self.edit(page, |region, at| into[..8].copy_from_slice(&region.contents[at].to_le_bytes()));
    }

    fn visit(&self, pages: &Range<Page>, mut visit: impl FnMut(&mut Region, Range<usize>)) {
        for (&index, region) in self.regions.lock().range_mut(regions_of(pages)) {
            let part = overlap(&region_pages(index), pages);
            visit(region, (part.start - index * REGION) as usize..(part.end - index * REGION) as usize);
        }
    }

    fn edit(&self, page: Page, edit: impl FnOnce(&mut Region, usize)) {
        let empty = || Box::new(Region { frames: [0; _], is_protected: [false; _], contents: [0; _] });
        edit(self.regions.lock().entry(page / REGION).or_insert_with(empty), (page % REGION) as usize);
    }
}

impl sk_cache::Process for Process {
    fn install(&self, piece: &Piece) -> Result<(), Stopped> {
        let pages = piece.contents.len() / PAGE_BYTES;
        self.meter.spend(cost::RUN + cost::PAGE_INSTALLED * pages as f64);
        self.fill(piece.first..piece.first + pages as u64, piece.is_protected);
        Ok(())
    }

    fn poison(&self, _: Page) -> io::Result<()> {
        Ok(())
    }

    fn wake(&self, _: &Range<Page>) {}

    fn protect(&self, pages: &Range<Page>) -> io::Result<()> {
        self.set_protection(pages, true)
    }

    fn unprotect(&self, pages: &Range<Page>) -> io::Result<()> {
        self.set_protection(pages, false)
    }

    fn read(&self, runs: &[Range<Page>], into: &mut [u8]) -> io::Result<()> {
        self.meter.spend(cost::RUN * runs.len() as f64 + cost::PAGE_READ * (into.len() / PAGE_BYTES) as f64);
        runs.iter()
            .cloned()
            .flatten()
            .zip(into.chunks_mut(PAGE_BYTES))
            .for_each(|(page, into)| self.copy_out(page, into));
        Ok(())
    }

    fn peek(&self, address: u64, into: &mut [u8]) -> bool {
        self.meter.spend(cost::PAGE_PEEKED);
        self.copy_out(address / PAGE, into);
        true
    }

    fn drop_pages(&self, runs: &[Range<Page>]) -> io::Result<Vec<Range<Page>>> {
        let pages: u64 = runs.iter().map(|run| run.end - run.start).sum();
        self.meter.spend(cost::SHOOTDOWN + cost::RUN * runs.len() as f64 + cost::PAGE_DROPPED * pages as f64);
        runs.iter().for_each(|run| self.release(run));
        Ok(Vec::new())
    }

    fn stage(&self, _: &[Piece], _: bool) -> Option<Slot> {
        self.meter.spend(cost::PAGE_STAGED * REGION as f64);
        Some(Slot(0))
    }

    fn stage_more(&self, _: Slot, _: &[Piece]) -> bool {
        true
    }

    fn unstage(&self, _: Slot, region: &Range<Page>) -> Vec<Page> {
        region.clone().collect()
    }

    fn land(&self, _: Slot, region: &Range<Page>) -> Vec<Page> {
        self.meter.spend(cost::SHOOTDOWN);
        self.fill(region.clone(), false);
        Vec::new()
    }

    fn frames(&self, pages: &Range<Page>) -> io::Result<Vec<Option<Frame>>> {
        let frame = |page| {
            let mut number = 0;
            self.visit(&(page..page + 1), |region, places| number = region.frames[places.start]);
            (number != 0)
                .then(|| Frame { number, is_exclusive: self.frames.lock().sharers[number as usize] == 1 })
        };
        Ok(pages.clone().map(frame).collect())
    }
}
