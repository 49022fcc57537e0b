//! Decides what to do with a layout call, at its entry.

use std::io;
use std::ops::Range;

use libc::*;
use sk_shared_memory::Seals;
use sk_sys::ptrace::{Registers, Tracee};

use super::{Effect, Held, Kind, Plan, Source};
use crate::addresses::{overlap, page_start, pages};
use crate::call::{Attach, LayoutCall, Map};
use crate::job::Job;
use crate::paged::Paged;
use crate::paged::backing::Backing;
use crate::paged::shared::{count_if_shared, needs_file};
use crate::procfs;
use crate::registers::failure;

fn refuse(errno: i32) -> Plan {
    Plan::Answer(failure(errno))
}

/// The memory whose contents or existence a call may change.
fn at_stake(job: &Job, call: &LayoutCall) -> Vec<Range<u64>> {
    let mut ranges = match call {
        LayoutCall::Map(map) => map.replaces().into_iter().collect(),
        LayoutCall::Unmap(range) | LayoutCall::Advise(range, _) => vec![range.clone()],
        LayoutCall::Remap(remap) => [remap.from.clone()].into_iter().chain(remap.onto.clone()).collect(),
        LayoutCall::Attach(Attach { id, address, flags }) if flags & SHM_REMAP != 0 => {
            pages(page_start(*address), job.segments.borrow().bytes(*id)).into_iter().collect()
        }
        _ => Vec::new(),
    };
    ranges.retain(|range| !range.is_empty());
    ranges
}

/// See memfd_create(2).
fn first_seals(flags: u32) -> Seals {
    match flags {
        _ if flags & MFD_NOEXEC_SEAL != 0 => Seals::EXEC,
        _ if flags & MFD_ALLOW_SEALING != 0 => Seals::empty(),
        _ => Seals::SEAL,
    }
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
        if ranges.iter().any(|range| self.is_agents_own(range)) {
            // As for a sealed mapping; see mseal(2).
            return Ok(refuse(EPERM));
        }
        let hinted = if let LayoutCall::Map(map) = &call { map.hinted() } else { None };
        self.keep_heap_margin_out_of(ranges.iter().chain(&hinted))?;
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
            LayoutCall::Advise(range, advice) if !self.accepts_advice(&range, advice)? => {
                return Ok(refuse(EINVAL));
            }
            LayoutCall::Advise(range, MADV_FREE | MADV_DONTNEED) => {
                // Lazily freed pages vanish unannounced. Freeing them at once is one of the allowed outcomes.
                registers.rdx = MADV_DONTNEED as u64;
                Kind::Discard(self.up_to_first_lock(range))
            }
            LayoutCall::Advise(range, MADV_DONTNEED_LOCKED) => Kind::Discard(range),
            LayoutCall::Advise(range, advice) => Kind::Inherit(range, advice),
            LayoutCall::Lock(range) => Kind::Lock(range.clone(), Some(self.space().pin(range))),
            LayoutCall::Unlock(range) => Kind::Lock(range, None),
            LayoutCall::Attach(attach) => Kind::Attach(attach),
            LayoutCall::Detach(start) => Kind::Detach(self.covers_at(job, start)?),
            LayoutCall::CreateMemfd { flags } => {
                registers = self.open_memfd(tracee, entry, flags)?;
                Kind::CreateMemfd(first_seals(flags))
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
            Some(Source::File(..)) => Some(Held { change: self.space.change(&replaces), ranges: replaces }),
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

    /// Guards `ranges`, unless none of them is paged.
    fn hold(&self, ranges: Vec<Range<u64>>) -> Option<Held> {
        let is_paged = ranges.iter().any(|range| self.layout.touches(range));
        is_paged.then(|| Held { change: self.space.change(&ranges), ranges })
    }

    fn is_agents_own(&self, range: &Range<u64>) -> bool {
        overlap(range, &self.area().range()).or(overlap(range, &self.anchor)).is_some()
    }

    /// Some advice is refused for a file's mapping, and the kernel does not know that ours were files'.
    fn accepts_advice(&self, range: &Range<u64>, advice: i32) -> io::Result<bool> {
        Ok(match advice {
            MADV_FREE => self.is_plain_anonymous(range)?,
            MADV_WIPEONFORK => self.is_plain_anonymous(range)? && !self.layout.grows_down(range),
            _ => true,
        })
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
