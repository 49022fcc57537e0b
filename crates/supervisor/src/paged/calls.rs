//! Runs layout calls in a paged space: plans each at its entry, and tells the pager its effect at its exit.
//!
//! In between, a [`Change`] keeps fills and evictions away from the memory that the call may replace.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use libc::*;
use sk_pager::{Change, Fork, Pin};
use sk_shared_memory::Seals;
use sk_sys::agent::checked;
use sk_sys::ptrace::{Registers, Tracee};

use super::Paged;
use super::files::Backing;
use super::layout::Traits;
use super::shared::{count_if_shared, needs_file};
use crate::call::{Attach, LayoutCall, Map, PAGE, Remap, overlap, pages};
use crate::job::Job;
use crate::procfs;

pub enum Plan {
    /// It does not concern the pager.
    Ignore,
    /// Skip it, and give this result.
    Answer(i64),
    /// Run it with these registers, then call [`Paged::finish`].
    Run(Box<Registers>, Effect),
}

/// What a call in progress will have done if it succeeds.
pub struct Effect {
    kind: Kind,
    /// The paged memory that it may replace, and the guard on that.
    held: Option<(Vec<Range<u64>>, Change)>,
}

enum Kind {
    Map {
        length: u64,
        paged: Option<Source>,
    },
    Unmap(Range<u64>),
    Remap(Remap),
    Discard(Range<u64>),
    Inherit(Range<u64>, i32),
    Lock(Range<u64>, Option<Pin>),
    Attach(Attach),
    /// With the mappings that cover the segment.
    Detach(Vec<Range<u64>>),
    CreateMemfd(Seals),
    SetStackLimit,
    Fork(Fork),
}

enum Source {
    Zero,
    Stack,
    File(File, u64),
}

impl Effect {
    /// Faults there wait until the call has been finished.
    pub fn held(&self) -> &[Range<u64>] {
        self.held.as_ref().map_or(&[], |(ranges, _)| ranges)
    }

    pub fn into_fork(self) -> Option<Fork> {
        if let Kind::Fork(fork) = self.kind { Some(fork) } else { None }
    }
}

fn refuse(errno: i32) -> Plan {
    Plan::Answer(-i64::from(errno))
}

/// The memory whose contents or existence a call may change.
fn at_stake(job: &Job, call: &LayoutCall) -> Vec<Range<u64>> {
    let mut ranges = match call {
        LayoutCall::Map(map) => map.replaces().into_iter().collect(),
        LayoutCall::Unmap(range) | LayoutCall::Advise(range, _) => vec![range.clone()],
        LayoutCall::Remap(remap) => [remap.from.clone()].into_iter().chain(remap.onto.clone()).collect(),
        LayoutCall::Attach(Attach { id, address, flags }) if flags & SHM_REMAP != 0 => {
            pages(address - address % PAGE, job.segments.borrow().bytes(*id)).into_iter().collect()
        }
        _ => Vec::new(),
    };
    ranges.retain(|range| !range.is_empty());
    ranges
}

