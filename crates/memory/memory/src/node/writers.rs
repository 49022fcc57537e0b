//! Who may send changes, and on which connection.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sk_protocol::ids::{AttemptId, Epoch, NodeId, Role};
use sk_protocol::memory::{Hello, JobKey, Session, Writer};

/// A dead writer's connection that is later than this many other jobs' ends could leave garbage, but no wrong page.
const MAX_CLOSED: usize = 1 << 14;

#[derive(Default)]
pub struct Writers {
    /// The latest connection of each.
    sessions: BTreeMap<Writer, Session>,
    /// The latest map that each job's own writer has sent a change under.
    epochs: BTreeMap<JobKey, Epoch>,
    /// Those of jobs that have ended. What they sent may still be on its way.
    closed: BTreeSet<Writer>,
    closed_in_order: VecDeque<Writer>,
}

impl Writers {
    /// Returns whether the connection is welcome. It supersedes the same writer's earlier ones.
    pub fn greet(&mut self, hello: Hello) -> bool {
        let writer = hello.writer();
        let is_welcome = !self.closed.contains(&writer)
            && self.sessions.get(&writer).is_none_or(|&latest| latest < hello.session);
        if is_welcome {
            self.sessions.insert(writer, hello.session);
        }
        is_welcome
    }

    pub fn is_current(&self, hello: Hello) -> bool {
        self.sessions.get(&hello.writer()) == Some(&hello.session)
    }

    pub fn note_change(&mut self, job: JobKey, epoch: Epoch) {
        self.epochs.insert(job, epoch);
    }

    pub fn close(&mut self, job: JobKey) {
        self.epochs.remove(&job);
        self.sessions.remove(&job.into());
        if self.closed.insert(job.into()) {
            self.closed_in_order.push_back(job.into());
        }
        if self.closed.len() > MAX_CLOSED {
            self.closed_in_order.pop_front().map(|oldest| self.closed.remove(&oldest));
        }
    }

    pub fn forget(&mut self, is_gone: impl Fn(NodeId) -> bool) {
        self.sessions.retain(|writer, _| !is_gone(writer.node));
        self.epochs.retain(|job, _| !is_gone(job.owner));
    }

    /// Who waits for answers about this job.
    pub fn of(&self, job: JobKey) -> Writer {
        if self.sessions.contains_key(&job.into()) { job.into() } else { job.owner.into() }
    }

    pub fn on_compute_nodes(&self) -> impl Iterator<Item = Writer> + Clone {
        self.sessions.keys().copied().filter(|writer| writer.node.name.role == Role::Compute)
    }

    /// The jobs that may have begun since their monitor listed its jobs, under the map `epoch`.
    ///
    /// If one of them has ended instead, it is closed under that map or a later one, so we have not missed that.
    pub fn jobs_since(&self, monitor: NodeId, epoch: Epoch) -> impl Iterator<Item = AttemptId> {
        let recent =
            self.epochs.iter().filter(move |&(job, &latest)| job.owner == monitor && latest >= epoch);
        recent.map(|(job, _)| job.attempt)
    }
}
