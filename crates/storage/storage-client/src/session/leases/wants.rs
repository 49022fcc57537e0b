//! Asks for the leases that a session's calls have earned.

use std::time::Instant;

use sk_protocol::storage::{Change, FileKind, Grant, InodeId, LeaseMode, LeaseScope, Place, Query, Want};
use sk_protocol::version::Version;

use super::demand::Demand;
use super::{Leases, Result, State};
use crate::Session;

/// A request for a new file to be delegated to its maker.
pub(crate) struct NewFileWant {
    place: Place,
    releases_at_request: u64,
}

impl Session {
    /// Counts a request that a lease on this file would have saved. It must not be a scratch file.
    pub fn note_demand(&self, inode: InodeId) {
        self.want_if(inode, LeaseMode::Shared, |demand| {
            demand.earns(inode, LeaseMode::Shared, false, Instant::now())
        });
    }

    /// The same for an `open` for appending, or a `stat` or `fsync` that has committed a write. It waits for the delegation, which a
    /// commit that came first would end.
    pub async fn note_waiting_writer(&self, file: InodeId) -> Result<()> {
        let Some(leases) = self.leases().filter(|_| !self.is_delegated(file)) else { return Ok(()) };
        let ticket = self
            .want_if(file, LeaseMode::Exclusive, |demand| demand.earns_by_committing(file, Instant::now()));
        self.wait_for(leases, |holder| ticket.is_none_or(|ticket| holder.has_served(ticket))).await
    }

    /// Gives the want's ticket.
    fn want_if(
        &self,
        inode: InodeId,
        mode: LeaseMode,
        is_earned: impl FnOnce(&mut Demand) -> bool,
    ) -> Option<u64> {
        let leases = self.leases().filter(|_| !inode.is_read_only())?;
        let mut state = leases.state.lock();
        // A writer does without the file's contents, which may be too large for a grant.
        let want =
            Want { has_entries: mode == LeaseMode::Exclusive, ..Want::new(inode, mode, LeaseScope::Inode) };
        let ticket = is_earned(&mut state.demand).then(|| state.holder.want(want));
        ticket.inspect(|_| leases.work.notify_one())
    }

    /// Asks for the directory's lease if this query has earned it. Says whether it has waited for that, which only a listing does,
    /// since the lease brings all that is likely to be used next. A lookup is answered sooner by the metadata service itself.
    pub(super) async fn want_for(&self, leases: &Leases, query: &Query) -> Result<bool> {
        let Some(ticket) = want_to_read(leases, query) else { return Ok(false) };
        let (session, directory) = (self.clone(), query.subject());
        let served = async move {
            let leases = session.leases().expect("it has made a want");
            session.wait_for(leases, |holder| holder.has_served(ticket)).await?;
            session.complete_lease(leases, directory).await;
            Ok(true)
        };
        if matches!(query, Query::List { .. }) {
            return served.await;
        }
        leases.work.notify_one();
        tokio::spawn(served);
        Ok(false)
    }

    /// For a change that goes to the metadata service. A node that keeps making files in a folder which it cannot have is given
    /// each file instead, so that writing and closing it need no other node.
    pub(crate) async fn want_new_file(&self, change: &Change) -> Result<Option<NewFileWant>> {
        let (Some(leases), Change::Create { parent, name, inode }) = (self.leases(), change) else {
            return Ok(None);
        };
        let is_earned = inode.kind == FileKind::Regular
            && leases.state.lock().demand.was_denied(*parent)
            && !self.is_near_quota(inode.uid)
            && self.has_version(Version(16)).await?;
        let releases_at_request = leases.state.lock().holder.releases_ever();
        Ok(is_earned.then(|| NewFileWant { place: (*parent, name.clone()), releases_at_request }))
    }

    pub(crate) fn take_new_file(&self, want: NewFileWant, grant: Grant) {
        let leases = self.leases().expect("it has made a want");
        let State { holder, demand, .. } = &mut *leases.state.lock();
        let inode = grant.attributes.inode;
        demand.note_remote_creation(want.place.0);
        holder.take_new_file(Grant { place: Some(want.place), ..grant }, want.releases_at_request);
        if holder.is_returning(inode) {
            leases.work.notify_one();
        }
    }
}