impl Paged {
    pub fn plan(
        &mut self,
        job: &Job,
        tracee: Tracee,
        entry: &Registers,
        call: LayoutCall,
    ) -> io::Result<Plan> {
        let ranges = at_stake(job, &call);
        let is_ours = |range| overlap(range, &self.area().range()).or(overlap(range, &self.anchor)).is_some();
        if ranges.iter().any(is_ours) {
            // As for a sealed mapping; see mseal(2).
            return Ok(refuse(EPERM));
        }
        let named = if let LayoutCall::Map(map) = &call { map.names() } else { None };
        self.keep_heap_margin_out_of(ranges.iter().chain(&named))?;
        ranges.iter().try_for_each(|range| self.follow_growth(range))?;
        let is_paged = ranges.iter().any(|range| self.layout.touches(range));
        let mut registers = *entry;
        let kind = match call {
            LayoutCall::Map(map) => return self.plan_map(job, tracee, entry, &map, ranges),
            LayoutCall::Unmap(_) | LayoutCall::Remap(_) | LayoutCall::Advise(..) if !is_paged => {
                return Ok(Plan::Ignore);
            }
            LayoutCall::Unmap(range) => Kind::Unmap(range),
            LayoutCall::Remap(remap) => Kind::Remap(remap),
            LayoutCall::Break(new) => {
                return self.move_break(job, tracee, new).map(|now| Plan::Answer(now as i64));
            }
            LayoutCall::Advise(range, MADV_FREE) if !self.is_plain_anonymous(&range)? => {
                return Ok(refuse(EINVAL));
            }
            LayoutCall::Advise(range, MADV_FREE) => {
                // Lazily freed pages vanish unannounced. Freeing them at once is one of the allowed outcomes.
                registers.rdx = MADV_DONTNEED as u64;
                Kind::Discard(self.up_to_first_lock(range))
            }
            LayoutCall::Advise(range, MADV_DONTNEED) => Kind::Discard(self.up_to_first_lock(range)),
            LayoutCall::Advise(range, MADV_DONTNEED_LOCKED) => Kind::Discard(range),
            LayoutCall::Advise(range, MADV_WIPEONFORK)
                if !self.is_plain_anonymous(&range)? || self.layout.grows_down(&range) =>
            {
                return Ok(refuse(EINVAL));
            }
            LayoutCall::Advise(range, advice) => Kind::Inherit(range, advice),
            LayoutCall::Lock(range) => Kind::Lock(range.clone(), Some(self.space().pin(range))),
            LayoutCall::Unlock(range) => Kind::Lock(range, None),
            LayoutCall::Attach(attach) => Kind::Attach(attach),
            LayoutCall::Detach(start) => Kind::Detach(self.covers_at(job, start)?),
            LayoutCall::CreateMemfd { flags } => {
                registers = self.open_memfd(tracee, entry, flags)?;
                Kind::CreateMemfd(match flags {
                    _ if flags & MFD_NOEXEC_SEAL != 0 => Seals::EXEC,
                    _ if flags & MFD_ALLOW_SEALING != 0 => Seals::empty(),
                    _ => Seals::SEAL,
                })
            }
            LayoutCall::SetStackLimit => Kind::SetStackLimit,
            LayoutCall::AddFilter | LayoutCall::MakeWritable(_) => return Ok(Plan::Ignore),
            LayoutCall::Fork => Kind::Fork(self.space().begin_fork()),
        };
        Ok(Plan::Run(Box::new(registers), Effect { kind, held: self.hold(ranges) }))
    }

    fn plan_map(
        &mut self,
        job: &Job,
        tracee: Tracee,
        entry: &Registers,
        map: &Map,
        replaces: Vec<Range<u64>>,
    ) -> io::Result<Plan> {
        let backing = Backing::of(job, tracee, map);
        let commits = !matches!(backing, Backing::Other | Backing::Sealable(..))
            && map.is_writable()
            && !map.has(MAP_NORESERVE);
        if commits && map.length > job.largest_commitment() {
            return Ok(refuse(ENOMEM));
        }
        let paged = match backing {
            Backing::Anonymous if map.has(MAP_GROWSDOWN) => Some(Source::Stack),
            Backing::Anonymous => Some(Source::Zero),
            Backing::LargePrivateFile(file) => Some(Source::File(file, map.offset)),
            Backing::SharedAnonymous if needs_file(job, map) => {
                return self.map_instead(job, tracee, map, replaces, |paged| paged.map_new_file(job, map));
            }
            Backing::Sealable(file, seals) => {
                return self.map_instead(job, tracee, map, replaces, |paged| {
                    paged.map_sealable(job, &file, seals, map)
                });
            }
            Backing::SharedAnonymous | Backing::Other => None,
        };
        let mut registers = *entry;
        let held = match paged {
            // Until it is registered, a scout's read would leave zeros in place of the file's contents.
            Some(Source::File(..)) => Some((replaces.clone(), self.space().change(&replaces))),
            _ => self.hold(replaces),
        };
        if paged.is_some() {
            // Populating or locking would bypass the cache's bound, and reserving would ask this node for RAM.
            let dropped = MAP_POPULATE | MAP_LOCKED;
            registers.r10 = (map.flags & !dropped | MAP_ANONYMOUS | MAP_NORESERVE) as u64;
        } else {
            count_if_shared(job, tracee, map);
            self.unpaged.note_change(if !map.is_shared() && map.is_writable() { map.length } else { 0 });
            if held.is_none() {
                return Ok(Plan::Ignore);
            }
        }
        Ok(Plan::Run(Box::new(registers), Effect { kind: Kind::Map { length: map.length, paged }, held }))
    }

