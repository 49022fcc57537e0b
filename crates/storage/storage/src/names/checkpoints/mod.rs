//! Jobs' checkpoints: saving their files, putting those back, and voiding a checkpoint that somebody could contradict.
//!
//! A checkpoint's holder answers for all the jobs on its own node. The rules here are about every other session.

mod inputs;
mod lock_files;
mod lock_offers;
mod table;
mod tails;

use std::collections::BTreeSet;
use std::sync::Arc;

use sk_file_tree::{Inode, SavedInodes};
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::storage::{
    Change, CheckpointChange, CheckpointId, CheckpointQuery, CheckpointSpec, CommitMode, FileError, FileTime,
    GUARDS_MAX, InodeId, LeaseMode, Lock, LockMode, Name, NamesReply, Query, SessionId,
};

pub use self::table::Checkpoints;
use super::stored::{Checkpoint, SavedFiles, Tail};
use super::{Names, Outcome};

/// These two bound the time for which one command holds up all others.
const INODES_MAX: usize = 100_000;
const SAVED_BYTES_MAX: u64 = 64 << 20;

impl Checkpoint {
    fn job(&self) -> JobId {
        self.saved.spec.id.job
    }

    fn locks_on(&self, inode: InodeId) -> impl Iterator<Item = &Lock> {
        self.saved.spec.locks.iter().filter(move |(file, _)| *file == inode).map(|(_, lock)| lock)
    }

    fn inodes(&self) -> impl Iterator<Item = &Inode> {
        self.saved.inodes.iter().chain(self.guards.iter())
    }
}

/// The names that the change would remove, or give to another inode.
fn names_lost_by(change: &Change) -> Vec<(InodeId, &Name)> {
    match change {
        Change::Unlink { parent, name } | Change::RemoveDirectory { parent, name, .. } => {
            vec![(*parent, name)]
        }
        Change::Rename { parent, name, new_parent, new_name, .. } => {
            vec![(*parent, name), (*new_parent, new_name)]
        }
        _ => Vec::new(),
    }
}

impl Names {
    pub(super) fn change_checkpoint(
        &mut self,
        session: SessionId,
        change: CheckpointChange,
        now: FileTime,
    ) -> Outcome {
        match change {
            CheckpointChange::Save(spec) => self.save_checkpoint(session, *spec)?,
            CheckpointChange::Guard { id, inode } => self.guard(session, id, inode)?,
            CheckpointChange::Void(id) => self.void(self.checkpoints.get(id)?.job()),
            CheckpointChange::Forget(job) => self.void(job),
            CheckpointChange::Claim { id, folders } => self.claim(session, id, folders, now)?,
            CheckpointChange::Leave(id) => self.leave(session, id)?,
            CheckpointChange::OfferLocks { stay, locks } => self.offer_locks(session, stay, locks)?,
            CheckpointChange::TwinLock { stay, inode, lock } => self.twin_lock(session, stay, inode, lock)?,
            CheckpointChange::SettleLocks { stay, has_moved } => self.settle_locks(stay, has_moved),
            CheckpointChange::BeginTail { id, inode, length } => {
                self.begin_tail(id, Tail { inode, start: length, writer: session })?
            }
            CheckpointChange::KeepTail { id, inode } => self.keep_tail(id, inode),
            CheckpointChange::CutTail { id, inode } => self.cut_tail(session, id, inode, now)?,
            CheckpointChange::RequireCut { id, inode } => self.require_cut(session, id, inode)?,
            CheckpointChange::KeepOutput { inode } => self.printers.forget(inode),
        }
        Ok(self.tree.inode(InodeId::ROOT)?.attributes)
    }

