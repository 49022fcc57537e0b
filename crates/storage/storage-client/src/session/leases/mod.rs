//! Answers and changes that need no other node, because this one has leased the inodes.
//!
//! [`Holder`] has the rules. This file puts it in the way of a session's calls, and `tasks` sends what it has to say.

mod burst;
mod cache;
mod credit;
mod demand;
mod holder;
mod journal;
mod large_directories;
mod reader;
mod tasks;
mod term;
mod wants;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use sk_protocol::storage::{
    Attributes, Change, Changed, ChunkId, ChunkKind, ChunkLocation, Commit, CommitMode, Extent, FileError,
    Identity, InodeId, Lock, NamesReply, NamesRequest, Place, Query, Step,
};
use tokio::sync::{Notify, watch};

use self::demand::Demand;
pub use self::holder::{Attempt, Holder, Loss, Route};
pub use self::term::Term;
pub(crate) use self::term::boot_time;
use self::wants::want_to_change;
use crate::Authorship;
use crate::{Session, StoredChunk};

/// A change may learn that it needs a directory, and only from that, which of its entries.
const ROUNDS_OF_WANTS_MAX: usize = 2;

type Result<T> = std::result::Result<T, FileError>;

/// The part of a node that has caches of its own on top of the session's leases.
pub trait LeaseUser: Send + Sync {
    /// The session no longer answers for this inode, and gives its lease back once the future, if any, is done.
    fn stop_using(&self, inode: InodeId) -> Option<BoxFuture<'static, ()>>;

    /// Once the future, if any, is done, nothing answers for the inode's name without asking the session.
    fn recall_name(&self, _inode: InodeId) -> Option<BoxFuture<'static, ()>> {
        None
    }

    /// Steps taken from `since` on are lost. It is told before anybody who waits for them.
    fn lose(&self, loss: &Loss, since: Instant);
}

/// When a session takes leases. A silent holder holds others up until its session ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Leasing {
    /// For a compute node, which is soon fenced.
    Always,
    /// For a login machine: only while it goes through many names.
    InBursts,
}

pub(crate) struct Leases {
    state: Mutex<State>,
    user: Box<dyn LeaseUser>,
    unsaved_bytes_max: usize,
    /// Wakes the task that sends updates.
    work: Notify,
    /// Counts the losses, and changes with every update.
    progress: watch::Sender<(u64, Option<FileError>)>,
}

#[derive(Default)]
struct State {
    holder: Holder,
    demand: Demand,
    /// The chunks of the journal's commits, whose space would be reclaimed if they were dropped.
    unsaved_chunks: HashMap<ChunkId, StoredChunk>,
    newest_chunk: Option<ChunkId>,
    /// No unsaved step is older.
    unsaved_since: Option<Instant>,
}

impl Leases {
    fn attempt(
        &self,
        state: &mut State,
        change: Change,
        number: Option<InodeId>,
        user: Option<&Identity>,
    ) -> Attempt {
        let was_hurried = state.holder.is_hurried();
        let attempt =
            state.holder.attempt(Step { change, number, at: sk_sys::clock::file_time().into() }, user);
        // From then on the task that sends updates comes back by itself, until every step is saved.
        if matches!(attempt, Attempt::Made(Ok(_))) && state.unsaved_since.is_none() {
            state.unsaved_since = Some(Instant::now());
            self.work.notify_one();
        } else if !was_hurried && state.holder.is_hurried() {
            self.work.notify_one();
        }
        attempt
    }

    fn note_query(&self, query: &Query) {
        let State { holder, demand, .. } = &mut *self.state.lock();
        demand.note_query(query);
        // That creation must wait for the steps so far, so they are saved while the kernel asks its three questions.
        if demand.foretells_remote_creation(query) && holder.unsaved_bytes() > 0 {
            holder.hurry();
            self.work.notify_one();
        }
    }

    /// See [`Holder::clear_way_for`].
    fn clear_way_for(&self, change: &Change) -> (u64, Vec<InodeId>) {
        let State { holder, demand, .. } = &mut *self.state.lock();
        for directory in holder.touched_by(change).into_iter().filter(|&id| holder.cache.is_directory(id)) {
            demand.note_own_release(directory, holder.cache.uses_during(directory));
        }
        holder.clear_way_for(change)
    }

