//! Compacts the files that snapshots show. Under a schedule that is nearly all, and plain compaction leaves them alone.
//!
//! It looks at every version of a wasteful file, so it does so only once after each change to the list of snapshots,
//! and while writers meet full disks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use sk_file_tree::{Inode, lines_up};
use sk_protocol::storage::{ChunkId, ChunkKind, Extent, InodeId};

use super::Replica;
use super::compaction::{Effort, ROUTINE, URGENT, Victims, files_with_dead_bytes, wasteful_files};
use super::rewrite::{copy, open_session};
use crate::names::Names;

const TICK: Duration = Duration::from_secs(2);
/// A writer is refused after a few seconds without progress.
const LOOKS_PER_TICK: u32 = 8;

pub async fn run(replica: &Replica) {
    let (mut seen_changes, mut due) = (0, BTreeSet::new());
    loop {
        let is_urgent = await_tick_or_full_disks(replica).await;
        let Some(changes) = replica.group.read_local(Names::settled_snapshot_changes) else { continue };
        if is_urgent && replica.group.read_local(|names| !names.snapshots().is_empty()) {
            for file in files_with_dead_bytes(replica).await {
                if replica.group.read_local(|names| names.is_shown_by_a_snapshot(file))
                    && replica.leadership.room_demand.is_urgent()
                {
                    relocate(replica, file, &URGENT).await;
                }
            }
        }
        if std::mem::replace(&mut seen_changes, changes) != changes {
            due = replica.group.read_local(wasteful_files);
        }
        for file in std::mem::take(&mut due) {
            if relocate(replica, file, &ROUTINE).await.is_none() {
                due.insert(file);
            }
        }
    }
}

/// Returns whether writers have met full disks.
async fn await_tick_or_full_disks(replica: &Replica) -> bool {
    for _ in 0..LOOKS_PER_TICK {
        tokio::time::sleep(TICK / LOOKS_PER_TICK).await;
        if replica.leadership.room_demand.is_urgent() {
            return true;
        }
    }
    false
}

async fn relocate(replica: &Replica, file: InodeId, effort: &Effort) -> Option<()> {
    let versions = replica.group.read_local(|names| names.versions_to_relocate(file))?;
    let mut victims = Victims::default();
    for (id, shown) in tokio::task::spawn_blocking(move || shown_by(&versions)).await.ok()? {
        // A chunk that has other pins is a checkpoint's too, and would stay.
        let chunk = replica.group.read_local(|names| {
            names.catalog().locate(id).filter(|_| names.catalog().pin_count(id) <= shown.pins)
        });
        let bytes: f64 = shown.extents.iter().map(|extent| f64::from(extent.length)).sum();
        let share = chunk.map_or(1.0, |chunk| bytes / f64::from(chunk.length));
        if share < effort.used_share_max {
            shown.extents.into_iter().for_each(|extent| victims.add(extent, share));
        }
        tokio::task::consume_budget().await;
    }
    let steps = victims.into_steps();
    if steps.is_empty() {
        return Some(());
    }
    let session = open_session(replica).await.ok()?;
    for extents in steps {
        let step = async {
            match copy(replica, &session, extents, ChunkKind::Compacted).await? {
                Some((old, chunk)) => session.rewrite(file, &old, chunk, true).await,
                None => Ok(()),
            }
        };
        replica.leadership.room_demand.run_step(step).await.ok()?;
    }
    Some(())
}

/// What the versions of a file show of one chunk.
#[derive(Default)]
struct Shown {
    /// Each extent of each version lies within one of these.
    extents: Vec<Extent>,
    /// How many extents of old versions name the chunk.
    pins: u64,
}

/// The present version comes first.
fn shown_by(versions: &[Arc<Inode>]) -> BTreeMap<ChunkId, Shown> {
    let mut chunks = BTreeMap::<_, Shown>::new();
    for (age, file) in versions.iter().flat_map(|version| version.file()).enumerate() {
        for extent in file.extents.iter() {
            let shown = chunks.entry(extent.chunk).or_default();
            shown.extents.push(*extent);
            shown.pins += u64::from(age > 0);
        }
        for Shown { extents, .. } in chunks.values_mut() {
            extents.sort_by_key(|extent| (extent.offset, Reverse(extent.length)));
            extents.dedup_by(|next, joined| {
                let overlaps = lines_up(joined, next) && next.offset <= joined.end();
                if overlaps {
                    joined.length = (joined.end().max(next.end()) - joined.offset) as u32;
                }
                overlaps
            });
        }
    }
    chunks
}
