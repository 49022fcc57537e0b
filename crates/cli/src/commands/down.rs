//! `splitkernel down`

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use sk_protocol::compute::{ComputeRpc, Request, Response};
use sk_protocol::config::RackConfig;
use sk_protocol::ids::Role;
use sk_protocol::job::{JobInfo, JobState};
use sk_protocol::manager::JobFilter;
use sk_protocol::memory::{Answer, MemoryRpc, Query};
use sk_storage_client::StorageClient;
use sk_transport::{CallError, Endpoint};

use crate::host::Host;
use crate::rack::{Rack, observer};

/// The storage nodes may have no leader, and the rack must stop all the same.
const POSITION_TIMEOUT: Duration = Duration::from_secs(2);
const NODE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// Stop even if jobs are suspended, which lose all that they have in memory
    #[arg(long)]
    force: bool,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    if !Host::was_used(rack) {
        return Ok(());
    }
    let host = Host::lock(rack)?;
    let connection = rack.connect();
    if !arguments.force && (host.runs_any(Role::Memory)? || host.runs_any(Role::Compute)?) {
        match &connection {
            Ok((config, endpoint)) => refuse_if_jobs_may_be_lost(&host, config, endpoint).await?,
            Err(error) => bail!(
                "cannot tell whether jobs are suspended, which would be lost; mend this, or run \
                 `splitkernel down --force`: {error:#}"
            ),
        }
    }
    if let Ok((config, endpoint)) = connection
        && host.runs_any(Role::Storage)?
        && host.runs_any(Role::Manager)?
    {
        host.stop_writers(&config)?;
        // With this position, the next start can tell whether the storage nodes' disks are still the same.
        let keep = async {
            if let Some(position) = StorageClient::new(endpoint.clone(), &config).log_position().await {
                sk_consensus::keep_storage_position(&endpoint, &config, position).await;
            }
        };
        _ = tokio::time::timeout(POSITION_TIMEOUT, keep).await;
    }
    host.stop_all()
}

/// A rack whose managers do not answer must be able to stop too, so then its other nodes are asked. A job that has left its
/// node has a checkpoint on the memory nodes, but a small one that is suspended in place has nothing there.
async fn refuse_if_jobs_may_be_lost(host: &Host<'_>, config: &RackConfig, endpoint: &Endpoint) -> Result<()> {
    let active = JobFilter { active_only: true, ..JobFilter::default() };
    if host.runs_any(Role::Manager)?
        && let Ok(jobs) = observer(config, endpoint).jobs(active).await
    {
        return refuse_if_any_is_suspended(&jobs);
    }
    let nodes = config.nodes_of(Role::Memory).chain(config.nodes_of(Role::Compute));
    for (name, node) in nodes.filter(|(name, _)| host.is_running(&name.to_string())) {
        let holds_nothing = if name.role == Role::Memory {
            let answer =
                endpoint.client::<MemoryRpc>(name, &node.address).call(Query::FindAny, NODE_TIMEOUT).await;
            matches!(answer, Ok(Ok(Answer::IsKept(false))))
        } else {
            match endpoint
                .client::<ComputeRpc>(name, &node.address)
                .call(Request::LiveJobs, NODE_TIMEOUT)
                .await
            {
                Ok(Ok(Response::LiveJobs(jobs))) => jobs.is_empty(),
                // A compute node offers this service only once it has joined the rack, and has no job until then.
                answer => matches!(answer, Err(CallError::Rejected(_) | CallError::Refused)),
            }
        };
        ensure!(
            holds_nothing || !host.is_running(&name.to_string()),
            "the managers do not answer, and {name} may hold a suspended job, which would be lost; start them with \
             `splitkernel up`, or run `splitkernel down --force`"
        );
    }
    Ok(())
}

fn refuse_if_any_is_suspended(jobs: &[JobInfo]) -> Result<()> {
    let mut suspended = jobs.iter().filter(|job| job.state == JobState::Suspended && job.step_of.is_none());
    let Some(first) = suspended.next() else { return Ok(()) };
    let others = match suspended.count() {
        0 => "is".into(),
        more => format!("and {more} more are"),
    };
    bail!(
        "job {} {others} suspended, and memory nodes keep nothing when they stop; resume or cancel such jobs, or run \
         `splitkernel down --force`",
        first.attempt.job
    )
}
