//! What happens with the passing of time: write-behind, and giving memory back.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use sk_protocol::storage::Change;

use crate::client::Client;
use crate::client::bursts::Bursts;
use crate::client::records::{INODES_MAX, count_records};
use crate::inode::{Inode, SCRATCH_WRITE_DELAY};

const PERIOD: Duration = Duration::from_millis(250);
/// How long writes may wait for company. Somebody may be following a shared file, such as a log.
const SHARED_WRITE_DELAY: Duration = Duration::from_millis(500);

/// Counting jobs' records may take this share of a CPU.
const COUNTING_TIME_SHARE: u32 = 100;
const LONGEST_COUNTING_INTERVAL: Duration = Duration::from_secs(2);

pub async fn run(client: Weak<Client>) {
    let (mut count_due, mut prepared_for) = (Instant::now(), None);
    let (mut being_saved, mut known) = (Bursts::default(), Bursts::default());
    loop {
        tokio::time::sleep(PERIOD).await;
        let Some(client) = client.upgrade() else { return };
        let unsettled = client.inodes.unsettled();
        let now = Instant::now();
        if being_saved.is_trim_due(now, unsettled.len()) | known.is_trim_due(now, client.inodes.count()) {
            client.runtime.spawn_blocking(sk_sys::heap::give_back_free_memory);
        }
        for inode in unsettled {
            write_behind(&client, &inode);
            client.inodes.unmark_if_settled(&inode);
        }
        if let Some(snapshot) = client.session.awaited_snapshot()
            && prepared_for.replace(snapshot) != Some(snapshot)
        {
            client.runtime.spawn(commit_for_snapshot(client.clone(), snapshot));
        }
        client.writer.trim();
        client.jobs.forget_threads();
        client.jobs.fail_those_with_old_losses();
        client.kernel_cache.prune(client.inodes.surplus(INODES_MAX));
        let began = Instant::now();
        if began >= count_due {
            count_records(&client);
            count_due = began + (began.elapsed() * COUNTING_TIME_SHARE).min(LONGEST_COUNTING_INTERVAL);
        }
    }
}

async fn commit_for_snapshot(client: Arc<Client>, snapshot: u64) {
    // A loss is for the jobs that it hits.
    _ = client.files.save_all().await;
    client.session.note_committed_for(snapshot);
}

fn write_behind(client: &Arc<Client>, inode: &Arc<Inode>) {
    let delay = if inode.is_shared() { SHARED_WRITE_DELAY } else { SCRATCH_WRITE_DELAY };
    let mut state = inode.state.lock();
    if state.pending.open_since().is_some_and(|since| since.elapsed() >= delay) {
        client.committer.seal_between_writes(inode, &mut state);
    }
    if state.pending.is_empty()
        && let Some(times) = state.unsaved_times.begin_saving()
    {
        let (namespace, inode) = (client.namespace.clone(), inode.clone());
        client.runtime.spawn(async move {
            let changes = times.into();
            // It fails only if the file or the session is gone.
            _ = namespace.change(Change::SetAttributes { inode: inode.id, changes }).await;
            inode.state.lock().unsaved_times.end_saving(times);
        });
    }
}