    pub fn query_checkpoints(&self, query: CheckpointQuery) -> Outcome<NamesReply> {
        let spec_of = |job| {
            let found = self
                .checkpoints
                .of_job(job)
                .filter(|it| self.is_intact(&it.saved) && !self.has_replaced_input(it));
            found.map(|found| &found.saved.spec).ok_or(FileError::NotFound)
        };
        Ok(match query {
            CheckpointQuery::List => {
                NamesReply::Checkpoints(self.checkpoints.iter().map(|found| found.saved.spec.id).collect())
            }
            CheckpointQuery::Find(job) => {
                // A suspended job's is found in any case, so that its user can be told which program has changed.
                let only_copy =
                    self.checkpoints.of_job(job).map(|it| &it.saved.spec).filter(|it| it.is_only_copy);
                NamesReply::Checkpoint(only_copy.map_or_else(|| spec_of(job), Ok)?.clone().into())
            }
            CheckpointQuery::Check(id) if spec_of(id.job)?.id == id => NamesReply::Done,
            CheckpointQuery::Check(_) => return Err(FileError::NotFound),
            CheckpointQuery::Tails { session, inode } => NamesReply::Tails(self.others_tails(session, inode)),
            CheckpointQuery::MayBeEmptied { inode } if self.printers.0.contains_key(&inode) => {
                NamesReply::Done
            }
            CheckpointQuery::MayBeEmptied { .. } => return Err(FileError::NotFound),
            CheckpointQuery::Locks { session, inode } => {
                self.sessions.get(session)?;
                NamesReply::Locks(self.locks.of_programs(inode, session).collect())
            }
        })
    }

    /// Whether a checkpoint needs this file, even if it has no name.
    pub fn is_held_by_a_checkpoint(&self, inode: InodeId) -> bool {
        self.checkpoints.holding(inode).next().is_some()
    }

    /// The checkpoints that give way when the disks are full.
    pub fn standby_checkpoints(&self) -> Vec<CheckpointId> {
        self.checkpoints
            .iter()
            .filter(|found| !found.saved.spec.is_only_copy)
            .map(|found| found.saved.spec.id)
            .collect()
    }

    pub(super) fn forget_checkpoints(&mut self, ids: Vec<CheckpointId>) {
        for id in ids {
            if self.checkpoints.get(id).is_ok() {
                self.void(id.job);
            }
        }
    }

    /// For a log that may have lost voids.
    pub(super) fn void_all(&mut self) {
        self.forget_checkpoints(self.checkpoints.iter().map(|found| found.saved.spec.id).collect());
    }

    /// For a snapshot, which shows the writes that these would undo.
    pub(super) fn void_guarding(&mut self) {
        let guarding = self.checkpoints.iter().filter(|found| found.guards.ids().len() > 0);
        self.forget_checkpoints(guarding.map(|found| found.saved.spec.id).collect());
    }

    pub(super) fn add_checkpoint(&mut self, checkpoint: Checkpoint) {
        checkpoint.inodes().for_each(|inode| self.catalog.pin(inode));
        self.void(checkpoint.job());
        self.checkpoints.insert(checkpoint);
    }

    fn void(&mut self, job: JobId) {
        if let Some(checkpoint) = self.checkpoints.remove(job) {
            checkpoint.inodes().for_each(|inode| self.catalog.unpin(inode));
        }
    }

    fn save_checkpoint(&mut self, session: SessionId, spec: CheckpointSpec) -> Outcome<()> {
        let tops: Vec<_> =
            spec.folders.iter().map(|&name| self.scratch_folder(name)).collect::<Outcome<_>>()?;
        let is_orphan = |id: &&InodeId| {
            self.tree.inode(**id).is_ok_and(|it| it.attributes.links == 0 && !it.is_directory())
        };
        let mut inodes = SavedInodes::default();
        for &top in tops.iter().chain(spec.in_tmp.iter().filter(is_orphan)) {
            self.tree.save(top, &mut inodes, INODES_MAX)?;
        }
        self.check_watched_are_current(session, &spec, &[])?;
        let names: Vec<_> = (spec.made.names.iter())
            .filter_map(|(parent, name)| Some((*parent, name.clone(), self.tree.find(*parent, name).ok()??)))
            .collect();
        // Under the older rules, any change to one of these folders voids the checkpoint, and not only a removal.
        let versions = (spec.made.folders.iter())
            .filter(|_| !self.has_revised_rules())
            .filter_map(|&folder| Some((folder, self.tree.inode(folder).ok()?.attributes.version)))
            .collect();
        let (lock_inodes, read_inodes) = (self.lock_inodes(&spec, &names)?, self.read_inodes(&spec)?);
        let saved = Arc::new(SavedFiles { spec, tops, inodes, names, versions, lock_inodes, read_inodes });
        if saved.bytes() > SAVED_BYTES_MAX || !saved.spec.made.is_complete() {
            return Err(FileError::TooLarge);
        }

        let checkpoint = Checkpoint {
            saved,
            holder: Some(session),
            guards: SavedInodes::default(),
            tails: Vec::new(),
            required_cuts: Vec::new(),
            vacated: Vec::new(),
        };
        if !self.is_intact(&checkpoint.saved) {
            return Err(FileError::Running);
        }
        if !self.has_room_besides(checkpoint.saved.bytes()) {
            return Err(FileError::NoSpace);
        }
        self.add_checkpoint(checkpoint);
        Ok(())
    }

