//! Spares programs that ask the same questions again and again the way to the storage monitors.
//!
//! An inode that is asked about often is leased. It then cannot change until we have given the lease back,
//! so what we know of it stays exactly true. Our own changes recall the lease like anybody's, so nothing
//! here is ever updated, only dropped.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sk_protocol::storage::{Attributes, Change, FileError, InodeId, Name};

use crate::client::{Client, Result};
use crate::node::{Node, State};

/// By then the questions have cost about as much as taking a lease and recalling it would.
const QUESTIONS_TO_EARN: u32 = 16;
const EARNING_WINDOW: Duration = Duration::from_secs(1);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);
const NAMES_PER_LEASE_MAX: usize = 256;

#[derive(Default)]
pub enum Lease {
    #[default]
    Unwanted,
    Earning {
        since: Instant,
        questions: u32,
    },
    /// Being taken or given back, or refused a moment ago.
    Busy,
    Held(Held),
}

pub struct Held {
    since: Instant,
    used: bool,
    /// What some of a directory's names lead to.
    names: HashMap<Name, Option<InodeId>>,
}

impl State {
    /// If there is one, `attributes` are current.
    pub fn use_lease(&mut self) -> Option<&mut Held> {
        let Lease::Held(held) = &mut self.lease else { return None };
        held.used = true;
        Some(held)
    }

    /// Whether the lease was used since the last call.
    fn take_lease_use(&mut self) -> bool {
        let Lease::Held(held) = &mut self.lease else { return false };
        std::mem::take(&mut held.used)
    }

    fn earns_lease(&mut self) -> bool {
        match &mut self.lease {
            Lease::Busy | Lease::Held(_) => false,
            Lease::Earning { since, questions } if since.elapsed() < EARNING_WINDOW => {
                *questions += 1;
                *questions >= QUESTIONS_TO_EARN && self.pending.is_empty()
            }
            lease => {
                *lease = Lease::Earning { since: Instant::now(), questions: 1 };
                false
            }
        }
    }
}

impl Client {
    /// Gives `None` if only the storage monitors can tell.
    pub fn lookup_under_lease(&self, parent: &Node, name: &[u8]) -> Option<Result<Attributes>> {
        let found = *parent.state.lock().use_lease()?.names.get(name)?;
        let Some(child) = found else { return Some(Err(FileError::NotFound)) };
        let (child, now) = (self.nodes.get(child).ok()?, Instant::now());
        let (attributes, visible) = {
            let mut state = child.state.lock();
            state.use_lease()?;
            state.linked_at = now;
            (state.attributes, state.visible_attributes())
        };
        self.nodes.remember_if_current(attributes, child.sharing, now).map(|_| Ok(visible))
    }

    /// Takes in the storage monitors' answer to a lookup that was sent at `asked_at`.
    pub fn note_lookup(
        self: &Arc<Self>,
        parent: &Arc<Node>,
        name: &[u8],
        found: Option<&Arc<Node>>,
        asked_at: Instant,
    ) {
        let mut state = parent.state.lock();
        let Some(held) = state.use_lease().filter(|held| held.since < asked_at) else {
            drop(state);
            return self.note_question(parent);
        };
        if held.names.len() >= NAMES_PER_LEASE_MAX {
            held.names.clear();
        }
        held.names.insert(name.into(), found.map(|child| child.id));
        drop(state);
        found.into_iter().for_each(|child| self.note_question(child));
    }

    /// Counts a question that a lease on this inode would have saved.
    pub fn note_question(self: &Arc<Self>, node: &Arc<Node>) {
        let mut state = node.state.lock();
        if !node.is_shared() || !state.earns_lease() {
            return;
        }
        let Ok(permit) = self.lease_permits.clone().try_acquire_owned() else { return };
        state.lease = Lease::Busy;
        drop(state);
        // The node must stay the inode's only one for as long as the lease lasts.
        let kept = self.nodes.keep(node);
        let (client, node) = (self.clone(), node.clone());
        self.runtime.spawn(async move {
            if kept {
                if client.hold_lease(&node).await.is_err() {
                    tokio::time::sleep(PAUSE_AFTER_REFUSAL).await;
                }
                node.state.lock().lease = Lease::Unwanted;
                client.forget(node.id, 1);
            }
            drop(permit);
        });
    }

    /// Keeps a lease until it is recalled, or goes unused for a whole wait: a node that freezes with one
    /// holds up others' changes until it is fenced.
    async fn hold_lease(&self, node: &Node) -> Result<()> {
        self.change(Change::TakeLease(node.id)).await?;
        node.state.lock().lease =
            Lease::Held(Held { since: Instant::now(), used: false, names: HashMap::new() });
        while self.session.await_recall(node.id).await == Ok(false) && node.state.lock().take_lease_use() {}

        let mut noted = node.noted_locks.lock().await;
        node.state.lock().lease = Lease::Busy;
        let stored = self.store_noted_locks(node, &mut noted).await;
        self.session.change(Change::GiveBackLease(node.id)).await.and(stored)
    }
}
