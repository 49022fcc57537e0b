//! The manager's state machine, on a virtual clock, with compute nodes that only count down their jobs' seconds.

use anyhow::{Context, Result, bail};
use sk_manager::leader::{Ask, Leader, Submit};
use sk_manager::state::{Application, Command, MemberChange, RackState, Reply};
use sk_protocol::ids::{AttemptId, NodeId, NodeName, Role};
use sk_protocol::job::{
    Batch, Exit, JobReport, JobSpec, JobState, Order, Outcome, Resources, Timestamp, User,
};
use sk_protocol::manager::{OrderNumber, Token};
use sk_protocol::placement::{Filled, Pressure, Room};
use sk_protocol::size::{ByteSize, GIB};

use crate::day::packing::Free;

const STORAGE_NODES: usize = 16;

#[derive(Clone)]
pub struct Job {
    /// The same for runs of one command.
    pub kind: usize,
    pub request_bytes: u64,
    pub native_peak_bytes: u64,
    /// On servers packed by request, and by peak.
    pub native_seconds: [f64; 2],
    /// On the rack, with all the cache that it could use.
    pub seconds: f64,
    pub report: JobReport,
}

pub struct Shape {
    /// Of each compute node.
    pub cpus: Vec<usize>,
    pub cache_bytes: u64,
    pub memory_nodes: usize,
    pub node_memory_bytes: u64,
    /// There are as many of these as compute nodes.
    pub server: Free,
}

/// A node's jobs take `1 + cost * shortage` times as long.
#[derive(Clone, Copy)]
pub struct Paging {
    pub cost: f64,
}

impl Paging {
    /// The share of their memory that these jobs lack on average, if each grows and shrinks by itself and their sum is normal.
    pub fn shortage<'a>(jobs: impl Iterator<Item = &'a Job>, cache_bytes: f64) -> f64 {
        let (mut mean, mut variance) = (1.0, 1.0);
        for JobReport { mean_memory_bytes, peak_memory_bytes, .. } in jobs.map(|job| &job.report) {
            mean += *mean_memory_bytes as f64;
            // That of a steady ramp.
            variance +=
                peak_memory_bytes.saturating_sub(*mean_memory_bytes) as f64 * *mean_memory_bytes as f64 / 3.0;
        }
        // The mean excess of a logistic distribution, which is close to the normal's and has a closed form.
        let scale = f64::sqrt(variance) * 0.58;
        let excess = (mean - cache_bytes * 15.0 / 16.0) / scale;
        scale * (excess.max(0.0) + (-excess.abs()).exp().ln_1p()) / mean
    }
}

pub struct Times {
    pub seconds: f64,
    pub job_seconds: f64,
}

struct Node<'a> {
    id: NodeId,
    last_order: OrderNumber,
    /// Each with its seconds left at full speed.
    jobs: Vec<(AttemptId, &'a Job, f64)>,
    slowdown: f64,
}

#[derive(Default)]
struct Manager {
    state: RackState,
    leader: Leader,
    seconds: f64,
    tokens: u128,
}

pub fn run(jobs: &[Job], shape: &Shape, paging: Paging) -> Result<Times> {
    let mut manager = Manager::default();
    let mut nodes = manager.assemble(shape)?;
    // Jobs recur, so the rack has seen each kind before.
    let mut yesterday: Vec<_> = jobs.iter().collect();
    yesterday.sort_by_key(|job| job.kind);
    yesterday.dedup_by_key(|job| job.kind);
    manager.run(&yesterday, &mut nodes, shape, paging)?;
    manager.run(&Vec::from_iter(jobs), &mut nodes, shape, paging)
}

