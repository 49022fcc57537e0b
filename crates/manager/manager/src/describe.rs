//! Questions about the queue. Nothing here changes it.

use std::cell::OnceCell;
use std::ops::Bound;
use std::sync::Arc;

use sk_protocol::archive::{EMPTY_LOGS_GO_SINCE, Record, SEGMENT_BYTES_MAX};
use sk_protocol::codec::encoded_bytes;
use sk_protocol::ids::{AttemptId, JobId, NodeId, NodeName};
use sk_protocol::job::{
    ArrayTask, Exit, JobInfo, JobSpec, JobState, Order, Outcome, OutputFiles, Timestamp, VirtualNode,
};
use sk_protocol::manager::{JobFacts, JobFilter, OrderNumber};

use crate::leader::Gauges;
use crate::leader::explain::Outlook;
use crate::state::RackState;
use crate::state::queue::{Job, Queue, ROOT};
use crate::state::stored::{EarlierAttempt, Move, MovePhase};

const PAGE_JOBS: usize = 500;
const PAGE_ORDERS: usize = 32;
/// A page ends with the job that takes it over this, so that a narrow link carries it before the call is given up.
const PAGE_BYTES: usize = 256 << 10;

/// Says of each job in turn whether the page still has room for it.
fn page_budget() -> impl FnMut(usize) -> bool {
    let mut used = 0;
    move |bytes| {
        used += bytes;
        used - bytes < PAGE_BYTES
    }
}

/// The first page of these jobs, and whether there are more.
fn page_of(jobs: impl Iterator<Item = JobInfo>) -> (Vec<JobInfo>, bool) {
    let (mut all, mut page, mut has_room) = (jobs.peekable(), Vec::new(), page_budget());
    while let Some(job) = all.next_if(|job| page.len() < PAGE_JOBS && has_room(encoded_bytes(job))) {
        page.push(job);
    }
    (page, all.peek().is_some())
}

impl Job {
    pub(crate) fn shown_state(&self) -> JobState {
        let is_suspended = self.start.as_ref().is_some_and(|start| start.is_suspended());
        if self.state == JobState::Running && is_suspended { JobState::Suspended } else { self.state }
    }

    fn other_nodes(&self) -> Vec<NodeName> {
        self.start.iter().flat_map(|start| &start.other_nodes).map(|other| other.name).collect()
    }

    fn shown_end(&self) -> Option<&(Timestamp, Outcome)> {
        self.end.as_deref().filter(|_| self.state.has_ended())
    }

    /// A job that is stored has no node, until it ends.
    fn shown_node(&self) -> Option<NodeId> {
        self.start
            .as_ref()
            .filter(|start| !start.is_stored || self.shown_end().is_some())
            .map(|start| start.node)
    }

    fn array_task(&self) -> Option<ArrayTask> {
        self.array_index.map(|index| ArrayTask { array: self.submission, index })
    }
}

impl Queue {
    pub fn reserved_bytes(&self) -> u64 {
        self.reserved_bytes
    }

    /// Neither the suspended ones, nor the steps that jobs have on other nodes.
    pub fn running_jobs(&self) -> usize {
        let jobs = self.loads.values().flat_map(|load| &load.jobs).map(|id| &self.jobs[id]);
        jobs.filter(|job| job.shown_state() != JobState::Suspended && !self.spec_of(job).is_step).count()
    }

    pub(crate) fn started_jobs(&self) -> usize {
        self.loads.values().map(|load| load.jobs.len()).sum::<usize>() + self.stored.len()
    }

    pub fn pending_jobs(&self) -> usize {
        self.unfinished_jobs - self.started_jobs()
    }

    /// The jobs on a compute node, and the CPUs that they hold.
    pub fn load_of(&self, node: NodeName) -> (u32, u32) {
        self.loads.get(&node).map_or((0, 0), |load| (load.jobs.len() as u32, load.taken.cpus))
    }

