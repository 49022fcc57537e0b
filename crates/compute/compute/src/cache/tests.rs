use sk_protocol::ids::{Incarnation, JobId, NodeId};
use sk_protocol::job::{Resources, User};
use sk_protocol::size::{ByteSize, GIB, MIB};

use super::*;

/// A job of 1G, which loses this share of its time for as long as its cache is smaller.
struct Job {
    node: VirtualNode,
    loss: f64,
    status: Status,
}

fn known(id: u64, loss: f64) -> Job {
    let node = VirtualNode {
        stay: 0,
        resumes: None,
        submitted: None,
        attempt: AttemptId { job: JobId(id), attempt: 0 },
        compute: NodeId { name: "compute-0".parse().unwrap(), incarnation: Incarnation(1) },
        user: User { uid: 1, gid: 1, groups: Vec::new() },
        resources: Resources { cpus: 1, memory: ByteSize(2 * GIB), ..Resources::default() },
        other_nodes: Vec::new(),
        is_need_known: true,
    };
    Job { node, loss, status: Status { bytes_to_fit: GIB, ..Status::default() } }
}

/// What each holds on average in half a minute, in MiB.
fn holdings<const N: usize>(node_bytes: u64, mut jobs: [Job; N]) -> [u64; N] {
    const REVIEWS: u64 = 3000;
    let (mut cache, mut now, mut sums) = (NodeCache::new(node_bytes), Instant::now(), [0; N]);
    jobs.iter().for_each(|job| _ = cache.add(&job.node, now));
    for _ in 0..REVIEWS {
        now += REVIEW_INTERVAL;
        for (Job { node, loss, status }, sum) in jobs.iter_mut().zip(&mut sums) {
            let demand = FileDemand::new(Default::default(), node.resources.memory.0, status);
            let share = cache.review(node.attempt, status, demand, now).memory_bytes;
            status.cached_bytes = (share - share / 17).min(GIB).min(status.cached_bytes + 16 * MIB);
            if status.cached_bytes < GIB {
                status.delays.add(REVIEW_INTERVAL.mul_f64(*loss), &[(GIB + GIB / 16, 1)]);
            }
            *sum += status.cached_bytes;
        }
    }
    sums.map(|sum| sum / REVIEWS / MIB)
}

#[test]
fn a_short_cache_goes_to_the_job_that_gains_most_and_starves_no_other() {
    let [hardly, much] = holdings(3 * GIB / 2, [known(1, 0.01), known(2, 0.5)]);
    assert!(much > 950 && hardly > 350, "{hardly} {much}");
}

#[test]
fn a_job_whose_need_is_known_is_not_squeezed_while_cache_is_idle() {
    assert!(holdings(4 * GIB, [known(1, 0.0), known(2, 0.0)]).iter().all(|&mib| mib > 1000));
    let mut new = known(1, 0.0);
    new.node.is_need_known = false;
    assert!(holdings(4 * GIB, [new])[0] < 512);
}
