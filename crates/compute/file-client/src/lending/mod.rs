//! Lends leased names and attributes to the kernel, and recalls them.
//!
//! Each inode's [`LeaseState`](crate::inode::lease_state::LeaseState) has the rules. This module tells it how things stand,
//! and makes the calls that it asks for. No job can hold up a recall, since none of those calls takes a lock.

mod expirer;
mod lender;
mod lent_names;
mod orders;
mod trial;

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{Attributes, FileKind, InodeId, Place};
use sk_storage_client::Session;

use self::expirer::Expirer;
use self::lent_names::LentNames;
use self::orders::Orders;
use self::trial::Trial;
use crate::callers::standbys::Standbys;
use crate::inode::lease_state::{Asker, Lifetimes, RecallStep, Standing, Ticket};
use crate::inode::{Inode, Inodes, State};
use crate::kernel_cache::KernelCache;

const LOOK_PERIOD: Duration = Duration::from_millis(1);

pub struct Loans {
    session: Session,
    inodes: Arc<Inodes>,
    kernel_cache: Arc<KernelCache>,
    standbys: Arc<Standbys>,
    /// Set once the kernel has passed the trial.
    is_lending: AtomicBool,
    trial: Trial,
    lender_thread: AtomicU32,
    orders: Orders,
    expirer: OnceLock<Expirer>,
    /// An inode's state is locked first.
    lent_names: Mutex<LentNames>,
}

impl Loans {
    pub fn new(
        session: Session,
        inodes: Arc<Inodes>,
        kernel_cache: Arc<KernelCache>,
        standbys: Arc<Standbys>,
    ) -> Self {
        let (is_lending, trial, lender_thread, orders, expirer, lent_names) = Default::default();
        Self {
            session,
            inodes,
            kernel_cache,
            standbys,
            is_lending,
            trial,
            lender_thread,
            orders,
            expirer,
            lent_names,
        }
    }

    /// For a compute node's shared mount, at `mount` in the calling thread's namespace.
    pub fn start(self: &Arc<Self>, mount: &Path) -> io::Result<()> {
        _ = self.expirer.set(Expirer::start(mount.into())?);
        lender::start(self.clone(), mount.into())
    }

    pub fn asker(&self, thread: u32) -> Asker {
        if thread != 0 && thread == self.lender_thread.load(Ordering::Acquire) {
            Asker::Lender
        } else {
            Asker::Thread(thread)
        }
    }

    /// Says whether the FUSE thread should move to the CPU of this request's sender. It follows the lender only while no program asks anything.
    pub fn note_request(&self, thread: u32) -> bool {
        if self.asker(thread) == Asker::Lender {
            return self.orders.is_idle();
        }
        self.orders.note_request();
        true
    }

    /// Call it before an answer gives the kernel this name for the inode.
    pub async fn note_name(&self, inode: &Inode, place: Place) {
        if inode.is_shared() && inode.state.lock().lease.note_name(place) {
            self.recall(inode).await;
        }
    }

    /// Gives the answer, if it only confirms what the kernel has.
    pub fn for_lookup(&self, id: InodeId, place: &Place, thread: u32) -> Option<(Attributes, Lifetimes)> {
        let inode = self.inodes.get(id).ok().filter(|inode| self.may_lend(inode))?;
        let mut state = inode.state.lock();
        let standing = self.standing(&state);
        let lifetimes = state.lease.answer_lookup(standing, place, self.asker(thread));
        if lifetimes.is_some_and(|it| !it.name.is_zero()) {
            self.lent_names.lock().note_loan(id, place.clone(), Instant::now());
        }
        if state.lease.take_order() && !self.orders.add_earned(id) {
            state.lease.cancel_order();
        }
        if lifetimes.is_some() && self.asker(thread) != Asker::Lender {
            self.orders.add_for_idle_time(id, || state.lease.await_idle_time());
        }
        Some((state.attributes(), lifetimes?))
    }

    /// The inode that the kernel was last lent at this name, and when. The loan may be over.
    pub fn last_lent_at(&self, place: &Place) -> Option<(InodeId, Instant)> {
        self.lent_names.lock().at(place)
    }

    /// For the lender, since nothing may be lent meanwhile.
    fn prune_lent_names(&self) {
        let Some(mut inodes) = self.lent_names.lock().due_for_pruning() else { return };
        inodes.retain(|&id| self.inodes.get(id).is_err());
        self.lent_names.lock().prune(inodes);
    }

    /// Gives the answer and its lifetime, unless nothing is lent.
    pub fn for_getattr(&self, inode: &Inode, thread: u32) -> Option<(Attributes, Duration)> {
        let mut state = self.may_lend(inode).then(|| inode.state.lock())?;
        let standing = self.standing(&state);
        let lifetime = state.lease.answer_getattr(standing, self.asker(thread));
        (!lifetime.is_zero()).then_some((state.attributes(), lifetime))
    }