    /// Fails if steps have been lost since there were this many losses.
    fn check_no_loss(&self, losses: u64) -> Result<()> {
        if self.state.lock().holder.losses() == losses {
            return Ok(());
        }
        Err(self.progress.borrow().1.expect("a loss is reported as it is found"))
    }

    pub fn unsaved_chunk(&self, id: ChunkId) -> Option<Bytes> {
        self.state.lock().holder.unsaved_chunk(id)
    }

    pub fn next_to_read(&self, file: InodeId, window: usize, bytes_max: u32) -> Vec<ChunkLocation> {
        self.state.lock().holder.cache.next_to_read(file, window, bytes_max)
    }
}

impl Session {
    /// From now on the session takes leases and delegations.
    pub fn start_leasing(&self, leasing: Leasing, user: Box<dyn LeaseUser>, unsaved_bytes_max: usize) {
        let demand = match leasing {
            Leasing::Always => Demand::default(),
            Leasing::InBursts => Demand::only_in_bursts(),
        };
        let leases = Leases {
            state: Mutex::new(State { demand, ..State::default() }),
            user,
            unsaved_bytes_max,
            work: Notify::new(),
            progress: watch::Sender::default(),
        };
        tasks::spawn(self, self.set_leases(Arc::new(leases)));
    }

    /// Returns once every change so far is durable. Fails if some were lost while it waited.
    pub async fn flush(&self) -> Result<()> {
        let Some(leases) = self.leases() else { return Ok(()) };
        let (losses, _) = *leases.progress.borrow();
        let position = leases.state.lock().holder.hurry();
        self.wait_for(leases, |holder| holder.has_settled(position)).await?;
        leases.check_no_loss(losses)
    }

    /// Whether programs have been told of changes that the names group may not have.
    pub fn has_unsaved_steps(&self) -> bool {
        self.leases().is_some_and(|leases| leases.state.lock().holder.unsaved_bytes() > 0)
    }

    /// Lets other nodes read what this one has made without recalling it, unless more changes are under way.
    pub fn downgrade_delegations(&self) {
        if let Some(leases) = self.leases() {
            leases.state.lock().holder.downgrade();
            leases.work.notify_one();
        }
    }

    /// The inode's attributes, if it is leased. They are current if the session [is alive](Session::check_not_fenced).
    pub fn leased(&self, inode: InodeId) -> Option<Attributes> {
        self.leases()?.state.lock().holder.cache.attributes(inode)
    }

    /// The inode that has this name, if a lease tells.
    pub fn leased_at(&self, (parent, name): &Place) -> Option<InodeId> {
        self.leases()?.state.lock().holder.cache.find(*parent, name)?
    }

    /// Gives `None` unless a lease tells.
    pub fn leased_subfolders(&self, folder: InodeId) -> Option<Vec<InodeId>> {
        self.leases()?.state.lock().holder.cache.subfolders(folder)
    }

    pub fn is_delegated(&self, inode: InodeId) -> bool {
        self.leases().is_some_and(|leases| leases.state.lock().holder.cache.is_delegated(inode))
    }

    /// See [`Holder::begin_local_locks`].
    pub fn begin_local_locks(&self, inode: InodeId) -> bool {
        self.leases().is_some_and(|leases| leases.state.lock().holder.begin_local_locks(inode))
    }

    /// Stores, in one log entry, the locks and unlocks that were granted under a delegation, which this releases.
    pub async fn store_local_locks(&self, inode: InodeId, locks: Vec<Lock>) -> Result<()> {
        let leases = self.leases().expect("the file was delegated");
        let position = {
            let holder = &mut leases.state.lock().holder;
            holder.release_if_ours(inode);
            holder.hurry()
        };
        leases.work.notify_one();
        // The step that makes the file must come first.
        self.wait_for(leases, |holder| holder.has_settled(position)).await?;
        self.store_granted_locks(inode, locks).await
    }

    /// A chunk that stays in memory until it is committed, for [`Session::commit_later`].
    pub fn keep(&self, data: Bytes) -> StoredChunk {
        StoredChunk::inline(self.new_chunk(ChunkKind::Ordinary), data)
    }

