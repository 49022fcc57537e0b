//! What a node does when it has no room for a write.
//!
//! It cannot make the link wait for long, since the changes that would free room come the same way. So it drops the
//! write, tells the manager that it is full, and asks for the write again when it has room. The manager moves
//! groups to wherever there is some. If that does not help, it ends the job that is furthest over its share of the
//! node. Only if none is, as after several losses, does it end the one that has waited for the grace time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sk_protocol::ids::{NodeName, Role};
use sk_protocol::memory::{Change, Downstream, Hello, JobKey, Overdraft, Sequence, Step, Upstream, Writer};
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::placement::{COPIES, GroupId, Pressure};
use sk_protocol::view::MemberState;

use super::Node;
use crate::store::{Holding, Page};

/// A node that keeps filling up is spared for longer each time, up to this.
const WARY_GRACE_TIMES: u32 = 20;
/// Giving groups away has not helped a write that is still refused after this long.
const STARVED_AFTER: Duration = Duration::from_secs(10);
/// Longer than the time between two reviews.
const JUST_NOW: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Shortage {
    refused: BTreeMap<(JobKey, GroupId), Refusal>,
    /// The groups whose writers have yet to be asked again, and since when.
    unasked: Option<(Duration, BTreeSet<GroupId>)>,
    /// When it began to lack room, and when it last did.
    lacked: Option<(Duration, Duration)>,
    /// As last reviewed.
    furthest_over: Option<Overdrawn>,
    last_kill: Option<Duration>,
    dropped_checkpoints: Option<Duration>,
    /// When it last ceased to be full, and for how long it then takes no groups for balance.
    wariness: Option<(Duration, Duration)>,
}

/// A job's oldest write to one group, which keeps being refused.
struct Refusal {
    sequence: Sequence,
    first: Duration,
    last: Duration,
}

/// A job that takes more of this node than admission has set aside for it.
#[derive(Clone, Copy)]
struct Overdrawn {
    job: JobKey,
    group: GroupId,
    overdraft: Overdraft,
    excess_bytes: u64,
    /// By more than an uneven hash explains, and by enough to be what fills the node.
    is_gross: bool,
    /// Its records fill the node, so waiting for pages to spill or move would only hold up the others.
    is_hopeless: bool,
}

impl Overdrawn {
    /// The node has `groups` of `all_groups`, and so about that part of every job.
    fn of(job: JobKey, holding: &Holding, fill: Fill, groups: usize, all_groups: usize) -> Option<Self> {
        let scale = |bytes: u64, by: u64, over: u64| {
            u64::try_from(u128::from(bytes) * u128::from(by) / u128::from(over.max(1))).unwrap_or(u64::MAX)
        };
        let share_bytes = scale(holding.reservation_bytes, groups as u64, all_groups as u64);
        let overdraft = Overdraft {
            pages_bytes: holding.pages * PAGE_BYTES as u64,
            records_bytes: holding.records_bytes,
            share_bytes,
            records_share_bytes: scale(share_bytes, fill.dram_bytes / 2, fill.space_bytes),
        };
        // Records cannot spill. A job may have the same part of half the DRAM for them as it has of all the space.
        let charge_bytes = (overdraft.pages_bytes + overdraft.records_bytes).max(scale(
            overdraft.records_bytes,
            fill.space_bytes,
            fill.dram_bytes / 2,
        ));
        let excess_bytes = charge_bytes.saturating_sub(share_bytes);
        let is_gross = excess_bytes > (share_bytes / 2).max(fill.space_bytes / 8);
        (excess_bytes > fill.space_bytes / 32).then_some(Self {
            job,
            group: holding.group?,
            overdraft,
            excess_bytes,
            is_gross,
            is_hopeless: fill.is_full_of_records && overdraft.records_bytes > fill.dram_bytes / 2,
        })
    }
}

