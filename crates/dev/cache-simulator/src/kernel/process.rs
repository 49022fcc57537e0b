//! The calls that the cache makes to the model kernel. Other threads may run before and after each, and within some.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use sk_cache::table::{PAGE, Page, REGION};
use sk_cache::{Frame, HeldFrames, Kept, Piece, Slot, Stop, Stopped};
use sk_protocol::page::{PAGE_BYTES, SpaceId};

use super::frames::Frames;
use super::{AddressSpace, Kernel};
use crate::contents::{Value, decode, encode};
use crate::tasks::{self, Shared, may_be_preempted, note, one_in};

const SLOTS: u8 = 6;

pub struct Process {
    pub id: SpaceId,
    pub kernel: Arc<Shared<Kernel>>,
}

impl Process {
    fn call<T>(&self, work: impl FnOnce(&mut AddressSpace, &mut Frames) -> T) -> T {
        tasks::wait_for("an address space's lock", || self.kernel.get().lockers == 0);
        self.call_without_lock(work)
    }

    fn call_without_lock<T>(&self, work: impl FnOnce(&mut AddressSpace, &mut Frames) -> T) -> T {
        may_be_preempted();
        let mut guard = self.kernel.get();
        let Kernel { spaces, frames, .. } = &mut *guard;
        // The descriptor outlives its process.
        let mut gone = AddressSpace { is_dead: true, ..AddressSpace::default() };
        let result = work(spaces.get_mut(&self.id).unwrap_or(&mut gone), frames);
        drop(guard);
        may_be_preempted();
        result
    }

    fn set_protection(&self, pages: &Range<Page>, is_protected: bool) -> io::Result<()> {
        self.call(|space, _| {
            space.takes_requests()?;
            note(
                if is_protected { "protects" } else { "unprotects" },
                format_args!("{:?} {pages:?}", self.id),
            );
            for (&page, mapped) in space.pages.range_mut(pages.clone()) {
                space.unprotected.extend((mapped.is_protected && !is_protected).then_some(page));
                mapped.is_protected = is_protected && mapped.frame.is_some();
            }
            Ok(())
        })
    }
}

struct Pipe {
    held: VecDeque<u32>,
    kernel: Arc<Shared<Kernel>>,
}

impl HeldFrames for Pipe {
    fn read(&mut self, into: &mut [u8]) -> io::Result<()> {
        may_be_preempted();
        let frames = &mut self.kernel.get().frames;
        for into in into.chunks_mut(PAGE_BYTES) {
            let frame = self.held.pop_front().expect("no more is read than was held");
            encode(frames.value(frame), into);
            frames.let_go(frame);
        }
        Ok(())
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.held.drain(..).for_each(|frame| self.kernel.get().frames.let_go(frame));
    }
}

impl AddressSpace {
    fn takes_requests(&self) -> io::Result<()> {
        if self.is_changing {
            tasks::count("calls refused for an event");
            return Err(ErrorKind::WouldBlock.into());
        }
        if self.is_dead { Err(ErrorKind::NotFound.into()) } else { Ok(()) }
    }

    fn reaches_agent(&self) -> io::Result<()> {
        if self.has_agent && !self.is_dead { Ok(()) } else { Err(ErrorKind::NotConnected.into()) }
    }

    /// How many of `pages`, from the first on, are in one registered mapping.
    fn in_one_area(&self, pages: &Range<Page>) -> u64 {
        let area = self.pages.get(&pages.start).map(|mapped| mapped.area);
        let following = self.pages.range(pages.clone()).zip(pages.clone());
        following
            .take_while(|((at, it), page)| *at == page && it.is_registered && Some(it.area) == area)
            .count() as u64
    }

    /// Says whether the page was absent.
    fn put(&mut self, page: Page, value: Value, is_protected: bool, frames: &mut Frames) -> bool {
        let mapped = self.pages.get_mut(&page).expect("the caller has checked");
        let is_absent = mapped.frame.is_none();
        if is_absent {
            assert_eq!(value, mapped.latest, "wrong contents are installed at page {page}");
            (mapped.frame, mapped.is_protected) = (Some(frames.allocate(value)), is_protected);
            (mapped.is_poisoned, mapped.is_exclusive, mapped.filled) = (false, true, tasks::now());
        }
        is_absent
    }