    fn facts_of<'a>(&'a self, job: &'a Job) -> JobFacts<'a, impl Iterator<Item = NodeName>> {
        let spec = self.spec_of(job);
        JobFacts {
            uid: spec.user.uid,
            state: job.shown_state(),
            name: &spec.name,
            labels: &spec.labels,
            qos: self.terms_of(job).queueing.qos,
            nodes: job.shown_node().map(|node| node.name).into_iter().chain(job.other_nodes()),
            ended: job.shown_end().map(|(at, _)| *at),
        }
    }

    /// The order that started the node's latest job, which may have ended.
    pub fn last_start_on(&self, node: NodeId) -> Option<OrderNumber> {
        self.last_starts.get(&node.name).filter(|(last, _)| *last == node).map(|&(_, order)| order)
    }

    pub fn orders(&self, node: NodeId, after: OrderNumber) -> Vec<(OrderNumber, Order)> {
        let mut orders = Vec::new();
        for &id in self.loads.get(&node.name).into_iter().flat_map(|load| &load.jobs) {
            let job = &self.jobs[&id];
            let Some(start) = job.start.as_ref().filter(|start| start.node == node) else { continue };
            let attempt = AttemptId { job: id, attempt: job.attempt };
            if start.order > after && start.awaits_restoring() {
                orders.extend(self.order_to_restore(attempt, node, start.stay).map(|it| (start.order, it)));
            } else if start.order > after {
                let (virtual_node, spec) = self.grant(attempt, node, start.stay);
                let (array_task, may_have_run) = (job.array_task(), self.is_from_an_earlier_era(job));
                let [keeps_output, keeps_errors] = job.kept_files();
                orders.push((
                    start.order,
                    Order::Start { virtual_node, spec, array_task, may_have_run, keeps_output, keeps_errors },
                ));
            }
            orders.extend(
                start.suspension.iter().filter(|it| it.order > after).map(|it| it.order_for(attempt)),
            );
            if let Some(terms) = job.terms.as_ref().filter(|it| it.time_limit_order > after.max(start.order))
            {
                orders.push((
                    terms.time_limit_order,
                    Order::LimitTime { attempt, seconds: terms.time_limit_seconds },
                ));
            }
            let raise = job.terms.as_ref().and_then(|terms| terms.memory);
            if let Some((memory, order)) = raise.filter(|&(_, order)| order > after.max(start.order)) {
                orders.push((order, Order::RaiseMemory { attempt, memory }));
            }
            if let Some(stop) = job.stop.as_ref().filter(|stop| stop.order > after) {
                orders.push((
                    stop.order,
                    Order::Stop {
                        attempt,
                        state: stop.state,
                        reason: stop.reason.clone(),
                        at_once: stop.at_once,
                    },
                ));
            }
        }
        let jobs =
            self.loads.get(&node.name).into_iter().flat_map(|load| load.jobs.iter().chain(&load.arriving));
        orders.extend(jobs.filter_map(|&id| self.order_to_move(id, node, after)));
        orders.sort_by_key(|(number, _)| *number);
        let mut has_room = page_budget();
        let fits = |(_, order): &(_, Order)| has_room(encoded_bytes(order));
        orders.into_iter().take(PAGE_ORDERS).take_while(fits).collect()
    }

    /// What a node needs to know to run a started job.
    fn grant(&self, attempt: AttemptId, node: NodeId, stay: u16) -> (VirtualNode, Arc<JobSpec>) {
        let job = &self.jobs[&attempt.job];
        let start = job.start.as_ref().expect("it was started");
        let spec = self.whole_spec_of(job);
        let (user, resources) = (spec.user.clone(), spec.resources.clone());
        let is_need_known = start.expected.known_cache_bytes > 0;
        let virtual_node = VirtualNode {
            attempt,
            compute: node,
            other_nodes: job.other_nodes(),
            user,
            resources,
            is_need_known,
            stay,
            resumes: start.resumes,
            submitted: Some(self.submissions[&job.submission].submitted),
        };
        (virtual_node, spec)
    }