impl Manager {
    fn run<'a>(
        &mut self,
        jobs: &[&'a Job],
        nodes: &mut [Node<'a>],
        shape: &Shape,
        paging: Paging,
    ) -> Result<Times> {
        let ids = jobs.iter().map(|job| self.submit(job)).collect::<Result<Vec<_>>>()?;
        let (began, mut job_seconds) = (self.seconds, 0.0);
        for _ in jobs {
            for name in std::mem::take(&mut self.state.queue.touched).nodes {
                let node = &mut nodes[usize::from(name.index)];
                for (number, order) in self.state.queue.orders(node.id, node.last_order) {
                    let Order::Start { virtual_node, .. } = order else { bail!("a job was stopped") };
                    let job = jobs[(virtual_node.attempt.job.0 - ids[0]) as usize];
                    node.jobs.push((virtual_node.attempt, job, job.seconds));
                    node.last_order = number;
                }
                node.review(shape, paging);
            }
            let ends = nodes.iter().enumerate().flat_map(|(place, node)| {
                node.jobs
                    .iter()
                    .enumerate()
                    .map(move |(index, (.., left))| (left * node.slowdown, place, index))
            });
            let (step, place, index) =
                ends.min_by(|a, b| a.0.total_cmp(&b.0)).context("a job never started")?;
            for Node { jobs, slowdown, .. } in &mut *nodes {
                jobs.iter_mut().for_each(|(.., left)| *left -= step / *slowdown);
                job_seconds += step * jobs.len() as f64;
            }
            self.seconds += step;
            let (attempt, job, _) = nodes[place].jobs.swap_remove(index);
            nodes[place].review(shape, paging);
            let report = Some(job.report.clone());
            let outcome = Outcome { state: JobState::Completed, exit: Exit::Code(0), reason: None, report };
            self.apply(Command::Ended { node: nodes[place].id, attempt, outcome });
        }
        Ok(Times { seconds: self.seconds - began, job_seconds })
    }

    fn submit(&mut self, job: &Job) -> Result<u64> {
        let resources = Resources { cpus: 1, memory: ByteSize(job.request_bytes), ..Resources::default() };
        let user = User { uid: 1, gid: 1, groups: Vec::new() };
        // Digits would not tell kinds apart.
        let name = job.kind.to_string().bytes().map(|digit| char::from(digit - b'0' + b'a')).collect();
        let spec = JobSpec { batch: Some(Batch::default()), ..JobSpec::new(name, user, resources) };
        let token = self.token();
        match self.apply(Submit::first_try(token, spec)) {
            Reply::Submitted(id) => Ok(id.0),
            other => bail!("a job was not accepted: {other:?}"),
        }
    }

    fn assemble<'a>(&mut self, shape: &Shape) -> Result<Vec<Node<'a>>> {
        for index in 0..STORAGE_NODES {
            self.join(Role::Storage, index, 1024 * GIB, 1)?;
        }
        for index in 0..shape.memory_nodes {
            let node = self.join(Role::Memory, index, shape.node_memory_bytes, 1)?;
            let room = Room { space_bytes: 48 * shape.node_memory_bytes, pressure: Pressure::Low };
            self.apply(Command::Members(vec![MemberChange::Room(node, room)]));
        }
        while !self.state.members.view.placement.is_settled() {
            let copies = self.state.members.view.placement.iter().filter_map(|(id, group)| {
                Some(MemberChange::Filled(
                    group.incoming?,
                    vec![Filled { group: id, changed: group.changed }],
                ))
            });
            self.apply(Command::Members(copies.collect()));
        }
        let node = |(index, &cpus)| {
            let id = self.join(Role::Compute, index, shape.cache_bytes, cpus)?;
            Ok(Node { id, last_order: OrderNumber::default(), jobs: Vec::new(), slowdown: 1.0 })
        };
        shape.cpus.iter().enumerate().map(node).collect()
    }

    fn join(&mut self, role: Role, index: usize, capacity_bytes: u64, cpus: usize) -> Result<NodeId> {
        let (token, name, cpus) = (self.token(), NodeName::new(role, index as u16), cpus as u32);
        let application = Application {
            token,
            name,
            address: String::new(),
            capacity_bytes,
            cpus,
            at_least: Default::default(),
            is_returning: false,
            isolation_limit: Default::default(),
        };
        let Reply::Joined(node) = self.apply(Command::Join(application)) else { bail!("{name} was refused") };
        self.apply(Command::Members(vec![MemberChange::Ready(node, true)]));
        Ok(node)
    }

    fn token(&mut self) -> Token {
        self.tokens += 1;
        Token(self.tokens)
    }

    fn apply(&mut self, ask: impl Into<Ask>) -> Reply {
        let now = Timestamp((self.seconds * 1e3) as u64);
        self.leader.commit_to(&mut self.state, (now, 0), None, ask.into())
    }
}

impl Node<'_> {
    fn review(&mut self, shape: &Shape, paging: Paging) {
        let jobs = self.jobs.iter().map(|(_, job, _)| *job);
        self.slowdown = 1.0 + paging.cost * Paging::shortage(jobs, shape.cache_bytes as f64);
    }
}
