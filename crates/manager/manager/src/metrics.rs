//! A replica's Prometheus metrics.

use std::sync::Arc;

use sk_transport::Metrics;

use crate::monitor::Monitor;

pub fn register(monitor: &Arc<Monitor>, metrics: &Metrics) {
    let gauge = |name, help, read: fn(&Monitor) -> u64| {
        let monitor = monitor.clone();
        metrics.gauge_with(name, help, move || read(&monitor));
    };
    gauge("manager_is_leader", "1 on the replica that leads", |monitor| {
        monitor.group.status().is_leader.into()
    });
    gauge("manager_term", "The Raft term, which rises with each election", |monitor| {
        monitor.group.status().term
    });
    gauge("manager_epoch", "The number of the latest view", |monitor| monitor.news.view.borrow().epoch.0);
    gauge("manager_pending_jobs", "Jobs that wait", |monitor| {
        monitor.read(|state| state.queue.pending_jobs() as u64)
    });
    gauge("manager_running_jobs", "Jobs that run", |monitor| {
        monitor.read(|state| state.queue.running_jobs() as u64)
    });
    gauge("manager_reserved_bytes", "The running jobs' --mem", |monitor| {
        monitor.read(|state| state.queue.reserved_bytes())
    });
    gauge("manager_fully_replicated", "1 if everything has all its copies", |monitor| {
        monitor.status().fully_replicated.into()
    });
    let applied = monitor.group.applied();
    metrics.counter_with("manager_log_entries", "Entries applied from the log", move || *applied.borrow());
}