    /// The present order of the job's move, if that is for this node.
    fn order_to_move(&self, id: JobId, node: NodeId, after: OrderNumber) -> Option<(OrderNumber, Order)> {
        let job = &self.jobs[&id];
        let (start, attempt) = (job.start.as_ref()?, AttemptId { job: id, attempt: job.attempt });
        let Move { stay, to, order, phase } = start.move_under_way().filter(|it| it.order > after)?.clone();
        match phase {
            MovePhase::Saving if node == start.node => Some((order, Order::Save { attempt, stay })),
            MovePhase::Rehearsing(progress) if node == to.node => {
                let (virtual_node, spec) = self.grant(attempt, node, stay);
                Some((order, Order::Rehearse { virtual_node, spec, array_task: job.array_task(), progress }))
            }
            MovePhase::Restoring if node == to.node => {
                Some((order, self.order_to_restore(attempt, node, stay)?))
            }
            _ => None,
        }
    }

    fn order_to_restore(&self, attempt: AttemptId, node: NodeId, stay: u16) -> Option<Order> {
        let (job, listing) = (&self.jobs[&attempt.job], self.checkpoints.get(&attempt.job)?);
        let (virtual_node, spec) = self.grant(attempt, node, stay);
        let (array_task, signals) = (job.array_task(), job.start.as_ref()?.held_signals.clone());
        Some(Order::Restore { virtual_node, spec, array_task, from: listing.key, signals })
    }

    pub fn script_of(&self, id: JobId, uid: u32) -> Result<Vec<u8>, String> {
        let job = self.find(id, uid)?;
        let script =
            self.spec_of(job).batch.as_ref().and_then(|batch| batch.script.as_deref().map(Vec::from));
        script.ok_or_else(|| match job.state.has_ended() {
            true => format!("job {id} has ended, and scripts are kept only until then"),
            false => format!("job {id} runs a command, and has no script"),
        })
    }

    pub fn end_of_forgotten(&self, job: JobId, uid: u32) -> Option<(JobState, Exit)> {
        self.history.end_of(job).filter(|&(owner, _)| uid == ROOT || uid == owner).map(|(_, end)| end)
    }

    pub fn queued_attached_jobs(&self) -> impl Iterator<Item = JobId> {
        // A command that is stopped by Ctrl-Z holds its job first.
        let may_be_silent = |job| self.has_frozen_parent(job) || self.terms_of(job).is_held();
        self.runnable_attached.iter().copied().filter(move |id| !may_be_silent(&self.jobs[id]))
    }
}

impl RackState {
    /// For a caller that does not care why the job waits.
    pub fn job(&self, id: JobId, uid: u32) -> Result<JobInfo, String> {
        self.job_given(&Gauges::default(), id, uid)
    }

    pub fn job_given(&self, gauges: &Gauges, id: JobId, uid: u32) -> Result<JobInfo, String> {
        self.describe(id, uid, gauges, &OnceCell::new())
    }