    fn with_folders_above(&self, folders: impl Iterator<Item = InodeId>) -> Outcome<BTreeSet<InodeId>> {
        let mut found = BTreeSet::new();
        for mut folder in folders {
            while let Ok(inode) = self.tree.inode(folder)
                && folder != InodeId::ROOT
                && found.insert(folder)
            {
                if found.len() > INODES_MAX {
                    return Err(FileError::TooLarge);
                }
                folder = inode.attributes.parent;
            }
        }
        Ok(found)
    }

    /// Fails if another node may have changed, under a delegation, a name or program that the checkpoint relies on.
    fn check_watched_are_current(
        &self,
        session: SessionId,
        spec: &CheckpointSpec,
        others: &[InodeId],
    ) -> Outcome<()> {
        let parents = spec.made.names.iter().map(|(parent, _)| *parent).chain(others.iter().copied());
        let mut watched =
            parents.chain(spec.made.folders.iter().copied()).chain(spec.programs.iter().map(|it| it.0));
        watched.find(|&id| self.is_hidden_from(session, id)).map_or(Ok(()), |id| Err(FileError::Leased(id)))
    }

    /// The checkpoint's lock inodes and inputs, which a node other than its holder may have changed without telling us yet.
    fn inodes_to_check(&self, checkpoint @ Checkpoint { saved, holder, .. }: &Checkpoint) -> Vec<InodeId> {
        // The holder's own leases lapse by themselves, and a recall could void the checkpoint.
        let is_holders = |id| holder.is_some_and(|holder| self.leases.mode_of(id, holder).is_some());
        let watched = self.watched_lock_inodes(saved).chain(self.watched_for_reads(checkpoint));
        watched.filter(|&id| !is_holders(id)).collect()
    }

    /// The checkpoints that are void once this change has been made.
    pub(super) fn contradicted_by(&self, session: SessionId, change: &Change) -> Vec<CheckpointId> {
        [self.losing_a_lock_file_by(session, change), self.losing_an_input_by(change)].concat()
    }

    /// Whether the change replaces or removes bytes of its file. One that only adds some does not.
    fn overwrites(&self, change: &Change) -> bool {
        let size = self.tree.inode(change.subject()).map_or(0, |it| it.attributes.size);
        match change {
            Change::SetAttributes { changes, .. } => changes.size.is_some_and(|new| new < size),
            Change::Commit(commit) => {
                !matches!(commit.mode, CommitMode::Append | CommitMode::AppendPart)
                    && commit.extents.iter().any(|extent| extent.offset < size)
            }
            _ => matches!(
                change,
                Change::Punch { .. }
                    | Change::Zero { .. }
                    | Change::MarkLost { .. }
                    | Change::UnmarkLost { .. }
            ),
        }
    }

    /// Whether another node may have changed the inode without telling us yet.
    fn is_hidden_from(&self, session: SessionId, inode: InodeId) -> bool {
        self.leases.is_delegated(inode) && self.leases.mode_of(inode, session).is_none()
    }

