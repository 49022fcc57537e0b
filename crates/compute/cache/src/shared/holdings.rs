//! What we know of shared pages beyond their records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::copies::{Copies, Patch};
use super::exposure::Exposure;
use super::invalidations::Invalidations;
use super::object::Object;
use super::probe::Probe;
use crate::table::Page;

pub(super) struct Unapplied {
    pub patch: Patch,
    /// The kernel's page may lack the bytes. Otherwise a write-back brings them, or what has been stored over them since.
    pub may_be_stale: bool,
}

#[derive(Default)]
pub(super) struct Holdings {
    pub copies: Copies,
    /// The bytes of writes that wait. The kernel's pages have them already, so any that it reads must get them too.
    pub unapplied: BTreeMap<Page, Unapplied>,
    /// Pages that are being fetched for a part to be written back. The table has forgotten that the kernel has them.
    pub refetching: BTreeSet<Page>,
    /// The bytes of holes that are being punched. Write-backs may still bring their old contents.
    pub punching: BTreeMap<Object, Range<u64>>,
    pub invalidations: Invalidations,
    pub exposure: Exposure,
    /// For the repairs that must be probed first, by their numbers.
    pub probes: BTreeMap<u64, Probe>,
}
