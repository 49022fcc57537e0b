//! Tells the manager how full this node is, and whether its pages have both their copies.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sk_protocol::manager::NodeStatus;
use sk_protocol::page::PAGE_BYTES;
use sk_protocol::placement::{COPIES, Pressure};
use sk_protocol::size::ByteSize;
use sk_protocol::view::MemberState;
use tokio::time::{sleep, timeout};

use crate::monitor::Monitor;
use crate::store::Form;

const QUIET_SPELL: Duration = Duration::from_millis(500);
/// The least time between reports.
const REPORT_DELAY: Duration = Duration::from_millis(20);
/// Figures travel only with heartbeats, and each report takes a poller's CPU for a moment.
const FIGURES_DELAY: Duration = Duration::from_millis(100);

pub async fn keep_reporting(monitor: Arc<Monitor>) {
    loop {
        let status = describe(&monitor);
        let used_bytes = status.used_bytes;
        monitor.membership.report(status);
        sleep(REPORT_DELAY).await;
        loop {
            tokio::select! {
                () = monitor.report_due.notified() => break,
                () = monitor.figures_due.notified() => {
                    let _ = timeout(FIGURES_DELAY, monitor.report_due.notified()).await;
                    break;
                }
                // Nothing announces that frames in transit have been freed, as when their link fails.
                () = sleep(QUIET_SPELL) => if monitor.pool.frames_bytes() != used_bytes {
                    break;
                }
            }
        }
    }
}

fn describe(monitor: &Monitor) -> NodeStatus {
    let (me, view, filled) = monitor.act(|node| (node.id(), node.view().clone(), node.filled()));
    let (awaited, losses) = monitor.act(|node| (node.awaited_donors(), node.jobs_with_losses()));
    let mine =
        Vec::from_iter(view.placement.iter().filter(|(_, group)| group.chain().any(|node| node == me)));
    let mine = || mine.iter().copied();
    let wanted = |(id, _)| monitor.store.wanted_count(id);
    let is_draining = view.members.get(&me.name).is_some_and(|member| member.state == MemberState::Draining);
    let room = *monitor.room.lock();
    let lacking = ByteSize((mine().map(wanted).sum::<usize>() * PAGE_BYTES) as u64);
    let is_full = room.pressure == Pressure::Full;
    let disk_failure = monitor.disk_failure();
    let missing = if disk_failure.is_some() && mine().next().is_some() {
        Some("still holds pages, some of them on its failed disk".into())
    } else if let Some(donor) = awaited.first() {
        Some(format!(
            "waits for {donor}, which may have the last copies of some pages; stop it if it is beyond repair"
        ))
    } else if mine().any(|(_, group)| group.chain().count() < COPIES) {
        Some("holds the only copy of some pages; start another memory node".into())
    } else if is_full && lacking.0 > 0 {
        Some(format!(
            "full, and lacks room for {lacking} of second copies; start a memory node, or cancel jobs"
        ))
    } else if mine().any(|(_, group)| group.holders.len() < COPIES) {
        Some("rebuilding second copies".into())
    } else if lacking.0 > 0
        && mine().filter(|(_, group)| group.holders.contains(&me)).map(wanted).any(|pages| pages > 0)
    {
        Some("replacing damaged pages".into())
    } else if is_draining && view.placement.uses(me.name) {
        Some("giving its pages away".into())
    } else {
        None
    };
    let trouble = match &monitor.disk {
        _ if is_full => Some("full, so writes wait; start a memory node, or cancel jobs"),
        Some(disk) if disk.has_shrunk() => Some("its disk is full, so it holds less"),
        _ => None,
    };
    let loss = losses.first().map(|job| format!("pages of job {job} were lost with failed nodes"));
    let figures = &monitor.figures;
    let details = [
        ("groups".into(), mine().count() as u64),
        ("space_bytes".into(), room.space_bytes),
        ("cannot_free_frames".into(), monitor.pool.is_stuck().into()),
        ("records_bytes".into(), figures.records_bytes.load(Relaxed)),
        ("compressed_bytes".into(), figures.compressed_bytes.load(Relaxed)),
        ("compressed_into_bytes".into(), figures.compressed_into_bytes.load(Relaxed)),
        ("spilled_bytes".into(), figures.spilled_bytes.load(Relaxed)),
        ("spilled_first_copy_bytes".into(), figures.spilled_first_copy_bytes.load(Relaxed)),
        ("repair_bytes_left".into(), lacking.0),
        ("repaired_bytes".into(), monitor.repaired_bytes.get()),
        ("read_bytes".into(), monitor.read_bytes.get()),
        ("read_nanoseconds".into(), monitor.read_nanoseconds.get()),
        ("written_bytes".into(), monitor.written_bytes.get()),
    ];
    let moves = Form::MOVES.iter().zip(&figures.moved_bytes);
    let moves = moves.map(|((.., name), bytes)| (format!("{name}_bytes"), bytes.load(Relaxed)));
    NodeStatus {
        epoch: view.epoch,
        used_bytes: monitor.pool.frames_bytes(),
        ready: true,
        fully_replicated: missing.is_none(),
        note: missing,
        warning: monitor.failure().or(loss).or(trouble.map(String::from)),
        room: Some(room),
        details: details.into_iter().chain(moves).collect(),
        filled,
        ..NodeStatus::default()
    }
}