/// How much of a node is taken. Frames and the disk both count.
#[derive(Clone, Copy)]
pub struct Fill {
    pub used_bytes: u64,
    pub space_bytes: u64,
    /// For frames and records.
    pub dram_bytes: u64,
    pub has_spilled: bool,
    /// The largest write would fit now.
    pub takes_writes: bool,
    /// It would not even if every page left DRAM.
    pub is_full_of_records: bool,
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
        shortage.unasked.get_or_insert((now, BTreeSet::new())).1.extend(steps.iter().map(|step| step.group));
        let mut starved: Option<(GroupId, Duration)> = None;
        for step in steps.iter().filter(|step| step.is_oldest) {
            let fresh = || Refusal { sequence: step.sequence, first: now, last: now };
            let refusal = shortage.refused.entry((change.job, step.group)).or_insert_with(fresh);
            if refusal.sequence < step.sequence {
                *refusal = fresh();
            }
            if refusal.sequence == step.sequence {
                refusal.last = now;
                starved =
                    starved.or((now - refusal.first >= grace).then_some((step.group, now - refusal.first)));
            }
        }
        self.note_lack(now, grace, starved.map(|(group, waited)| (change.job, group, waited)));
    }

    /// A pull found no frames.
    pub fn lacks_room_to_repair(&mut self, now: Duration, grace: Duration) {
        self.note_lack(now, grace, None);
    }

    /// Ends a job if it is time to. `starved` is one whose write to a group has waited for the grace time or longer.
    fn note_lack(&mut self, now: Duration, grace: Duration, starved: Option<(JobKey, GroupId, Duration)>) {
        if self.shortage.dropped_checkpoints.is_none_or(|last| now - last >= grace / 30) {
            self.shortage.dropped_checkpoints = Some(now);
            self.drop_checkpoints();
        }
        let shortage = &mut self.shortage;
        let since = shortage.lacked.map_or(now, |(since, _)| since);
        shortage.lacked = Some((since, now));
        // One job's end may make room for all the others, so give that time to show.
        if shortage.last_kill.is_some_and(|last| now - last < grace / 10) {
            return;
        }
        let is_due = |over: &Overdrawn| match starved {
            // A job that does not end when it is told to must not keep the others waiting for ever.
            Some((.., waited)) => waited < 3 * grace,
            None => over.is_gross && (over.is_hopeless || now - since >= grace / 3),
        };
        let over =
            shortage.furthest_over.filter(is_due).map(|over| (over.job, over.group, Some(over.overdraft)));
        if let Some((job, group, overdraft)) = over.or(starved.map(|(job, group, _)| (job, group, None))) {
            shortage.last_kill = Some(now);
            self.report_no_room(job, group, self.me.name, overdraft);
        }
    }

    fn furthest_over(&self, fill: Fill) -> Option<Overdrawn> {
        let (map, all_groups) = (&self.view.placement, self.view.placement.groups.len());
        let groups = self.store.groups().filter(|&group| self.is_in_chain(group)).count();
        // A full node sheds groups, which must not make its jobs' shares smaller than admission has reckoned.
        let rooms = map.rooms.iter().filter(|(name, _)| map.uses(**name));
        let all_bytes = rooms.map(|(_, room)| u128::from(room.space_bytes)).sum::<u128>();
        let due = (u128::from(fill.space_bytes) * (COPIES * all_groups) as u128).checked_div(all_bytes);
        let groups = groups.max(due.unwrap_or(0).min(all_groups as u128) as usize);
        let over = self
            .holdings
            .iter()
            .filter_map(|(&job, holding)| Overdrawn::of(job, holding, fill, groups, all_groups));
        over.max_by_key(|over| (over.is_gross, over.excess_bytes))
    }

    /// Whether it has long refused a write, while other nodes serve and have room.
    pub fn alone_starves_a_write(&self, now: Duration) -> bool {
        let is_starved = |it: &Refusal| it.last - it.first >= STARVED_AFTER && now - it.last < JUST_NOW;
        self.shortage.refused.values().any(is_starved) && self.others_have_room()
    }

    /// Whether it starves a write only for being smaller than the others, as when it has come back without its disk.
    pub fn is_too_small(&self, now: Duration, space_bytes: u64) -> bool {
        let map = &self.view.placement;
        let mut others = map.rooms.iter().filter(|&(&name, _)| name != self.me.name && map.uses(name));
        self.alone_starves_a_write(now)
            && self.shortage.furthest_over.is_none_or(|over| !over.is_gross)
            && others.all(|(_, room)| room.space_bytes > space_bytes)
    }

    /// Whether other nodes have pages, and none of those is full or has a failed disk.
    pub fn others_have_room(&self) -> bool {
        let map = &self.view.placement;
        let others = || map.rooms.iter().filter(|&(&name, _)| name != self.me.name);
        others().any(|(&name, _)| map.uses(name))
            && !others().any(|(&name, room)| room.pressure >= Pressure::Full && map.uses(name))
    }

    /// Whether every page has both its copies, and would get them again without this node if the rack has enough.
    pub fn may_be_spared(&self) -> bool {
        let map = &self.view.placement;
        let others = || {
            self.view.members.iter().filter(|(name, _)| name.role == Role::Memory && **name != self.me.name)
        };
        let serving =
            others().filter(|&(&name, member)| member.state == MemberState::Up && !map.has_failed_disk(name));
        map.fully_replicated() && serving.count() >= others().count().min(COPIES)
    }

    pub fn is_short_of_room(&self) -> bool {
        self.shortage.lacked.is_some()
    }

    /// Call this often while the node is short of room. Returns what to tell the manager.
    pub fn review_room(&mut self, now: Duration, grace: Duration, fill: Fill) -> Pressure {
        self.shortage.furthest_over = self.is_short_of_room().then(|| self.furthest_over(fill)).flatten();
        let shortage = &mut self.shortage;
        shortage.refused.retain(|_, refusal| now - refusal.last < grace);
        // It stays full for a while, or the groups that it has just lost would come straight back.
        if shortage.lacked.take_if(|(_, last)| now - *last >= grace / 3).is_some() {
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

    pub(super) fn report_no_room(
        &mut self,
        job: JobKey,
        group: GroupId,
        node: NodeName,
        overdraft: Option<Overdraft>,
    ) {
        let to = self.previous_in(group).map_or(self.writers.of(job), Writer::from);
        self.reply(to, Upstream::NoRoom { job, group, node, overdraft });
    }
}
