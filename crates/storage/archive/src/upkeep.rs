//! The changes to the archive's folder: new segments, merges and expiry. Any of them may stop halfway, or run twice at once.

use std::time::Duration;

use sk_protocol::archive::{ArchiveError, ManagersPast, Record, Retention};
use sk_protocol::job::Timestamp;
use sk_protocol::storage::{FileError, FileKind};

use crate::catalog::{Catalog, Counter};
use crate::folder::{Folder, if_present};
use crate::segment::{self, Segment};
use crate::{FOLDER_NAME, Result, logs};

pub async fn catalog_of(archive: &Folder) -> Result<Catalog> {
    Ok(Catalog::new(archive.names().await?))
}

/// It is empty if the rack has no archive yet.
pub async fn catalog_in(all_logs: &Folder) -> Result<Catalog> {
    match all_logs.enter(FOLDER_NAME).await? {
        Some(archive) => catalog_of(&archive).await,
        None => Ok(Catalog::default()),
    }
}

pub async fn read(
    archive: &Folder,
    segment: &Segment,
    decode: fn(&[u8]) -> Result<Vec<Record>, String>,
) -> Result<Vec<Record>> {
    let decoded = match if_present(archive.read(&segment.name.0).await) {
        Ok(Some(bytes)) => {
            tokio::task::spawn_blocking(move || decode(&bytes)).await.expect("it does not panic")
        }
        Ok(None) | Err(FileError::ChunkGone) => return Err(ArchiveError::SegmentGone),
        Err(error @ FileError::Unreadable) => Err(error.to_string()),
        Err(error) => return Err(error.into()),
    };
    decoded.map_err(|cause| {
        ArchiveError::Unreadable(format!("the archive's segment {} cannot be read: {cause}", segment.name.0))
    })
}

/// Also notes a loss, if either group has recovered since the last append, or the archive is gone.
pub async fn append(
    all_logs: &Folder,
    records: Vec<Record>,
    given_up_until: Timestamp,
    managers: Option<ManagersPast>,
    storage_epoch: u64,
) -> Result<()> {
    let catalog = catalog_in(all_logs).await?;
    let epochs = [
        (Counter::ManagersEpoch, managers.map_or(0, |it| it.recovery_epoch)),
        (Counter::StorageEpoch, managers.map_or(0, |_| storage_epoch)),
    ];
    let loss = managers.filter(|it| {
        epochs.iter().any(|&(counter, epoch)| catalog.is_below(counter, epoch))
            || (it.has_archived && catalog.value(Counter::Clock).is_none())
    });
    let lost_until = loss.map_or(given_up_until, |it| it.now.max(given_up_until));
    if records.is_empty() && lost_until == Timestamp(0) {
        return Ok(());
    }
    // The loss comes first, since the other counters say that it has been noted. All are made early, since a rack that
    // has no room for names must still be able to change them.
    let counters = [
        (Counter::LostUntil, lost_until.0),
        (Counter::MissingUntil, given_up_until.0),
        (Counter::LogsRemovedBefore, 0),
        (Counter::Clock, 0),
    ];
    let archive = all_logs.enter_or_create(FOLDER_NAME).await?;
    for (counter, value) in counters.into_iter().chain(epochs) {
        if catalog.value(counter) < Some(value) {
            raise(&archive, counter, value).await?;
        }
    }
    if records.is_empty() { Ok(()) } else { write(&archive, records, catalog.clock()).await }
}

async fn write(archive: &Folder, records: Vec<Record>, written: Duration) -> Result<()> {
    let name = segment::name_for(&records, written);
    let contents = tokio::task::spawn_blocking(|| segment::encode(records)).await.expect("it does not panic");
    Ok(archive.write(&name, contents).await?)
}

pub async fn advance_clock(archive: &Folder, seen: Duration, elapsed: Duration) -> Result<Duration> {
    // After a loss of the storage nodes' disks it may have gone back. A leap would then age the newest records.
    let has_gone_back = catalog_of(archive).await?.clock() < seen;
    let now = if has_gone_back { Duration::ZERO } else { seen.saturating_add(elapsed) };
    Ok(raise(archive, Counter::Clock, now.as_millis() as u64).await?.clock())
}

/// Gives a catalog in which the counter has at least this value.
async fn raise(archive: &Folder, counter: Counter, value: u64) -> Result<Catalog> {
    loop {
        let catalog = catalog_of(archive).await?;
        let changed = match catalog.value(counter) {
            Some(present) if present >= value => return Ok(catalog),
            Some(present) => archive.rename(&counter.name(present), &counter.name(value)).await,
            None => archive.create(&counter.name(value), FileKind::Regular).await.map(drop),
        };
        // These two mean that another server was quicker.
        if !matches!(changed, Err(FileError::NotFound | FileError::Exists)) {
            changed?;
        }
    }
}

/// What frees room comes before the merges, which need some.
pub async fn maintain(all_logs: &Folder, archive: &Folder, retention: Retention) -> Result<()> {
    let catalog = catalog_of(archive).await?;
    // A writer that is still at work on such a file fails to rename it, and begins again.
    for name in catalog.unfinished() {
        archive.remove(name).await?;
    }
    for segments in catalog.with_expired_logs(retention).chunk_by(|a, b| a.written == b.written) {
        for segment in segments {
            match read(archive, segment, segment::decode).await {
                Err(ArchiveError::Unreadable(why)) => tracing::warn!("{why}, so its jobs' logs stay"),
                records => logs::expire(all_logs, &records?).await?,
            }
        }
        raise(archive, Counter::LogsRemovedBefore, segments[0].written.as_millis() as u64 + 1).await?;
    }
    for segment in catalog_of(archive).await?.expired(retention) {
        // A date that a wrong clock has put in the future would cast doubt on every query until then.
        raise(archive, Counter::MissingUntil, segment.last_ended.min(Timestamp::now()).0).await?;
        archive.remove(&segment.name.0).await?;
    }
    for group in catalog_of(archive).await?.to_merge(retention) {
        merge(archive, &group).await?;
    }
    Ok(())
}

async fn merge(archive: &Folder, group: &[&Segment]) -> Result<()> {
    let (mut records, mut merged) = (Vec::new(), Vec::new());
    for segment in group {
        match read(archive, segment, segment::decode_whole).await {
            // It stays, and the queries that need it say what is wrong.
            Err(ArchiveError::Unreadable(_)) => continue,
            part => records.extend(part?),
        }
        merged.push(segment);
    }
    let [_, .., youngest] = merged[..] else { return Ok(()) };
    records.sort_by_key(|record| (record.attempt, record.submitted, record.ended));
    records.dedup();
    write(archive, records, youngest.written).await?;
    for segment in merged {
        archive.remove(&segment.name.0).await?;
    }
    Ok(())
}
