//! Tells the manager, and the node's metrics, how much memory its jobs have, and whether anything is left of them.

use std::collections::BTreeMap;
use std::time::Duration;

use sk_protocol::manager::NodeStatus;

use crate::monitor::Monitor;

const STATUS_INTERVAL: Duration = Duration::from_millis(500);

pub async fn keep_reporting(monitor: &Monitor) {
    let metrics = &monitor.context.metrics;
    let running_jobs = metrics.gauge("jobs_running", "Jobs on this node");
    let cached_bytes = metrics.gauge("job_cached_bytes", "Job memory that is on this node");
    let memory_bytes = metrics.gauge("job_memory_bytes", "Job memory, wherever it is");
    loop {
        // A job passes through these in this order, so none is missed.
        let last_order = *monitor.last_order.lock();
        let jobs = monitor.jobs.all();
        let (has_jobs, has_attachments) = (!jobs.is_empty(), !monitor.attachments.is_empty());
        let statuses = || jobs.iter().filter_map(|job| Some(job.running.get()?.shim.last_status()));
        let cached: u64 = statuses().map(|status| status.cached_bytes).sum();
        let used: u64 = statuses().map(|status| status.used_bytes).sum();
        running_jobs.set(jobs.len() as i64);
        cached_bytes.set(cached as i64);
        memory_bytes.set(used as i64);
        drop(jobs);
        monitor.membership.report(NodeStatus {
            epoch: monitor.membership.view().epoch,
            used_bytes: cached,
            ready: true,
            fully_replicated: true,
            details: BTreeMap::from([("job_memory_bytes".into(), used)]),
            idle_after: (!has_jobs && !has_attachments).then_some(last_order),
            ..NodeStatus::default()
        });
        monitor.cpus.lock().observe(&std::fs::read_to_string("/proc/stat").unwrap_or_default());
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}
