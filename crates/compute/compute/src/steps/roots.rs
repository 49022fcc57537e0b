//! Gives a job's parts on other nodes the root that the job began with.
//!
//! They get it from the job's own monitor. A step could name any image, and folders may have been replaced since.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use sk_protocol::ids::{AttemptId, NodeName};
use sk_protocol::steps::{ROOTS_SINCE, Root, RootRpc};
use sk_protocol::version::Version;

use super::sandboxes::{FIRST_PAUSE, back_off, rack_version};
use crate::jobs::{Job, Jobs};
use crate::monitor::Monitor;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub fn offer(monitor: &Monitor) {
    let jobs = monitor.jobs.clone();
    monitor.context.listener.serve::<RootRpc, _>(move |_, attempt| root_of(jobs.clone(), attempt));
}

async fn root_of(jobs: Arc<Jobs>, attempt: AttemptId) -> Option<Root> {
    let job = jobs.get(attempt)?;
    let running = job.running.get()?;
    let (image, files_alias) = (&running.launch.program.image, &running.launch.program.files_alias);
    Some(Root { image: image.clone(), files_alias: files_alias.clone(), ..running.shim.root().await.ok()? })
}

/// The attempt that a sandbox or a step is a part of, and its node.
pub struct RootSource {
    attempt: AttemptId,
    node: NodeName,
    /// The rack's, when the part was opened.
    version: Version,
}

impl RootSource {
    /// It asks the managers, so a sandbox does this before it counts as open.
    pub async fn of(monitor: &Monitor, part: &Job) -> anyhow::Result<Self> {
        let parent = monitor.membership.manager().job(part.spec.parent.context("it has no job")?).await?;
        let node = parent.compute.context("its job has no node")?.0.name;
        Ok(Self {
            attempt: parent.attempt,
            node,
            version: rack_version(&monitor.membership, ROOTS_SINCE).await,
        })
    }

    /// Waits for as long as that node is silent. If it has failed, the part is killed with its job.
    pub async fn copy_root(self, monitor: &Monitor, part: &Job) {
        let (Self { attempt, node, version }, mut pause) = (self, FIRST_PAUSE);
        if version.max(monitor.membership.view().version) < ROOTS_SINCE {
            return;
        }
        loop {
            let address = monitor.membership.view().members.get(&node).map(|member| member.address.clone());
            let client = monitor.context.endpoint.client::<RootRpc>(node, address.unwrap_or_default());
            if let Ok(Some(root)) = client.call(attempt, CALL_TIMEOUT).await {
                return drop(part.shared_root.set(root));
            }
            back_off(&mut pause).await;
        }
    }
}
