//! Gives every chunk its copies, and moves copies to the nodes that rank best for them.
//!
//! The leader only plans. Each target fetches from the holders itself, so repair runs many to many.

use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use futures::future::join_all;
use sk_protocol::storage::{
    COPIES, ChunkError, ChunkId, ChunkLocation, ChunkReply, ChunkRequest, DURABLE_COPIES, Disk, DiskInfo,
    DiskMap, DiskState, PAGE_ITEMS_MAX, WRITERS_PARTS,
};

use super::Replica;
use super::members::seen_as;
use crate::names::{Catalog, Command, Levelling, Names};

const TICK: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE_MAX: Duration = Duration::from_secs(4);
/// With a pause this long, several passes of repair have failed.
const REBALANCE_AFTER_PAUSE: Duration = Duration::from_secs(1);
const PAGE_BYTES_PER_NODE: u64 = 64 << 20;
const COPY_TIMEOUT: Duration = Duration::from_secs(60);
const SWEEP_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a node that failed is passed over.
const AVOID: Duration = Duration::from_secs(2);

/// A pass of rebalancing that left chunks out is repeated, after a pause that grows with the time since the map changed.
const REBALANCING_PAUSE: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(600);

struct Repair<'a> {
    replica: &'a Replica,
    avoided_until: BTreeMap<Disk, Instant>,
    /// Committed with two receipts. The third copy is usually on its way, so it gets a tick to arrive.
    fresh: HashSet<ChunkId>,
    rebalancing: Rebalancing,
}

/// One pass over all chunks, which starts again whenever the map changes.
#[derive(Default)]
struct Rebalancing {
    map_version: u64,
    is_under_way: bool,
    /// The last chunk that it has looked at.
    after: Option<ChunkId>,
    map_changed_at: Option<Instant>,
    again_at: Option<Instant>,
}

pub async fn run(replica: &Replica) {
    let mut repair = Repair {
        replica,
        avoided_until: BTreeMap::new(),
        fresh: HashSet::new(),
        rebalancing: Rebalancing::default(),
    };
    let mut pause = TICK;
    loop {
        let losses = repair.catalog(Catalog::losses);
        let routine = *replica.leadership.repaired_losses.lock() == Some(losses);
        let whole = repair.replace_missing_copies(routine).await;
        *replica.leadership.repaired_losses.lock() = whole.then_some(losses);
        if whole != routine {
            replica.news.notify_one();
        }
        if replica.leadership.room_demand.is_urgent() {
            repair.level_free_room().await;
        }
        if whole && repair.rebalance_a_page().await {
            continue;
        }
        pause = if whole { TICK } else { (pause * 5 / 4).min(PAUSE_AFTER_FAILURE_MAX) };
        let until = Instant::now() + pause;
        while Instant::now() < until && repair.catalog(Catalog::losses) == losses {
            // Chunks that cannot be repaired must not keep the others from moving, which may be what makes room for them.
            if whole || pause < REBALANCE_AFTER_PAUSE || !repair.rebalance_a_page().await {
                tokio::time::sleep(TICK).await;
            }
        }
    }
}