    fn take(&mut self, page: Page, frames: &mut Frames) {
        assert!(!self.pins.iter().any(|pin| pin.contains(&page)), "page {page} is evicted while pinned");
        assert!(self.in_transfer != Some(page), "page {page} is dropped while a device writes to it");
        let mapped = self.pages.get_mut(&page).expect("a page that is evicted is mapped");
        let is_held = mapped.frame.is_some_and(|frame| frames.is_held(frame));
        assert!(
            mapped.is_protected || (is_held && mapped.is_exclusive),
            "page {page} could have lost a store"
        );
        mapped.empty(frames);
    }

    fn frame(&self, page: Page) -> Option<u32> {
        self.pages.get(&page)?.frame
    }

    fn wake(&mut self, pages: &Range<Page>) {
        self.faults.retain(|fault| !pages.contains(&fault.page));
    }
}

impl sk_cache::Process for Process {
    fn install(&self, piece: &Piece) -> Result<(), Stopped> {
        let pages = piece.first..piece.first + (piece.contents.len() / PAGE_BYTES) as u64;
        self.call(|space, frames| {
            space.takes_requests().map_err(|_| Stopped { pages: 0, why: Stop::Refused })?;
            if space.in_one_area(&pages) < pages.end - pages.start {
                tasks::count("installs across mappings");
                return Err(Stopped { pages: 0, why: Stop::Split });
            }
            let what = if piece.is_protected { "protected installs" } else { "installs" };
            note(what, format_args!("{:?} {pages:?}", self.id));
            for (index, (page, contents)) in pages.clone().zip(piece.contents.chunks(PAGE_BYTES)).enumerate()
            {
                if index > 0 && one_in(1000) {
                    return Err(Stopped { pages: index, why: Stop::Refused });
                }
                if !space.put(page, decode(contents), piece.is_protected, frames) {
                    tasks::count("installs over a page");
                    return Err(Stopped { pages: index, why: Stop::Exists });
                }
            }
            space.collapse_and_split(&pages, frames);
            Ok(())
        })
    }

    fn poison(&self, page: Page) -> io::Result<()> {
        self.call(|space, _| {
            space.takes_requests()?;
            let mapped = space.pages.get_mut(&page).ok_or(ErrorKind::NotFound)?;
            if mapped.frame.is_some() || std::mem::replace(&mut mapped.is_poisoned, true) {
                return Err(ErrorKind::AlreadyExists.into());
            }
            note("poisons", format_args!("{:?} {page}", self.id));
            space.wake(&(page..page + 1));
            Ok(())
        })
    }

    fn wake(&self, pages: &Range<Page>) {
        self.call_without_lock(|space, _| {
            note("wakes", format_args!("{:?} {pages:?}", self.id));
            space.wake(pages);
        });
    }

    fn protect(&self, pages: &Range<Page>) -> io::Result<()> {
        self.set_protection(pages, true)
    }

    fn unprotect(&self, pages: &Range<Page>) -> io::Result<()> {
        self.set_protection(pages, false)
    }

    fn read(&self, runs: &[Range<Page>], into: &mut [u8]) -> io::Result<()> {
        self.call(|space, frames| {
            space.reaches_agent()?;
            for (page, into) in runs.iter().cloned().flatten().zip(into.chunks_mut(PAGE_BYTES)) {
                let frame = space.frame(page).unwrap_or_else(|| panic!("page {page} is read while absent"));
                encode(frames.value(frame), into);
            }
            Ok(())
        })
    }