    fn is_intact(&self, saved: &SavedFiles) -> bool {
        let version = |id| self.tree.any_inode(id).map(|inode| inode.attributes.version);
        let are_unchanged = |files: &[_]| files.iter().all(|&(id, then)| version(id) == Ok(then));
        let has_names = || {
            saved.names.iter().all(|(parent, name, inode)| self.tree.find(*parent, name) == Ok(Some(*inode)))
        };
        are_unchanged(&saved.spec.programs)
            && (saved.spec.is_only_copy || (has_names() && are_unchanged(&saved.versions)))
    }

    fn held_by(&self, session: SessionId, id: CheckpointId) -> Outcome<Checkpoint> {
        let checkpoint = self.checkpoints.get(id)?;
        if checkpoint.holder == Some(session) { Ok(checkpoint.clone()) } else { Err(FileError::NotPermitted) }
    }

    fn guard(&mut self, session: SessionId, id: CheckpointId, inode: InodeId) -> Outcome<()> {
        let mut checkpoint = self.held_by(session, id)?;
        let other = self.checkpoints.guarding(inode).map(Checkpoint::job);
        if other == Some(id.job) {
            return Ok(());
        }
        self.tree.inode(inode)?.file()?;
        if self.leases.is_leased_to_others(inode, session) {
            return Err(FileError::Leased(inode));
        }
        self.tree.save(inode, &mut checkpoint.guards, GUARDS_MAX)?;
        let bytes = checkpoint.guards.bytes();
        if bytes > SAVED_BYTES_MAX || !self.has_room_besides(bytes) {
            return Err(FileError::NoSpace);
        }
        self.catalog.pin(self.tree.inode(inode)?);
        other.into_iter().for_each(|job| self.void(job));
        self.checkpoints.update(checkpoint);
        Ok(())
    }

    fn leave(&mut self, session: SessionId, id: CheckpointId) -> Outcome<()> {
        let checkpoint = self.held_by(session, id)?;
        if checkpoint.guards.ids().len() > 0 {
            // The node has cached what the job wrote, and could go on showing it.
            self.void(id.job);
            return Ok(());
        }
        for &(inode, _) in &checkpoint.saved.spec.locks {
            if self.leases.mode_of(inode, session).is_some() {
                return Err(FileError::Leased(inode));
            }
        }
        self.checkpoints.update(Checkpoint { holder: None, ..checkpoint });
        Ok(())
    }

    fn claim(
        &mut self,
        session: SessionId,
        id: CheckpointId,
        names: Vec<AttemptId>,
        now: FileTime,
    ) -> Outcome<()> {
        let found = self.checkpoints.get(id)?;
        let Checkpoint { saved, holder, guards, tails, required_cuts, vacated } = found.clone();
        if names.len() != saved.tops.len() || (1..names.len()).any(|at| names[..at].contains(&names[at])) {
            return Err(FileError::Invalid);
        }
        let is_in_use = holder.is_some_and(|holder| self.has_session(holder))
            || names.iter().any(|&name| self.scratch_folder(name).is_ok());
        let remains =
            self.tree.orphans_among(&saved.inodes).ok().filter(|_| !is_in_use).ok_or(FileError::Locked)?;
        self.check_watched_are_current(session, &saved.spec, &self.inodes_to_check(found))?;
        if guards.ids().any(|inode| self.leases.is_leased(inode)) {
            // Only the last holder can have these, and they lapse by themselves. A recall would void the checkpoint.
            return Err(FileError::Locked);
        }
        if !self.is_intact(&saved) || self.has_replaced_input(found) {
            return Err(FileError::NotFound);
        }

        remains.into_iter().for_each(|number| self.destroy_orphan(number));
        let folders: Vec<_> = names.iter().copied().zip(saved.tops.iter().copied()).collect();
        self.tree.restore_scratch(&saved.inodes, &folders, now);
        saved.inodes.ids().for_each(|inode| self.count_extents(inode));
        saved.inodes.iter().for_each(|inode| self.usage.add(inode));
        self.sessions.get_mut(session)?.scratch.extend(names);
        guards.iter().for_each(|before| {
            self.counting(&[before.attributes.inode], |names| names.undo_writes(before, now))
        });
        self.add_checkpoint(Checkpoint {
            saved,
            holder: Some(session),
            guards: SavedInodes::default(),
            tails,
            required_cuts,
            vacated,
        });
        Ok(())
    }

