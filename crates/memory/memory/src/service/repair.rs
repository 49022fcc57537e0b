//! Drives repair: tables as fast as their links take them, pages at a limited rate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sk_protocol::ids::{NodeId, NodeName};
use sk_protocol::memory::{Answer, Found, JobKey, MemoryRpc, Query};
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::placement::{Group, GroupId};
use sk_protocol::size::ByteSize;
use sk_protocol::view::MemberState;
use sk_sys::frames::Frame;
use sk_transport::Client;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::pull_size::PullSize;
use crate::frames::SharedFrame;
use crate::monitor::Monitor;
use crate::node::Pull;

/// Changes share a link with tables, and should not wait behind more of them than this. The changes in its queue do not
/// count, or a link that jobs keep full would never carry the tables, and no repair along it would end.
const HANDOVER_BACKLOG_BYTES: usize = 1 << 20;
const HANDOVER_RETRY: Duration = Duration::from_millis(2);
const CONCURRENT_PULLS: usize = 6;
const PULL_TIMEOUT: Duration = Duration::from_secs(3);
const PULL_RETRY: Duration = Duration::from_millis(20);
const ROOM_RETRY: Duration = Duration::from_millis(200);
/// How far repair may catch up after it has fallen behind its rate.
const BURST: Duration = Duration::from_millis(20);

pub async fn hand_over_tables(monitor: Arc<Monitor>) {
    let has_room = |node| monitor.dialer.background_bytes(node) < HANDOVER_BACKLOG_BYTES;
    loop {
        match monitor.act(|node| (node.hand_over_next(has_room), node.has_handovers())) {
            (_, false) => monitor.handover_due.notified().await,
            (true, true) => tokio::task::yield_now().await,
            (false, true) => sleep(HANDOVER_RETRY).await,
        }
    }
}

struct Repair {
    monitor: Arc<Monitor>,
    rate: ByteSize,
    /// When the bytes asked for so far will have been paid for.
    paid_until: Mutex<Instant>,
    clients: Mutex<BTreeMap<NodeName, Client<MemoryRpc>>>,
    sizes: Mutex<BTreeMap<NodeName, PullSize>>,
}

pub async fn pull_pages(monitor: Arc<Monitor>, rate: ByteSize) {
    let repair = Arc::new(Repair {
        monitor,
        rate,
        paid_until: Mutex::new(Instant::now()),
        clients: Mutex::default(),
        sizes: Mutex::default(),
    });
    let monitor = &repair.monitor;
    loop {
        let next_review = monitor.act(|node| node.review_absences(monitor.now()));
        // New tables may have come, which a returning node needs too.
        monitor.handover_due.notify_one();
        let of_group = |group| monitor.act(|node| node.wanting_regions(group)).into_iter().enumerate();
        let mut regions: Vec<_> = monitor.store.groups().flat_map(of_group).collect();
        // Groups take turns. One at a time, all pulls would share one source's disk and connection.
        regions.sort_by_key(|&(turn, _)| turn);
        monitor.report_due.notify_one();
        if regions.is_empty() {
            repair.clients.lock().clear();
            let pause = next_review.map_or(Duration::MAX, |at| at.saturating_sub(monitor.now()));
            _ = timeout(pause, monitor.repair_due.notified()).await;
            continue;
        }
        let pulls =
            stream::iter(regions).map(|(_, (job, region))| tokio::spawn(repair.clone().fill(job, region)));
        let before = monitor.repaired_bytes.get();
        let outcomes = pulls.buffer_unordered(CONCURRENT_PULLS);
        if outcomes.any(async |outcome| matches!(outcome, Ok(Err(NoRoom)))).await {
            monitor.act(|node| node.lacks_room_to_repair(monitor.now(), monitor.grace));
            sleep(ROOM_RETRY).await;
        } else if monitor.repaired_bytes.get() == before {
            sleep(PULL_RETRY).await;
        }
    }
}

struct NoRoom;