    fn hold_and_drop(
        &self,
        runs: &[Range<Page>],
        leaving: &[Range<Page>],
        may_drop: &dyn Fn() -> bool,
    ) -> Option<(Box<dyn HeldFrames>, Kept)> {
        let pipe = self.call(|space, frames| {
            space.reaches_agent().ok().filter(|()| !one_in(8))?;
            note("holds", format_args!("{:?} {runs:?}", self.id));
            let frame =
                |page| space.frame(page).unwrap_or_else(|| panic!("page {page} is held while absent"));
            let held = runs.iter().cloned().flatten().map(frame).inspect(|&it| frames.hold(it)).collect();
            Some(Box::new(Pipe { held, kernel: self.kernel.clone() }) as _)
        })?;
        may_drop().then(|| (pipe, self.drop_pages(leaving)))
    }

    fn peek(&self, address: u64, into: &mut [u8]) -> bool {
        self.call(|space, frames| {
            let page = address / PAGE;
            assert!(
                space.pages.get(&page).is_none_or(|it| it.is_registered),
                "a peek leaves zeros at {page}"
            );
            tasks::count("peeks");
            space.frame(page).map(|frame| encode(frames.value(frame), into)).is_some()
        })
    }

    fn drop_pages(&self, runs: &[Range<Page>]) -> io::Result<Vec<Range<Page>>> {
        assert!(runs.len() <= 512);
        self.call(|space, frames| {
            space.reaches_agent()?;
            let (kept, dropped): (Vec<_>, Vec<_>) = runs.iter().cloned().partition(|_| one_in(200));
            note("drops", format_args!("{:?} {dropped:?}, but not {kept:?}", self.id));
            dropped.into_iter().flatten().for_each(|page| space.take(page, frames));
            Ok(kept)
        })
    }

    fn stage(&self, pieces: &[Piece], _: bool) -> Option<Slot> {
        self.call(|space, _| {
            space.reaches_agent().ok().filter(|()| !one_in(10))?;
            let slot = (0..SLOTS).find(|slot| !space.staged.contains_key(slot))?;
            put_staged(space.staged.entry(slot).or_insert(vec![0; REGION as usize]), pieces);
            Some(Slot(slot))
        })
    }

    fn stage_more(&self, slot: Slot, pieces: &[Piece]) -> bool {
        self.call(|space, _| {
            let succeeds = space.reaches_agent().is_ok() && !one_in(100);
            if succeeds {
                put_staged(space.staged.get_mut(&slot.0).expect("the slot is staged"), pieces);
            }
            succeeds
        })
    }

    fn unstage(&self, slot: Slot, region: &Range<Page>) -> Vec<Page> {
        self.call(|space, _| {
            note("huge pages given up", format_args!("{:?} {region:?}", self.id));
            space.staged.remove(&slot.0).expect("the slot is staged");
            region.clone().collect()
        })
    }

    fn land(&self, slot: Slot, region: &Range<Page>) -> Vec<Page> {
        self.call(|space, frames| {
            let values = space.staged.remove(&slot.0).expect("a slot lands once");
            // The real call first drops whatever is there.
            space.pages.range_mut(region.clone()).for_each(|(_, mapped)| mapped.empty(frames));
            let fits = space.takes_requests().is_ok() && space.in_one_area(region) == REGION;
            let most = if one_in(20) { tasks::within(0..REGION) } else { REGION };
            let end = region.start + if fits { most } else { 0 };
            note("huge pages", format_args!("{:?} {region:?}, until {end}", self.id));
            (region.start..end)
                .zip(values)
                .for_each(|(page, value)| _ = space.put(page, value, false, frames));
            space.collapse_and_split(region, frames);
            (end..region.end).collect()
        })
    }

    fn frames(&self, pages: &Range<Page>) -> io::Result<Vec<Option<Frame>>> {
        self.call(|space, frames| {
            space.reaches_agent()?;
            tasks::count("looks at frames");
            let describe = |number| Frame { number, is_exclusive: frames.is_exclusive(number) };
            Ok(pages.clone().map(|page| space.frame(page).map(describe)).collect())
        })
    }
}

fn put_staged(values: &mut [u64], pieces: &[Piece]) {
    for piece in pieces {
        for (page, contents) in (piece.first..).zip(piece.contents.chunks(PAGE_BYTES)) {
            values[(page % REGION) as usize] = decode(contents);
        }
    }
}
