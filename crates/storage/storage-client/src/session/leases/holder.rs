//! A node's side of the lease protocol, with no clock, socket or thread.
//!
//! A lease is *released* when the node stops using it, and *given back* by a later update: once whatever else
//! relied on it is [`Holder::unused`], and the steps taken under it go in the same update or an earlier one. A
//! delegation that is still used by then becomes a shared lease meanwhile, so that only changes wait for its users.

mod updates;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use sk_protocol::storage::{
    Attributes, Blocks, Change, Changed, ChunkId, Commit, CommitMode, Extent, FILE_BYTES_MAX, FileError,
    Grant, INLINE_BYTES_MAX, Identity, InodeId, LEASED_XATTR_BYTES_MAX, LeaseMode, NamesReply, NewChunk,
    Query, Step, Want,
};

use super::cache::Cache;
use super::credit::Credit;
use super::journal::Journal;

/// Each may bring thousands of inodes.
const WANTS_PER_UPDATE_MAX: usize = 4;
/// A file that is written in more pieces goes back to the names group, which can tidy it.
const CHUNKS_PER_FILE_MAX: usize = 256;

/// For the entries of all leased directories together: some 250,000 short names.
pub const ENTRY_BYTES_MAX: usize = 24 << 20;

type Result<T> = std::result::Result<T, FileError>;

/// Call [`Holder::next_update`], send it, and call [`Holder::finish_update`] before asking for the next.
/// Its answers count only while the session's term lasts.
#[derive(Default)]
pub struct Holder {
    pub(super) cache: Cache,
    journal: Journal,
    credit: Credit,
    /// If the last step is an append that has not been sent, its file's attributes from before it.
    before_append: Option<Attributes>,
    released: BTreeMap<InodeId, Released>,
    newly_released: Vec<InodeId>,
    releases_ever: u64,
    wants: VecDeque<Want>,
    wants_served: u64,
    /// The position up to which somebody waits for the journal.
    awaited: u64,
    outdated: Vec<Attributes>,
    should_downgrade: bool,
    has_room: bool,
    losses: u64,
}

struct Released {
    /// The journal's end at the time, if it was a delegation.
    after: u64,
    is_unused: bool,
    /// The names group may have it down as a delegation, and refuse questions about it.
    blocks_queries: bool,
    /// It stays a delegation until it is unused, since other nodes would not see the locks that were granted under it.
    has_local_locks: bool,
    departed: Vec<InodeId>,
    /// A delegated inode's last attributes, until it is downgraded.
    shown: Option<Attributes>,
}

/// Where the answer to a query comes from.
#[expect(clippy::large_enum_variant, reason = "it is only returned, never kept")]
pub enum Route {
    Local(Result<NamesReply>),
    /// The names group will be right about this inode once it no longer [blocks queries](Holder::blocks_queries).
    AfterReturnOf(InodeId),
    /// From the names group, to this query instead if there is one. If that finds its inode gone, start again.
    Remote(Option<Query>),
}

#[expect(clippy::large_enum_variant, reason = "it is only returned, never kept")]
pub enum Attempt {
    Made(Result<Changed>),
    /// These would have to be delegated.
    Lacks(Vec<InodeId>),
    /// Only the names group can make this change.
    Remote,
}

/// Steps that programs saw succeed will never be saved.
pub struct Loss {
    pub error: FileError,
    /// What this node has shown of these may never have been true.
    pub inodes: Vec<InodeId>,
    /// The files that have lost writes.
    pub written: Vec<InodeId>,
}

/// If the step appends one whole inline chunk.
fn appended_bytes(step: &Step) -> Option<&[u8]> {
    let Change::Commit(Commit { mode: CommitMode::Append, extents, chunks, .. }) = &step.change else {
        return None;
    };
    match (&extents[..], &chunks[..]) {
        ([Extent { offset: 0, length, .. }], [chunk]) if *length == chunk.length => {
            Some(&chunk.inline.as_ref()?.data)
        }
        _ => None,
    }
}

impl Holder {
    pub fn route(&mut self, query: &Query) -> Route {
        if let Some(answer) = self.cache.answer(query) {
            return Route::Local(answer);
        }
        let instead = match query {
            Query::Lookup { parent, name } => self.cache.find(*parent, name).flatten().map(Query::Attributes),
            _ => None,
        };
        let subject = instead.as_ref().unwrap_or(query).subject();
        match self.released.get(&subject) {
            Some(released) if released.shown.is_some() => {
                self.awaited = self.awaited.max(released.after);
                Route::AfterReturnOf(subject)
            }
            _ => Route::Remote(instead),
        }
    }

