//! Taking a holder's steps, and choosing and describing the leases that it gets.

use std::collections::VecDeque;

use sk_file_tree::{Body, Inode, xattr_bytes};
use sk_protocol::storage::{
    Attributes, Change, Contents, FileError, FileTime, Grant, Grants, Identity, InodeId,
    LEASED_XATTR_BYTES_MAX, LeaseMode, LeaseScope, LeaseUpdate, Name, NamesReply, SessionId, Step, Want,
};

use super::credit::InlineRoom;
use super::{Names, Outcome};

/// A larger directory, or a file in more pieces, is leased without its contents.
const ENTRIES_MAX: usize = 16_384;
const EXTENTS_MAX: usize = 64;
/// How many inodes one want may bring along: from its own directory, and with those from deeper down.
const SIBLINGS_MAX: usize = 4096;
const DESCENDANTS_MAX: usize = 768;
/// The same in bytes, roughly. With the largest directory's names, a want is answered in 9 MiB.
const COMPANY_BYTES_MAX: usize = 2 << 20;

/// An inode that a want covers.
struct Candidate<'a> {
    inode: &'a Inode,
    /// Unknown for the wanted inode itself, since finding it takes a walk through its directory.
    place: Option<(InodeId, &'a Name)>,
    mode: LeaseMode,
    with_contents: bool,
}

fn whole_inode(inode: InodeId) -> Want {
    Want::new(inode, LeaseMode::Exclusive, LeaseScope::Inode)
}

impl Names {
    /// Fails with `NotDurable` before any step, or with a step's own error after those before it.
    pub(super) fn update_leases(
        &mut self,
        session: SessionId,
        update: LeaseUpdate,
        now: FileTime,
    ) -> Outcome {
        let room = self.admit_chunks(session, &update.steps)?;
        update.steps.into_iter().try_for_each(|step| self.take_delegated_step(session, step, room))?;
        update.outdated.into_iter().for_each(|shown| self.outdate(session, shown, now));
        update.downgraded.into_iter().for_each(|inode| self.leases.downgrade(inode, session));
        update.given_back.into_iter().for_each(|inode| self.leases.give_back(inode, session));

        self.leases.forget_old_recalls(now);
        self.grant_wanted(session, &update.wants);
        self.renew_credit(session, update.wants_credit);
        Ok(self.tree.inode(InodeId::ROOT)?.attributes)
    }

    pub(super) fn create_and_delegate(
        &mut self,
        session: SessionId,
        change: Change,
        user: Option<Identity>,
        now: FileTime,
    ) -> Outcome {
        let Change::Create { parent, .. } = change else { return Err(FileError::Invalid) };
        let new = self.check_and_change(session, change, user, now)?;
        if self.takes_steps() && self.tree.is_within(parent, InodeId::FILES) {
            self.grant_wanted(session, &[whole_inode(new.inode)]);
        }
        Ok(new)
    }

    /// Completes the reply to [`Command::CreateAndDelegate`](super::Command::CreateAndDelegate), as [`Self::grants`] does an update's.
    pub fn add_grant(&self, session: SessionId, reply: NamesReply) -> NamesReply {
        let NamesReply::Changed(changed) = reply else { return reply };
        let grant = self.held_among(session, &[whole_inode(changed.attributes.inode)]).pop();
        NamesReply::Created { changed, grant: grant.map(Box::new) }
    }

    fn grant_wanted(&mut self, session: SessionId, wants: &[Want]) {
        let chosen: Vec<_> = (wants.iter().flat_map(|want| self.candidates(want)))
            .map(|candidate| (candidate.inode.attributes.inode, candidate.mode))
            .filter(|&(inode, _)| !self.locks.has_exclusive_record(inode))
            .filter(|&(inode, mode)| mode == LeaseMode::Shared || !self.locks.bars_delegation(inode, session))
            .filter(|&(inode, mode)| !self.checkpoints_bar_lease(session, inode, mode))
            .collect();
        chosen.into_iter().for_each(|(inode, mode)| self.leases.grant(inode, session, mode));
    }

