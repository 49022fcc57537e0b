//! Tells the cache of each system call, in the steps and with the waits that the pager's `Space` has.

use std::ops::Range;
use std::sync::Arc;

use sk_cache::control::{self, change, fork};
use sk_cache::reclaim::Flushed;
use sk_cache::table::{ALL_PAGES, Inheritance, Origin, PAGE, Page, overlaps};
use sk_cache::{Cache, Space};
use sk_protocol::page::SpaceId;

use crate::checks;
use crate::contents::{FILE, FILE_PAGES, in_file};
use crate::tasks::{self, may_be_preempted, note, one_in, wait_for, within};
use crate::world::World;

/// How many steps a fork lets eviction catch up for.
pub const ROOM_TIMEOUT: u64 = 10_000;
/// Each thread may make one before it is stopped.
const MOST_UNCHARGED_FAULTS: u64 = 32;

pub struct Supervisor<'a> {
    pub world: &'a World,
    pub space: &'a Space,
}

impl Supervisor<'_> {
    /// Unless it `is_fixed` the kernel chooses the address, and the cache hears of it only afterwards.
    pub fn map(&self, pages: Range<Page>, is_fixed: bool) {
        let (id, length) = (self.space.id, pages.end - pages.start);
        let offset = (length < FILE_PAGES && one_in(4)).then(|| within(0..FILE_PAGES - length));
        let resident = Vec::from_iter(pages.clone().take(if one_in(4) { within(0..8) as usize } else { 0 }));
        self.change(Vec::from_iter(is_fixed.then(|| pages.clone())), || {
            note("maps", format_args!("{id:?} {pages:?} at {offset:?}, with {resident:?}"));
            let origin = |page| offset.map_or(0, |offset| in_file(offset + (page - pages.start)));
            self.world.kernel.get().map(id, &pages, origin);
            resident.iter().for_each(|&page| self.world.kernel.get().populate(id, page, within(0..9)));
            checks::note_size(self.world);
            change::unmapped(self.cache(), id, self.include(&pages));
            let mut kernel = self.world.kernel.get();
            kernel.space(id).pages.range_mut(pages.clone()).for_each(|(_, it)| it.is_registered = true);
            drop(kernel);
            let origin =
                offset.map_or(Origin::Zero, |it| Origin::File { file: FILE.clone(), offset: it * PAGE });
            change::mapped(self.cache(), id, pages.clone(), origin, &resident);
        });
    }

    pub fn unmap(&self, pages: Range<Page>) {
        self.change(vec![pages.clone()], || {
            note("unmaps", format_args!("{:?} {pages:?}", self.space.id));
            self.world.kernel.get().unmap(self.space.id, &pages);
            change::unmapped(self.cache(), self.space.id, self.include(&pages));
        });
    }

    pub fn discard(&self, pages: Range<Page>) {
        self.change(vec![pages.clone()], || {
            note("discards", format_args!("{:?} {pages:?}", self.space.id));
            self.world.kernel.get().discard(self.space.id, &pages);
            change::discarded(self.cache(), self.space.id, self.include(&pages));
        });
    }

    pub fn remap(&self, from: Range<Page>, to: Page, is_fixed: bool) {
        let (id, target) = (self.space.id, to..to + (from.end - from.start));
        if overlaps(&from, &target) {
            return;
        }
        self.change([from.clone()].into_iter().chain(is_fixed.then(|| target.clone())).collect(), || {
            note("remaps", format_args!("{id:?} {from:?} to {to}, fixed: {is_fixed}"));
            self.world.kernel.get().remap(id, &from, to);
            checks::note_size(self.world);
            self.report_event();
            change::unmapped(self.cache(), id, self.include(&target));
            change::moved(self.cache(), id, self.include(&from), to);
        });
    }

    pub fn advise(&self, pages: Range<Page>, inheritance: Inheritance) {
        self.change(Vec::new(), || {
            note("advises", format_args!("{:?} {pages:?} {inheritance:?}", self.space.id));
            let mut kernel = self.world.kernel.get();
            let mapped = kernel.space(self.space.id).pages.range_mut(pages.clone());
            mapped.for_each(|(_, mapped)| mapped.inheritance = inheritance);
            drop(kernel);
            change::set_inheritance(self.cache(), self.space.id, &pages, inheritance);
        });
    }

    pub fn fork(&self, child: SpaceId) -> Option<Arc<Space>> {
        let (cache, id, deadline) = (self.cache(), self.space.id, tasks::now_plus(ROOM_TIMEOUT));
        wait_for("room", || {
            cache.budget().room() >= 0 || fork::is_any_under_way(cache) || tasks::now() > deadline
        });
        fork::begin(cache, id);
        self.wait_for_quiet(&[ALL_PAGES]);
        if self.world.scenario.has_meter && cache.budget().is_roomy() {
            cache.budget().start_metering(MOST_UNCHARGED_FAULTS);
        }
        fork::prepare(cache, id);
        tasks::sleep(tasks::up_to_about(1024));
        self.world.kernel.get().begin_fork(id);
        let succeeds = !one_in(8);
        if succeeds {
            note("forks", format_args!("{id:?} has {child:?}"));
            self.world.kernel.get().fork(id, child);
            checks::note_size(self.world);
            self.report_event();
        }
        assert_eq!(fork::end(cache, self.space), succeeds.then_some(child));
        self.world.spaces.get().get(&child).cloned()
    }

    pub fn attach(&self) {
        self.world.kernel.get().space(self.space.id).has_agent = true;
        control::attach(self.cache(), self.space.id);
        self.world.reclaimer.count_shared_pages(self.cache());
    }

    pub fn while_pinned(&self, pages: Range<Page>, work: impl FnOnce()) {
        let (cache, id) = (self.cache(), self.space.id);
        control::pin(cache, id, &pages);
        wait_for("an eviction of what it pins", || !control::is_being_protected(cache, id, &pages));
        note("pins", format_args!("{id:?} {pages:?}"));
        self.world.kernel.get().space(id).pins.push(pages.clone());
        work();
        self.world.kernel.get().space(id).pins.pop();
        control::unpin(cache, id, &pages);
    }

    pub fn resize(&self) {
        let limit = within(self.world.scenario.limit / 2..self.world.scenario.limit + 1);
        note("resizes", format_args!("to {limit}"));
        self.cache().budget().set_limit(limit);
        self.cache().settle();
    }

    pub fn flush(&self) {
        let (world, mut from) = (self.world, 0);
        wait_for("a flush", || {
            loop {
                match world.reclaimer.flush(self.cache(), self.space.id, from..u64::MAX) {
                    Flushed::Until(page) | Flushed::Skipped(page) => from = page,
                    Flushed::Blocked => return false,
                    Flushed::All => return true,
                }
                tasks::note_progress();
            }
        });
        let mark = world.nodes.get().mark();
        wait_for("the memory nodes", || world.nodes.get().has_passed(mark));
    }

    pub fn close(&self) {
        let (cache, id) = (self.cache(), self.space.id);
        note("exits", format_args!("{id:?}"));
        assert!(control::begin_closing(cache, id));
        self.world.kernel.get().space(id).is_dead = one_in(2);
        wait_for("peeks", || !control::is_being_read(self.space));
        self.wait_for_quiet(&[ALL_PAGES]);
        sk_cache::sharing::refund_copies(cache, self.space);
        self.world.spaces.get().remove(&id);
        self.world.kernel.get().remove(id);
        control::close(cache, id);
    }

    fn cache(&self) -> &Cache {
        &self.world.cache
    }

    fn change(&self, ranges: Vec<Range<Page>>, call: impl FnOnce()) {
        let ranges = change::begin(self.cache(), self.space.id, ranges);
        wait_for("peeks", || !control::is_being_read(self.space));
        self.wait_for_quiet(&ranges);
        may_be_preempted();
        call();
        change::end(self.cache(), self.space.id);
    }

    fn include<'a>(&self, pages: &'a Range<Page>) -> &'a Range<Page> {
        change::include(self.cache(), self.space.id, pages);
        self.wait_for_quiet(std::slice::from_ref(pages));
        pages
    }

    fn wait_for_quiet(&self, ranges: &[Range<Page>]) {
        wait_for("fills and evictions", || control::is_quiet(self.cache(), self.space.id, ranges));
    }

    fn report_event(&self) {
        let kernel = &self.world.kernel;
        wait_for("its event to be read", || kernel.get().space(self.space.id).event.is_none());
        tasks::sleep(tasks::up_to_about(256));
        kernel.get().space(self.space.id).is_changing = false;
        tasks::sleep(tasks::up_to_about(8192));
    }
}
