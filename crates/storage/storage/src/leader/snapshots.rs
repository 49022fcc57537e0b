//! Takes the snapshots that are awaited or due, and frees what only deleted ones showed.

use std::time::{Duration, SystemTime};

use sk_protocol::config::SnapshotSchedule;
use sk_protocol::storage::{AdminChange, FileTime, Schedule};
use sk_protocol::version::Version;

use super::Replica;
use crate::names::{Command, Names};

const TICK: Duration = Duration::from_millis(100);
const TICKS_PER_SCHEDULING: u32 = 50;

pub async fn run(replica: &Replica) {
    let (group, now) = (&replica.group, || FileTime::from(SystemTime::now()));
    loop {
        for _ in 0..TICKS_PER_SCHEDULING {
            tokio::time::sleep(TICK).await;
            while let Some(command) = group.read_local(|names| match () {
                () if names.can_take_snapshots() => Some(Command::TakeSnapshots(now())),
                () => names.tree().needs_pruning().then_some(Command::PruneSnapshots),
            }) && group.propose(&command).await.is_ok()
            {}
        }
        for change in group.read_local(|names| scheduled_changes(names, replica.config.snapshots, now())) {
            if let Ok(Err(error)) = group.propose(&Command::Administer(change, now())).await {
                tracing::warn!(%error, "a scheduled snapshot was refused; `splitkernel snapshot create` tells more");
            }
        }
    }
}

/// A schedule that is switched off keeps the snapshots that it has.
pub fn scheduled_changes(names: &Names, kept: SnapshotSchedule, now: FileTime) -> Vec<AdminChange> {
    let schedules = [
        (Schedule::Hourly, kept.hourly, 3600, "hourly-%Y-%m-%dT%H"),
        (Schedule::Daily, kept.daily, 86_400, "daily-%Y-%m-%d"),
    ];
    let mut changes = Vec::new();
    for (schedule, count, seconds, pattern) in schedules {
        if count == 0 || names.rack_version() < Version(13) {
            continue;
        }
        let period = now.seconds / seconds;
        if let Some(time) = chrono::DateTime::from_timestamp_secs(now.seconds)
            && names.last_period(schedule) != Some(period)
        {
            let name = time.format(pattern).to_string();
            changes.push(AdminChange::RequestSnapshot {
                name,
                token: rand::random(),
                period: Some((schedule, period)),
            });
        }
        let taken = names.snapshots().iter().filter(|it| it.schedule == Some(schedule) && it.taken.is_some());
        changes
            .extend(taken.rev().skip(count.into()).map(|it| AdminChange::DeleteSnapshot { token: it.token }));
    }
    changes
}
