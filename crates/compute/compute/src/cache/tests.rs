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

fn job(id: u64, loss: f64) -> Job {
    let node = VirtualNode {
        stay: 0,
        resumes: None,
        submitted: None,
        attempt: AttemptId { job: JobId(id), attempt: 0 },
        compute: NodeId { name: "compute-0".parse().unwrap(), incarnation: Incarnation(1) },
        user: User { uid: 1, gid: 1, groups: Vec::new() },
        resources: Resources { cpus: 1, memory: ByteSize(2 * GIB), ..Resources::default() },
        other_nodes: Vec::new(),
        is_need_known: false,
    };
    Job { node, loss, status: Status { bytes_to_fit: GIB, is_paging: true, ..Status::default() } }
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
    let [hardly, much] = holdings(3 * GIB / 2, [job(1, 0.01), job(2, 0.5)]);
    assert!(much > 950 && hardly > 350, "{hardly} {much}");
}

#[test]
fn no_job_is_squeezed_while_cache_is_idle() {
    assert!(holdings(4 * GIB, [job(1, 0.0), job(2, 0.0)]).iter().all(|&mib| mib > 1000));
}

/// Reviews a job that holds so much, and has evicted nothing.
fn review(cache: &mut NodeCache, Job { node, status, .. }: &Job, cached_bytes: u64) -> Share {
    let status = Status { cached_bytes, bytes_to_fit: cached_bytes, ..status.clone() };
    let demand = FileDemand::new(Default::default(), node.resources.memory.0, &status);
    cache.review(node.attempt, &status, demand, Instant::now())
}

#[test]
fn a_job_is_reviewed_often_only_when_it_could_soon_use_more_than_it_has() {
    let (mut cache, [first, second]) = (NodeCache::new(3 * GIB), [job(1, 0.0), job(2, 0.0)]);
    cache.add(&first.node, Instant::now());
    assert_eq!(review(&mut cache, &first, 3 * GIB).interval, CALM_REVIEW_INTERVAL);
    cache.add(&second.node, Instant::now());
    assert_eq!(review(&mut cache, &first, 3 * GIB).interval, REVIEW_INTERVAL);
    review(&mut cache, &first, 100 * MIB);
    review(&mut cache, &second, 100 * MIB);
    assert_eq!(review(&mut cache, &first, 100 * MIB).interval, CALM_REVIEW_INTERVAL);
}

#[test]
fn grants_never_exceed_the_node_and_a_job_is_woken_exactly_when_its_grant_is_cut() {
    let (mut cache, jobs) = (NodeCache::new(4 * GIB), [job(1, 0.0), job(2, 0.0)]);
    let mut grants = [cache.add(&jobs[0].node, Instant::now()), 0];
    let mut cuts = cache.tenant(jobs[0].node.attempt).cuts.subscribe();
    grants[1] = cache.add(&jobs[1].node, Instant::now());
    let mut wakes = 0;
    for mib in (0..3000).step_by(16) {
        if cuts.has_changed().unwrap() {
            cuts.mark_unchanged();
            let share = review(&mut cache, &jobs[0], 100 * MIB).memory_bytes;
            assert!(share < std::mem::replace(&mut grants[0], share));
            wakes += 1;
        }
        assert!(grants[0] + grants[1] <= 4 * GIB && grants[1] > mib * MIB, "{grants:?} {mib}");
        grants[1] = review(&mut cache, &jobs[1], mib * MIB).memory_bytes;
    }
    assert!((2..6).contains(&wakes), "{wakes}");
}

#[test]
fn a_pinned_cache_gives_way_only_to_what_cannot_be_evicted_and_only_for_that_long() {
    let (mut cache, [mut locker, mut pinned, other]) =
        (NodeCache::new(600 * MIB), [1, 2, 3].map(|id| job(id, 0.0)));
    pinned.node.resources.cache = Some(ByteSize(500 * MIB));
    [&locker, &pinned, &other].iter().for_each(|job| _ = cache.add(&job.node, Instant::now()));
    let mut cuts = cache.tenant(pinned.node.attempt).cuts.subscribe();
    for (locked, left) in [(84, 500), (280, 304), (0, 500)] {
        locker.status.unevictable_bytes = locked * MIB;
        let first = review(&mut cache, &locker, 300 * MIB).memory_bytes;
        assert_eq!(cuts.has_changed().unwrap(), left < 500);
        cuts.mark_unchanged();
        let [second, third] = [&pinned, &other].map(|job| review(&mut cache, job, 300 * MIB).memory_bytes);
        assert_eq!(second, left * MIB);
        assert!(first >= locked * MIB && third >= LEAST_BYTES && first + second + third <= 600 * MIB);
    }
}

#[test]
fn a_job_that_gains_more_is_not_granted_what_another_has_locked() {
    let mut locker = job(1, 0.0);
    locker.status.unevictable_bytes = 450 * MIB;
    let mut cache = NodeCache::new(GIB);
    let mut hungry = job(2, 0.0);
    hungry.status.delays.add(Duration::from_secs(1), &[(2 * GIB, 1)]);
    [&locker, &hungry].iter().for_each(|job| _ = cache.add(&job.node, Instant::now()));
    review(&mut cache, &locker, 450 * MIB);
    assert!(review(&mut cache, &hungry, GIB).memory_bytes <= GIB - 450 * MIB);
}