    /// The checkpoints of other nodes' jobs that the session would contradict by looking at the file.
    fn guarded_from(&self, session: SessionId, inode: InodeId) -> Option<JobId> {
        self.checkpoints.guarding(inode).filter(|found| found.holder != Some(session)).map(Checkpoint::job)
    }

    /// The same for those whose jobs had a lock that `is_in_the_way`.
    fn locked_against(
        &self,
        session: SessionId,
        inode: InodeId,
        is_in_the_way: impl Fn(&Lock) -> bool,
    ) -> Vec<JobId> {
        let foreign = self.checkpoints.locking(inode).filter(|found| found.holder != Some(session));
        foreign.filter(|found| found.locks_on(inode).any(&is_in_the_way)).map(Checkpoint::job).collect()
    }

    /// Makes a change by `make`, and voids the checkpoints that it contradicts.
    pub(super) fn change_beside_checkpoints(
        &mut self,
        session: SessionId,
        change: Change,
        make: impl FnOnce(&mut Self, Change) -> Outcome,
    ) -> Outcome {
        if self.checkpoints.iter().next().is_none() || matches!(change, Change::Rewrite { .. }) {
            return make(self, change);
        }
        // Even a refusal can tell of a file's size or version.
        for inode in self.touched_by(&change).into_iter().chain([change.subject()]) {
            self.guarded_from(session, inode).into_iter().for_each(|job| self.void(job));
        }
        if change.writes_data() {
            self.keep_others_tails(session, change.subject());
        }
        let outlocked = match &change {
            Change::SetLock { inode, lock } => {
                self.locked_against(session, *inode, |held| held.excludes(lock))
            }
            _ => Vec::new(),
        };
        make(self, change).inspect(|_| outlocked.into_iter().for_each(|job| self.void(job)))
    }

    /// A query cannot void anything. So it is refused as if for a lease, and the client's recall does that.
    pub(super) fn check_contradicts_nothing(&self, session: SessionId, query: &Query) -> Outcome<()> {
        let inode = match query {
            Query::Lookup { parent, name } => self.tree.find(*parent, name).ok().flatten().unwrap_or(*parent),
            _ => query.subject(),
        };
        let finds_lock_free = matches!(query, Query::TestLock { lock, .. }
            if self.locks.conflict(inode, session, lock).is_none()
                && !self.locked_against(session, inode, |held| held.excludes(lock)).is_empty());
        let contradicts = finds_lock_free || self.guarded_from(session, inode).is_some();
        if contradicts { Err(FileError::Leased(inode)) } else { Ok(()) }
    }

    pub(super) fn void_for_recall(&mut self, session: SessionId, inode: InodeId) {
        let foreign = self.checkpoints.locking(inode).filter(|found| found.holder != Some(session));
        let has_lost_a_lock = |found: &&Checkpoint| {
            let now: Vec<_> = found.holder.iter().flat_map(|&it| self.locks.of_programs(inode, it)).collect();
            found.locks_on(inode).any(|then| !now.iter().any(|held| held.covers(then)))
        };
        let jobs: Vec<_> = foreign.filter(has_lost_a_lock).map(Checkpoint::job).collect();
        jobs.into_iter().chain(self.guarded_from(session, inode)).for_each(|job| self.void(job));
    }

    /// Under a lease, a node shows a file, writes to it and grants locks on it without asking.
    pub(super) fn checkpoints_bar_lease(&self, session: SessionId, inode: InodeId, mode: LeaseMode) -> bool {
        let is_in_the_way = |held: &Lock| mode == LeaseMode::Exclusive || held.mode == LockMode::Exclusive;
        self.guarded_from(session, inode).is_some()
            || !self.locked_against(session, inode, is_in_the_way).is_empty()
            || (mode == LeaseMode::Exclusive
                && self.checkpoints.tails_of(inode).any(|(_, tail)| tail.writer != session))
    }
}
