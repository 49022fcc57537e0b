//! Finds how much memory a job of several processes really has, with what they share counted once.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use crate::state::JobState;
use crate::table::{PAGE, REGION, Region};

const SHORTEST_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// Sampling takes at most one part in this many of one CPU.
const SAMPLE_THRIFT: u32 = 30;
/// And it holds up every fault for one part in this many of the time.
const RECOUNT_THRIFT: u32 = 150;

/// Records how much memory the job really has, which the books cannot tell while processes may share pages.
/// Returns when that is next worth doing.
pub fn sample_peak(state: &mut MutexGuard<JobState>) -> Instant {
    let began = Instant::now();
    let agents = state.spaces.values().filter_map(|space| Some(space.process.inside()?.agent.pid()));
    let (agents, spaces): (Vec<i32>, _) = (agents.collect(), state.spaces.len());
    let resident = match state.ledger.inherited {
        0 => u64::MAX,
        _ => MutexGuard::unlocked(state, || agents.into_iter().filter_map(proportional_pages).sum()),
    };
    // A process that has just come or gone would have upset the shares.
    let relocked = Instant::now();
    if state.spaces.len() == spaces {
        recount(state);
        let overcharged = state.ledger.cached().saturating_sub(resident).min(state.ledger.inherited);
        state.record_peaks_without(overcharged, true);
    }
    began
        + SHORTEST_SAMPLE_INTERVAL
            .max(began.elapsed() * SAMPLE_THRIFT)
            .max(relocked.elapsed() * RECOUNT_THRIFT)
}

/// A process's anonymous pages, each divided among those who share it.
fn proportional_pages(pid: i32) -> Option<u64> {
    let rollup = std::fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let kib = rollup.lines().find_map(|line| line.strip_prefix("Pss_Anon:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<u64>().ok()? * 1024 / PAGE)
}

/// Finds how many stored pages are distinct, as the memory nodes hold them.
pub fn recount(state: &mut JobState) {
    let mut by_address: BTreeMap<u64, Vec<&Region>> = BTreeMap::new();
    for (&index, region) in state.spaces.values().flat_map(|space| &space.table.regions) {
        let relatives = by_address.entry(index).or_default();
        let is_covered =
            relatives.iter().any(|other| other.stored() == REGION && other.has_digests_of(region));
        if region.stored() > 0 && !is_covered {
            relatives.push(region);
        }
    }
    let distinct = by_address.values().map(|relatives| distinct_versions(relatives)).sum();
    state.ledger.recounted(distinct);
    state.recounted = state.total_pages();
}

fn distinct_versions(relatives: &[&Region]) -> u64 {
    if let [only] = relatives {
        return only.stored();
    }
    let mut versions = Vec::with_capacity(relatives.len());
    let distinct_at = |page| {
        versions.clear();
        versions.extend(relatives.iter().filter_map(|region| Some(region.digest(page)?.0)));
        versions.sort_unstable();
        versions.dedup();
        versions.len() as u64
    };
    (0..REGION).map(distinct_at).sum()
}
