//! A memory node's part in the protocol. It takes messages and views, and returns messages to send.
//!
//! ```text
//!   compute node --Change--> head --Change--> second holder --Change--> incoming node
//!               <---Held---      <---Held---               <---Held---
//! ```
//!
//! A node applies a change, passes it on and forgets it. The last of the chain acknowledges it, and the others
//! pass that back. After any failure the compute node sends again, and sequence numbers weed out repeats.

mod absences;
mod apply;
mod checkpoints;
mod handover;
mod recovery;
mod repair;
mod room;
#[cfg(test)]
mod tests;
mod writers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub use repair::Pull;
pub use room::Fill;
use room::Shortage;
use sk_protocol::ids::{NodeId, Role};
use sk_protocol::memory::{Change, Downstream, Hello, JobKey, Sequence, Upstream, Writer};
use sk_protocol::page::{Digest, PageVersion};
use sk_protocol::placement::{Group, GroupId};
use sk_protocol::view::RackView;

use self::absences::Absences;
use self::handover::{Arriving, Handover, PART_BYTES};
use self::writers::Writers;
use crate::store::{Holding, Page, Store};

const MAX_REJECTED: usize = 1024;

pub struct Node<F> {
    me: NodeId,
    view: Arc<RackView>,
    store: Arc<Store<F>>,
    writers: Writers,
    /// The groups whose tables the next node, or the heir, still needs.
    handovers: BTreeMap<GroupId, Handover>,
    part_bytes: usize,
    /// By their sender too, since an heir has several.
    arriving: BTreeMap<(GroupId, NodeId, JobKey), Arriving<F>>,
    /// The groups in which we are joining and have all the tables.
    described: BTreeSet<GroupId>,
    /// The donors whose tables have reached the heir since each group's last loss.
    donated: BTreeSet<(GroupId, NodeId)>,
    absences: Absences,
    /// The latest versions that arrived damaged though they were copied.
    rejected: VecDeque<Digest>,
    /// While DRAM is short, what each job has here.
    holdings: BTreeMap<JobKey, Holding>,
    shortage: Shortage,
    actions: Vec<Action<F>>,
}

pub enum Action<F> {
    Forward { to: NodeId, message: Downstream, frames: Vec<F> },
    Reply { to: Writer, message: Upstream },
}

impl<F: Page> Node<F> {
    /// A new incarnation starts with nothing, whatever the store held.
    pub fn new(me: NodeId, view: Arc<RackView>, store: Arc<Store<F>>) -> Self {
        store.groups().for_each(|group| store.shards_mut(group).clear());
        let mut node = Self {
            me,
            view,
            store,
            writers: Writers::default(),
            handovers: BTreeMap::new(),
            part_bytes: PART_BYTES,
            arriving: BTreeMap::new(),
            described: BTreeSet::new(),
            donated: BTreeSet::new(),
            absences: Absences::default(),
            rejected: VecDeque::new(),
            holdings: BTreeMap::new(),
            shortage: Shortage::default(),
            actions: Vec::new(),
        };
        node.store.groups().for_each(|group| node.restart_handover(group));
        node
    }

    pub fn id(&self) -> NodeId {
        self.me
    }

    pub fn view(&self) -> &Arc<RackView> {
        &self.view
    }

    pub fn take_actions(&mut self) -> Vec<Action<F>> {
        std::mem::take(&mut self.actions)
    }

    /// Jobs that have more pages here than they reserved are refused. Give none while there is room for all.
    pub fn set_holdings(&mut self, holdings: BTreeMap<JobKey, Holding>) {
        self.holdings = holdings;
    }

    pub fn follow(&mut self, view: Arc<RackView>) {
        if view.epoch <= self.view.epoch {
            return;
        }
        let awaited: Vec<_> = self.store.groups().filter(|&group| self.awaits_donors(group)).collect();
        let earlier = std::mem::replace(&mut self.view, view.clone());
        let known = earlier.placement.epoch;
        self.writers.forget(|node| view.is_fenced(node));
        self.arriving.retain(|&(group, _, job), _| {
            view.placement.group(group).changed <= known && !view.is_abandoned(job)
        });
        self.donated.retain(|&(group, _)| view.placement.group(group).lost <= known);
        for (id, group) in view.placement.iter() {
            if group.changed > known {
                self.described.remove(&id);
                self.restart_handover(id);
            }
            self.free_ended_jobs(id);
        }
        self.free_jobs_that_have_died_since(&earlier);
        let has_lost_a_donor =
            |&id: &GroupId| earlier.placement.group(id).donors != view.placement.group(id).donors;
        awaited.into_iter().filter(has_lost_a_donor).for_each(|group| self.resume_after_a_donor(group));
    }

    /// A node that has missed changes frees nothing, since an ended stay may have the last copies of a later one's pages.
    fn free_ended_jobs(&mut self, group: GroupId) {
        let is_kept = self.view.placement.group(group).keepers().any(|node| node == self.me);
        let may_free = self.has_all_tables(group);
        let is_over = |job: &JobKey| !is_kept || (may_free && self.view.is_abandoned(*job));
        // Frames are freed after the group's lock.
        let _freed: Vec<_> = self.store.shards_mut(group).extract_if(.., |job, _| is_over(job)).collect();
    }