    fn take_delegated_step(&mut self, session: SessionId, step: Step, room: InlineRoom) -> Outcome<()> {
        let is_delegated = |inode| self.leases.mode_of(inode, session) == Some(LeaseMode::Exclusive);
        if !step.change.can_be_delegated() || !self.touched_by(&step.change).into_iter().all(is_delegated) {
            return Err(FileError::NotPermitted);
        }
        let number = step.number;
        self.change_within(session, step, room)?;
        number.into_iter().for_each(|new| self.leases.grant(new, session, LeaseMode::Exclusive));
        Ok(())
    }

    fn outdate(&mut self, session: SessionId, shown: Attributes, now: FileTime) {
        if self.leases.mode_of(shown.inode, session) == Some(LeaseMode::Exclusive)
            && let Ok(inode) = self.tree.inode_mut(shown.inode)
            && inode.attributes != shown
        {
            inode.attributes.version.0 = inode.attributes.version.max(shown.version).0.saturating_add(1);
            inode.mark_changed(now);
        }
    }

    /// Those of the wanted inodes that the session holds now. They cannot change until it says so, which makes any
    /// state from its update on good enough to answer from.
    pub fn grants(&self, session: SessionId, wants: &[Want]) -> Grants {
        Grants {
            grants: self.held_among(session, wants),
            has_room: self.takes_steps(),
            users_near_quota: self.users_near_quota(),
            credit_bytes: self.credit_of(session),
            allows_local_locks: true,
        }
    }

    fn held_among(&self, session: SessionId, wants: &[Want]) -> Vec<Grant> {
        let grant = |Candidate { inode, place, with_contents, .. }: Candidate| {
            Some(Grant {
                attributes: inode.attributes,
                mode: self.leases.mode_of(inode.attributes.inode, session)?,
                place: place.or_else(|| self.place_of(inode)).map(|(parent, name)| (parent, name.clone())),
                contents: with_contents.then(|| self.contents(inode)),
                xattrs: inode.xattrs.clone(),
                has_record_locks: self.locks.has_records(inode.attributes.inode),
            })
        };
        wants.iter().flat_map(|want| self.candidates(want)).filter_map(grant).collect()
    }

