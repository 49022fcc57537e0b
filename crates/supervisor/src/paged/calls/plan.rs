//! Decides what to do with a layout call, at its entry.

use std::io;
use std::ops::Range;

use libc::*;
use sk_shared_memory::Seals;
use sk_sys::ptrace::{Registers, Tracee};

use super::{Effect, Held, Kind, Plan, advice, refuse, segments};
use crate::addresses::overlap;
use crate::call::LayoutCall;
use crate::job::Job;
use crate::paged::Paged;

/// The memory whose contents or existence a call may change.
fn at_stake(job: &Job, call: &LayoutCall) -> Vec<Range<u64>> {
    let mut ranges = match call {
        LayoutCall::Map(map) => map.replaces().into_iter().collect(),
        LayoutCall::Unmap(range) | LayoutCall::Advise(range, _) => vec![range.clone()],
        LayoutCall::Remap(remap) => [remap.from.clone()].into_iter().chain(remap.onto.clone()).collect(),
        LayoutCall::Attach(attach) => attach.replaces(job).into_iter().collect(),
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
        if let LayoutCall::Remap(remap) = &call
            && let Some(plan) = self.remap_segment(job, remap, &ranges)?
        {
            return Ok(plan);
        }
        let mut registers = *entry;
        let kind = match call {
            LayoutCall::Map(map) => return self.plan_map(job, tracee, entry, &map, ranges),
            LayoutCall::Unmap(_) | LayoutCall::Remap(_) | LayoutCall::Advise(..) if !is_paged => {
                return Ok(Plan::Ignore);
            }
            LayoutCall::Unmap(range) => Kind::Unmap(range),
            LayoutCall::Remap(remap) if !self.keep_from_filling_growth(&remap)? => return Ok(refuse(EAGAIN)),
            LayoutCall::Remap(remap) => Kind::Remap(remap),
            LayoutCall::Break(new) => {
                return self.move_break(job, tracee, new).map(|now| Plan::Answer(now as i64));
            }
            LayoutCall::Advise(range, advice) if self.expects_to_take(&range, advice) => {
                registers.rdx = advice::for_paged_memory(advice) as u64;
                Kind::Advise(range, advice)
            }
            LayoutCall::Advise(range, advice) => {
                return self.advise_each_mapping(&mut self.change(&range), &range, advice).map(Plan::Answer);
            }
            LayoutCall::Lock(range) => Kind::Lock(range.clone(), Some(self.space().pin(range))),
            LayoutCall::Unlock(range) => Kind::Lock(range, None),
            LayoutCall::Attach(attach) => {
                registers = segments::attach_registers(job, entry, &attach);
                Kind::Attach(attach)
            }
            LayoutCall::Detach(start) => return self.plan_detach(job, entry, start),
            LayoutCall::Rearrange(range) => return self.plan_rearrange(job, &range),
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

    /// Guards `ranges`, unless none of them is paged.
    pub(super) fn hold(&self, ranges: Vec<Range<u64>>) -> Option<Held> {
        let is_paged = ranges.iter().any(|range| self.layout.touches(range));
        is_paged.then(|| Held { change: self.space.change(&ranges), ranges })
    }

    fn is_agents_own(&self, range: &Range<u64>) -> bool {
        overlap(range, &self.area().range()).or(overlap(range, &self.anchor)).is_some()
    }
}