    pub fn attempt(&mut self, step: Step, user: Option<&Identity>) -> Attempt {
        if !self.can_delegate(&step.change) {
            return Attempt::Remote;
        }
        let mut lacking = self.touched_by(&step.change);
        lacking.retain(|&inode| !self.cache.is_delegated(inode));
        if !lacking.is_empty() {
            return Attempt::Lacks(lacking);
        }
        if !self.cache.knows_enough_for(&step.change) {
            return Attempt::Remote;
        }
        let owed = self.journal.inline_weight() + step.change.inline_weight();
        let has_room = self.has_room && self.journal.has_room_for(&step);
        if !has_room || (step.change.inline_weight() > 0 && owed > self.credit.limit()) {
            return Attempt::Remote;
        }
        let before = self.cache.attributes(step.change.subject()).filter(|_| appended_bytes(&step).is_some());
        let permitted = self.cache.check_permission(&step.change, user);
        Attempt::Made(permitted.and_then(|()| self.cache.apply(&step)).map(|(changed, orphan)| {
            self.journal.push(step);
            self.before_append = before;
            self.credit.want();
            if owed > self.credit.limit() / 2 {
                // The other half is for the files that are closed meanwhile.
                self.hurry();
            }
            orphan.into_iter().for_each(|orphan| self.release(orphan));
            changed
        }))
    }

    /// Takes an inline append by joining it to the last step, if that is one to the same file. Gives the step that replaces both.
    ///
    /// The file keeps its version, though its last chunk is replaced. So nobody on this node may be reading it.
    pub fn join_append(&mut self, step: &Step) -> Option<(Step, Attributes)> {
        let (last, Change::Commit(commit)) = (self.journal.last()?, &step.change) else { return None };
        let before =
            self.before_append.filter(|it| it.inode == commit.inode && self.cache.is_delegated(it.inode))?;
        if !matches!(&last.change, Change::Commit(earlier) if earlier.printed_by == commit.printed_by) {
            return None;
        }
        let (old, new) = (appended_bytes(last)?, appended_bytes(step)?);
        let (id, length) = (commit.chunks[0].id, old.len() + new.len());
        let is_covered = self.journal.inline_weight() + new.len() as u64 <= self.credit.limit()
            && self.journal.has_room_for(step);
        if length > INLINE_BYTES_MAX || !is_covered || before.size + length as u64 > FILE_BYTES_MAX {
            return None;
        }
        let (length, inline) = (length as u32, Some(Blocks::seal(id, [old, new].concat().into())));
        let extents = vec![Extent { offset: 0, length, chunk: id, chunk_offset: 0 }];
        let chunks = vec![NewChunk { id, length, receipts: Vec::new(), map_version: 0, inline }];
        // The file's change time must not go back, though the clock may.
        let at = step.at.max(self.cache.attributes(commit.inode)?.changed);
        let joined = Step {
            change: Change::Commit(Commit { mode: CommitMode::Append, extents, chunks, ..*commit }),
            number: None,
            at,
        };
        self.cache.undo_append(before);
        let (changed, _) = self.cache.apply(&joined).expect("the file is delegated, and has room");
        self.journal.remove_last();
        self.journal.push(joined.clone());
        Some((joined, changed.attributes))
    }

    /// The bytes of a chunk that only this node has so far.
    pub fn unsaved_chunk(&self, id: ChunkId) -> Option<Bytes> {
        self.journal.inline_chunk(id)
    }

    /// Says whether this node may grant any record lock on the file. If so, it must store those that are held before the lease is unused.
    pub fn begin_local_locks(&mut self, inode: InodeId) -> bool {
        self.cache.begin_local_locks(inode)
    }

    pub(super) fn note_sent(&mut self, bytes: u64, time: Duration) {
        self.credit.note_sent(bytes, time);
    }

    pub(super) fn note_late(&mut self) {
        self.credit.note_late();
    }

    pub(super) fn is_link_too_slow_for(&self, bytes: u64) -> bool {
        self.credit.is_too_slow_for(bytes)
    }

