//! The storage monitor: it keeps copies of chunks, and may be a member of the group that keeps the names.
//!
//! - [`store`] is this node's disk, served by [`chunk_service`] and looked after by [`upkeep`].
//! - [`names`] is the replicated state, served by [`names_service`] and looked after by [`leader`].
//!
//! Files stay readable and writable without the manager, which only says who is away or draining.

mod chunk_service;
mod format;
mod leader;
mod monitor;
mod names;
mod names_service;
mod store;
mod upkeep;

use std::sync::Arc;

use sk_protocol::storage::{Chunks, Names};
use sk_transport::NodeContext;

use crate::monitor::Monitor;

pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let monitor = Arc::new(Monitor::start(context).await?);
    let listener = &monitor.context.listener;
    let served = monitor.clone();
    listener.serve::<Chunks, _>(move |peer, request| chunk_service::answer(served.clone(), peer, request));
    let served = monitor.clone();
    listener.serve::<Names, _>(move |peer, call| names_service::answer(served.clone(), peer, call));

    tokio::spawn(leader::run(monitor.clone()));
    tokio::spawn(upkeep::run(monitor.clone()));
    upkeep::report_to_manager(&monitor).await
}