fn want_to_read(leases: &Leases, query: &Query) -> Option<u64> {
    let (inode, now) = (query.subject(), Instant::now());
    let state = &mut *leases.state.lock();
    let name = if let Query::Lookup { name, .. } = query { Some(name.clone()) } else { None };

    if name.is_some() && !state.holder.has_room_for_want_of(inode) {
        return None;
    }
    let cache = &state.holder.cache;
    let wants_neighbours =
        cache.has_entries(inode) && state.demand.earns_neighbours(LeaseMode::Shared, cache.uses());
    let scope = match () {
        () if !wants_neighbours && state.demand.is_filling_large_directory(inode) => LeaseScope::Inode,
        () if state.demand.is_walking(now) => LeaseScope::Tree,
        () => LeaseScope::Directory,
    };
    (wants_neighbours || (inode != InodeId::ROOT && state.demand.earns(inode, LeaseMode::Shared, false, now)))
        .then(|| state.holder.want(Want { name, ..Want::new(inode, LeaseMode::Shared, scope) }))
}

/// Gives the ticket of the last want, unless the change is better left to the names group.
pub(super) fn want_to_change(
    state: &mut State,
    change: &Change,
    lacking: Vec<InodeId>,
    is_repeat: bool,
) -> Option<u64> {
    let State { holder, demand, .. } = state;
    let touched = holder.touched_by(change);
    let is_creation = matches!(change, Change::Create { .. });
    if is_creation {
        demand.note_creation(change.subject());
    }
    // Only a lease shows that an inode is no scratch file. A directory's place is checked by the names group.
    let is_directory =
        change.directory() == Some(change.subject()) || matches!(change, Change::Rename { .. });
    if (!is_directory && !holder.is_ours(change.subject()))
        || (is_repeat && lacking.contains(&change.subject()))
    {
        return None;
    }
    // Giving back what we have would cost as much as asking for the rest.
    let is_eager = touched.iter().any(|&inode| holder.cache.mode(inode).is_some());
    if !is_repeat && !demand.earns(change.subject(), LeaseMode::Exclusive, is_eager, Instant::now()) {
        return None;
    }
    let is_alone = is_creation && demand.is_filling_large_directory(change.subject());
    let scope = if is_alone { LeaseScope::Inode } else { LeaseScope::Directory };
    let want = |inode| Want::new(inode, LeaseMode::Exclusive, scope);
    // `rm -r` has listed the folders above, and will empty their other subfolders next.
    let is_removal = matches!(change, Change::Unlink { .. } | Change::RemoveDirectory { .. });
    if is_removal
        && !is_repeat
        && demand.is_walking(Instant::now())
        && let Some(top) = holder.cache.parent(change.subject())
        && (holder.cache.was_listed(top) || demand.was_just_listed(top))
    {
        holder.want(Want { scope: LeaseScope::Tree, covers_subdirectories: true, ..want(top) });
    }
    if let Change::Unlink { parent, name } | Change::Rename { parent, name, .. } = change
        && holder.cache.is_delegated(*parent)
        && demand.earns_neighbours(LeaseMode::Exclusive, holder.cache.uses())
    {
        holder.want(Want { name: Some(name.clone()), ..want(*parent) });
    }
    // `cp -al`, uv and conda link all of a folder's files, and each link changes its file.
    if let Change::Link { inode, parent, .. } = change
        && lacking.contains(inode)
        && let Some(source) = holder.cache.parent(*inode).filter(|source| source != parent)
        && demand.earns(source, LeaseMode::Exclusive, false, Instant::now())
    {
        holder.want(want(source));
    }
    lacking.into_iter().map(|inode| holder.want(want(inode))).max()
}

#[cfg(test)]
mod tests {
    use super::super::cache::stand_in;
    use super::*;

    #[test]
    fn a_series_of_links_asks_for_the_folder_that_they_come_from_and_one_link_does_not() {
        let (source, file, mut state) = (InodeId(10), InodeId(11), State::default());
        state.holder.cache.install(Grant {
            attributes: stand_in(file, FileKind::Regular).attributes,
            mode: LeaseMode::Shared,
            place: Some((source, "file".into())),
            contents: None,
            xattrs: Default::default(),
            has_record_locks: false,
        });
        let mut wants_of_a_link = || {
            let link = Change::Link { inode: file, parent: InodeId(12), name: "link".into() };
            let before = state.holder.last_ticket();
            want_to_change(&mut state, &link, vec![file], true).unwrap() - before
        };
        assert_eq!([(); 3].map(|()| wants_of_a_link()), [1, 1, 2]);
        let wants = state.holder.next_update(false).unwrap().wants;
        assert!(wants.contains(&Want::new(source, LeaseMode::Exclusive, LeaseScope::Directory)), "{wants:?}");
    }
}
