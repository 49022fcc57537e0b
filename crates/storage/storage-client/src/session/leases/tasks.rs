//! What a holder does in the background, for as long as its session lasts.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::storage::{
    Change, ChunkId, FileError, Grants, INLINE_BYTES_MAX, InodeId, LeaseMode, LeaseUpdate, NamesReply,
    NamesRequest, NewChunk,
};

use super::credit::SENDING_TIME;
use super::{Leases, Loss, Result};
use crate::session::expect_reply;
use crate::{Session, StoredChunk};

/// How long steps that nobody waits for wait for company.
const BATCHING_DELAY: Duration = Duration::from_millis(100);
/// A delegation holds up even readers if its node fails, so it ends after one or two of these without a step.
const TICK: Duration = Duration::from_millis(500);
/// A lease is given back after one or two such periods without use.
const IDLE_TICKS: u32 = 120;
/// Directories that are recalled this soon after each other are taken for parts of one tree.
const SERIES_PAUSE_MAX: Duration = Duration::from_millis(100);
/// A recall may be waiting, so chunks that no two disks have taken by then go inline.
const STORING_TIMEOUT: Duration = Duration::from_millis(500);
/// At about 1 KiB each.
const INODES_MAX: usize = 24_000;

pub(super) fn spawn(session: &Session, leases: Arc<Leases>) {
    let session = session.clone();
    tokio::spawn(async move {
        let (session, leases) = (&session, &leases);
        let tasks = async {
            tokio::try_join!(send_updates(session, leases), follow_recalls(session, leases), age(leases))
        };
        _ = session.unless_ended(tasks).await;
    });
}

async fn follow_recalls(session: &Session, leases: &Leases) -> Result<()> {
    let (mut known, mut last_directory) = (Vec::new(), None::<Instant>);
    loop {
        let reply = session.ask(NamesRequest::AwaitRecalls(session.id(), known)).await?;
        known = expect_reply!(reply, NamesReply::Recalled(inodes) => inodes)?;
        if !known.is_empty() {
            let holder = &mut leases.state.lock().holder;
            for &inode in &known {
                let is_in_a_series = last_directory.is_some_and(|at| at.elapsed() < SERIES_PAUSE_MAX);
                if holder.cache.mode(inode).is_some() && holder.cache.is_directory(inode) {
                    last_directory = Some(Instant::now());
                }
                holder.recall(inode, is_in_a_series);
            }
            leases.work.notify_one();
        }
    }
}

async fn age(leases: &Leases) -> Result<()> {
    let (mut steps, mut mark) = (0, 0);
    loop {
        for _ in 0..IDLE_TICKS {
            tokio::time::sleep(TICK).await;
            let super::State { holder, demand, .. } = &mut *leases.state.lock();
            demand.tick();
            if !demand.allows_leases() {
                holder.release_idle(u64::MAX);
                leases.work.notify_one();
            }
            if std::mem::replace(&mut steps, holder.steps_ever()) == steps {
                holder.downgrade();
                leases.work.notify_one();
            }
        }
        mark = leases.state.lock().holder.release_idle(mark);
        leases.work.notify_one();
    }
}

async fn send_updates(session: &Session, leases: &Arc<Leases>) -> Result<()> {
    loop {
        let released = {
            let holder = &mut leases.state.lock().holder;
            holder.trim(INODES_MAX);
            holder.take_released()
        };
        stop_using(leases, released);

        let chosen_at = Instant::now();
        let (update, due_at, steps_ever) = {
            let mut state = leases.state.lock();
            let due = state.unsaved_since.map(|since| since + BATCHING_DELAY);
            let due_at = due.filter(|due| *due > chosen_at);
            (state.holder.next_update(due.is_some() && due_at.is_none()), due_at, state.holder.steps_ever())
        };
        let Some(mut update) = update else {
            match due_at {
                Some(due_at) => drop(tokio::time::timeout_at(due_at.into(), leases.work.notified()).await),
                None => leases.work.notified().await,
            }
            continue;
        };
        let outcome = {
            let mut sending = std::pin::pin!(send(session, leases, &mut update));
            match tokio::time::timeout(SENDING_TIME, &mut sending).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    leases.state.lock().holder.note_late();
                    sending.await
                }
            }
        };
        session.check_alive()?;
        report_loss(leases, |leases| {
            let mut state = leases.state.lock();
            let granted =
                outcome.iter().flat_map(|all| &all.grants).filter(|grant| grant.mode == LeaseMode::Exclusive);
            let mut delegated: Vec<_> = granted.map(|grant| grant.attributes.inode).collect();
            delegated.retain(|&inode| !state.holder.cache.is_delegated(inode));
            let loss = state.holder.finish_update(&update, outcome);
            let now = sk_sys::clock::file_time().into();
            delegated.into_iter().for_each(|inode| state.holder.cache.set_delegated_at(inode, now));
            if loss.is_none() && state.holder.has_settled(steps_ever) {
                state.unsaved_since = (state.holder.steps_ever() > steps_ever).then_some(chosen_at);
            }
            loss
        });
        leases.progress.send_modify(|_| {});
    }
}

