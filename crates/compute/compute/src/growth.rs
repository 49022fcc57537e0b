//! Gives a running job the memory that the managers have added to its reservation, and asks them for more on its behalf.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Context;
use sk_protocol::size::ByteSize;

use crate::bounds::cgroup::JobGroup;
use crate::jobs::Job;
use crate::monitor::Monitor;
use crate::shim::Shim;

const OUTAGE_PAUSE: Duration = Duration::from_secs(1);

/// `told` is the reservation that the shim was admitted with.
pub async fn keep_following(
    monitor: &Monitor,
    job: &Job,
    shim: &Shim,
    group: Option<&JobGroup>,
    told: ByteSize,
) -> anyhow::Result<Infallible> {
    let applied = tokio::sync::watch::Sender::new(told);
    let apply = async {
        let mut memory = job.memory.subscribe();
        loop {
            let old = *applied.borrow();
            memory.wait_for(|&new| new > old).await?;
            let resources = job.resources();
            let bounds = monitor.bounds.of_job(&resources);
            group.map(|group| group.limit_memory(bounds)).transpose().context("cannot enlarge its cgroup")?;
            shim.raise_reservation(resources.memory.0, bounds).await;
            applied.send_replace(resources.memory);
        }
    };
    let ask = async {
        let mut wishes = job.wanted_memory.subscribe();
        loop {
            let wanted = *wishes.borrow_and_update();
            if let Some(wanted) = wanted {
                tracing::info!(job = %job.node.attempt.job, %wanted, "a job asks for more memory");
                let before = *applied.borrow();
                let granted = monitor.membership.manager().grow_memory(&job.node, wanted).await;
                if let Ok(memory) = granted {
                    job.raise_memory(memory);
                    applied.subscribe().wait_for(|&it| it >= memory).await?;
                    // During an outage the managers neither give nor refuse. The shim then asks again, for as long as it takes.
                    if memory <= before && memory < wanted {
                        tokio::time::sleep(OUTAGE_PAUSE).await;
                    }
                }
                shim.grown(granted.map(drop).map_err(|error| error.to_string())).await;
            }
            wishes.changed().await?;
        }
    };
    tokio::select! {
        failure = apply => failure,
        failure = ask => failure,
    }
}
