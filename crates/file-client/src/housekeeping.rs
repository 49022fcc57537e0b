//! What happens with the passing of time: write-behind, and giving memory back.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::INodeNo;
use sk_protocol::storage::{AttributeChanges, Change, SetTime};

use crate::client::Client;
use crate::inode::Inode;

const PERIOD: Duration = Duration::from_millis(250);
/// How long writes may wait for company. Somebody may be following a shared file, such as a log.
const SHARED_WRITE_DELAY: Duration = Duration::from_millis(500);
/// Most scratch files are deleted sooner than this, and so are never sent.
const SCRATCH_WRITE_DELAY: Duration = Duration::from_secs(5);
/// Beyond this many inodes the kernel is asked to forget those that are not in use.
const INODES_MAX: usize = 16_384;
const PRUNE_BATCH: usize = 512;

pub async fn run(client: Weak<Client>) {
    loop {
        tokio::time::sleep(PERIOD).await;
        let Some(client) = client.upgrade() else { return };
        for inode in client.inodes.unsettled() {
            client.write_behind(&inode);
            client.inodes.unmark_if_settled(&inode);
        }
        client.buffers.trim();
        client.cached_names.trim();
        client.jobs.forget_threads();
        client.prune_inodes();
    }
}

impl Client {
    fn write_behind(self: &Arc<Self>, inode: &Arc<Inode>) {
        let delay = if inode.is_shared() { SHARED_WRITE_DELAY } else { SCRATCH_WRITE_DELAY };
        let mut state = inode.state.lock();
        if state.pending.open_since().is_some_and(|since| since.elapsed() >= delay) {
            self.seal(inode, &mut state);
        }
        if state.pending.is_empty()
            && let Some(times) = state.unsaved_times
            && !std::mem::replace(&mut state.saving_times, true)
        {
            let (client, inode) = (self.clone(), inode.clone());
            self.runtime.spawn(async move {
                let (accessed, modified) = (Some(SetTime::To(times.0)), Some(SetTime::To(times.1)));
                let changes = AttributeChanges { accessed, modified, ..Default::default() };
                // It fails only if the file or the session is gone.
                _ = client.change(Change::SetAttributes { inode: inode.id, changes }).await;
                let mut state = inode.state.lock();
                state.saving_times = false;
                state.unsaved_times.take_if(|unsaved| *unsaved == times);
            });
        }
    }

    fn prune_inodes(&self) {
        let (shared, scratch): (Vec<_>, Vec<_>) =
            self.inodes.surplus(INODES_MAX).into_iter().partition(|inode| inode.is_shared());
        for inodes in [shared, scratch] {
            let Some(notifier) =
                inodes.first().and_then(|inode| self.notifiers.of(inode.sharing).get()).cloned()
            else {
                continue;
            };
            let numbers: Vec<_> = inodes.iter().map(|inode| INodeNo(inode.id.0)).collect();
            // A kernel before 6.18 refuses, and forgets inodes only when it is short of memory.
            self.runtime.spawn_blocking(move || {
                numbers.chunks(PRUNE_BATCH).try_for_each(|batch| notifier.prune(batch))
            });
        }
    }
}
