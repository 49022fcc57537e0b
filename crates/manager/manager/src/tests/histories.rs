//! No series of commands makes the state panic, starts a job out of turn, or strands one.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sk_protocol::job::{Tasks, VirtualNode};

use super::moving::Parties;
use super::*;
use crate::state::stored::Cause;

const COMPUTE_NODES: [&str; 3] = ["compute-0", "compute-1", "compute-2"];

struct History {
    random: StdRng,
    rack: Rack,
    /// What was asked for, and the jobs that it became.
    submissions: BTreeMap<JobId, (JobSpec, Vec<JobId>)>,
    fenced: Vec<NodeId>,
    begun: BTreeMap<AttemptId, NodeId>,
    requeued: BTreeSet<JobId>,
    ends: BTreeMap<JobId, JobState>,
}

fn has_a_node(job: &JobInfo) -> bool {
    matches!(job.state, JobState::Running | JobState::Suspended | JobState::Completing)
}

impl History {
    fn jobs(&self) -> Vec<JobInfo> {
        self.submissions.values().flat_map(|(_, tasks)| tasks).map(|&id| self.rack.job(id)).collect()
    }

    fn draw_spec(&mut self, recent: &[JobInfo], parent: Option<AttemptId>) -> JobSpec {
        let random = &mut self.random;
        let mut spec = match random.random_range(0..4) {
            0 => batch(|_| ()),
            1 => array(random.random_range(1..4), random.random_bool(0.5).then_some(1)),
            _ => attached(random.random_range(1..5), random.random_range(1..4)),
        };
        for batch in spec.batch.iter_mut() {
            batch.requeue = random.random();
            batch.program.set_variable("REQUEUES", batch.requeue.then_some("yes"));
        }
        spec.name = ["a", "b"].choose(random).unwrap().to_string();
        let [count, nodes, cpus_each] =
            [(); 3].map(|()| *[0, 1, 1, 2, 2, 2, 3, u32::MAX].choose(random).unwrap());
        spec.tasks = random.random_bool(0.3).then_some(Tasks { count, nodes, cpus_each });
        spec.resources.node =
            COMPUTE_NODES.choose(random).filter(|_| random.random_bool(0.3)).map(|it| name(it));
        while random.random_bool(0.35)
            && let Some(job) = recent.choose(random)
        {
            let must = *[Milestone::Start, Milestone::End, Milestone::Succeed, Milestone::Fail]
                .choose(random)
                .unwrap();
            spec.dependency.conditions.push(Condition {
                job: job.attempt.job,
                task_only: random.random(),
                must,
                delay_minutes: 0,
            });
        }
        spec.dependency.corresponding =
            recent.choose(random).map(|it| it.attempt.job).filter(|_| random.random_bool(0.2));
        (spec.dependency.any, spec.dependency.singleton) = (random.random_bool(0.2), random.random_bool(0.2));
        (spec.parent, spec.is_step) = (parent.map(|attempt| attempt.job), random.random());
        spec
    }

    fn step(&mut self) {
        let (jobs, random) = (self.jobs(), &mut self.random);
        let started: Vec<_> = jobs.iter().filter(|job| has_a_node(job)).collect();
        let started = started.choose(random).and_then(|job| Some((job.compute.as_ref()?.0, job.attempt)));
        let (any, compute) =
            (jobs.choose(random).map(|job| job.attempt.job), *COMPUTE_NODES.choose(random).unwrap());
        let command = match (random.random_range(0..100), started, any, self.fenced.choose(random).copied()) {
            (0..20, Some((node, attempt)), ..) if self.rack.restorer_of(attempt.job).is_none() => {
                Command::Begin { node, attempt }
            }
            (20..35, Some((node, attempt)), ..) => {
                let states = [JobState::Completed, JobState::Completed, JobState::Failed, JobState::NodeFail];
                return self.rack.report(node, attempt, *states.choose(random).unwrap());
            }
            (35..38, Some((_, attempt)), ..) => Command::Requeue { attempt, uid: 0 },
            (38..41, Some((_, attempt)), ..) => Command::Move { attempt, uid: 0 },
            (41..44, Some((_, attempt)), ..) => Command::PartLost { attempt, reason: String::new() },
            (44..46, Some((node, attempt)), ..) => Command::Overdue { node, attempt },
            (46..49, _, Some(job), _) => Command::Cancel { job, uid: 0 },
            (49..52, _, Some(job), _) => Command::CancelTask { job, uid: 0 },
            (52..54, _, Some(job), _) => Command::Abandoned(vec![job]),
            (54..56, ..) => return self.fenced.push(self.rack.fence(compute)),
            (56..59, ..) => return self.restart(compute),
            (59..64, .., Some(node)) => Command::FenceHolds(node),
            (64..66, .., Some(node)) => Command::JobsGone(node),
            (66..68, ..) => Command::Drain { node: name(compute), draining: random.random() },
            _ => {
                let by = started.map(|(_, attempt)| attempt).filter(|_| random.random());
                let token = Token(random.random());
                let spec = self.draw_spec(&jobs[jobs.len().saturating_sub(8)..], by).into();
                let submit =
                    Submit { token, age: Duration::ZERO, since: Since::Unknown, spec, all_nodes_known: true };
                return self.submit(by, submit);
            }
        };
        match (command.clone(), self.rack.commit(None, command.into())) {
            (Command::Requeue { attempt, .. }, Reply::Done) => _ = self.requeued.insert(attempt.job),
            (Command::Begin { node, attempt }, Reply::Done) => self.check_beginning(node, attempt),
            _ => {}
        }
    }

