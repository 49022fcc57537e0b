//! The global manager: members, epochs, the job queue and virtual nodes, on three replicas.
//!
//! [`state`] is what the replicas agree on, and [`detector`] is what one replica has heard. Neither has a clock or a
//! socket. The other modules feed them, and carry out what they decide.

pub mod detector;
mod duties;
mod listen;
mod replicated;
mod service;
pub mod state;
mod status;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use sk_consensus::Group;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::manager::ManagerRpc;
use sk_transport::NodeContext;
use tokio::sync::Notify;

use crate::detector::{Detector, Timing};
use crate::replicated::{News, Replicated};

struct Manager {
    name: NodeName,
    started: Instant,
    config: Arc<RackConfig>,
    group: Group<Replicated>,
    news: Arc<News>,
    detector: Mutex<Detector>,
    /// The detector may have something that cannot wait for the next tick.
    alarm: Notify,
    /// When each queued attached job was last asked after, at this replica.
    watched: Mutex<BTreeMap<JobId, Instant>>,
}

/// Runs one replica, for ever.
pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let news = Arc::new(News::default());
    let folder = context.data_dir().join("raft");
    let manager = Arc::new(Manager {
        name: context.name,
        started: Instant::now(),
        config: context.config.clone(),
        group: Group::start(&context, &folder, Replicated::new(news.clone())).await?,
        news,
        detector: Mutex::new(Detector::new(Timing::of(&context.config))),
        alarm: Notify::new(),
        watched: Mutex::default(),
    });
    manager.register_metrics(&context.metrics);
    manager.listen(&context)?;
    let served = manager.clone();
    context.listener.serve::<ManagerRpc, _>(move |peer, request| served.clone().answer(peer, request));
    manager.do_duties(&context).await
}