impl Repair {
    async fn fill(self: Arc<Self>, job: JobKey, region: u64) -> Result<(), NoRoom> {
        let Some(pull) = self.monitor.act(|node| node.plan_pull(job, region)) else { return Ok(()) };
        let pages = match pull.source() {
            Some(source) => self.size_for(source, |size| size.pages),
            None => self.monitor.pool.budget.pull_pages,
        };
        for mut pull in pull.split(pages) {
            while let Some(source) = pull.source() {
                let free_disk_bytes = self.monitor.store.slots.free() * PAGE_BYTES as u64;
                let frames = self
                    .monitor
                    .pool
                    .frames_for_a_pull(pull.pages.len(), free_disk_bytes)
                    .await
                    .ok_or(NoRoom)?;
                match self.ask(source, &pull, frames).await {
                    Some(answer) => pull.absorb(&self.monitor.store, answer),
                    None => pull.no_answer(),
                }
            }
            let everyone_answered = pull.everyone_answered();
            self.monitor.act(|node| node.finish_pull(pull));
            if !everyone_answered {
                break;
            }
        }
        self.monitor.report_due.notify_one();
        Ok(())
    }

    async fn ask(
        &self,
        source: NodeId,
        pull: &Pull,
        frames: Vec<Frame>,
    ) -> Option<Vec<Result<SharedFrame, Found>>> {
        let client = self.client(source, pull.group)?;
        sleep_until(self.pay_for(pull.pages.len() * PAGE_BYTES)).await;
        let query = Query::Pull { job: pull.job, pages: pull.pages.clone() };
        let began = Instant::now();
        let answer = client.call(query, PULL_TIMEOUT).await;
        self.size_for(source, |size| size.note(pull.pages.len(), began.elapsed()));
        let (found, contents) = match answer {
            Ok(Ok(Answer::Pages { found, contents })) => (found, contents),
            Ok(_) => return None,
            Err(error) => {
                self.monitor.membership.unreachable(source, &error);
                return None;
            }
        };
        let mut frames =
            frames.into_iter().zip(contents.chunks_exact(PAGE_BYTES)).map(|(mut frame, page)| {
                frame.copy_from_slice(page);
                frame.into()
            });
        self.monitor.repaired_bytes.inc_by(contents.len() as u64);
        let entry = |found| if found == Found::Intact { frames.next().map(Ok) } else { Some(Err(found)) };
        found.into_iter().map(entry).collect()
    }

    fn size_for<T>(&self, source: NodeId, with: impl FnOnce(&mut PullSize) -> T) -> T {
        with(
            self.sizes
                .lock()
                .entry(source.name)
                .or_insert(PullSize::new(self.monitor.pool.budget.pull_pages)),
        )
    }

    /// A suspected node is asked only if it may have the last copy: waiting for it would hold up the pages that others have.
    fn client(&self, node: NodeId, group: GroupId) -> Option<Client<MemoryRpc>> {
        let view = self.monitor.membership.view();
        let Group { holders, donors, .. } = view.placement.group(group);
        // A lone holder that lacks pages has inherited the group from a node that failed before it had sent them.
        let is_needed = holders.contains(&node)
            || donors.contains(&node)
            || holders[..] == [self.monitor.membership.id()];
        let member = view
            .members
            .get(&node.name)
            .filter(|member| is_needed || member.state != MemberState::Suspected)?;
        let connect = || self.monitor.endpoint.client(node.name, &member.address);
        (!view.is_fenced(node)).then(|| self.clients.lock().entry(node.name).or_insert_with(connect).clone())
    }

    /// Returns when the bytes may be asked for.
    fn pay_for(&self, bytes: usize) -> Instant {
        let mut paid_until = self.paid_until.lock();
        let start = (*paid_until).max(Instant::now() - BURST);
        *paid_until = start + Duration::from_secs_f64(bytes as f64 / self.rate.0.max(1) as f64);
        start
    }
}
