//! Takes the snapshots that are awaited or due, and frees what only deleted ones showed.

use std::time::{Duration, SystemTime};

use sk_protocol::storage::FileTime;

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
                () if names.can_take_snapshots() && sessions_are_ready(replica, names) => {
                    Some(Command::TakeSnapshots(now()))
                }
                () => names.tree().needs_pruning().then_some(Command::PruneSnapshots),
            }) && group.propose(&command).await.is_ok()
            {}
        }
        for change in group.read_local(|names| names.scheduled_changes(replica.config.snapshots, now())) {
            if let Ok(Err(error)) = group.propose(&Command::Administer(change, now())).await {
                tracing::warn!(%error, "a scheduled snapshot was refused; `splitkernel snapshot create` tells more");
            }
        }
    }
}

fn sessions_are_ready(replica: &Replica, names: &Names) -> bool {
    let heard = replica.leadership.heard.lock();
    let is_ready =
        |session| heard.get(&session).is_some_and(|last| last.ready_for_snapshot == names.awaited_snapshot());
    names.sessions().all(|(session, holder)| holder.is_storage_node() || is_ready(session))
}
