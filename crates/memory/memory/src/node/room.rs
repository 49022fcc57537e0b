//! What a node does when it has no room for a write.
//!
//! It cannot make the link wait for long, since the changes that would free room come the same way. So it drops the
//! write, tells the manager that it is full, and asks for the write again when it has room. The manager moves
//! groups to wherever there is some. If all that fails for the grace time, the job that has waited longest is ended.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sk_protocol::ids::NodeName;
use sk_protocol::memory::{Change, Downstream, Hello, JobKey, Sequence, Step, Upstream, Writer};
use sk_protocol::placement::{GroupId, Pressure};

use super::Node;
use crate::store::Page;

/// A node that keeps filling up is spared for longer each time, up to this.
const WARY_GRACE_TIMES: u32 = 20;

#[derive(Default)]
pub struct Shortage {
    refused: BTreeMap<(JobKey, GroupId), Refusal>,
    /// The groups whose writers have yet to be asked again, and since when.
    unasked: Option<(Duration, BTreeSet<GroupId>)>,
    last_lacked: Option<Duration>,
    last_kill: Option<Duration>,
    /// When it last ceased to be full, and for how long it then takes no groups for balance.
    wariness: Option<(Duration, Duration)>,
}

/// A job's oldest write to one group, which keeps being refused.
struct Refusal {
    sequence: Sequence,
    first: Duration,
    last: Duration,
}

/// How much of a node is taken. Frames and the disk both count.
#[derive(Clone, Copy)]
pub struct Fill {
    pub used_bytes: u64,
    pub space_bytes: u64,
    pub has_spilled: bool,
    /// The largest write would fit now.
    pub takes_writes: bool,
}

impl<F: Page> Node<F> {
    /// Stands in for `handle` when there are no frames for a write. Times may count from any fixed moment.
    pub fn refuse(&mut self, now: Duration, grace: Duration, from: Hello, change: &Change) {
        // The sender's pings may be far behind, and it must not take a full node for a silent one.
        let is_current = self.handle(from, Downstream::Ping, Vec::new());
        if !is_current || from.job.is_some_and(|job| job != change.job.attempt) {
            return;
        }
        let is_ours = |step: &&Step| self.is_sent_by_right(from.node, change, step.group);
        let steps: Vec<_> = change.steps.iter().filter(is_ours).collect();
        let shortage = &mut self.shortage;
        shortage.last_lacked = Some(now);
        shortage.unasked.get_or_insert((now, BTreeSet::new())).1.extend(steps.iter().map(|step| step.group));
        let mut starved = None;
        for step in steps.iter().filter(|step| step.is_oldest) {
            let fresh = || Refusal { sequence: step.sequence, first: now, last: now };
            let refusal = shortage.refused.entry((change.job, step.group)).or_insert_with(fresh);
            if refusal.sequence < step.sequence {
                *refusal = fresh();
            }
            if refusal.sequence == step.sequence {
                refusal.last = now;
                starved = starved.or((now - refusal.first >= grace).then_some(step.group));
            }
        }
        // One job's end may make room for all the others, so give that time to show.
        if let Some(group) =
            starved.filter(|_| shortage.last_kill.is_none_or(|last| now - last >= grace / 10))
        {
            shortage.last_kill = Some(now);
            self.report_no_room(change.job, group, self.me.name);
        }
    }

    /// A pull found no frames.
    pub fn lacks_room_to_repair(&mut self, now: Duration) {
        self.shortage.last_lacked = Some(now);
    }

    pub fn is_short_of_room(&self) -> bool {
        self.shortage.last_lacked.is_some()
    }

    /// Call this often while the node is short of room. Returns what to tell the manager.
    pub fn review_room(&mut self, now: Duration, grace: Duration, fill: Fill) -> Pressure {
        let shortage = &mut self.shortage;
        shortage.refused.retain(|_, refusal| now - refusal.last < grace);
        // It stays full for a while, or the groups that it has just lost would come straight back.
        if shortage.last_lacked.take_if(|last| now - *last >= grace / 3).is_some() {
            let recent = shortage.wariness.filter(|&(since, length)| now - since < 4 * length + grace);
            let length = recent.map_or(grace / 3, |(_, length)| (2 * length).min(WARY_GRACE_TIMES * grace));
            shortage.wariness = Some((now, length));
        }
        let is_wary = shortage.wariness.is_some_and(|(since, length)| now - since < length);
        // Each request has whole windows sent again. Asked for faster than they arrive, they would bury the
        // change that ends a job and so makes room.
        let longest = shortage.refused.values().map(|refusal| now - refusal.first).max().unwrap_or_default();
        let pause = (longest / 4).clamp(grace / 30, grace / 3);
        let due = shortage.unasked.take_if(|(since, _)| fill.takes_writes || now - *since >= pause);
        if let Some((_, groups)) = due {
            self.ask_to_resend(groups.into_iter().collect());
        }
        if self.is_short_of_room() {
            Pressure::Full
        } else if is_wary || fill.used_bytes > fill.space_bytes / 4 * 3 {
            Pressure::High
        } else if fill.has_spilled {
            Pressure::Spilling
        } else {
            Pressure::Low
        }
    }

    pub(super) fn report_no_room(&mut self, job: JobKey, group: GroupId, node: NodeName) {
        let to = self.previous_in(group).map_or(self.writers.of(job), Writer::from);
        self.reply(to, Upstream::NoRoom { job, group, node });
    }
}