    /// Answers an `mmap` with a shared mapping that the agent makes.
    fn map_instead(
        &mut self,
        job: &Job,
        tracee: Tracee,
        map: &Map,
        replaces: Vec<Range<u64>>,
        make: impl FnOnce(&Self) -> io::Result<i64>,
    ) -> io::Result<Plan> {
        let effect =
            Effect { kind: Kind::Map { length: map.length, paged: None }, held: self.hold(replaces) };
        let result = make(self)?;
        self.finish(job, tracee, effect, Some(result))?;
        Ok(Plan::Answer(result))
    }

    /// Records what a call did. `result` is `None` if the thread died before we saw it.
    pub fn finish(
        &mut self,
        job: &Job,
        tracee: Tracee,
        effect: Effect,
        result: Option<i64>,
    ) -> io::Result<()> {
        let Effect { kind, mut held } = effect;
        let outcome =
            result.map(|result| checked(result).map_err(|error| error.raw_os_error().unwrap_or(EIO)));
        let mut locks_may_differ = !self.locks.is_empty() && held.is_some();
        // `madvise` does what it can around holes, and then fails with `ENOMEM`.
        let advised = matches!(outcome, Some(Ok(_) | Err(ENOMEM)));
        match (kind, outcome) {
            (Kind::Map { length, paged }, Some(Ok(start))) => {
                let range = start..start + length;
                let mut change = self.guard(held.take(), &range);
                match paged {
                    Some(Source::Zero) => self.add(&mut change, range, Traits::default())?,
                    Some(Source::Stack) => self.add(&mut change, range, Traits::of_stack())?,
                    Some(Source::File(file, offset)) => {
                        self.add(&mut change, range, Traits::of_file(Arc::new(file), offset, start))?;
                    }
                    None => self.remove(&mut change, range),
                }
            }
            (Kind::Unmap(range), Some(Ok(_))) => self.remove(&mut self.guard(held.take(), &range), range),
            // Other mappings can move several at a time, and what lay under the holes between them stays.
            (Kind::Remap(remap), Some(Ok(to))) if self.layout.touches(&remap.from) => {
                self.finish_remap(self.guard(held.take(), &remap.from), &remap, to)?
            }
            (Kind::Discard(range), _) if !range.is_empty() && (advised || locks_may_differ) => {
                self.guard(held.take(), &range).discarded(range);
            }
            (Kind::Inherit(range, advice), _) if advised => {
                self.finish_inherit(self.guard(held.take(), &range), &range, advice);
            }
            (Kind::Lock(range, pin), Some(Ok(_))) => {
                self.layout.update(&range, |traits| traits.locked = pin.is_some());
                self.pin_locked_ranges();
                locks_may_differ = false;
            }
            (Kind::Attach(attach), Some(Ok(start))) => {
                self.cover_segment(job, &attach, start)?;
                let range = start..start + job.segments.borrow().bytes(attach.id);
                self.remove(&mut self.guard(held.take(), &range), range);
            }
            (Kind::Detach(covers), Some(Ok(_))) => self.uncover(&covers)?,
            (Kind::CreateMemfd(seals), Some(Ok(descriptor))) if seals != Seals::SEAL => {
                // It fails only if the file is closed already.
                let _ =
                    job.shared_files.set_seals(&procfs::descriptor_path(tracee.0, descriptor as i32), seals);
            }
            (Kind::SetStackLimit, Some(Ok(_))) => self.follow_stack_limit(job, tracee)?,
            (Kind::Fork(fork), _) => drop(fork),
            (Kind::Discard(_) | Kind::Inherit(..), _) => {}
            // A call that fails may still have unmapped what it was to replace.
            _ => self.forget_what_is_gone(held.take())?,
        }
        if locks_may_differ {
            self.pin_locked_ranges();
        }
        Ok(())
    }

