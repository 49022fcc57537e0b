//! Frees the dead bytes of partly overwritten chunks, as a log-structured file system's cleaner does.
//!
//! It moves the live bytes out of a file's emptiest chunks first. Each step then frees more than it writes, and needs
//! room for only one chunk, which the disks keep from writers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sk_protocol::storage::{CHUNK_BYTES_MAX, ChunkId, ChunkKind, Extent, FileError, InodeId, PAGE_ITEMS_MAX};
use sk_storage_client::Session;
use tokio::sync::{Notify, OnceCell, Semaphore};
use tokio::time::{sleep, timeout};

use super::Replica;
use super::rewrite::{open_session, rewrite};
use crate::names::{Kept, Names};
use crate::store::space::kept_for_compaction;

const TICK: Duration = Duration::from_secs(2);
const PAUSE_WHEN_URGENT: Duration = Duration::from_millis(100);
/// How long a writer's demand counts, and how long a step counts as progress.
const MEMORY: Duration = Duration::from_secs(2);
const FILES_AT_ONCE: usize = 8;

pub struct Effort {
    /// Chunks of which this share is in use, or more, are left alone.
    pub used_share_max: f64,
    steps_at_once: usize,
}

/// Leaves most of the leader to its clients.
pub const ROUTINE: Effort = Effort { used_share_max: 0.75, steps_at_once: 2 };
/// Writers are waiting, so it is worth copying seven bytes to free one.
pub const URGENT: Effort = Effort { used_share_max: 0.875, steps_at_once: 8 };

/// Tells compaction that writers have met full disks, and tells them whether waiting will help.
#[derive(Default)]
pub struct RoomDemand {
    wanted_at: Mutex<Option<Instant>>,
    freed_at: Mutex<Option<Instant>>,
    /// Each step that is under way has a clone.
    under_way: Arc<()>,
    /// The last step to end has failed, so those under way are likely to.
    is_stuck: AtomicBool,
    alarm: Notify,
}

impl RoomDemand {
    /// Returns whether compaction has lately freed room, or is about to.
    pub fn note_full_disks(&self) -> bool {
        *self.wanted_at.lock() = Some(Instant::now());
        self.alarm.notify_one();
        is_recent(&self.freed_at) || (Arc::strong_count(&self.under_way) > 1 && !self.is_stuck.load(Relaxed))
    }

    /// Writers wait for the step, however slow it is.
    pub async fn run_step(&self, step: impl Future<Output = Result<(), FileError>>) -> Result<(), FileError> {
        let _under_way = self.under_way.clone();
        let outcome = step.await;
        self.is_stuck.store(outcome.is_err(), Relaxed);
        outcome.inspect(|()| *self.freed_at.lock() = Some(Instant::now()))
    }

    pub fn is_urgent(&self) -> bool {
        is_recent(&self.wanted_at)
    }
}

fn is_recent(time: &Mutex<Option<Instant>>) -> bool {
    time.lock().is_some_and(|time| time.elapsed() < MEMORY)
}

/// Whatever fails is still wasteful in the next round, and is tried again.
pub async fn run(replica: &Replica) {
    let demand = &replica.leadership.room_demand;
    let mut were_wasteful = BTreeSet::new();
    loop {
        sleep(PAUSE_WHEN_URGENT).await;
        _ = timeout(TICK, demand.alarm.notified()).await;
        if demand.is_urgent() {
            compact_all(replica, files_with_dead_bytes(replica).await, &URGENT).await;
            continue;
        }
        let wasteful = replica.group.read_local(wasteful_files);
        // A file gets one tick in which its writer may overwrite the rest of its chunks, or delete it.
        let due = wasteful.intersection(&were_wasteful).copied().collect();
        were_wasteful = wasteful;
        tokio::select! {
            () = compact_all(replica, due, &ROUTINE) => {}
            () = demand.alarm.notified() => demand.alarm.notify_one(),
        }
    }
}

pub fn wasteful_files(names: &Names) -> BTreeSet<InodeId> {
    names.untidy_files().filter_map(|(file, is_wasteful)| is_wasteful.then_some(file.inode)).collect()
}

/// The files that urgent compaction is sure to shrink, those with most dead bytes first.
pub async fn files_with_dead_bytes(replica: &Replica) -> Vec<InodeId> {
    let (mut files, mut next) = (Vec::new(), Some(InodeId(0)));
    while let Some(first) = next {
        next =
            replica.group.read_local(|names| names.find_dead_bytes(first, URGENT.used_share_max, &mut files));
        tokio::task::yield_now().await;
    }
    files.sort_unstable();
    files.into_iter().rev().map(|(_, inode)| inode).collect()
}