    fn can_delegate(&self, change: &Change) -> bool {
        let is_directory = |parent, name| {
            self.cache.find(parent, name).flatten().is_some_and(|id| self.cache.is_directory(id))
        };
        match change {
            // Whether that makes a loop depends on all the ancestors.
            Change::Rename { parent, name, new_parent, new_name, .. } if parent != new_parent => {
                !is_directory(*parent, name) && !is_directory(*new_parent, new_name)
            }
            Change::Commit(commit) if self.cache.chunk_count(commit.inode) >= CHUNKS_PER_FILE_MAX => false,
            Change::SetXattr { inode, change } => {
                self.cache.xattr_bytes(*inode) + change.value.as_ref().map_or(0, Vec::len) as u64
                    <= LEASED_XATTR_BYTES_MAX
            }
            _ => change.can_be_delegated(),
        }
    }

    pub fn touched_by(&self, change: &Change) -> Vec<InodeId> {
        change.touched(|parent, name| self.cache.find(parent, name).flatten())
    }

    /// Gives the ticket for [`Holder::has_served`].
    pub fn want(&mut self, want: Want) -> u64 {
        if want.mode == LeaseMode::Exclusive {
            self.credit.want();
        }
        let is_enough = want.mode == LeaseMode::Exclusive && self.cache.needs_no_contents(want.inode);
        let has_entries = want.has_entries || is_enough || self.cache.has_entries(want.inode);
        self.wants.push_back(Want { has_entries, ..want });
        self.last_ticket()
    }

    /// Whether a want that nobody waits for would be new, and would go with the next update.
    pub(super) fn has_room_for_want_of(&self, inode: InodeId) -> bool {
        self.wants.len() < WANTS_PER_UPDATE_MAX && self.wants.iter().all(|want| want.inode != inode)
    }

    /// That of the last want.
    pub(super) fn last_ticket(&self) -> u64 {
        self.wants_served + self.wants.len() as u64
    }

    /// Read it before asking for a new file to be delegated.
    pub fn releases_ever(&self) -> u64 {
        self.releases_ever
    }

    /// Takes a grant that has come with a new file, and so outside the order of updates. If anything has been released since
    /// the request, a recall of this very lease may have passed it. It is then given back.
    pub fn take_new_file(&mut self, grant: Grant, releases_at_request: u64) {
        let inode = grant.attributes.inode;
        if self.cache.mode(inode).is_some() {
            // An update has brought it, and knows better.
        } else if self.releases_ever == releases_at_request {
            self.credit.want();
            self.cache.install(grant);
        } else {
            self.release(inode);
        }
    }

    pub fn has_served(&self, ticket: u64) -> bool {
        self.wants_served >= ticket
    }

    /// Has the steps so far sent without delay, and gives the position for [`Holder::has_settled`].
    pub fn hurry(&mut self) -> u64 {
        self.awaited = self.journal.end();
        self.awaited
    }

    pub(super) fn is_hurried(&self) -> bool {
        self.awaited > self.journal.settled()
    }

    pub fn has_settled(&self, position: u64) -> bool {
        self.journal.settled() >= position
    }

    pub fn unsaved_bytes(&self) -> usize {
        self.journal.bytes()
    }

    /// How often steps were lost. They count as settled, so whatever has waited for them must look here.
    pub fn losses(&self) -> u64 {
        self.losses
    }

    pub fn steps_ever(&self) -> u64 {
        self.journal.end()
    }

    /// Whether the names group has this node down as a holder, as far as we know.
    pub fn is_ours(&self, inode: InodeId) -> bool {
        self.cache.mode(inode).is_some() || self.is_returning(inode)
    }

    pub fn is_returning(&self, inode: InodeId) -> bool {
        self.released.contains_key(&inode)
    }

    pub fn blocks_queries(&self, inode: InodeId) -> bool {
        self.released.get(&inode).is_some_and(|released| released.blocks_queries)
    }