/// Whoever waits for the journal reads `progress` afterwards, so none passes before the user has been told.
fn report_loss(leases: &Leases, find: impl FnOnce(&Leases) -> Option<Loss>) {
    leases.progress.send_if_modified(|(count, error)| {
        let Some(loss) = find(leases) else { return false };
        tracing::warn!(error = %loss.error, "changes to files were lost; the jobs that made them fail");
        let since = leases.state.lock().forget_lost_steps();
        leases.user.lose(&loss, since);
        (*count, *error) = (*count + 1, Some(loss.error));
        true
    });
}

impl super::State {
    fn forget_lost_steps(&mut self) -> Instant {
        // No step can have been taken since, as nothing is delegated until the next update.
        self.unsaved_chunks.clear();
        self.unsaved_since.take().unwrap_or_else(Instant::now)
    }
}

fn stop_using(leases: &Arc<Leases>, released: Vec<InodeId>) {
    for inode in released {
        let departed = leases.state.lock().holder.departed_from(inode);
        let recalls = departed.into_iter().filter_map(|file| leases.user.recall_name(file));
        let stopping: Vec<_> = recalls.chain(leases.user.stop_using(inode)).collect();
        if stopping.is_empty() {
            leases.state.lock().holder.unused(inode);
            continue;
        }
        let leases = leases.clone();
        tokio::spawn(async move {
            futures::future::join_all(stopping).await;
            leases.state.lock().holder.unused(inode);
            leases.work.notify_one();
        });
    }
}

async fn send(session: &Session, leases: &Leases, update: &mut LeaseUpdate) -> Result<Grants> {
    let chunks: Vec<StoredChunk> = {
        let unsaved = &mut leases.state.lock().unsaved_chunks;
        chunks_of(update).map(|chunk| unsaved.remove(&chunk.id).expect("a step is sent once")).collect()
    };
    // The steps have these, and not `chunks`, which lack the bytes of the appends that they have joined.
    let inline: HashMap<_, _> =
        chunks_of(update).filter(|it| it.inline.is_some()).map(|it| (it.id, it.clone())).collect();
    let (bytes, began) = (inline.values().map(|chunk| u64::from(chunk.length)).sum(), Instant::now());
    // Otherwise they would cross the link twice, since they go inline after a timeout.
    let has_time = !leases.state.lock().holder.is_link_too_slow_for(bytes);
    let mut stored = if bytes > INLINE_BYTES_MAX as u64 && has_time {
        store_inline_chunks(session, update).await
    } else {
        HashMap::new()
    };
    loop {
        // If their receipts have lapsed, the second attempt has the chunks inline, which credit covers.
        chunks_of(update).zip(&chunks).for_each(|(named, chunk)| {
            *named = stored
                .remove(&named.id)
                .or_else(|| inline.get(&named.id).cloned())
                .unwrap_or_else(|| chunk.describe())
        });
        match session.ask_once_only(|id| NamesRequest::UpdateLeases(id, update.clone())).await {
            Err(FileError::NotDurable) => {
                for chunk in chunks.iter().filter(|chunk| !inline.contains_key(&chunk.id())) {
                    session.store_again(std::slice::from_ref(chunk)).await?;
                }
            }
            reply => {
                let grants = expect_reply!(reply?, NamesReply::Grants(grants) => grants)?;
                session.0.quotas.set_near(&grants.users_near_quota, began);
                chunks.iter().for_each(|chunk| chunk.uncommitted.mark_committed());
                leases.state.lock().holder.note_sent(bytes, began.elapsed());
                return Ok(grants);
            }
        }
    }
}

fn chunks_of(update: &mut LeaseUpdate) -> impl Iterator<Item = &mut NewChunk> {
    update.steps.iter_mut().flat_map(|step| match &mut step.change {
        Change::Commit(commit) => &mut commit.chunks[..],
        _ => &mut [],
    })
}

/// Keeps the chunks out of the log, as far as disks take them. Gives those that are durable.
async fn store_inline_chunks(session: &Session, update: &mut LeaseUpdate) -> HashMap<ChunkId, NewChunk> {
    let client = session.client();
    let chunks = chunks_of(update).filter_map(|chunk| Some((chunk.id, chunk.inline.clone()?))).collect();
    let copies = client.relay_all(chunks, STORING_TIMEOUT).await;
    let map = client.map();
    copies
        .iter()
        .map(|copies| copies.describe())
        .filter(|chunk| map.is_durable(chunk))
        .map(|chunk| (chunk.id, chunk))
        .collect()
}
