//! Runs layout calls in a paged space: plans each at its entry, and tells the pager its effect at its exit.
//!
//! In between, a [`Change`] keeps fills and evictions away from the memory that the call may replace. So the call
//! must not fault there itself. A call that fails may have done part of its work, and then we ask the kernel what it
//! did, or have the agent do the work in steps that cannot stop halfway.

mod advice;
mod finish;
mod locks;
mod map;
mod plan;
mod remap;
mod segments;

use std::fs::File;
use std::ops::Range;

use sk_pager::{Change, Fork, Pin};
use sk_shared_memory::Seals;
use sk_sys::ptrace::Registers;

use crate::call::{Attach, Remap};
use crate::registers::failure;

pub enum Plan {
    /// It does not concern the pager.
    Ignore,
    /// Skip it, and give this result.
    Answer(i64),
    /// Run it with these registers, then call [`finish`](super::Paged::finish).
    Run(Box<Registers>, Effect),
}

fn refuse(errno: i32) -> Plan {
    Plan::Answer(failure(errno))
}

/// What a call in progress will have done if it succeeds.
pub struct Effect {
    kind: Kind,
    /// `None` if it can replace no paged memory.
    held: Option<Held>,
}

/// The memory that a call may replace, and the pager's guard on it.
struct Held {
    ranges: Vec<Range<u64>>,
    change: Change,
    /// For `MREMAP_DONTUNMAP`, which may leave the mappings as they were: the paged pages that were resident before it.
    resident: Option<Vec<Range<u64>>>,
}

enum Kind {
    Map {
        length: u64,
        /// `None` if the new mapping is left to the kernel.
        paged: Option<Source>,
    },
    Unmap(Range<u64>),
    Remap(Remap),
    /// An `mmap` that we have turned into the move of a mapping that we prepared.
    MoveIntoPlace(Remap),
    Advise(Range<u64>, i32),
    /// With no pin, it is an unlock.
    Lock(Range<u64>, Option<Pin>),
    Attach {
        attach: Attach,
        /// What we have reserved for the kernel to attach its own segment to.
        aside: Option<Range<u64>>,
    },
    CreateMemfd(Seals),
    SetLimit,
    Fork(Fork),
    /// It is followed only because its mapping is to be locked.
    None,
}

/// What a new paged mapping holds at first.
enum Source {
    Zero,
    /// These two are mapped inaccessible, and are given their protection last.
    Stack {
        protection: i32,
    },
    File {
        file: File,
        offset: u64,
        protection: i32,
    },
}

impl Effect {
    pub fn none() -> Self {
        Self { kind: Kind::None, held: None }
    }

    /// Faults there wait until the call has been finished.
    pub fn held(&self) -> &[Range<u64>] {
        self.held.as_ref().map_or(&[], |held| &held.ranges)
    }

    /// Whether only its result can tell what it did. Any other is finished as if it had failed, by looking or by repeating it.
    fn needs_result(&self) -> bool {
        match self.kind {
            Kind::Map { .. } => self.held.is_some(),
            Kind::Remap(_) | Kind::MoveIntoPlace(_) | Kind::Attach { .. } => true,
            _ => false,
        }
    }

    pub fn remap(&self) -> Option<&Remap> {
        if let Kind::Remap(remap) = &self.kind { Some(remap) } else { None }
    }

    pub fn into_fork(self) -> Option<Fork> {
        if let Kind::Fork(fork) = self.kind { Some(fork) } else { None }
    }
}