    /// The jobs of one page share an outlook, which is worked out for the first that waits.
    fn describe<'a>(
        &'a self,
        id: JobId,
        uid: u32,
        gauges: &Gauges,
        outlook: &OnceCell<Outlook<'a>>,
    ) -> Result<JobInfo, String> {
        let job = self.queue.find(id, uid)?;
        let submission = &self.queue.submissions[&job.submission];
        let spec = self.queue.sized_spec_of(job);
        let end = job.shown_end();
        let why_waiting = || outlook.get_or_init(|| Outlook::of(self, gauges)).why_waiting(id, job);
        let (hold, waits_for) = (job.state == JobState::Pending).then(why_waiting).unzip();
        let terms = self.queue.terms_of(job);
        let reason = match job.state {
            JobState::Pending => waits_for,
            JobState::Completing => Some(match &job.stop {
                Some(stop) => stop.reason.clone(),
                None => "the jobs that it started have yet to stop".into(),
            }),
            JobState::Running => job.start.as_ref().and_then(|start| {
                let needs_a_node = start.is_stored && self.queue.resuming.contains(&id);
                let lack = needs_a_node
                    .then(|| outlook.get_or_init(|| Outlook::of(self, gauges)).lack_of_nodes(job));
                lack.flatten().or_else(|| start.reason())
            }),
            _ => end.and_then(|(_, outcome)| outcome.reason.clone()),
        };
        // An end that was taken from the archive may name a node whose joining this log has lost.
        let address = |node: NodeId| {
            self.members.view.members.get(&node.name).map(|it| it.address.clone()).unwrap_or_default()
        };
        Ok(JobInfo {
            attempt: AttemptId { job: id, attempt: job.attempt },
            name: spec.name.clone(),
            uid: spec.user.uid,
            resources: spec.resources.clone(),
            time_limit_seconds: terms.time_limit_seconds,
            tasks: spec.tasks,
            labels: spec.labels.clone(),
            array_task: job.array_task(),
            step_of: spec.parent.filter(|_| spec.is_step),
            output: spec.batch.as_ref().map(|batch| OutputFiles {
                directory: batch.program.directory.clone(),
                output: batch.output.clone(),
                error: batch.error.clone(),
            }),
            state: job.shown_state(),
            reason,
            hold: hold.flatten(),
            queueing: terms.queueing,
            compute: job.shown_node().map(|node| (node, address(node))),
            other_nodes: job.other_nodes(),
            exit: end.map(|(_, outcome)| outcome.exit),
            report: match end {
                Some((_, outcome)) => outcome.report.clone(),
                None => job
                    .start
                    .as_ref()
                    .filter(|start| start.is_stored)
                    .and_then(|start| start.report.as_deref().cloned()),
            },
            submitted: submission.submitted,
            started: job.start.as_ref().map(|start| start.at),
            ended: end.map(|(at, _)| *at),
            suspended: job.start.as_ref().map(|start| start.suspended).unwrap_or_default(),
            stay: job.start.as_ref().map_or(0, |start| start.stay),
            last_move: job.start.as_ref().map_or(0, |start| start.last_move()),
            resumes: job.start.as_ref().filter(|start| start.has_begun).and_then(|start| start.resumes),
            protection: job
                .start
                .as_ref()
                .filter(|_| end.is_none())
                .and_then(|start| start.protection.clone()),
            why_begun_again: job.why_begun_again(),
            has_outside_steps: job.start.iter().any(|start| start.claimed.len() > start.other_nodes.len()),
            was_requeued: false,
            has_begun: job.start.as_ref().is_some_and(|start| start.has_begun),
            parent: spec.parent,
            resumed_at_ms: job.start.as_ref().map_or(0, |start| start.resumed_at_ms),
            suspensions: job.start.as_ref().map(|start| start.suspensions.clone()).unwrap_or_default(),
        })
    }

    /// One page of jobs, and whether there may be more.
    pub fn jobs(
        &self,
        gauges: &Gauges,
        filter: &JobFilter,
        uid: u32,
    ) -> Result<(Vec<JobInfo>, bool), String> {
        let wanted = match filter.job {
            Some(id) => {
                self.queue.find(id, uid)?;
                let mut tasks = self.queue.tasks_of(id);
                let first = tasks.next().unwrap_or(id);
                first..=tasks.last().unwrap_or(first)
            }
            None => JobId(0)..=JobId(u64::MAX),
        };
        let start = if filter.after < *wanted.start() {
            Bound::Included(*wanted.start())
        } else {
            Bound::Excluded(filter.after)
        };
        let jobs = self.queue.jobs.range((start, Bound::Unbounded)).take_while(|(id, _)| wanted.contains(id));
        let shown = jobs.filter(|(_, job)| !(filter.active_only && job.state.has_ended()));
        let is_listed = |id| filter.with_sandboxes || filter.job.is_some() || !self.queue.is_sandbox(id);
        let shown = shown.filter(|&(&id, _)| is_listed(id));
        let own = shown.filter(|(_, job)| uid == ROOT || self.queue.spec_of(job).user.uid == uid);
        let wanted = own.filter(|(_, job)| filter.criteria.are_met_by(self.queue.facts_of(job)));
        let outlook = OnceCell::new();
        Ok(page_of(wanted.filter_map(|(&id, _)| self.describe(id, uid, gauges, &outlook).ok())))
    }

    /// As many of the unarchived attempts as fit in one segment.
    pub fn records_to_archive(&self) -> Vec<Record> {
        let last = self.queue.unarchived().jobs.iter().filter_map(|&id| self.job(id, ROOT).ok());
        self.segment_of(self.earlier_attempts(Bound::Unbounded, ROOT).chain(last))
    }

    /// The attempts whose logs only show that they have run, which these records will show once they are stored.
    pub fn needless_logs_among(&self, records: &[Record]) -> Vec<AttemptId> {
        let may_go =
            |record: &&Record| record.may_have_log && self.members.view.version >= EMPTY_LOGS_GO_SINCE;
        let jobs = records.iter().filter(may_go).filter_map(|record| self.job(record.attempt.job, ROOT).ok());
        jobs.filter(|job| !job.may_have_printed_to_log()).map(|job| job.attempt).collect()
    }

    /// For those of the batch jobs that are cancelled but have yet to stop. Older builds would take these for ends.
    pub fn records_of_cancellations(&self, jobs: &[JobId]) -> Vec<Record> {
        let is_stopping = |job: &Job| {
            let stop = job.stop.as_ref().map(|stop| (stop.state, stop.requeue));
            let ending = job.start.as_ref().and_then(|start| start.ending.as_ref());
            let fate = stop.or(ending.map(|ending| (ending.outcome.state, ending.requeue)));
            fate == Some((JobState::Cancelled, false)) && self.queue.spec_of(job).batch.is_some()
        };
        let stopping = jobs.iter().filter(|id| self.queue.jobs.get(id).is_some_and(is_stopping));
        let records = self.segment_of(stopping.filter_map(|&id| self.job(id, ROOT).ok()));
        records.into_iter().map(|record| Record { may_have_log: false, ..record }).collect()
    }

    fn segment_of(&self, attempts: impl Iterator<Item = JobInfo>) -> Vec<Record> {
        let records = attempts.map(|job| {
            let submission = self.queue.jobs[&job.attempt.job].submission;
            Record::new(&job, self.queue.submissions[&submission].tasks as u32)
        });
        let mut bytes = 0;
        let fits = |record: &Record| {
            bytes += record.charged_bytes();
            bytes <= SEGMENT_BYTES_MAX
        };
        records.take_while(fits).collect()
    }

    /// One page of the unarchived attempts that ended in a requeue, and whether there may be more.
    pub fn requeued_attempts(&self, after: Option<AttemptId>, uid: u32) -> (Vec<JobInfo>, bool) {
        page_of(self.earlier_attempts(after.map_or(Bound::Unbounded, Bound::Excluded), uid))
    }

    fn earlier_attempts(&self, from: Bound<AttemptId>, uid: u32) -> impl Iterator<Item = JobInfo> {
        let outlook = OnceCell::new();
        self.queue.unarchived().earlier.range((from, Bound::Unbounded)).filter_map(
            move |(&attempt, earlier)| {
                let EarlierAttempt { started, node, other_nodes, ended, outcome, suspended, layout } =
                    earlier.clone();
                let asked = self.queue.spec_of(self.queue.jobs.get(&attempt.job)?);
                Some(JobInfo {
                    attempt,
                    resources: layout
                        .as_ref()
                        .map_or_else(|| asked.resources.clone(), |it| it.applied_to(&asked.resources)),
                    tasks: layout.map(|it| it.tasks).or(asked.tasks),
                    state: outcome.state,
                    reason: outcome.reason,
                    hold: None,
                    compute: Some((node, self.members.view.members.get(&node.name)?.address.clone())),
                    other_nodes,
                    exit: Some(outcome.exit),
                    report: outcome.report,
                    started: Some(started),
                    ended: Some(ended),
                    suspended,
                    why_begun_again: None,
                    was_requeued: true,
                    has_begun: true,
                    resumed_at_ms: 0,
                    suspensions: Vec::new(),
                    // That is not recorded, and requeued attempts are few.
                    has_outside_steps: true,
                    ..self.describe(attempt.job, uid, &Gauges::default(), &outlook).ok()?
                })
            },
        )
    }
}