    /// The state's lock must be held until the loan is noted, so that a recall which begins meanwhile finds it.
    fn standing(&self, state: &State) -> Standing {
        let known = &state.attributes();
        Standing {
            // We must hear of every look at a FIFO, at a symbolic link, or at a file whose writes a checkpoint may undo.
            lease_left: if self.session.leased(known.inode) == Some(*known)
                && !matches!(known.kind, FileKind::Fifo | FileKind::Symlink)
                && !self.standbys.is_guarded(known.inode)
            {
                self.session.lease_time_left()
            } else {
                Duration::ZERO
            },
            is_kernel_current: state.kernel_is_current()
                && state.kernel_copy.has_links_of(known)
                && state.place.is_only_in(known.parent)
                && state.kernel_size.get() == known.size,
            has_writer: state.handles.has_writer() || !state.pending.is_empty(),
        }
    }

    fn may_lend(&self, inode: &Inode) -> bool {
        self.is_lending.load(Ordering::Acquire) && inode.is_shared() && !self.may_have_strays(inode)
    }

    /// Whether another node may have moved a folder into this one, which the kernel still has in its old place. The kernel
    /// is [made to follow](crate::names::moved_folders) when it asks for this one's attributes, so it must go on asking.
    fn may_have_strays(&self, folder: &Inode) -> bool {
        let strays = match &*folder.state.lock() {
            state if state.attributes().kind != FileKind::Directory => return false,
            state => state.place.strays(),
        };
        let Some(mut strays) = strays.or_else(|| self.session.leased_subfolders(folder.id)) else {
            if self.session.leased(folder.id).is_some() {
                // Its lease has come without its entries.
                self.session.note_demand(folder.id);
            }
            return true;
        };
        strays.retain(|&id| self.inodes.get(id).is_ok_and(|it| !it.state.lock().place.is_only_in(folder.id)));
        let has_strays = !strays.is_empty();
        folder.state.lock().place.note_strays(strays);
        has_strays
    }

    /// Call it for each inode whose entries or names `thread` has just changed, before the answer.
    pub fn note_change(&self, id: InodeId, thread: u32) {
        if let Ok(inode) = self.inodes.get(id) {
            let ticket = inode.state.lock().lease.note_change(thread);
            self.drop_attributes(&inode, ticket);
        }
    }

    /// The same for a rename. The kernel moves the inode that it has found at `from`, though another
    /// machine may have swapped that away since. It then has a wrong name, for which nothing may stay lent.
    pub async fn note_rename(&self, found: &Inode, from: &Place, to: &Place, thread: u32) {
        let is_misplaced = self.session.leased_at(to) != Some(found.id);
        {
            let mut state = found.state.lock();
            state.lease.note_rename(from, to.clone());
            if state.attributes().kind == FileKind::Directory {
                state.place.note_rename(from.0, to, thread, Instant::now());
            }
            self.lent_names.lock().note_rename(found.id, from, to.clone(), Instant::now());
        }
        self.note_change(found.id, thread);
        if is_misplaced {
            self.recall(found).await;
        }
    }

    /// The same for a new inode.
    pub async fn note_creation(&self, id: InodeId, place: Place, thread: u32) {
        self.note_change(place.0, thread);
        if let Ok(inode) = self.inodes.get(id) {
            self.note_name(&inode, place).await;
            if self.is_lending.load(Ordering::Acquire) && inode.is_shared() {
                let lease = &mut inode.state.lock().lease;
                lease.note_creation();
                self.orders.add_for_idle_time(id, || lease.await_idle_time());
            }
        }
    }

    /// Call it once the file counts a new handle that can write, or the kernel is about to move the folder.
    pub fn recall_attributes(&self, inode: &Inode) {
        let ticket = inode.state.lock().lease.note_writer();
        self.drop_attributes(inode, ticket);
    }

    fn drop_attributes(&self, inode: &Inode, ticket: Option<Ticket>) {
        if let Some(ticket) = ticket {
            self.kernel_cache.drop_attributes(inode);
            inode.state.lock().lease.note_attributes_dropped(ticket);
        }
    }

    /// Returns once the kernel has nothing that it was lent of the inode before the call.
    pub async fn recall(&self, inode: &Inode) {
        loop {
            let step = inode.state.lock().lease.next_recall_step();
            match step {
                None => return,
                Some(RecallStep::AwaitLender) => tokio::time::sleep(LOOK_PERIOD).await,
                Some(RecallStep::ExpireName(ticket)) => {
                    if self.expirer.get().expect("it starts before the lender").expire(inode.id).await {
                        inode.state.lock().lease.note_name_expired(ticket);
                    } else {
                        tokio::time::sleep(LOOK_PERIOD).await;
                    }
                }
                Some(RecallStep::DropAttributes(ticket)) => return self.drop_attributes(inode, Some(ticket)),
            }
        }
    }
}
