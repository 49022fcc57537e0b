//! Decides what to do with a layout call, at its entry.

use std::io;
use std::ops::Range;

use libc::*;
use sk_shared_memory::Seals;
use sk_sys::ptrace::{Registers, Tracee};

use super::{Effect, Held, Kind, Plan, advice, refuse};
use crate::addresses::{ALL_ADDRESSES, overlap};
use crate::call::LayoutCall;
use crate::job::Job;
use crate::paged::Paged;

/// With four levels of page tables.
const USUAL_ADDRESS_LIMIT: u64 = 1 << 47;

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
            let is_possible = ranges.iter().all(|range| range.end < USUAL_ADDRESS_LIMIT);
            return Ok(refuse(if is_possible { EPERM } else { EINVAL }));
        }
        match &call {
            LayoutCall::Map(_)
            | LayoutCall::Unmap(_)
            | LayoutCall::Attach(_)
            | LayoutCall::Advise(_, MADV_DONTNEED | MADV_REMOVE) => {
                ranges.iter().for_each(|range| self.meter.note_unmapping(range))
            }
            LayoutCall::Detach(start) => self.meter.note_detaching(*start),
            _ => {}
        }
        let hinted = match &call {
            LayoutCall::Map(map) => map.hinted(),
            LayoutCall::Attach(attach) => attach.destination(job),
            _ => None,
        };
        self.keep_heap_margin_out_of(ranges.iter().chain(&hinted))?;
        if matches!(call, LayoutCall::Fork | LayoutCall::Lock(_)) && self.layout.has_had_stacks() {
            self.follow_growth(&mut self.space.change(&[]), &ALL_ADDRESSES)?;
        }
        let mut held = self.hold(ranges)?;
        let mut registers = *entry;
        let kind = match call {
            LayoutCall::Map(map) => return self.plan_map(job, tracee, entry, &map, held),
            LayoutCall::Remap(remap) => return self.plan_remap(entry, remap, held),
            LayoutCall::Unmap(_) | LayoutCall::Advise(..) if held.is_none() => return Ok(Plan::Ignore),
            LayoutCall::Unmap(range) => Kind::Unmap(range),
            LayoutCall::Break(new) => {
                return self.move_break(job, tracee, new).map(|now| Plan::Answer(now as i64));
            }
            LayoutCall::Advise(range, advice) if self.expects_to_take(&range, advice) => {
                registers.rdx = advice::for_paged_memory(advice) as u64;
                Kind::Advise(range, advice)
            }
            LayoutCall::Advise(range, advice) => {
                let mut change = self.guard(held.take(), &range);
                return self.advise_each_mapping(&mut change, &range, advice).map(Plan::Answer);
            }
            LayoutCall::Lock(range) => Kind::Lock(range.clone(), Some(self.space().pin(range))),
            LayoutCall::Unlock(range) => Kind::Lock(range, None),
            LayoutCall::Attach(attach) => return self.plan_attach(job, entry, attach, held),
            LayoutCall::Detach(start) => {
                let plan = self.plan_detach(job, start)?;
                if self.has_shared_lock_in(&ALL_ADDRESSES) {
                    self.look_up_shared_locks(job, &ALL_ADDRESSES)?;
                }
                job.segments.borrow_mut().note_detaching();
                return Ok(plan);
            }
            LayoutCall::CreateMemfd { flags, .. } => {
                registers = self.open_memfd(tracee, entry, flags)?;
                Kind::CreateMemfd(first_seals(flags))
            }
            LayoutCall::SetLimit => Kind::SetLimit,
            LayoutCall::AddFilter | LayoutCall::MakeWritable(_) => return Ok(Plan::Ignore),
            LayoutCall::LockAll { .. } => unreachable!("`memory_locks` answers it"),
            LayoutCall::Fork => Kind::Fork(self.space().begin_fork()),
        };
        Ok(Plan::Run(Box::new(registers), Effect { kind, held }))
    }

    /// Guards `ranges`, unless none of them can be paged or part of an attachment.
    fn hold(&mut self, ranges: Vec<Range<u64>>) -> io::Result<Option<Held>> {
        let matters = |it| {
            self.layout.touches(it)
                || self.attachments.touches(it)
                || self.has_shared_lock_in(it)
                || self.may_have_grown_into(it)
        };
        if !ranges.iter().any(matters) {
            return Ok(None);
        }
        let mut change = self.space.change(&ranges);
        for range in &ranges {
            if self.may_have_grown_into(range) {
                self.follow_growth(&mut change, range)?;
            }
        }
        Ok(Some(Held { ranges, change, resident: None }))
    }

    fn is_agents_own(&self, range: &Range<u64>) -> bool {
        overlap(range, &self.agent.mapped()).or(overlap(range, &self.anchor)).is_some()
            || self.attachments.has_placeholder_in(range)
    }
}