impl Repair<'_> {
    fn catalog<T>(&self, read: impl FnOnce(&Catalog) -> T) -> T {
        self.replica.group.read_local(|names| read(names.catalog()))
    }

    /// The chunks with the fewest copies go first. Returns whether all that it took on are whole now.
    async fn replace_missing_copies(&mut self, routine: bool) -> bool {
        let waited = std::mem::take(&mut self.fresh);
        let mut whole = true;
        for copies in 0..COPIES {
            let mut after = None;
            loop {
                let map = self.catalog(|catalog| catalog.map().clone());
                let (mut page, more) = self.catalog(|catalog| page_of(catalog.short(copies, after), &map));
                after = page.last().map(|chunk| chunk.id);
                if map.disks.values().filter(|info| info.state == DiskState::Up).count() <= copies {
                    whole &= page.is_empty();
                    break;
                }
                page.retain(|chunk| !routine || waited.contains(&chunk.id) || !self.fresh.insert(chunk.id));
                self.repair(&page, &map, copies < DURABLE_COPIES).await;
                whole &= self.catalog(|catalog| !page.iter().any(|chunk| catalog.is_short(chunk.id)));
                if !more {
                    break;
                }
            }
        }
        whole
    }

    /// If a disk refuses, it goes on to the next best. Only a chunk that is down to one copy may take reserved room.
    async fn repair(&mut self, page: &[ChunkLocation], map: &DiskMap, may_take_held_room: bool) {
        let mut refusing = Vec::new();
        loop {
            let short: Vec<_> = self.catalog(|catalog| {
                page.iter()
                    .filter(|it| catalog.is_short(it.id))
                    .filter_map(|it| catalog.locate(it.id))
                    .collect()
            });
            let (mut spare_bytes, holds) = (BTreeMap::new(), self.replica.group.read_local(Names::holds));
            let targets = |chunk: &ChunkLocation| {
                let mut holders = chunk.holders.clone();
                holders.retain(|disk| map.disks.get(disk).is_some_and(|info| info.state == DiskState::Up));
                let (held, copies) = (holders.len(), map.independent(holders.iter().copied()));
                // A copy that is only away is not replaced at the cost of the writers' last room.
                let can_wait =
                    held < chunk.holders.len() && (copies >= DURABLE_COPIES || chunk.id.is_scratch());
                let needed = if can_wait { u64::from(chunk.length) } else { 0 };
                for disk in map.ranked(chunk.id).into_iter().filter(|disk| !refusing.contains(disk)) {
                    let spare = spare_bytes.entry(disk).or_insert_with(|| {
                        self.spare_bytes(disk).saturating_sub(holds.get(&disk).copied().unwrap_or(0))
                    });
                    if holders.len() - held + copies < map.copies_of(chunk.id)
                        && map.is_apart(disk, &holders)
                        && self.can_take_copies(disk)
                        && *spare >= needed
                    {
                        *spare -= needed;
                        holders.push(disk);
                    }
                }
                holders.split_off(held)
            };
            let failed = self.copy(&short, targets, may_take_held_room).await;
            if failed.is_empty() {
                return;
            }
            refusing.extend(failed.iter().map(|&(disk, _)| disk));
            self.avoid(failed);
        }
    }

    fn spare_bytes(&self, disk: Disk) -> u64 {
        self.catalog(|catalog| {
            catalog
                .record(disk)
                .map_or(0, |it| it.free_bytes().saturating_sub(it.capacity_bytes / WRITERS_PARTS))
        })
    }

    /// Lets new nodes take their share, empties draining ones, and drops the extra copies that a node
    /// brings back. Returns whether there is more to do.
    async fn rebalance_a_page(&mut self) -> bool {
        let map = self.catalog(|catalog| catalog.map().clone());
        // A writer with an older map may commit chunks to a draining node after a pass has gone by.
        let has_leftovers = |(&disk, info): (&Disk, &DiskInfo)| {
            info.state == DiskState::Draining
                && self.catalog(|catalog| catalog.record(disk).is_some_and(|record| record.held_bytes > 0))
        };
        let (now, has_leftovers) = (Instant::now(), map.disks.iter().any(has_leftovers));
        if self.rebalancing.map_version != map.version {
            self.rebalancing = Rebalancing {
                map_version: map.version,
                map_changed_at: Some(now),
                again_at: Some(now),
                ..Rebalancing::default()
            };
        }
        let is_due = self.rebalancing.again_at.is_some_and(|at| at <= now) || has_leftovers;
        if is_due && !self.rebalancing.is_under_way {
            self.rebalancing =
                Rebalancing { is_under_way: true, after: None, again_at: None, ..self.rebalancing };
        }
        let Rebalancing { is_under_way: true, after, .. } = self.rebalancing else { return false };
        let (page, more) = self.catalog(|catalog| page_of(catalog.chunks_after(after), &map));
        (self.rebalancing.is_under_way, self.rebalancing.after) = (more, page.last().map(|chunk| chunk.id));

        let best = |chunk: &ChunkLocation| {
            map.ranked(chunk.id).into_iter().take(map.copies_of(chunk.id)).collect::<Vec<_>>()
        };
        let targets = |chunk: &ChunkLocation| {
            let is_whole = self.catalog(|catalog| !catalog.is_short(chunk.id));
            best(chunk)
                .into_iter()
                .filter(|&disk| is_whole && !chunk.holders.contains(&disk) && self.can_take_copies(disk))
                .collect()
        };
        let failed = self.copy(&page, targets, false).await;
        self.avoid(failed);

        let is_misplaced =
            |chunk: ChunkLocation| best(&chunk).iter().any(|disk| !chunk.holders.contains(disk));
        if self.catalog(|catalog| page.iter().filter_map(|chunk| catalog.locate(chunk.id)).any(is_misplaced))
        {
            let age = self.rebalancing.map_changed_at.map_or(Duration::ZERO, |at| at.elapsed());
            self.rebalancing.again_at =
                Some(Instant::now() + (age / 4).clamp(*REBALANCING_PAUSE.start(), *REBALANCING_PAUSE.end()));
        }
        let mut extra = BTreeMap::<Disk, Vec<ChunkId>>::new();
        for chunk in &page {
            let best = best(chunk);
            for &disk in chunk.holders.iter().filter(|&&disk| !best.contains(&disk) && !map.is_down(disk)) {
                extra.entry(disk).or_default().push(chunk.id);
            }
        }
        for (disk, chunks) in extra {
            if !self.trim(disk, chunks).await {
                (self.rebalancing.is_under_way, self.rebalancing.after) = (true, after);
            }
        }
        tokio::task::yield_now().await;
        more
    }

    async fn level_free_room(&mut self) {
        let levelling = self.replica.group.read_local(Names::levelling);
        if let Some(Levelling { from, to, chunks }) = levelling.filter(|it| self.can_take_copies(it.to)) {
            let failed = self.copy(&chunks, |_| vec![to], true).await;
            self.avoid(failed);
            self.trim(from, chunks.iter().map(|chunk| chunk.id).collect()).await;
        }
    }

    /// Drops the disk's copies of those chunks that can spare them. Returns whether the log has taken that.
    async fn trim(&self, disk: Disk, chunks: Vec<ChunkId>) -> bool {
        let trim = Command::TrimCopies(chunks.iter().map(|&chunk| (chunk, disk)).collect());
        let is_logged = self.replica.group.propose(&trim).await.is_ok();
        _ = self.replica.client.ask_disk(disk, ChunkRequest::Sweep(chunks), SWEEP_TIMEOUT).await;
        is_logged
    }

    fn avoid(&mut self, failed: Vec<(Disk, ChunkError)>) {
        // A full disk refuses at once, and can still vouch for the copies that it has.
        let in_trouble = failed.into_iter().filter(|&(_, error)| error != ChunkError::Full);
        self.avoided_until.extend(in_trouble.map(|(disk, _)| (disk, Instant::now() + AVOID)));
    }

    fn can_take_copies(&self, disk: Disk) -> bool {
        self.avoided_until.get(&disk).is_none_or(|&until| until <= Instant::now())
            && self.replica.view.borrow().as_ref().is_none_or(|view| seen_as(view, disk) == DiskState::Up)
            && self.catalog(|catalog| catalog.record(disk).is_some_and(|record| record.checked))
    }

    /// Returns the targets that failed.
    async fn copy(
        &self,
        chunks: &[ChunkLocation],
        mut targets: impl FnMut(&ChunkLocation) -> Vec<Disk>,
        may_take_held_room: bool,
    ) -> Vec<(Disk, ChunkError)> {
        let mut plan = BTreeMap::<Disk, Vec<ChunkLocation>>::new();
        for chunk in chunks {
            targets(chunk).into_iter().for_each(|disk| plan.entry(disk).or_default().push(chunk.clone()));
        }
        let copies = plan.into_iter().map(|(disk, chunks)| async move {
            let mut views = self.replica.view.subscribe();
            let gone = views
                .wait_for(|view| view.as_ref().is_some_and(|view| seen_as(view, disk) == DiskState::Down));
            tokio::select! {
                copied = self.copy_to(disk, chunks, may_take_held_room) => copied.err().map(|error| (disk, error)),
                _ = gone => Some((disk, ChunkError::NotReady)),
            }
        });
        join_all(copies).await.into_iter().flatten().collect()
    }

    async fn copy_to(
        &self,
        disk: Disk,
        chunks: Vec<ChunkLocation>,
        may_take_held_room: bool,
    ) -> Result<(), ChunkError> {
        let retractions = self.catalog(|catalog| catalog.record(disk).map_or(0, |record| record.retractions));
        let request = match may_take_held_room && self.replica.group.read_local(Names::disks_hold_room) {
            true => ChunkRequest::CopyIntoHeldRoom { chunks },
            false => ChunkRequest::Copy(chunks),
        };
        let answer = self.replica.client.ask_disk(disk, request, COPY_TIMEOUT).await;
        let ChunkReply::Copied(receipt, chunks) = answer? else { return Err(ChunkError::NotReady) };
        if !chunks.is_empty() {
            _ = self.replica.group.propose(&Command::AddCopies { receipt, retractions, chunks }).await;
        }
        Ok(())
    }
}

/// Also says whether more follow.
fn page_of(chunks: impl Iterator<Item = ChunkLocation>, map: &DiskMap) -> (Vec<ChunkLocation>, bool) {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for chunk in chunks {
        if page.len() == PAGE_ITEMS_MAX as usize || bytes > PAGE_BYTES_PER_NODE * map.disks.len() as u64 {
            return (page, true);
        }
        bytes += u64::from(chunk.length);
        page.push(chunk);
    }
    (page, false)
}