    /// What a user, or the node of a started job, might say about suspending it.
    fn step_of_a_suspension(&mut self) {
        let started: Vec<_> = self.jobs().into_iter().filter(has_a_node).collect();
        let Some(job) = started.choose(&mut self.random).map(|job| job.attempt.job) else { return };
        let command = match self.random.random_range(0..10) {
            0..2 => Some(Command::Suspend { job, cause: Cause::User(UID) }),
            2 => Some(Command::Suspend { job, cause: Cause::Preemption(job) }),
            3 => Some(Command::Resume { job, uid: 0 }),
            4 => self.rack.nodes_answer(job, Some("no")),
            _ => self.rack.nodes_answer(job, None),
        };
        command.map(|command| self.rack.commit(None, command.into()));
    }

    /// Begins a move, or has a node of any earlier one speak. No job may both thaw and run elsewhere.
    fn step_of_a_move(&mut self, moves: &mut Vec<(Parties, bool)>) {
        let started: Vec<_> = self.jobs().into_iter().filter(has_a_node).collect();
        let job = started.choose(&mut self.random).filter(|_| self.random.random_bool(0.3));
        moves.extend(
            job.and_then(|job| self.rack.ask_to_move(job.attempt.job)).map(|parties| (parties, false)),
        );
        let Some((parties, has_thawed)) = moves.iter_mut().rev().nth(self.random.random_range(0..2)) else {
            return;
        };
        *has_thawed |= parties.may_thaw(&self.rack) == Some(true);
        let refusal = self.random.random_bool(0.2).then_some("no");
        if self.random.random() {
            self.rack.commit(None, parties.saved(refusal).into());
        } else if self.rack.commit(None, parties.rehearsed(refusal).into()) == Reply::Done {
            assert!(!*has_thawed && parties.may_thaw(&self.rack) == Some(false), "it runs on two nodes");
            self.begun.insert(parties.attempt, parties.target);
        }
    }

    /// Has a node save a job, or answer any order so far to restore one. No stay that was refused may run later.
    fn step_of_a_checkpoint(&mut self, restorers: &mut Vec<(VirtualNode, bool)>) {
        let started: Vec<_> = self.jobs().into_iter().filter(has_a_node).map(|job| job.attempt.job).collect();
        restorers.extend(started.iter().filter_map(|&job| Some((self.rack.restorer_of(job)?, false))));
        if let Some(&job) = started.choose(&mut self.random) {
            self.rack.store(job).or_else(|| self.rack.list_checkpoints(job));
        }
        if let Some((node, was_refused)) = restorers.iter_mut().rev().nth(self.random.random_range(0..4)) {
            let refusal = self.random.random_bool(0.3).then_some("no");
            let may_run = self.rack.restored(node, refusal, refusal.is_some() && self.random.random());
            assert!(!(may_run && *was_refused), "{node:?} runs after it was refused");
            *was_refused = !may_run;
            self.begun.extend(may_run.then_some((node.attempt, node.compute)));
        }
        for key in self.rack.state.members.view.checkpoints.iter() {
            assert!(!self.rack.state_of(key.attempt.job).has_ended(), "{key:?} is never freed");
        }
    }

    fn submit(&mut self, by: Option<AttemptId>, submit: Submit) {
        let before = self.rack.state.high_water().job;
        if let Reply::Submitted(id) = self.rack.commit(by, submit.clone().into()) {
            let tasks = (before.0 + 1..=self.rack.state.high_water().job.0).map(JobId);
            self.submissions.insert(id, (*submit.spec, tasks.collect()));
        }
    }