    fn finish_remap(&mut self, mut change: Change, remap: &Remap, to: u64) -> io::Result<()> {
        let from = remap.from.start;
        let kept = from..remap.from.end.min(from + remap.new_length);
        self.remove(&mut change, kept.end..remap.from.end);
        let parts = self.layout.within(&kept);
        let last = self.layout.at(kept.end.saturating_sub(1)).filter(|_| !kept.is_empty()).cloned();
        if to != from {
            self.remove(&mut change, to..to + remap.new_length);
            for (part, traits) in parts {
                let start = part.start - from + to;
                change.moved(part.clone(), start);
                self.layout.remove(part.clone());
                self.layout.insert(start..part.end - from + to, traits.clone().moved(from, to));
                if remap.keeps_source {
                    self.add(&mut change, part, Traits { locked: false, ..traits })?;
                }
            }
        }
        let grown = kept.end - from + to..to + remap.new_length;
        match last {
            Some(traits) if !grown.is_empty() => self.add(&mut change, grown, traits.moved(from, to)),
            _ => Ok(()),
        }
    }

    fn finish_inherit(&mut self, mut change: Change, range: &Range<u64>, advice: i32) {
        self.layout.update(range, |traits| match advice {
            MADV_DONTFORK | MADV_DOFORK => traits.omitted_on_fork = advice == MADV_DONTFORK,
            _ => traits.wiped_on_fork = advice == MADV_WIPEONFORK,
        });
        for (part, traits) in self.layout.within(range) {
            change.set_inheritance(part, traits.inheritance());
        }
    }

    fn forget_what_is_gone(&mut self, held: Option<(Vec<Range<u64>>, Change)>) -> io::Result<()> {
        let Some((ranges, mut change)) = held else { return Ok(()) };
        let mappings = procfs::mappings(self.agent.pid())?;
        let present: rangemap::RangeSet<u64> =
            mappings.into_iter().filter(|it| it.is_anonymous()).map(|it| it.range).collect();
        for gap in ranges.iter().flat_map(|range| present.gaps(range)) {
            self.remove(&mut change, gap);
        }
        Ok(())
    }

    fn hold(&self, ranges: Vec<Range<u64>>) -> Option<(Vec<Range<u64>>, Change)> {
        let is_paged = ranges.iter().any(|range| self.layout.touches(range));
        is_paged.then(|| self.space().change(&ranges)).map(|change| (ranges, change))
    }

    /// The guard that was taken at the call's entry, or else one for `range`, where nothing was paged.
    fn guard(&self, held: Option<(Vec<Range<u64>>, Change)>, range: &Range<u64>) -> Change {
        held.map_or_else(|| self.space().change(std::slice::from_ref(range)), |(_, change)| change)
    }

    /// The kernel works upwards, and fails at the first locked mapping.
    fn up_to_first_lock(&self, range: Range<u64>) -> Range<u64> {
        let first_lock = self.layout.within(&range).into_iter().find(|(_, traits)| traits.locked);
        range.start..first_lock.map_or(range.end, |(part, _)| part.start)
    }

    /// Whether the program sees no file or shared memory in `range`, as some advice requires.
    fn is_plain_anonymous(&self, range: &Range<u64>) -> io::Result<bool> {
        let parts = self.layout.within(range);
        if parts.iter().any(|(_, traits)| traits.file.is_some()) {
            return Ok(false);
        }
        if self.layout.covers(range) {
            return Ok(true);
        }
        let mappings = procfs::mappings(self.agent.pid())?;
        Ok(mappings.iter().all(|mapping| mapping.is_anonymous() || overlap(&mapping.range, range).is_none()))
    }
}
