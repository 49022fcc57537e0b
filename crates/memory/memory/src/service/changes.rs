//! Receives changes, from compute nodes and from the nodes before this one in their chains.

use std::io::{self, ErrorKind, IoSliceMut};
use std::sync::Arc;
use std::time::Duration;

use sk_memory_link::{Receiver, Sender};
use sk_protocol::ids::Epoch;
use sk_protocol::memory::{Change, Downstream, Edit, Hello};
use sk_protocol::page::PAGE_BYTES;
use sk_transport::{Link, Peer};
use tokio::sync::{mpsc, watch};

use crate::frames::SharedFrame;
use crate::monitor::Monitor;

/// The sender gives up sooner than this, and makes a new connection.
const VIEW_TIMEOUT: Duration = Duration::from_secs(10);
const SKIPPED_PAGES: usize = 16;

pub async fn accept(monitor: Arc<Monitor>, mut links: mpsc::Receiver<(Peer, Link)>) {
    while let Some((peer, link)) = links.recv().await {
        let monitor = monitor.clone();
        tokio::spawn(async move {
            match converse(&monitor, &peer, link).await {
                Err(error) if error.kind() == ErrorKind::InvalidData => {
                    tracing::warn!(%peer, %error, "closed a link for changes");
                }
                _ => {}
            }
        });
    }
}

async fn converse(monitor: &Monitor, peer: &Peer, link: Link) -> io::Result<()> {
    let (mut receiver, writing) = sk_memory_link::split(link)?;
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
        outcome = listen(monitor, hello, &mut receiver) => outcome,
        outcome = sender.run() => outcome,
    };
    sender.close();
    monitor.upstream.lock().retain(|_, other| !Arc::ptr_eq(other, &sender));
    outcome
}

async fn listen(monitor: &Monitor, from: Hello, receiver: &mut Receiver) -> io::Result<()> {
    let mut map_epoch = monitor.map_epoch.subscribe();
    loop {
        let message: Downstream = receiver.message().await?;
        let mut frames = Vec::new();
        if let Downstream::Change(change) = &message {
            if let Some(flaw) = change.flaw(from) {
                return Err(invalid(format!("a change was refused: {flaw}")));
            }
            let Some(received) = receive_pages(monitor, change, receiver).await? else {
                catch_up(&mut map_epoch, change.epoch).await?;
                monitor.act(|node| node.refuse(monitor.now(), monitor.grace, from, change));
                continue;
            };
            frames = received;
            let mut pages = change.edit.pages().iter().zip(&frames);
            if let Some((&page, _)) = pages.find(|(page, frame)| !page.matches(change.digest_key, frame)) {
                if from.node != change.job.owner {
                    // The node before us makes a new link, and has the writer send everything again.
                    let job = change.job.attempt.job;
                    return Err(invalid(format!(
                        "page {} of job {job} does not match its digest",
                        page.number
                    )));
                }
                monitor.act(|node| node.reject(change, page));
                continue;
            }
        }
        catch_up(&mut map_epoch, message.epoch()).await?;
        let brings_work = matches!(message, Downstream::TablesDone { .. });
        let is_current = monitor.act(|node| node.handle(from, message, frames));
        if !is_current {
            return Ok(());
        }
        if brings_work {
            monitor.repair_due.notify_one();
        }
        monitor.report_due.notify_one();
    }
}

async fn catch_up(map_epoch: &mut watch::Receiver<Epoch>, with: Epoch) -> io::Result<()> {
    drop(tokio::time::timeout(VIEW_TIMEOUT, map_epoch.wait_for(|&epoch| epoch >= with)).await?);
    Ok(())
}

/// Gives `None` if there is no room for them.
async fn receive_pages(
    monitor: &Monitor,
    change: &Change,
    receiver: &mut Receiver,
) -> io::Result<Option<Vec<SharedFrame>>> {
    let pages = change.edit.pages();
    // A discard gives its space tables of its own.
    let adds_records =
        matches!(change.edit, Edit::Fork { .. } | Edit::Discard { .. } | Edit::SetLayout { .. });
    if adds_records && monitor.pool.is_full_of_records() {
        return Ok(None);
    }
    let Some(mut frames) = monitor.pool.frames_for_a_write(pages.len()).await else {
        let mut scratch = vec![0; SKIPPED_PAGES * PAGE_BYTES];
        for skipped in pages.chunks(SKIPPED_PAGES) {
            receiver.pages(&mut [IoSliceMut::new(&mut scratch[..skipped.len() * PAGE_BYTES])]).await?;
        }
        return Ok(None);
    };
    receiver.pages(&mut frames.iter_mut().map(|frame| IoSliceMut::new(frame)).collect::<Vec<_>>()).await?;
    monitor.written_bytes.inc_by(frames.iter().map(|frame| frame.len() as u64).sum());
    Ok(Some(frames.into_iter().map(Arc::new).collect()))
}

fn invalid(reason: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason.into())
}