    /// If the file is delegated, puts the chunk in it at once, and saves that step in its turn. Otherwise gives the chunk back.
    ///
    /// A step that met a full disk would take all later ones with it. So a chunk that is on no disk yet is taken only within the
    /// session's credit. With `may_join`, which needs a file that nobody here reads, an append may [join the last](Holder::join_append).
    pub fn commit_later(
        &self,
        inode: InodeId,
        mode: CommitMode,
        extents: &[Extent],
        chunk: StoredChunk,
        Authorship { written_at, printed_by, .. }: Authorship,
        may_join: bool,
    ) -> std::result::Result<Attributes, Box<StoredChunk>> {
        let Some(leases) = self.leases() else { return Err(chunk.into()) };
        let mut state = leases.state.lock();
        let size = state.holder.cache.attributes(inode).map(|file| file.size);
        let (mode, extents) = match (mode, extents) {
            // Nobody else can move the end, so this is an append, and can join others.
            (CommitMode::Overwrite, &[extent]) if Some(extent.offset) == size => {
                (CommitMode::Append, vec![Extent { offset: 0, ..extent }])
            }
            (mode, extents) => (mode, extents.into()),
        };
        let commit = Commit {
            inode,
            mode,
            extents,
            chunks: vec![chunk.describe()],
            written_at,
            clears_set_id: false,
            printed_by,
        };
        let step =
            Step { change: Change::Commit(commit), number: None, at: sk_sys::clock::file_time().into() };
        // Only the metadata service knows whether somebody has looked at the file since an earlier write.
        let is_before_delegation = written_at < state.holder.cache.delegated_at(inode);
        if is_before_delegation
            || state.holder.cache.attributes(inode).is_some_and(|file| self.is_near_quota(file.uid))
        {
            return Err(chunk.into());
        }
        let attributes = if may_join && let Some((_, attributes)) = state.holder.join_append(&step) {
            let replaced = state.newest_chunk.expect("the last step has a chunk");
            state.unsaved_chunks.remove(&replaced);
            attributes
        } else if state.holder.unsaved_bytes() < leases.unsaved_bytes_max
            && let Attempt::Made(Ok(changed)) = leases.attempt(&mut state, step.change, None, None)
        {
            changed.attributes
        } else {
            return Err(chunk.into());
        };
        state.demand.note_delegated_commit(inode);
        state.newest_chunk = Some(chunk.id());
        state.unsaved_chunks.insert(chunk.id(), chunk);
        Ok(attributes)
    }

    pub(crate) async fn query_leased(&self, leases: &Leases, query: Query) -> Result<NamesReply> {
        leases.note_query(&query);
        if matches!(query, Query::TestLock { inode, .. } if leases.state.lock().holder.is_ours(inode)) {
            // Until the metadata service knows a new file, it cannot tell that this node may have granted locks on it.
            self.flush().await?;
        }
        let mut may_want = matches!(query, Query::Lookup { .. } | Query::List { .. });
        loop {
            let route = leases.state.lock().holder.route(&query);
            let instead = match route {
                Route::Local(answer) if self.has_term() => return answer,
                // What is leased by the time of that answer was true at some moment of this call.
                Route::Local(_) => {
                    self.confirm_alive().await?;
                    match leases.state.lock().holder.route(&query) {
                        Route::Local(answer) => return answer,
                        _ => continue,
                    }
                }
                Route::AfterReturnOf(inode) => {
                    self.wait_for(leases, |holder| !holder.blocks_queries(inode)).await?;
                    continue;
                }
                Route::Remote(instead) => instead,
            };
            if std::mem::take(&mut may_want) && self.want_for(leases, &query).await? {
                continue;
            }
            match self.ask_query(instead.clone().unwrap_or_else(|| query.clone())).await {
                Err(FileError::Leased(inode)) => self.make_way_for_query(&query, inode).await?,
                Err(FileError::InodeGone) if instead.is_some() => {}
                answer => return answer,
            }
        }
    }

