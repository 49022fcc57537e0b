//! The named snapshots of the users' files, and the folder that has them. The tree keeps their contents.
//!
//! While a snapshot is awaited, nothing is delegated, and holders take no new steps. It is taken once the last delegation
//! has ended. So it has every file that was closed before, and shows one instant of the whole rack.

use sk_protocol::config::SnapshotSchedule;
use sk_protocol::storage::{
    AdminChange, Attributes, DataVersion, FileError, FileKind, FileTime, InodeId, Listing, Name, NamesReply,
    NewInode, Query, SNAPSHOTS_MAX, SNAPSHOTS_NAME, Schedule, SnapshotInfo, is_snapshot_name,
};

use super::{Names, Outcome};

impl Names {
    pub(super) fn administer(&mut self, change: AdminChange, now: FileTime) -> Outcome<()> {
        match change {
            AdminChange::RequestSnapshot { name, token, period } => {
                self.request_snapshot(name, token, period)?
            }
            AdminChange::DeleteSnapshot { token } => {
                let deleted: Vec<_> = self.snapshots.list.extract_if(.., |it| it.token == token).collect();
                for (number, _) in deleted.into_iter().filter_map(|it| it.taken) {
                    self.tree.delete_snapshot(number);
                    self.note_snapshots_changed(now);
                }
            }
            // The rack's own records are root's.
            AdminChange::LimitBytes { uid: 0, .. } | AdminChange::LimitFiles { uid: 0, .. } => {
                return Err(FileError::Invalid);
            }
            AdminChange::LimitBytes { uid, bytes } => self.quotas.entry(uid).or_default().bytes = bytes,
            AdminChange::LimitFiles { uid, files } => self.quotas.entry(uid).or_default().files = files,
        }
        self.quotas.retain(|_, quota| *quota != Default::default());
        if !self.has_version_14() {
            self.take_snapshots(now);
        }
        Ok(())
    }

    fn request_snapshot(&mut self, name: String, token: u64, period: Option<(Schedule, i64)>) -> Outcome<()> {
        let list = &self.snapshots.list;
        let is_served = |(schedule, period)| self.last_period(schedule) == Some(period);
        match () {
            () if list.iter().any(|it| it.token == token) || period.is_some_and(is_served) => return Ok(()),
            () if !is_snapshot_name(&name) => return Err(FileError::Invalid),
            () if list.iter().any(|it| it.name == name) => return Err(FileError::Exists),
            () if list.len() >= SNAPSHOTS_MAX || !self.tree.has_numbers_for(SNAPSHOTS_MAX) => {
                return Err(FileError::TooLarge);
            }
            () if self.tree.find(InodeId::FILES, SNAPSHOTS_NAME.as_bytes())?.is_some() => {
                return Err(FileError::NotEmpty);
            }
            () if !self.takes_new_names() => return Err(FileError::NoSpace),
            () => {}
        }
        self.snapshots.last_periods.extend(period);
        self.snapshots.list.push(SnapshotInfo { name, token, schedule: period.map(|it| it.0), taken: None });
        Ok(())
    }

    pub fn snapshots(&self) -> &[SnapshotInfo] {
        &self.snapshots.list
    }

    /// A schedule that is switched off keeps the snapshots that it has.
    pub fn scheduled_changes(&self, kept: SnapshotSchedule, now: FileTime) -> Vec<AdminChange> {
        let schedules = [
            (Schedule::Hourly, kept.hourly, 3600, "hourly-%Y-%m-%dT%H"),
            (Schedule::Daily, kept.daily, 86_400, "daily-%Y-%m-%d"),
        ];
        let mut changes = Vec::new();
        for (schedule, count, seconds, pattern) in schedules {
            if count == 0 {
                continue;
            }
            let period = now.seconds / seconds;
            if let Some(time) = chrono::DateTime::from_timestamp_secs(now.seconds)
                && self.last_period(schedule) != Some(period)
            {
                let name = time.format(pattern).to_string();
                changes.push(AdminChange::RequestSnapshot {
                    name,
                    token: rand::random(),
                    period: Some((schedule, period)),
                });
            }
            let taken =
                self.snapshots().iter().filter(|it| it.schedule == Some(schedule) && it.taken.is_some());
            changes.extend(
                taken.rev().skip(count.into()).map(|it| AdminChange::DeleteSnapshot { token: it.token }),
            );
        }
        changes
    }

    fn last_period(&self, schedule: Schedule) -> Option<i64> {
        self.snapshots.last_periods.get(&schedule).copied()
    }

    /// They are taken in the order in which they were asked for.
    pub(super) fn awaits_a_snapshot(&self) -> bool {
        self.awaited_snapshot().is_some()
    }

    /// The token of the oldest that is awaited.
    pub fn awaited_snapshot(&self) -> Option<u64> {
        self.snapshots.list.iter().rev().take_while(|it| it.taken.is_none()).last().map(|it| it.token)
    }

    pub fn can_take_snapshots(&self) -> bool {
        self.awaits_a_snapshot() && !self.leases.has_delegations()
    }

    pub(super) fn take_snapshots(&mut self, now: FileTime) {
        if self.can_take_snapshots() {
            self.void_guarding();
            for awaited in self.snapshots.list.iter_mut().filter(|it| it.taken.is_none()) {
                awaited.taken = Some((self.tree.take_snapshot(), now));
            }
            self.note_snapshots_changed(now);
        }
    }

    fn note_snapshots_changed(&mut self, now: FileTime) {
        self.snapshots.changes += 1;
        self.snapshots.changed_at = now;
    }

    /// Call it before any chunk falls out of use.
    pub(super) fn pin_newly_kept(&mut self) {
        self.tree.take_newly_kept().iter().for_each(|old| self.catalog.pin(old));
    }

    pub(super) fn prune_snapshots(&mut self) {
        self.pin_newly_kept();
        self.tree.prune().iter().for_each(|old| self.catalog.unpin(old));
    }

    /// Answers a question about [`InodeId::SNAPSHOTS`].
    pub(super) fn query_snapshots(&self, query: Query) -> Outcome<NamesReply> {
        let top = |it: &SnapshotInfo| {
            Some((Name::from(&*it.name), InodeId::FILES.in_snapshot(it.taken?.0), FileKind::Directory))
        };
        let mut entries: Vec<_> = self.snapshots.list.iter().filter_map(top).collect();
        let new = NewInode::new(FileKind::Directory, 0o555, 0, 0);
        let directory = Attributes {
            links: 2 + entries.len() as u32,
            version: DataVersion(self.snapshots.changes),
            ..sk_file_tree::Inode::new(InodeId::SNAPSHOTS, InodeId::FILES, new, self.snapshots.changed_at)
                .attributes
        };
        Ok(match query {
            Query::Attributes(_) => NamesReply::Attributes(directory),
            Query::Lookup { name, .. } => {
                let (_, top, _) = entries.iter().find(|entry| entry.0 == name).ok_or(FileError::NotFound)?;
                NamesReply::Attributes(self.tree.attributes(*top)?)
            }
            Query::List { after, limit, .. } => {
                entries.retain(|entry| entry.0 > after);
                entries.sort_by(|one, other| one.0.cmp(&other.0));
                let more = entries.len() > limit as usize;
                entries.truncate(limit as usize);
                NamesReply::Listing(Listing { directory, entries, more })
            }
            _ => return Err(FileError::IsDirectory),
        })
    }
}