    /// Returns whether the connection is welcome. It supersedes the same writer's earlier ones.
    pub fn greet(&mut self, hello: Hello) -> bool {
        matches!(hello.node.name.role, Role::Compute | Role::Memory)
            && !self.view.is_fenced(hello.node)
            && self.writers.greet(hello)
    }

    /// A message from a later map must wait, with all behind it, until `follow` has brought that map.
    pub fn is_ready_for(&self, message: &Downstream) -> bool {
        message.epoch() <= self.view.placement.epoch
    }

    /// Returns false if the connection is superseded or its node fenced. `frames` are a write's pages.
    pub fn handle(&mut self, from: Hello, message: Downstream, frames: Vec<F>) -> bool {
        assert!(self.is_ready_for(&message));
        if !self.writers.is_current(from) {
            return false;
        }
        match message {
            Downstream::Change(change) => self.change(from.writer(), change, frames),
            Downstream::Tables { epoch, group, job, tables } => {
                if self.is_handed_over(from.node, group, epoch) || self.is_donation(from.node, group, epoch) {
                    self.install_tables(from.node, group, job, tables);
                }
            }
            Downstream::TablesDone { epoch, group, jobs } => {
                if self.is_handed_over(from.node, group, epoch) {
                    self.finish_tables(group, &jobs);
                } else if self.is_donation(from.node, group, epoch) {
                    self.finish_donation(group, from.node);
                }
                self.reply(from.writer(), Upstream::Pong);
            }
            Downstream::Ping => self.reply(from.writer(), Upstream::Pong),
        }
        true
    }

    /// Stands in for `handle` when a page of a compute node's change does not match its digest.
    ///
    /// That is normal, any number of times, for pages that were lent to the kernel and then given up by their job.
    pub fn reject(&mut self, change: &Change, page: PageVersion) {
        if change.is_repeat {
            if self.rejected.contains(&page.digest) {
                return self.reply(self.writers.of(change.job), Upstream::Damaged { job: change.job });
            }
            if self.rejected.len() == MAX_REJECTED {
                self.rejected.pop_front();
            }
            self.rejected.push_back(page.digest);
        }
        let groups = change.steps.iter().map(|step| step.group).collect();
        self.reply(self.writers.of(change.job), Upstream::Resend { groups });
    }

    /// Passes on what the next node says about the groups in which it is next.
    pub fn handle_reply(&mut self, from: NodeId, message: Upstream) {
        match message {
            Upstream::Held { job, mut steps } => {
                steps.retain(|&(group, _)| self.next_in(group) == Some(from));
                self.acknowledge(job, steps);
            }
            Upstream::Resend { mut groups } => {
                groups.retain(|&group| self.next_in(group) == Some(from));
                self.ask_to_resend(groups);
            }
            Upstream::NoRoom { job, group, node, overdraft } => {
                if self.next_in(group) == Some(from) {
                    self.report_no_room(job, group, node, overdraft);
                }
            }
            Upstream::NotKept { job, group } => {
                if self.next_in(group) == Some(from) {
                    self.report_not_kept(job, group);
                }
            }
            // Only the head of a chain sends these.
            Upstream::LostChanges { .. } | Upstream::LostPages { .. } => {}
            Upstream::OverReservation { .. } | Upstream::Damaged { .. } | Upstream::Pong => {}
        }
    }

    /// Messages to and from this node may have been lost.
    pub fn link_was_reset(&mut self, node: NodeId) {
        let is_sent_there =
            |&group: &GroupId| [self.next_in(group), self.recipient_of_tables(group)].contains(&Some(node));
        let groups: Vec<_> = self.store.groups().filter(is_sent_there).collect();
        groups.iter().for_each(|&group| self.restart_handover(group));
        self.ask_to_resend(groups);
    }

    fn acknowledge(&mut self, job: JobKey, steps: Vec<(GroupId, Sequence)>) {
        let mut by_node = BTreeMap::<Writer, Vec<_>>::new();
        for step in steps {
            by_node
                .entry(self.previous_in(step.0).map_or(self.writers.of(job), Writer::from))
                .or_default()
                .push(step);
        }
        by_node.into_iter().for_each(|(node, steps)| self.reply(node, Upstream::Held { job, steps }));
    }

    fn ask_to_resend(&mut self, groups: Vec<GroupId>) {
        let writers = self.writers.on_compute_nodes();
        let mut by_node = BTreeMap::<Writer, Vec<_>>::new();
        for group in groups {
            match self.previous_in(group) {
                Some(node) => by_node.entry(node.into()).or_default().push(group),
                None => writers.clone().for_each(|writer| by_node.entry(writer).or_default().push(group)),
            }
        }
        drop(writers);
        by_node.into_iter().for_each(|(node, groups)| self.reply(node, Upstream::Resend { groups }));
    }

    fn reply(&mut self, to: Writer, message: Upstream) {
        self.actions.push(Action::Reply { to, message });
    }

    /// Peers name groups, so one may not exist.
    fn group(&self, id: GroupId) -> Option<&Group> {
        self.view.placement.groups.get(id.index())
    }

    fn is_in_chain(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(|group| group.chain().any(|node| node == self.me))
    }

    fn next_in(&self, group: GroupId) -> Option<NodeId> {
        self.group(group)?.after(self.me)
    }

    fn previous_in(&self, group: GroupId) -> Option<NodeId> {
        self.group(group)?.before(self.me)
    }
}