    /// Makes the change here if it can. Otherwise gives `finish` back, once the names group may be asked.
    pub(crate) async fn change_leased<T, F: FnOnce(Changed) -> T>(
        &self,
        leases: &Leases,
        change: &Change,
        user: Option<&Identity>,
        finish: F,
    ) -> Result<std::result::Result<T, F>> {
        let (losses, _) = *leases.progress.borrow();
        if !self.is_delegated(change.subject()) {
            // A lease that is on its way would have the change refused, and would be recalled.
            let ticket = leases.state.lock().holder.last_ticket();
            self.wait_for(leases, |holder| holder.has_served(ticket)).await?;
        }
        let may_exceed_quota = |holder: &Holder| match change {
            Change::Create { inode, .. } => self.is_near_quota(inode.uid),
            // A step does not say who has made a link to another user's file.
            Change::Link { inode, .. } | Change::Punch { inode, .. } => {
                holder.cache.attributes(*inode).is_some_and(|file| {
                    self.is_near_quota(file.uid) || user.is_some_and(|user| user.uid != file.uid)
                })
            }
            _ => false,
        };
        // Only `commit_later` makes a step of a commit.
        let is_remote = matches!(change, Change::Commit(_)) || may_exceed_quota(&leases.state.lock().holder);
        let mut rounds = if is_remote { ROUNDS_OF_WANTS_MAX + 1 } else { 0 };
        let number =
            if matches!(change, Change::Create { .. }) { Some(self.next_number().await?) } else { None };
        while rounds <= ROUNDS_OF_WANTS_MAX {
            self.wait_for(leases, |holder| holder.unsaved_bytes() < leases.unsaved_bytes_max / 4 * 3).await?;
            if leases.state.lock().holder.cache.is_delegated(change.subject()) {
                self.check_not_fenced().await?;
            }
            let ticket = {
                let mut state = leases.state.lock();
                if state.holder.losses() > losses || may_exceed_quota(&state.holder) {
                    break;
                }
                match leases.attempt(&mut state, change.clone(), number, user) {
                    Attempt::Made(outcome) => {
                        if rounds > 0 {
                            state.demand.forgive(change.subject());
                        }
                        return outcome.map(|changed| Ok(finish(changed)));
                    }
                    Attempt::Lacks(inodes) if rounds < ROUNDS_OF_WANTS_MAX => {
                        want_to_change(&mut state, change, inodes, rounds > 0)
                    }
                    _ => None,
                }
            };
            let Some(ticket) = ticket else { break };
            self.wait_for(leases, |holder| holder.has_served(ticket)).await?;
            if self.complete_lease(leases, change.subject()).await {
                // Now it can be delegated.
                leases.state.lock().demand.forgive(change.subject());
            } else {
                rounds += 1;
            }
        }
        let (position, ours) = leases.clear_way_for(change);
        let is_clear =
            |holder: &Holder| holder.has_settled(position) && !ours.iter().any(|&id| holder.is_returning(id));
        self.wait_for(leases, is_clear).await?;
        leases.check_no_loss(losses)?;
        Ok(Err(finish))
    }

    /// Returns once the lease that refused a request is worth trying against again.
    pub(crate) async fn make_way(&self, inode: InodeId) -> Result<()> {
        if let Some(leases) = self.leases()
            && leases.state.lock().holder.release_if_ours(inode)
        {
            return self.wait_for(leases, |holder| !holder.is_returning(inode)).await;
        }
        self.ask(NamesRequest::Recall(self.id(), inode)).await.map(drop)
    }

    async fn make_way_for_query(&self, query: &Query, inode: InodeId) -> Result<()> {
        // A shared lease hides the locks that were taken under it.
        if let Some(leases) = self.leases().filter(|_| !matches!(query, Query::TestLock { .. }))
            && leases.state.lock().holder.downgrade_if_ours(inode)
        {
            return self.wait_for(leases, |holder| !holder.blocks_queries(inode)).await;
        }
        self.make_way(inode).await
    }

    async fn wait_for(&self, leases: &Leases, condition: impl Fn(&Holder) -> bool) -> Result<()> {
        let is_met = || condition(&leases.state.lock().holder);
        if is_met() {
            return self.check_alive();
        }
        let mut progress = leases.progress.subscribe();
        leases.work.notify_one();
        self.unless_ended(async {
            while !is_met() {
                _ = progress.changed().await;
            }
            Ok(())
        })
        .await
    }
}
