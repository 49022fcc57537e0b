//! One scrape for the whole rack, so that no node needs a port without authentication.

use std::collections::BTreeMap;

use sk_membership::ManagerClient;
use sk_protocol::manager::{NodeInfo, NodeState, RackStatus};
use sk_transport::{Endpoint, Metrics, MetricsRpc};

use super::clients::Clients;

const END: &str = "# EOF";

pub struct Scraper {
    manager: ManagerClient,
    nodes: Clients<MetricsRpc>,
}

impl Scraper {
    pub fn new(manager: ManagerClient, endpoint: Endpoint) -> Self {
        Self { manager, nodes: Clients::new(endpoint) }
    }

    /// A rack whose manager is silent shows as one with no leader and no nodes.
    pub async fn scrape(&self, of_jobs: String) -> String {
        let status = self.manager.confirmed_status().await.unwrap_or_default();
        let mut texts = self.nodes.ask_all(status.nodes.iter().collect(), ()).await;
        texts.extend(status.nodes.iter().map(of_node));
        texts.extend([of_rack(&status), of_jobs]);
        merge(&texts)
    }
}

fn encode(metrics: Metrics, gauges: &[(&str, &str, u64)]) -> String {
    for &(name, help, value) in gauges {
        metrics.gauge_with(name, help, move || value);
    }
    metrics.encode()
}

fn of_rack(status: &RackStatus) -> String {
    let gauges = [
        ("rack_has_leader", "Whether the manager has a leader", status.leader.is_some().into()),
        ("rack_fully_replicated", "Whether everything has all its copies", status.fully_replicated.into()),
        ("rack_admitting", "Whether a job that fits would start now", status.admitting.into()),
        ("rack_running_jobs", "Jobs that run", status.running_jobs),
        ("rack_pending_jobs", "Jobs that wait", status.pending_jobs),
        ("rack_reserved_bytes", "The sum of the running jobs' reservations", status.reserved_bytes),
        ("rack_reservable_bytes", "The most that jobs can reserve", status.reservable_bytes),
    ];
    encode(Metrics::for_rack(), &gauges)
}

fn of_node(node: &NodeInfo) -> String {
    let gauges = [
        ("node_up", "Whether the node is caught up and serving", (node.state == NodeState::Up).into()),
        ("node_used_bytes", "Frames, cache or disk in use", node.used_bytes),
        ("node_capacity_bytes", "Frames, cache or disk in all", node.capacity_bytes),
        ("node_allocated_cpus", "CPUs given to jobs", node.allocated_cpus.into()),
    ];
    encode(Metrics::for_node(node.name), &gauges)
}

/// The format wants each family's description once, followed by all its samples.
fn merge(texts: &[String]) -> String {
    let mut families = BTreeMap::<&str, Vec<&str>>::new();
    for text in texts {
        let mut family = "";
        for line in text.lines().filter(|line| *line != END) {
            let described = line.strip_prefix("# ").and_then(|comment| comment.split(' ').nth(1));
            family = described.unwrap_or(family);
            let lines = families.entry(family).or_default();
            if described.is_none() || lines.iter().all(|earlier| earlier.starts_with('#') && *earlier != line)
            {
                lines.push(line);
            }
        }
    }
    families.into_values().flatten().chain([END]).flat_map(|line| [line, "\n"]).collect()
}
