//! What the page shows. The rack keeps no time series, so the dashboard samples it and remembers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;
use sk_membership::ManagerClient;
use sk_protocol::compute::{ComputeRpc, LiveJob, Request, Response};
use sk_protocol::ids::{AttemptId, JobId, Role};
use sk_protocol::job::{JobInfo, Timestamp};
use sk_protocol::manager::{JobFilter, RackStatus};
use sk_protocol::sharing::ShareInfo;
use sk_transport::Endpoint;

use super::clients::Clients;
use super::jobs::{Filter, Jobs, Selection};
use super::waste::{self, Holding, UserFigures};
use crate::commands::shares;

const INTERVAL: Duration = Duration::from_secs(1);
/// A longer job's samples are thinned out, so that they always span all of it.
const SAMPLES_A_JOB: usize = 512;
/// Older jobs are listed, but have no charts.
const ENDED_JOBS_SAMPLED: usize = 100;

#[derive(Serialize)]
pub struct Overview {
    status: Option<RackStatus>,
    shares: Vec<shares::Listing>,
    users: Vec<UserFigures>,
    #[serde(flatten)]
    jobs: Selection,
    /// The browser's clock may differ from the rack's.
    now: Timestamp,
    /// Why the rest is out of date.
    error: Option<String>,
}

#[derive(Clone, Serialize)]
pub struct Sample {
    seconds: f64,
    memory_bytes: u64,
    cached_bytes: u64,
    faults: u64,
    misses: u64,
}

#[derive(Default)]
pub struct History {
    status: Mutex<Option<RackStatus>>,
    jobs: Mutex<Jobs>,
    shares: Mutex<Vec<ShareInfo>>,
    error: Mutex<Option<String>>,
    samples: Mutex<BTreeMap<JobId, Vec<Sample>>>,
}

impl History {
    pub fn start(manager: ManagerClient, endpoint: Endpoint) -> Arc<Self> {
        let history = Arc::<Self>::default();
        let (sampled, compute) = (history.clone(), Clients::new(endpoint));
        tokio::spawn(async move {
            loop {
                let error = sampled.sample(&manager, &compute).await.err();
                *sampled.error.lock() = error.map(|error| error.to_string());
                tokio::time::sleep(INTERVAL).await;
            }
        });
        history
    }

    pub fn overview(&self, filter: &Filter) -> Overview {
        let (status, error) = (self.status.lock().clone(), self.error.lock().clone());
        let shares = self.shares.lock().iter().cloned().map(shares::Listing::of).collect();
        let jobs = self.jobs.lock();
        Overview {
            status,
            shares,
            users: jobs.users().into(),
            jobs: jobs.select(filter),
            now: Timestamp::now(),
            error,
        }
    }

    /// Nothing, while the figures are out of date.
    pub fn waste_metrics(&self) -> String {
        let jobs = self.jobs.lock();
        if self.error.lock().is_some() {
            String::new()
        } else {
            waste::metrics(jobs.holdings(), jobs.users())
        }
    }

    pub fn samples(&self, job: JobId) -> Vec<Sample> {
        self.samples.lock().get(&job).cloned().unwrap_or_default()
    }

    async fn sample(&self, manager: &ManagerClient, compute: &Clients<ComputeRpc>) -> Result<()> {
        let status = manager.confirmed_status().await?;
        *self.status.lock() = Some(status.clone());
        let busy = status.nodes.iter().filter(|node| node.name.role == Role::Compute && node.jobs > 0);
        let mut live = BTreeMap::new();
        for answer in compute.ask_all(busy.collect(), Request::LiveJobs).await {
            if let Ok(Response::LiveJobs(jobs)) = answer {
                jobs.iter().for_each(|job| self.record(job));
                live.extend(jobs.into_iter().map(|job| (job.attempt, job)));
            }
        }

        *self.shares.lock() = manager.shares().await?;
        let mut active = manager
            .jobs(JobFilter { active_only: true, with_sandboxes: true, ..JobFilter::default() })
            .await?;
        let holdings = holdings(&active, &live);
        active.retain(|job| job.step_of.is_none());
        let after = self.jobs.lock().settled_up_to(&active);
        let changed = manager.jobs(JobFilter { after, ..JobFilter::default() }).await?;
        let mut jobs = self.jobs.lock();
        jobs.update(active.into_iter().chain(changed).filter(|job| job.step_of.is_none()), &holdings);
        let kept = jobs.recent(ENDED_JOBS_SAMPLED);
        self.samples.lock().retain(|id, _| kept.contains(id));
        Ok(())
    }

    fn record(&self, job: &LiveJob) {
        let mut all = self.samples.lock();
        let samples = all.entry(job.attempt.job).or_default();
        let seconds = job.report.wall_seconds;
        if samples.last().is_some_and(|last| last.seconds >= seconds) {
            // The job was requeued, and its clock has started again.
            samples.clear();
        }
        if samples.len() >= SAMPLES_A_JOB {
            let (spacing, mut next) = (seconds / (SAMPLES_A_JOB / 2) as f64, 0.0);
            samples.retain(|sample| {
                let keep = sample.seconds >= next;
                next = if keep { sample.seconds + spacing } else { next };
                keep
            });
        }
        let (faults, misses) = (job.report.faults, job.report.misses);
        samples.push(Sample {
            seconds,
            memory_bytes: job.used_bytes,
            cached_bytes: job.cached_bytes,
            faults,
            misses,
        });
    }
}

fn holdings(active: &[JobInfo], live: &BTreeMap<AttemptId, LiveJob>) -> BTreeMap<JobId, Holding> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for (head, part) in active.iter().filter_map(|job| Some((job.step_of?, job))) {
        parts.entry(head).or_default().push((part, live.get(&part.attempt)));
    }
    let holding = |job: &JobInfo| {
        let parts = parts.get(&job.attempt.job).map_or(&[][..], Vec::as_slice);
        Some((job.attempt.job, Holding::of(job, live.get(&job.attempt)?, parts)))
    };
    active.iter().filter_map(holding).collect()
}
