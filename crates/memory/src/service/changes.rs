//! Receives changes, from compute nodes and from the nodes before this one in their chains.

use std::io::{self, ErrorKind, IoSliceMut};
use std::sync::Arc;
use std::time::Duration;

use sk_memory_link::{Receiver, Sender};
use sk_protocol::memory::{Change, Downstream, Hello, MAX_PAGES};
use sk_transport::{Link, Peer};
use tokio::sync::mpsc;

use super::Monitor;
use super::frames::SharedFrame;
use super::intake::Intake;

/// The sender gives up sooner than this, and makes a new connection.
const VIEW_PATIENCE: Duration = Duration::from_secs(10);

pub async fn accept(monitor: Arc<Monitor>, mut links: mpsc::Receiver<(Peer, Link)>) {
    let intakes: Vec<_> = (0..2).map(|_| Intake::start().expect("a node can start threads")).collect();
    let mut turns = intakes.iter().cycle();
    while let Some((peer, link)) = links.recv().await {
        let monitor = monitor.clone();
        let is_first = peer.node().is_some_and(|node| node.role == sk_protocol::ids::Role::Compute);
        let intake = (is_first && sk_memory_link::trial("awake")).then(|| turns.next().cloned()).flatten();
        let runtime =
            intake.as_ref().map_or_else(tokio::runtime::Handle::current, |intake| intake.runtime.clone());
        runtime.spawn(async move {
            match converse(&monitor, &peer, link, intake.as_ref()).await {
                Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::OutOfMemory) => {
                    tracing::warn!(%peer, %error, "closed a link for changes");
                }
                _ => {}
            }
        });
    }
}

async fn converse(monitor: &Monitor, peer: &Peer, link: Link, intake: Option<&Intake>) -> io::Result<()> {
    let (mut receiver, writing) = sk_memory_link::split(link)?;
    let hello: Hello = receiver.message().await?;
    if peer.node() != Some(hello.node.name) {
        return Err(invalid("it claimed another node's name"));
    }
    let sender = Arc::new(Sender::default());
    sender.open(writing);
    let is_welcome = monitor.act(|node| {
        let is_welcome = node.greet(hello);
        if is_welcome && let Some(superseded) = monitor.upstream.lock().insert(hello.node, sender.clone()) {
            superseded.close();
        }
        is_welcome
    });
    if !is_welcome {
        return Ok(());
    }
    let outcome = tokio::select! {
        outcome = listen(monitor, hello, &mut receiver, intake) => outcome,
        outcome = sender.run() => outcome,
    };
    sender.close();
    monitor.upstream.lock().retain(|_, other| !Arc::ptr_eq(other, &sender));
    outcome
}

async fn listen(
    monitor: &Monitor,
    from: Hello,
    receiver: &mut Receiver,
    intake: Option<&Intake>,
) -> io::Result<()> {
    let mut map_epoch = monitor.map_epoch.subscribe();
    loop {
        let message: Downstream = receiver.message().await?;
        intake.inspect(|intake| intake.stay_awake());
        let frames = match &message {
            Downstream::Change(change) => {
                receive_pages(monitor, change, from.node == change.job.owner, receiver).await?
            }
            _ => Vec::new(),
        };
        let caught_up = map_epoch.wait_for(|&epoch| epoch >= message.epoch());
        drop(tokio::time::timeout(VIEW_PATIENCE, caught_up).await?);
        let brings_work = matches!(message, Downstream::TablesDone { .. });
        let is_current = monitor.act(|node| {
            node.set_full(monitor.pool.used_bytes() > monitor.capacity_bytes);
            node.handle(from, message, frames)
        });
        if !is_current {
            return Ok(());
        }
        if brings_work {
            monitor.repair_due.notify_one();
        }
        monitor.report_due.notify_one();
    }
}

/// A page that was damaged on its way ends the link, and its writer sends it again.
async fn receive_pages(
    monitor: &Monitor,
    change: &Change,
    is_first: bool,
    receiver: &mut Receiver,
) -> io::Result<Vec<SharedFrame>> {
    let pages = change.edit.pages();
    if pages.len() > MAX_PAGES {
        return Err(invalid("a write has too many pages"));
    }
    let mut frames = monitor.pool.allocate(pages.len())?;
    if sk_memory_link::trial("lz4") && !pages.is_empty() {
        let packed: Vec<sk_protocol::rpc::Payload> =
            if is_first { receiver.message().await? } else { Vec::new() };
        for (packed, frame) in packed.iter().zip(&mut frames) {
            lz4_flex::decompress_into(packed, frame).map_err(io::Error::other)?;
        }
    }
    if !(sk_memory_link::trial("lz4") && is_first) {
        receiver
            .pages(&mut frames.iter_mut().map(|frame| IoSliceMut::new(frame)).collect::<Vec<_>>())
            .await?;
    }
    if let Some((page, _)) = pages.iter().zip(&frames).find(|(page, frame)| !page.matches(change.salt, frame))
    {
        return Err(invalid(format!(
            "page {} of job {} does not match its digest",
            page.number, change.job.attempt.job
        )));
    }
    monitor.written_bytes.inc_by(frames.iter().map(|frame| frame.len() as u64).sum());
    Ok(frames.into_iter().map(Arc::new).collect())
}

fn invalid(reason: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason.into())
}
