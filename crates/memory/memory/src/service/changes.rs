//! Receives changes, from compute nodes and from the nodes before this one in their chains.

use std::io::{self, ErrorKind, IoSliceMut};
use std::sync::Arc;
use std::time::Duration;

use sk_memory_link::{Priority, Reactor, Receiver, Sender, urgent, yield_now};
use sk_protocol::ids::Epoch;
use sk_protocol::memory::{Change, Downstream, Edit, Hello, MAX_PAGES};
use sk_protocol::page::{PAGE_BYTES, PageVersion};
use sk_transport::{Link, Peer};
use tokio::sync::{mpsc, watch};

use crate::frames::SharedFrame;
use crate::monitor::Monitor;

/// The sender gives up sooner than this, and makes a new connection.
const VIEW_TIMEOUT: Duration = Duration::from_secs(10);
const SKIPPED_PAGES: usize = 16;
/// So many pages are received and checked in one turn, while they are in the CPU's cache.
const SLICE_PAGES: usize = 32;
/// And so many while demand reads are expected, since one may have to wait for them.
const SMALL_SLICE_PAGES: usize = 8;

enum Arrival {
    Intact(Vec<SharedFrame>),
    /// This page does not match its digest.
    Damaged(PageVersion),
    NoRoom,
}

pub async fn accept(monitor: Arc<Monitor>, reactor: Arc<Reactor>, mut links: mpsc::Receiver<(Peer, Link)>) {
    while let Some((peer, link)) = links.recv().await {
        let (monitor, reactor) = (monitor.clone(), reactor.clone());
        tokio::spawn(async move {
            match converse(&monitor, &reactor, &peer, link).await {
                Err(error) if error.kind() == ErrorKind::InvalidData => {
                    tracing::warn!(%peer, %error, "closed a link for changes");
                }
                _ => {}
            }
        });
    }
}

async fn converse(monitor: &Arc<Monitor>, reactor: &Arc<Reactor>, peer: &Peer, link: Link) -> io::Result<()> {
    let (mut receiver, writing) = sk_memory_link::split(link, reactor)?;
    let hello: Hello = receiver.message().await?;
    if peer.node() != Some(hello.node.name) {
        return Err(invalid("it claimed another node's name"));
    }
    let sender = Arc::new(Sender::default());
    sender.open(writing);
    let is_welcome = monitor.act(|node| {
        let is_welcome = node.greet(hello);
        if is_welcome && let Some(superseded) = monitor.upstream.lock().insert(hello.writer(), sender.clone())
        {
            superseded.close();
        }
        is_welcome
    });
    if !is_welcome {
        return Ok(());
    }
    let outcome = tokio::select! {
        outcome = reactor.spawn(Priority::Changes, listen(monitor.clone(), hello, receiver)) => outcome,
        outcome = reactor.spawn(Priority::Changes, sender.clone().run()) => outcome,
    };
    sender.close();
    monitor.upstream.lock().retain(|_, other| !Arc::ptr_eq(other, &sender));
    outcome
}

async fn listen(monitor: Arc<Monitor>, from: Hello, mut receiver: Receiver) -> io::Result<()> {
    let mut map_epoch = monitor.map_epoch.subscribe();
    loop {
        yield_now().await;
        let message: Downstream = receiver.message().await?;
        let mut frames = Vec::new();
        if let Downstream::Change(change) = &message {
            if let Some(flaw) = change.flaw(from) {
                return Err(invalid(format!("a change was refused: {flaw}")));
            }
            match receive_pages(&monitor, change, &mut receiver).await? {
                Arrival::Intact(received) => frames = received,
                Arrival::NoRoom => {
                    catch_up(&mut map_epoch, change.epoch).await?;
                    let change = change.clone();
                    monitor
                        .act_without_blocking(false, move |monitor, node| {
                            node.refuse(monitor.now(), monitor.grace, from, &change)
                        })
                        .await?;
                    continue;
                }
                Arrival::Damaged(page) if from.node == change.job.owner => {
                    let change = change.clone();
                    monitor.act_without_blocking(true, move |_, node| node.reject(&change, page)).await?;
                    continue;
                }
                // The node before us makes a new link, and has the writer send everything again.
                Arrival::Damaged(PageVersion { number, .. }) => {
                    let job = change.job.attempt.job;
                    return Err(invalid(format!("page {number} of job {job} does not match its digest")));
                }
            }
        }
        catch_up(&mut map_epoch, message.epoch()).await?;
        let brings_work = matches!(
            message,
            Downstream::TablesDone { .. }
                | Downstream::Change(Change { edit: Edit::Inherit { .. } | Edit::Restore { .. }, .. })
        );
        let is_first_write =
            matches!(message, Downstream::Change(Change { edit: Edit::Write { .. }, is_repeat: false, .. }));
        let is_current = monitor
            .act_without_blocking(is_brief(&message), move |_, node| node.handle(from, message, frames));
        if !is_current.await? {
            return Ok(());
        }
        if brings_work {
            monitor.repair_due.notify_one();
        }
        if is_first_write { &monitor.figures_due } else { &monitor.report_due }.notify_one();
    }
}

