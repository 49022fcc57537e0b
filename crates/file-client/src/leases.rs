//! Spares programs that ask the same questions again and again the way to the storage monitors.
//!
//! An inode that is asked about often is leased. It then cannot change until we have given the lease back,
//! so what we know of it stays exactly true. Our own changes recall the lease like anybody's, so nothing
//! here is ever updated, only dropped. Nor can it lose a name, so its lease answers for that too, however busy
//! its directory is.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{Attributes, Change, FileError, InodeId, Name};

use crate::client::{Client, Result};
use crate::inode::{Inode, State};

/// By then the questions have cost about as much as taking a lease and recalling it would.
const QUESTIONS_TO_EARN: u32 = 16;
const EARNING_WINDOW: Duration = Duration::from_secs(1);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);
const NAMES_PER_LEASE_MAX: usize = 256;

/// A directory, and a name in it.
type Place = (InodeId, Name);

/// Where to look for a lease that may answer for a name.
pub type LeasedNames = Mutex<HashMap<Place, InodeId>>;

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
    /// One of the inode's names.
    place: Option<Place>,
    /// Some names that a directory does not have.
    absent: HashSet<Name>,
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
    pub fn lookup_under_lease(&self, parent: &Inode, name: &[u8]) -> Option<Result<Attributes>> {
        if parent.state.lock().use_lease().is_some_and(|held| held.absent.contains(name)) {
            return Some(Err(FileError::NotFound));
        }
        let place = (parent.id, name.into());
        let child = *self.leased_names.lock().get(&place)?;
        let (child, now) = (self.inodes.get(child).ok()?, Instant::now());
        let (attributes, visible) = {
            let mut state = child.state.lock();
            state.use_lease().filter(|held| held.place.as_ref() == Some(&place))?;
            state.linked_at = now;
            (state.attributes, state.visible_attributes())
        };
        self.inodes.remember_if_current(attributes, child.sharing, now).map(|_| Ok(visible))
    }

    /// Takes in the storage monitors' answer to a lookup that was sent at `asked_at`.
    pub fn note_lookup(
        self: &Arc<Self>,
        parent: &Arc<Inode>,
        name: &[u8],
        found: Option<&Arc<Inode>>,
        asked_at: Instant,
    ) {
        let mut state = found.unwrap_or(parent).state.lock();
        match (state.use_lease().filter(|held| held.since < asked_at), found) {
            (Some(held), Some(child)) => self.set_place(child.id, held, Some((parent.id, name.into()))),
            (Some(held), None) => {
                if held.absent.len() >= NAMES_PER_LEASE_MAX {
                    held.absent.clear();
                }
                held.absent.insert(name.into());
            }
            (None, _) => {
                drop(state);
                self.note_question(found.unwrap_or(parent));
            }
        }
    }

    fn set_place(&self, id: InodeId, held: &mut Held, place: Option<Place>) {
        let mut names = self.leased_names.lock();
        std::mem::replace(&mut held.place, place.clone()).and_then(|old| names.remove(&old));
        names.extend(place.map(|place| (place, id)));
    }

    /// Counts a question that a lease on this inode would have saved.
    pub fn note_question(self: &Arc<Self>, inode: &Arc<Inode>) {
        let mut state = inode.state.lock();
        if !inode.is_shared() || !state.earns_lease() {
            return;
        }
        let Ok(permit) = self.lease_permits.clone().try_acquire_owned() else { return };
        state.lease = Lease::Busy;
        drop(state);
        // If it left the table while the lease lasts, a lookup would make a second `Inode` for the same id.
        let kept = self.inodes.keep(inode);
        let (client, inode) = (self.clone(), inode.clone());
        self.runtime.spawn(async move {
            if kept {
                if client.hold_lease(&inode).await.is_err() {
                    tokio::time::sleep(PAUSE_AFTER_REFUSAL).await;
                }
                inode.state.lock().lease = Lease::Unwanted;
                client.forget(inode.id, 1);
            }
            drop(permit);
        });
    }

    /// Keeps a lease until it is recalled, or goes unused for a whole wait: a node that freezes with one
    /// holds up others' changes until it is fenced.
    async fn hold_lease(&self, inode: &Inode) -> Result<()> {
        self.change(Change::TakeLease(inode.id)).await?;
        inode.state.lock().lease =
            Lease::Held(Held { since: Instant::now(), used: false, place: None, absent: HashSet::new() });
        while self.session.await_recall(inode.id).await == Ok(false) && inode.state.lock().take_lease_use() {}

        let mut noted = inode.noted_locks.lock().await;
        if let Lease::Held(mut held) = std::mem::replace(&mut inode.state.lock().lease, Lease::Busy) {
            self.set_place(inode.id, &mut held, None);
        }
        let stored = self.store_noted_locks(inode, &mut noted).await;
        self.session.change(Change::GiveBackLease(inode.id)).await.and(stored)
    }
}