    fn candidates<'a>(&'a self, want: &Want) -> Vec<Candidate<'a>> {
        let (mut found, mut bytes) = (self.covered_by(want), 0);
        found.retain(|candidate| xattr_bytes(&candidate.inode.xattrs) <= LEASED_XATTR_BYTES_MAX);
        // A grant does not tell of flagged ranges, so the holder must ask for the layout, and take no steps.
        for candidate in found.iter_mut().filter(|candidate| candidate.inode.flagged().is_some()) {
            (candidate.mode, candidate.with_contents) = (LeaseMode::Shared, false);
        }
        let fitting = found.iter().skip(1).take_while(|candidate| {
            bytes += candidate.grant_bytes();
            bytes <= COMPANY_BYTES_MAX
        });
        found.truncate(1 + fitting.count());
        found
    }

    /// The wanted inode, and then its company, the most useful first.
    fn covered_by<'a>(&'a self, want: &Want) -> Vec<Candidate<'a>> {
        let Some(top) = self.tree.inode(want.inode).ok().filter(|top| self.may_lease(top)) else {
            return Vec::new();
        };
        let mode = if self.takes_steps() { want.mode } else { LeaseMode::Shared };
        let mut found = match want.has_entries {
            true => vec![Candidate { inode: top, place: None, mode, with_contents: false }],
            false => vec![Candidate::whole(top, None, mode)],
        };
        let Ok(directory) = top.directory() else { return found };
        let entry = |parent, (name, child): (&'a Name, &InodeId)| {
            let inode = self.tree.inode(*child).expect("every name leads to an inode");
            let place = Some((parent, name));
            match inode.is_directory() {
                true => Candidate { inode, place, mode: LeaseMode::Shared, with_contents: false },
                false => Candidate::whole(inode, place, mode),
            }
        };
        let named = want.name.as_ref().and_then(|name| directory.entries.get_key_value(name));
        found.extend(named.map(|named| entry(want.inode, named)));
        if want.scope == LeaseScope::Inode {
            return found;
        }
        // In a large directory, those that follow the name are the likeliest to be wanted next.
        let from = want.name.clone().filter(|_| directory.entries.len() > SIBLINGS_MAX).unwrap_or_default();
        let mut deeper: VecDeque<_> =
            (found.len()..).take(SIBLINGS_MAX.min(directory.entries.len())).collect();
        found.extend(directory.entries.range(from..).take(SIBLINGS_MAX).map(|pair| entry(want.inode, pair)));
        while want.scope == LeaseScope::Tree
            && let Some(index) = deeper.pop_front().filter(|&index| index < found.len())
        {
            let inode = found[index].inode;
            if let Ok(directory) = inode.directory()
                && found.len() + directory.entries.len() <= DESCENDANTS_MAX
            {
                found[index].with_contents = true;
                if want.covers_subdirectories {
                    found[index].mode = mode;
                }
                deeper.extend((found.len()..).take(directory.entries.len()));
                found.extend(directory.entries.iter().map(|pair| entry(inode.attributes.inode, pair)));
            }
        }
        found
    }

    /// Orphans and scratch folders go without a recall, and every node writes logs. A file's directory is not
    /// known here, so holders ask only for files that they have found among the users'.
    fn may_lease(&self, inode: &Inode) -> bool {
        inode.attributes.links > 0
            && (!inode.is_directory() || self.tree.is_within(inode.attributes.inode, InodeId::FILES))
    }

    fn place_of(&self, inode: &Inode) -> Option<(InodeId, &Name)> {
        let parent = inode.is_directory().then_some(inode.attributes.parent)?;
        let entries = &self.tree.inode(parent).ok()?.directory().ok()?.entries;
        entries.iter().find(|(_, id)| **id == inode.attributes.inode).map(|(name, _)| (parent, name))
    }

    fn contents(&self, inode: &Inode) -> Contents {
        match &inode.body {
            Body::File(_) => {
                let layout = self.layout(inode.attributes.inode, 0, u32::MAX).expect("it is a file");
                Contents::File { extents: layout.extents, chunks: layout.chunks }
            }
            Body::Directory(directory) => {
                let kind = |id| self.tree.inode(id).expect("every name leads to an inode").attributes.kind;
                let entries = directory.entries.iter().map(|(name, &id)| (name.clone(), id, kind(id)));
                Contents::Directory { entries: entries.collect() }
            }
            Body::Symlink(target) => Contents::Symlink(target.clone()),
            Body::Special => Contents::Special,
        }
    }
}

impl<'a> Candidate<'a> {
    /// About what its grant takes in memory. With the names of its fields, it may take twice that in a message.
    fn grant_bytes(&self) -> usize {
        const ITEM_BYTES: usize = 128;
        let contents = match &self.inode.body {
            _ if !self.with_contents => 0,
            Body::File(file) => file.extents.count() * ITEM_BYTES,
            Body::Directory(directory) => directory.entries.keys().map(|name| name.len() + ITEM_BYTES).sum(),
            Body::Symlink(target) => target.len(),
            Body::Special => 0,
        };
        2 * ITEM_BYTES
            + self.place.map_or(0, |(_, name)| name.len())
            + contents
            + xattr_bytes(&self.inode.xattrs) as usize
    }

    /// With its contents if they are small. Only then can a holder change it.
    fn whole(inode: &'a Inode, place: Option<(InodeId, &'a Name)>, mode: LeaseMode) -> Self {
        let with_contents = match &inode.body {
            Body::File(file) => file.extents.count() <= EXTENTS_MAX,
            Body::Directory(directory) => directory.entries.len() <= ENTRIES_MAX,
            Body::Symlink(_) | Body::Special => true,
        };
        Self { inode, place, mode: if with_contents { mode } else { LeaseMode::Shared }, with_contents }
    }
}