async fn compact_all(replica: &Replica, files: Vec<InodeId>, effort: &Effort) {
    // A file that a snapshot keeps stays wasteful, and needs none.
    let session = OnceCell::new();
    let turns = Semaphore::new(replica.group.read_local(chunks_in_reserve).clamp(1, effort.steps_at_once));
    stream::iter(files)
        .for_each_concurrent(FILES_AT_ONCE, |inode| compact(replica, &session, inode, effort, &turns))
        .await;
}

/// On the smallest disk that is up. If more steps ran at once, each could take a part of the room that the others need, and
/// none would get two copies.
fn chunks_in_reserve(names: &Names) -> usize {
    let catalog = names.catalog();
    let disks = catalog.map().disks.keys().filter(|&&disk| !catalog.map().is_down(disk));
    let smallest = disks.filter_map(|&disk| Some(catalog.record(disk)?.capacity_bytes)).min();
    kept_for_compaction(smallest.unwrap_or(0)) as usize / CHUNK_BYTES_MAX
}

async fn compact(
    replica: &Replica,
    session: &OnceCell<Session>,
    inode: InodeId,
    effort: &Effort,
    turns: &Semaphore,
) {
    let (mut victims, mut next) = (Victims::default(), Some(0));
    while let Some(offset) = next {
        let note = |extent, used_share| {
            if used_share < effort.used_share_max {
                victims.add(extent, used_share);
            }
        };
        next = replica.group.read_local(|names| names.visit_extents(inode, offset, note));
        tokio::task::yield_now().await;
    }
    let step = |extents: Vec<Extent>| async move {
        let _turn = turns.acquire().await;
        let Ok(session) = session.get_or_try_init(|| open_session(replica)).await else { return };
        let step = rewrite(replica, session, inode, &extents, Kept::Left, ChunkKind::Compacted);
        if let Err(error) = replica.leadership.room_demand.run_step(step).await {
            tracing::debug!(%inode, %error, "cannot compact a file");
        }
    };
    stream::iter(victims.into_steps()).for_each_concurrent(effort.steps_at_once, step).await;
}

/// The chunks to be emptied, each with the share of it that is in use, and its extents.
#[derive(Default)]
pub struct Victims(BTreeMap<ChunkId, (f64, Vec<Extent>)>);

impl Victims {
    pub fn add(&mut self, extent: Extent, used_share: f64) {
        self.0.entry(extent.chunk).or_insert((used_share, Vec::new())).1.push(extent);
    }

    /// The extents for each new chunk, from the emptiest victims on. Only a victim with very many is split between steps.
    pub fn into_steps(self) -> Vec<Vec<Extent>> {
        let mut victims: Vec<_> = self.0.into_values().collect();
        victims.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (mut steps, mut step_bytes) = (Vec::<Vec<Extent>>::new(), 0);
        for extents in victims.iter().flat_map(|(_, extents)| extents.chunks(PAGE_ITEMS_MAX as usize)) {
            let bytes: usize = extents.iter().map(|extent| extent.length as usize).sum();
            match steps.last_mut() {
                Some(step)
                    if step_bytes + bytes <= CHUNK_BYTES_MAX
                        && step.len() + extents.len() <= PAGE_ITEMS_MAX as usize =>
                {
                    step.extend(extents);
                    step_bytes += bytes;
                }
                _ => {
                    steps.push(extents.into());
                    step_bytes = bytes;
                }
            }
        }
        steps
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use sk_protocol::storage::SessionId;

    use super::*;

    #[tokio::test]
    async fn writers_wait_for_a_slow_step_unless_the_last_one_has_failed() {
        let demand = RoomDemand::default();
        let is_room_coming_in_a_step = || {
            let mut step = Box::pin(demand.run_step(std::future::pending()));
            (&mut step).now_or_never().is_none() && demand.note_full_disks()
        };
        assert!(is_room_coming_in_a_step() && !demand.note_full_disks());
        _ = demand.run_step(async { Err(FileError::NoSpace) }).await;
        assert!(!is_room_coming_in_a_step());
    }

    #[test]
    fn each_step_empties_whole_chunks_and_the_emptiest_come_first() {
        let mut victims = Victims::default();
        // Three chunks take turns in the file, with 3, 1 and 2 MiB in use.
        for (offset, sequence) in (0..).step_by(1 << 20).zip([0, 1, 2, 0, 2, 0]) {
            let chunk = ChunkId { session: SessionId(1), sequence };
            victims.add(
                Extent { offset, length: 1 << 20, chunk, chunk_offset: 0 },
                [0.75, 0.25, 0.5][sequence as usize],
            );
        }
        let chunks_of = |step: Vec<Extent>| step.iter().map(|extent| extent.chunk.sequence).collect();
        let steps: Vec<Vec<_>> = victims.into_steps().into_iter().map(chunks_of).collect();
        assert_eq!(steps, [[1, 2, 2], [0, 0, 0]]);
    }
}