/// Whether handling it takes a bounded time, however large its job is.
fn is_brief(message: &Downstream) -> bool {
    match message {
        Downstream::Change(Change { edit: Edit::Write { .. }, .. }) | Downstream::Ping => true,
        Downstream::Change(Change { edit: Edit::Discard { pages, .. }, .. }) => {
            pages.end.0.saturating_sub(pages.start.0) <= MAX_PAGES as u64
        }
        _ => false,
    }
}

async fn catch_up(map_epoch: &mut watch::Receiver<Epoch>, with: Epoch) -> io::Result<()> {
    if *map_epoch.borrow() < with {
        drop(tokio::time::timeout(VIEW_TIMEOUT, map_epoch.wait_for(|&epoch| epoch >= with)).await?);
    }
    Ok(())
}

async fn receive_pages(monitor: &Monitor, change: &Change, receiver: &mut Receiver) -> io::Result<Arrival> {
    let pages = change.edit.pages();
    // A discard gives its space tables of its own.
    let adds_records = matches!(
        change.edit,
        Edit::Fork { .. }
            | Edit::Discard { .. }
            | Edit::SetLayout { .. }
            | Edit::Inherit { .. }
            | Edit::Restore { .. }
    );
    if adds_records && monitor.pool.is_full_of_records() {
        return Ok(Arrival::NoRoom);
    }
    let Some(mut frames) = monitor.pool.frames_for_a_write(pages.len()).await else {
        let mut scratch = vec![0; SKIPPED_PAGES * PAGE_BYTES];
        for skipped in pages.chunks(SKIPPED_PAGES) {
            receiver.pages(&mut [IoSliceMut::new(&mut scratch[..skipped.len() * PAGE_BYTES])], 0).await?;
            yield_now().await;
        }
        return Ok(Arrival::NoRoom);
    };
    let (mut start, mut damaged) = (0, None);
    while start < pages.len() {
        let end = pages.len().min(start + slice_pages());
        let mut slices: Vec<_> = frames[start..end].iter_mut().map(|frame| IoSliceMut::new(frame)).collect();
        receiver.pages(&mut slices, (pages.len() - end) * PAGE_BYTES).await?;
        damaged = damaged.or((start..end).find(|&at| !pages[at].matches(change.digest_key, &frames[at])));
        urgent::serve();
        if end < pages.len() && end / SLICE_PAGES > start / SLICE_PAGES {
            yield_now().await;
        }
        start = end;
    }
    monitor.written_bytes.inc_by((pages.len() * PAGE_BYTES) as u64);
    monitor.pool.expect_regions(monitor.store.prefetch_records(change.job, pages));
    Ok(match damaged {
        Some(at) => Arrival::Damaged(pages[at]),
        None => Arrival::Intact(frames.into_iter().map(SharedFrame::from).collect()),
    })
}

fn slice_pages() -> usize {
    match urgent::is_assigned() {
        true if urgent::is_expected() => SMALL_SLICE_PAGES,
        true => urgent::SLICE_PAGES,
        false => SLICE_PAGES,
    }
}

fn invalid(reason: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason.into())
}
