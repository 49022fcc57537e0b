//! A day on 64 compute nodes, on which every user wants more than their share.
//!
//! `--no-capture` prints the figures that journal/fair-share.md has.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sk_protocol::sharing::{Holder, Setting};
use sk_protocol::size::MIB;

use super::*;

const NODES: u32 = 64;
const NODE_CPUS: u32 = 32;
const DAY: u64 = 86_400;
const MORNING: Timestamp = Timestamp(1 << 40);

struct Habits {
    uid: u32,
    /// Of the rack, by the shares that `run` sets.
    part: f64,
    cpus: &'static [u32],
    /// The longest job takes 16 times as long, and each doubling is as likely as any other.
    shortest_seconds: f64,
    sets_limits: bool,
}

const USERS: [Habits; 6] = [
    Habits { uid: 1, part: 0.3, cpus: &[1, 2, 4, 8, 16], shortest_seconds: 600.0, sets_limits: true },
    Habits { uid: 2, part: 0.1, cpus: &[1], shortest_seconds: 900.0, sets_limits: true },
    Habits { uid: 3, part: 0.15, cpus: &[32], shortest_seconds: 900.0, sets_limits: true },
    Habits { uid: 4, part: 0.15, cpus: &[4, 8], shortest_seconds: 300.0, sets_limits: false },
    Habits { uid: 5, part: 0.2, cpus: &[8, 16, 24], shortest_seconds: 600.0, sets_limits: true },
    Habits { uid: 6, part: 0.1, cpus: &[2, 3, 6], shortest_seconds: 300.0, sets_limits: true },
];

struct Arrival {
    at: u64,
    user: usize,
    seconds: u64,
    spec: JobSpec,
}

/// Each user submits their part of a day's work, evenly and four hours ahead. So the order of submission alone keeps the
/// shares too, and does the same mix of jobs. With `flood`, the user with the smallest jobs first submits half a day of the
/// whole rack's.
fn arrivals(seed: u64, flood: bool) -> Vec<Arrival> {
    let (mut random, mut all) = (StdRng::seed_from_u64(seed), Vec::new());
    for (user, habits) in USERS.iter().enumerate() {
        let (floods, mut due) = (flood && habits.cpus == [1], -4.0 * 3600.0);
        while due < (if floods { 5 * DAY } else { DAY }) as f64 {
            let cpus = habits.cpus[random.random_range(0..habits.cpus.len())];
            let seconds = habits.shortest_seconds * random.random_range(0.0..4.0f64).exp2();
            let mut spec = sharing::job_of(habits.uid, cpus);
            spec.resources.memory = ByteSize(u64::from(cpus) * random.random_range(256..4096) * MIB);
            spec.time_limit_seconds =
                habits.sets_limits.then(|| (seconds * random.random_range(1.1..3.0)) as u64);
            all.push(Arrival {
                at: if floods { 0 } else { (due + 4.0 * 3600.0) as u64 },
                user,
                seconds: seconds as u64,
                spec,
            });
            due += seconds * f64::from(cpus) / (habits.part * f64::from(NODES * NODE_CPUS));
        }
    }
    all.sort_by_key(|arrival| arrival.at);
    all.iter_mut().for_each(|arrival| arrival.at = arrival.at.saturating_sub(4 * 3600));
    all
}

#[derive(Debug)]
struct Day {
    jobs: u32,
    /// What each user got, over their part of what all got.
    of_their_part: [f64; 6],
}

/// Unless `is_shared`, all jobs are one user's, and start in the order of their submission.
fn run(arrivals: &[Arrival], is_shared: bool) -> Day {
    let mut rack = Rack { now: MORNING, nodes_are_deaf: true, ..Rack::new(0, &[8192; 4]) };
    (0..NODES).for_each(|index| _ = rack.join_with_cpus(&format!("compute-{index}"), 64, NODE_CPUS));
    for (account, members, shares) in [("a", [1, 2], 4), ("b", [3, 4], 3)] {
        rack.allow(Holder::Account(account.into()), Setting::Members(members.into()));
        rack.allow(Holder::Account(account.into()), Setting::Shares(shares));
    }
    rack.allow(Holder::User(1), Setting::Shares(3));
    rack.allow(Holder::User(5), Setting::Shares(2));

    let (mut coming, mut waiting, mut ends) =
        (arrivals.iter().peekable(), BTreeMap::new(), BinaryHeap::new());
    let (mut jobs, mut cpu_seconds, began) = (0, [0.0; 6], long_queues::cpu_time());
    loop {
        let next_end = ends.peek().map_or(DAY, |&Reverse((at, _))| at);
        let now = coming.peek().map_or(next_end, |arrival| next_end.min(arrival.at));
        if now >= DAY {
            break;
        }
        rack.now = Timestamp(MORNING.0 + now * 1000);
        if let Some(arrival) = coming.next_if(|arrival| arrival.at == now) {
            let mut spec = arrival.spec.clone();
            spec.user.uid = if is_shared { spec.user.uid } else { UID };
            spec.time_limit_seconds = spec.time_limit_seconds.filter(|_| is_shared);
            let reply = rack.commit(None, Submit::first_try(Token(rand::random()), spec).into());
            let Reply::Submitted(id) = reply else { panic!("{reply:?}") };
            waiting.insert(id, arrival);
        } else if let Some(Reverse((_, id))) = ends.pop() {
            let JobInfo { attempt, compute, .. } = rack.job(id);
            let outcome =
                Outcome { state: JobState::Completed, exit: Exit::Code(0), reason: None, report: None };
            rack.commit(None, Command::Ended { node: compute.unwrap().0, attempt, outcome }.into());
            jobs += 1;
        }
        for id in std::mem::take(&mut rack.state.queue.touched).jobs {
            if let Some(Arrival { user, seconds, spec, .. }) = waiting.remove(&id) {
                cpu_seconds[*user] += (u64::from(spec.resources.cpus) * (DAY - now).min(*seconds)) as f64;
                ends.push(Reverse((now + seconds, id)));
            }
        }
        assert!(rack.state.queue.loads.values().all(|load| load.taken.cpus <= NODE_CPUS));
    }
    let total: f64 = cpu_seconds.iter().sum();
    let day =
        Day { jobs, of_their_part: std::array::from_fn(|user| cpu_seconds[user] / total / USERS[user].part) };
    let (busy, entry) = (
        total / f64::from(NODES * NODE_CPUS) / DAY as f64,
        (long_queues::cpu_time() - began) / rack.state.entries as u32,
    );
    println!("shared: {is_shared:5} {day:.3?}, {busy:.3} of the CPUs busy, {entry:.0?} an entry");
    day
}

fn assert_shares_are_kept(day: &Day) {
    assert!(day.of_their_part.iter().all(|it| (0.9..1.1).contains(it)), "a share is missed: {day:?}");
}

fn seed() -> u64 {
    std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap())
}

#[test]
fn shares_are_kept_within_a_tenth_for_at_most_3_percent_of_the_jobs() {
    let even = arrivals(seed(), false);
    let (in_order, shared) = (run(&even, false), run(&even, true));
    assert_shares_are_kept(&shared);
    assert!(shared.jobs * 100 >= in_order.jobs * 97, "{shared:?} against {in_order:?}");
}

#[test]
fn a_flood_of_the_smallest_jobs_gets_no_more_than_its_share() {
    assert_shares_are_kept(&run(&arrivals(seed(), true), true));
}