    /// Also for a lease that we never heard of, or whose grant is on its way.
    fn release(&mut self, inode: InodeId) {
        if self.is_returning(inode) {
            return;
        }
        let is_exclusive = self.cache.mode(inode) == Some(LeaseMode::Exclusive);
        let shown = self.cache.attributes(inode).filter(|_| is_exclusive);
        let has_local_locks = self.cache.has_local_locks(inode);
        let after = if is_exclusive { self.journal.end() } else { 0 };
        self.released.insert(
            inode,
            Released {
                after,
                is_unused: false,
                blocks_queries: is_exclusive,
                departed: self.cache.departed_from(inode),
                has_local_locks,
                shown,
            },
        );
        self.newly_released.push(inode);
        self.releases_ever += 1;
        self.cache.remove(inode);
    }

    /// For a lease that has made the names group refuse a request. Says whether it is this node's.
    pub fn release_if_ours(&mut self, inode: InodeId) -> bool {
        let is_ours = self.is_ours(inode);
        if is_ours {
            self.release(inode);
            self.hurry();
        }
        is_ours
    }

    /// The same, for a refused query.
    pub fn downgrade_if_ours(&mut self, inode: InodeId) -> bool {
        let is_ours = self.release_if_ours(inode);
        self.released.entry(inode).and_modify(|released| released.blocks_queries = true);
        is_ours
    }

    /// A change at the names group must pass no step, and conflicts with this node's leases as with any. Gives the
    /// position that must have settled, and the leases that must be back.
    pub fn clear_way_for(&mut self, change: &Change) -> (u64, Vec<InodeId>) {
        let mut ours = self.touched_by(change);
        ours.retain(|&inode| self.release_if_ours(inode));
        (self.hurry(), ours)
    }

    /// Whoever wants one file of a directory usually wants the others next. And whoever has just wanted another
    /// directory goes through a tree, and will want this one's neighbours.
    pub fn recall(&mut self, inode: InodeId, is_in_a_series: bool) {
        let top =
            self.cache.parent(inode).filter(|&parent| parent != InodeId::ROOT && parent != InodeId::FILES);
        let others = match top.filter(|_| is_in_a_series && self.cache.is_directory(inode)) {
            Some(top) => [self.cache.descendants(top), vec![top]].concat(),
            None => self.cache.files_near(inode),
        };
        others.into_iter().chain([inode]).for_each(|inode| self.release(inode));
        self.hurry();
    }

    pub fn take_released(&mut self) -> Vec<InodeId> {
        std::mem::take(&mut self.newly_released)
    }

    /// The inodes that last lost a name in this released directory. The kernel keeps such a name until the thread that
    /// changed it runs again, so the directory is not unused until their names have been recalled too.
    pub(super) fn departed_from(&self, directory: InodeId) -> Vec<InodeId> {
        self.released.get(&directory).map(|released| released.departed.clone()).unwrap_or_default()
    }

    /// Nothing on this node relies on this released lease any longer.
    pub fn unused(&mut self, inode: InodeId) {
        self.released.entry(inode).and_modify(|released| released.is_unused = true);
    }

    /// Has all delegations become shared leases, unless more steps are waiting by the next update.
    pub fn downgrade(&mut self) {
        self.should_downgrade = true;
        if self.has_settled(self.journal.end()) {
            let mut locked = self.cache.exclusive();
            locked.retain(|&inode| self.cache.has_local_locks(inode));
            locked.into_iter().for_each(|inode| self.release(inode));
        }
    }

    /// Keeps the cache within `inodes_max`, at the cost of the leases that were used longest ago.
    pub fn trim(&mut self, inodes_max: usize) {
        if self.cache.entry_bytes() > ENTRY_BYTES_MAX {
            for (_, inode) in self.cache.by_last_use() {
                if self.cache.entry_bytes() > ENTRY_BYTES_MAX / 8 * 7 && self.cache.has_entries(inode) {
                    self.release(inode);
                }
            }
        }
        if self.cache.inode_count() <= inodes_max {
            return;
        }
        self.cache.sweep();
        if self.cache.inode_count() > inodes_max / 4 * 3 {
            let leases = self.cache.by_last_use();
            leases[..leases.len().div_ceil(3)].iter().for_each(|&(_, inode)| self.release(inode));
            self.cache.sweep();
        }
    }

    /// Releases the leases that have not been used since an earlier call gave `mark`.
    pub fn release_idle(&mut self, mark: u64) -> u64 {
        let idle = self.cache.by_last_use().into_iter().take_while(|&(last_use, _)| last_use < mark);
        idle.for_each(|(_, inode)| self.release(inode));
        self.cache.sweep();
        self.cache.uses() + 1
    }
}