    fn restart(&mut self, node: &str) {
        self.fenced.push(self.rack.id(node));
        self.rack.join(node, 1);
    }

    fn check_beginning(&mut self, node: NodeId, attempt: AttemptId) {
        assert_eq!(*self.begun.entry(attempt).or_insert(node), node, "{attempt:?} began twice");
        let (spec, _) = self.submissions.values().find(|(_, tasks)| tasks.contains(&attempt.job)).unwrap();
        let has_asked =
            spec.batch.as_ref().is_some_and(|it| it.requeue) || self.requeued.contains(&attempt.job);
        let beginnings = self.begun.keys().filter(|other| other.job == attempt.job).count();
        assert!(has_asked || beginnings == 1, "{attempt:?} runs again unasked");

        let holds = |&Condition { job, task_only, must, .. }: &Condition| {
            let tasks =
                self.submissions.get(&job).filter(|_| !task_only).map_or(vec![job], |it| it.1.clone());
            let states: Vec<_> = tasks.into_iter().map(|task| self.rack.state_of(task)).collect();
            let has_ended = states.iter().all(|state| state.has_ended());
            let has_succeeded = states.iter().all(|&state| state == JobState::Completed);
            match must {
                // It may have gone back to the queue since.
                Milestone::Start => true,
                Milestone::End => has_ended,
                Milestone::Succeed => has_succeeded,
                Milestone::Fail => has_ended && !has_succeeded,
            }
        };
        let Dependency { conditions, any, .. } = &spec.dependency;
        let needed = if *any { conditions.len().min(1) } else { conditions.len() };
        assert!(conditions.iter().filter(|it| holds(it)).count() >= needed, "{attempt:?} began too soon");
    }

    fn check(&mut self) {
        for (spec, tasks) in self.submissions.values() {
            let jobs: Vec<_> = tasks.iter().map(|&task| self.rack.job(task)).collect();
            let limit = spec.batch.as_ref().and_then(|batch| batch.array.as_ref()?.running_max);
            assert!(jobs.iter().filter(|job| has_a_node(job)).count() as u32 <= limit.unwrap_or(u32::MAX));
            for job in jobs {
                let earlier = self.ends.get(&job.attempt.job).copied();
                assert!(earlier.is_none_or(|end| end == job.state), "{job:?} had ended as {earlier:?}");
                self.ends.extend(job.state.has_ended().then_some((job.attempt.job, job.state)));
            }
        }
    }

    /// With all nodes back and every program ending, only what can never fit may be left.
    fn finish(mut self) {
        COMPUTE_NODES.into_iter().for_each(|node| self.restart(node));
        self.fenced.iter().for_each(|&node| _ = self.rack.apply(Command::FenceHolds(node)));
        while let Some(job) = self.jobs().into_iter().rfind(has_a_node) {
            match job.compute {
                Some(_) => self.rack.end(job.attempt.job, JobState::Completed),
                None => _ = self.rack.apply(Command::CancelTask { job: job.attempt.job, uid: 0 }),
            }
        }
        let left: Vec<_> = self.jobs().into_iter().filter(|job| !job.state.has_ended()).collect();
        let cannot_fit = |job: &JobInfo| {
            job.reason.as_ref().is_some_and(|it| it.contains("to be up") || it.contains("too few"))
        };
        assert!(left.is_empty() || left.iter().any(cannot_fit), "{left:?}");
        assert_eq!(self.rack.state.queue.reserved_bytes(), 0);
        assert!(self.rack.state.queue.loads.is_empty() && self.rack.state.queue.resuming.is_empty());
    }
}

#[test]
fn no_series_of_commands_starts_a_job_out_of_turn_or_strands_one() {
    let empty = Rack::new(3, &[12, 12, 12]).state;
    for seed in 0..480 {
        println!("seed {seed}");
        let rack = Rack {
            nodes_are_deaf: true,
            doubts_its_leader: seed % 4 == 0,
            ..Rack::with_state(empty.clone())
        };
        let (submissions, fenced, begun, requeued, ends) = Default::default();
        let mut history =
            History { random: StdRng::seed_from_u64(seed), rack, submissions, fenced, begun, requeued, ends };
        let (mut moves, mut restorers) = Default::default();
        for _ in 0..150 {
            history.step();
            if seed >= 300 {
                history.step_of_a_suspension();
            }
            if seed >= 380 {
                history.step_of_a_move(&mut moves);
            }
            if seed >= 440 {
                history.step_of_a_checkpoint(&mut restorers);
            }
            history.check();
        }
        history.finish();
    }
}
