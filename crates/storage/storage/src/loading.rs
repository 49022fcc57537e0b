//! Keeps a storage node in the rack while it reads its disk.
//!
//! With millions of files that takes far longer than the metadata service waits for a node that is away. So a node whose
//! start is slow joins first, and says that it is not ready. See journal/restarting-a-large-node.md.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::anyhow;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use sk_membership::Membership;
use sk_protocol::manager::NodeStatus;
use sk_protocol::storage::{Disk, DiskReport, NamesRequest};
use sk_storage_client::StorageClient;
use sk_transport::NodeContext;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::status::stay_a_member;

/// Until then a node does nothing that others see, so one with a small disk that it must refuse has changed nothing.
const QUICK_START: Duration = Duration::from_millis(500);
/// Several times what the most files that a rack can hold take. The disk may be stuck.
const SLOWEST_START: Duration = Duration::from_secs(300);
/// It exists from an early join until the disk has been loaded.
const MARKER_FILE: &str = "loading";
const REPORT_EVERY: Duration = Duration::from_millis(500);

pub struct Loading {
    disk: Disk,
    client: StorageClient,
    began: Instant,
    marker: PathBuf,
    may_join_early: OnceLock<bool>,
    /// It begins when it is first polled.
    joining: Shared<BoxFuture<'static, Result<Membership, String>>>,
    /// Unknown until the chunks have been listed.
    pub capacity_bytes: Arc<OnceLock<u64>>,
    /// The disk is full, so the wait may never end.
    pub is_held_up: Arc<Notify>,
}

impl Loading {
    pub fn new(context: &NodeContext, client: StorageClient) -> Self {
        let capacity_bytes = Arc::<OnceLock<u64>>::default();
        let (joiner, capacity) = (context.clone(), capacity_bytes.clone());
        let joining = async move {
            let joined = Membership::join(&joiner, capacity.get().copied().unwrap_or(0), 0).await;
            joined.map_err(|error| format!("{error:#}"))
        };
        Self {
            disk: Disk(context.name.index),
            client,
            began: Instant::now(),
            marker: context.data_dir().join(MARKER_FILE),
            may_join_early: OnceLock::new(),
            joining: joining.boxed().shared(),
            capacity_bytes,
            is_held_up: Arc::default(),
        }
    }

    /// Returns once the start has taken so long that the node should serve what it can.
    ///
    /// It never does if the last such start did not end. A node that dies in every load would keep its seat for ever.
    pub async fn is_slow(&self) {
        sleep_until(self.began + QUICK_START).await;
        if !self.may_join_early.get_or_init(|| File::create_new(&self.marker).is_ok()) {
            std::future::pending().await
        }
    }

    pub fn note_end(&self) {
        // If it stays, the next slow start is only counted out.
        _ = fs::remove_file(&self.marker);
    }

    pub async fn join(&self) -> anyhow::Result<Membership> {
        self.joining.clone().await.map_err(|reason| anyhow!(reason))
    }

    /// `note` tells the operator what the node is waiting for.
    pub async fn wait_for<T>(
        &self,
        note: &str,
        part: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            biased;
            part = part => part,
            failure = self.stay_present(note) => failure,
        }
    }

    /// Returns only if the rack refuses the node.
    async fn stay_present<T>(&self, note: &str) -> anyhow::Result<T> {
        self.is_slow().await;
        let membership = self.join().await?;
        let report = async {
            loop {
                self.client.learn_addresses(&membership.view());
                let capacity_bytes = self.capacity_bytes.get().copied();
                membership.report(NodeStatus {
                    note: Some(note.into()),
                    capacity_bytes,
                    ..NodeStatus::default()
                });
                sleep(REPORT_EVERY).await;
            }
        };
        tokio::select! {
            failure = stay_a_member(&membership) => Err(failure.expect_err("it goes on while it can")),
            never = report => never,
            never = self.own_up_if_stuck() => never,
        }
    }

    /// The metadata service then does without this node, until that has begun a new life.
    async fn own_up_if_stuck<T>(&self) -> T {
        tokio::select! {
            () = sleep_until(self.began + SLOWEST_START) => {}
            () = self.is_held_up.notified() => {}
        }
        tracing::error!("the disk cannot be loaded for now, so other nodes take this one's part");
        _ = self.client.ask(NamesRequest::Disk(self.disk, DiskReport::Failed)).await;
        std::future::pending().await
    }
}
