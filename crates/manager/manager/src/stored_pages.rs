//! Ends the suspended jobs whose pages the memory nodes have lost, as they do when the whole rack restarts.
//!
//! Only a job's home group is looked at, since only its checkpoint says which others it uses. A loss there shows at its resume.

use std::sync::Arc;
use std::time::Duration;

use sk_protocol::ids::Epoch;
use sk_protocol::memory::{Answer, JobKey, MemoryRpc, Query};
use sk_protocol::placement::GroupId;
use sk_protocol::view::RackView;

use crate::monitor::Monitor;
use crate::state::{Command, RackState};

const PERIOD: Duration = Duration::from_secs(1);

pub async fn watch(monitor: Arc<Monitor>) {
    let mut checked_loss = Epoch::default();
    loop {
        tokio::time::sleep(PERIOD).await;
        let last_loss =
            monitor.read(|it| it.members.view.placement.iter().map(|(_, group)| group.lost).max());
        if let Some(loss) = last_loss.filter(|&loss| loss > checked_loss && monitor.group.status().is_leader)
            && end_jobs_without_pages(&monitor).await.is_some()
        {
            checked_loss = loss;
        }
    }
}

async fn end_jobs_without_pages(monitor: &Monitor) -> Option<()> {
    let (stored, view) =
        monitor.read(|RackState { queue, members, .. }| (queue.stored_checkpoints(), members.view.clone()));
    for (job, key) in stored {
        if is_lost(monitor, &view, key).await? {
            monitor.propose(Command::PagesLost { job, key }).await.ok()?;
        }
    }
    Some(())
}

/// Gives nothing unless each holder of the home group answers.
async fn is_lost(monitor: &Monitor, view: &RackView, key: JobKey) -> Option<bool> {
    let home = GroupId::home_of(key.attempt, view.placement.group_count());
    let group = view.placement.group(home);
    if group.lost_with.is_empty() {
        return Some(false);
    }
    for holder in &group.holders {
        let node =
            monitor.endpoint.client::<MemoryRpc>(holder.name, &view.members.get(&holder.name)?.address);
        let answer = node.call(Query::FindPinned { job: key, group: home }, PERIOD).await;
        let Ok(Ok(Answer::IsKept(is_kept))) = answer else { return None };
        if is_kept {
            return Some(false);
        }
    }
    (!group.holders.is_empty()).then_some(true)
}
