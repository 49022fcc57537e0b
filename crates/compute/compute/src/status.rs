//! Tells the manager, and the node's metrics, how much memory its jobs have, and whether anything is left of them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use sk_protocol::manager::NodeStatus;

use crate::cache_use::{CacheGauge, Sample};
use crate::idleness::Idleness;
use crate::monitor::Monitor;

const STATUS_INTERVAL: Duration = Duration::from_millis(500);

pub async fn keep_reporting(monitor: &Monitor) {
    let metrics = &monitor.context.metrics;
    let running_jobs = metrics.gauge("jobs_running", "Jobs on this node");
    let cached_bytes = metrics.gauge("job_cached_bytes", "Job memory that is on this node");
    let memory_bytes = metrics.gauge("job_memory_bytes", "Job memory, wherever it is");
    let mut idleness = Idleness::default();
    let (cache_bytes, cpus) = (monitor.cache.lock().bytes(), monitor.cpus.lock().size());
    let mut gauge = CacheGauge::new(cache_bytes, cpus, Instant::now());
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
        let cpu_times = jobs.iter().filter_map(|job| {
            let usage = job.running.get()?.shim.last_status().report.usage?;
            Some((job.node.attempt, usage.user_cpu_seconds + usage.system_cpu_seconds))
        });
        let idle_jobs = idleness.observe(Instant::now(), cpu_times);
        let samples = jobs.iter().filter_map(|job| {
            Some(Sample::of(job.node.attempt, &job.node.resources, &job.running.get()?.shim.last_status()))
        });
        let cache_use = gauge.observe(Instant::now(), samples.collect());
        drop(jobs);
        let warning =
            monitor.spares.fault().map(|fault| format!("it cannot start jobs, and gets none: {fault}"));
        monitor.membership.report(NodeStatus {
            epoch: monitor.membership.view().epoch,
            used_bytes: cached,
            ready: warning.is_none(),
            warning,
            fully_replicated: true,
            details: BTreeMap::from([("job_memory_bytes".into(), used)]),
            idle_after: (!has_jobs && !has_attachments).then_some(last_order),
            idle_jobs,
            cache_use,
            ..NodeStatus::default()
        });
        monitor.cpus.lock().observe(&std::fs::read_to_string("/proc/stat").unwrap_or_default());
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}
