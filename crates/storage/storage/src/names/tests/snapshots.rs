//! Snapshots and quotas.

use std::collections::{BTreeMap, BTreeSet};

use sk_protocol::config::SnapshotSchedule;
use sk_protocol::version::Version;

use super::*;
use crate::names::Usage;

/// All that a client can see below a folder, by path.
type Picture = BTreeMap<Name, (Attributes, Vec<Extent>)>;

impl Rack {
    fn administer(&mut self, change: AdminChange) {
        self.apply(Command::Administer(change, NOW));
    }

    /// Gives its token.
    pub(super) fn snapshot(&mut self) -> u64 {
        let token = self.next();
        self.administer(AdminChange::RequestSnapshot { name: token.to_string(), token, period: None });
        token
    }

    fn top_of(&self, session: SessionId, token: u64) -> Outcome<InodeId> {
        match self
            .names
            .query(session, Query::Lookup { parent: InodeId::SNAPSHOTS, name: token.to_string().into() })?
        {
            NamesReply::Attributes(found) => Ok(found.inode),
            other => panic!("{other:?}"),
        }
    }

    fn prune(&mut self) {
        while self.names.tree.needs_pruning() {
            self.apply(Command::PruneSnapshots);
        }
    }

    fn picture(&self, session: SessionId, top: InodeId) -> Picture {
        let own = |id: InodeId| id.split_snapshot().map_or(id, |(_, own)| own);
        let (mut picture, mut waiting) = (Picture::new(), vec![(Name::new(), top, Name::new())]);
        while let Some((path, directory, after)) = waiting.pop() {
            let listed = self.names.query(session, Query::List { directory, after, limit: 2 });
            let Ok(NamesReply::Listing(Listing { entries, more, .. })) = listed else { panic!("{listed:?}") };
            waiting.extend(more.then(|| (path.clone(), directory, entries[1].0.clone())));
            for (name, id, kind) in entries {
                let path = [&path[..], b"/", &name].concat();
                let found = self.names.query(session, Query::Lookup { parent: directory, name });
                let Ok(NamesReply::Attributes(found)) = found else { panic!("{found:?}") };
                assert_eq!((found.inode, found.kind), (id, kind));
                let layout = self.names.layout(id, 0, u32::MAX).unwrap_or(Layout::empty(found));
                assert!(layout.extents.iter().all(|extent| layout.location(extent.chunk).is_some()));
                waiting.extend((kind == FileKind::Directory).then(|| (path.clone(), id, Name::new())));
                picture.insert(
                    path,
                    (Attributes { inode: own(id), parent: own(found.parent), ..found }, layout.extents),
                );
            }
        }
        picture
    }
}

proptest! {
    #[test]
    fn a_snapshot_shows_what_the_files_were_and_deleting_all_leaves_nothing(
        steps in prop::collection::vec((any_change(), 0..40usize), 0..400),
    ) {
        let (mut rack, session, _) = Rack::with_file(3);
        let mut taken = Vec::<(u64, Picture)>::new();
        for (change, step) in steps {
// No program can move a name between the logs and the users' files.
if !change.touched(|_, _| None).contains(&InodeId::LOGS) { _ = rack.change(session, change); }
            match step {
                0..3 => taken.push((rack.snapshot(), rack.picture(session, InodeId::FILES))),
                3..5 if taken.len() > 2 => {
                    let (token, _) = taken.remove(rack.next() as usize % taken.len());
                    rack.administer(AdminChange::DeleteSnapshot { token });
                }
                5..10 => _ = rack.apply(Command::PruneSnapshots),
                10 => _ = rack.apply(Command::DestroyOrphans((0..rack.names.tree.orphans_ever()).collect())),
                11 => {
                    let (bytes, stored) = (rack.names.bytes(), rack.names.snapshot());
                    rack.names.restore(&stored).unwrap();
                    prop_assert_eq!(rack.names.bytes(), bytes);
                }
                _ => continue,
            }
            for (token, picture) in &taken {
                prop_assert_eq!(&rack.picture(session, rack.top_of(session, *token).unwrap()), picture);
            }
        }
        taken.into_iter().for_each(|(token, _)| rack.administer(AdminChange::DeleteSnapshot { token }));
        rack.prune();
        rack.apply(Command::DestroyOrphans((0..rack.names.tree.orphans_ever()).collect()));
        let used: BTreeSet<_> = rack.picture(session, InodeId::FILES).into_values().flat_map(|it| it.1).map(|it| it.chunk).collect();
        prop_assert_eq!(used, rack.names.catalog.chunks_after(None).map(|chunk| chunk.id).collect());
        prop_assert!(rack.names.catalog.kept_bytes().is_empty());
        prop_assert_eq!(&rack.names.usage, &Usage::of(&rack.names.tree));
    }
}

proptest! {
    #[test]
    fn a_relocation_changes_no_byte_of_any_version_however_late_it_comes(
        steps in prop::collection::vec((0..8, 0..40u64, 1..20u32), 0..80),
    ) {
        let (mut rack, session, file) = Rack::with_file(3);
        // Each byte is known by the chunk and the place at which it was first written.
        let (mut chunks, mut taken, mut listed) = (BTreeMap::<ChunkId, Vec<_>>::new(), Vec::new(), Vec::new());
        let read = |chunks: &BTreeMap<ChunkId, Vec<(ChunkId, u32)>>, extents: &[Extent]| -> Vec<_> {
            let bytes = |it: &Extent| (it.offset..it.end()).zip(chunks[&it.chunk][it.chunk_offset as usize..].to_vec());
            extents.iter().flat_map(bytes).collect()
        };
        let extents = |rack: &Rack, top| rack.picture(session, top).pop_first().unwrap().1.1;
        for (kind, offset, length) in steps {
            let before = read(&chunks, &rack.extents(file));
            match kind {
                0..2 => {
                    let chunk = rack.store(session, length, &[0, 1]);
                    chunks.insert(chunk.id, (0..length).map(|at| (chunk.id, at)).collect());
                    rack.commit(file, offset, &chunk).unwrap();
                }
                2 => _ = rack.change(session, Change::Punch { inode: file, offset, length: 2 }).unwrap(),
                3 => taken.push((rack.snapshot(), before)),
                4 if !taken.is_empty() => {
                    rack.administer(AdminChange::DeleteSnapshot { token: taken.remove(offset as usize % taken.len()).0 });
                    rack.prune();
                }
                5 => listed = rack.names.tree.versions(file).flat_map(|it| it.file().unwrap().extents.ending_after(offset)).collect(),
                _ if !listed.is_empty() => {
                    let bytes: Vec<_> = read(&chunks, &listed).into_iter().map(|(_, byte)| byte).collect();
                    let chunk = rack.store(session, bytes.len() as u32, &[0, 1]);
                    chunks.insert(chunk.id, bytes);
                    rack.change(session, Change::Rewrite { inode: file, old: listed.clone(), chunk, in_snapshots: true }).unwrap();
                    prop_assert_eq!(read(&chunks, &extents(&rack, InodeId::FILES)), before);
                }
                _ => {}
            }
            for (token, bytes) in &taken {
                prop_assert_eq!(&read(&chunks, &extents(&rack, rack.top_of(session, *token).unwrap())), bytes);
            }
            rack.usage_of(0);
        }
        rack.change(session, Change::Punch { inode: file, offset: 0, length: 99 }).unwrap();
        taken.into_iter().for_each(|(token, _)| rack.administer(AdminChange::DeleteSnapshot { token }));
        rack.prune();
        let chunk_bytes = rack.names.tree.inode(file).unwrap().file().unwrap().chunk_bytes;
        prop_assert_eq!((rack.names.catalog.chunk_count(), chunk_bytes), (0, 0));
    }
}

#[test]
fn a_snapshot_takes_memory_only_for_what_changes_afterwards_and_keeps_no_scratch_file() {
    let (mut rack, session, _) = Rack::with_file(3);
    (0..20_000)
        .for_each(|name| _ = rack.create(session, InodeId::FILES, &name.to_string(), FileKind::Regular));
    let tmp = rack.change(session, Change::MakeScratch { attempt: ATTEMPT, uid: 0, gid: 0 }).unwrap().inode;
    let (spill, chunk) =
        (rack.create(session, tmp, "spill", FileKind::Regular), rack.store(session, 9, &[0, 1]));
    rack.commit(spill, 0, &chunk).unwrap();
    let stored = rack.names.snapshot();
    rack.names.restore(&stored).unwrap();

    let (before, token) = (rack.names.bytes(), rack.snapshot());
    assert_eq!(rack.names.bytes(), before);
    for name in (0..1000).map(|number| format!("temporary-{number}")) {
        rack.create(session, InodeId::FILES, &name, FileKind::Regular);
        rack.change(session, Change::Unlink { parent: InodeId::FILES, name: name.into() }).unwrap();
    }
    rack.apply(Command::DestroyOrphans((0..1000).collect()));
    assert!(rack.names.bytes() < before + 1000);
    rack.change(session, Change::Punch { inode: spill, offset: 0, length: 9 }).unwrap();
    assert!(rack.is_garbage(&chunk));
    rack.administer(AdminChange::DeleteSnapshot { token });
    rack.prune();
    assert!(rack.names.bytes() < before);
}

#[test]
fn a_snapshot_waits_for_the_last_delegation_and_none_is_granted_meanwhile() {
    let (mut rack, session, file) = Rack::with_file(3);
    rack.lease(session, file, LeaseMode::Exclusive);
    let token = rack.snapshot();
    assert_eq!(rack.lease(session, InodeId::FILES, LeaseMode::Exclusive), Some(LeaseMode::Shared));
    rack.apply(Command::TakeSnapshots(NOW));
    assert_eq!(rack.top_of(session, token), Err(FileError::NotFound));
    rack.names.leases.downgrade(file, session);
    rack.apply(Command::TakeSnapshots(NOW));
    rack.top_of(session, token).unwrap();
    assert_eq!(rack.lease(session, file, LeaseMode::Exclusive), Some(LeaseMode::Exclusive));
}

#[test]
fn the_schedule_keeps_the_newest_of_its_own_snapshots() {
    let mut rack = Rack::new(3);
    rack.names.high_water.version = Version(13);
    let by_hand = rack.snapshot().to_string();
    for seconds in (0..3 * 86_400).step_by(900) {
        let (kept, now) = (SnapshotSchedule { hourly: 2, daily: 2 }, FileTime { seconds, nanoseconds: 0 });
        rack.names.scheduled_changes(kept, now).into_iter().for_each(|change| rack.administer(change));
    }
    let names: Vec<_> = rack.names.snapshots().iter().map(|it| &it.name).collect();
    assert_eq!(
        names,
        [&by_hand, "daily-1970-01-02", "daily-1970-01-03", "hourly-1970-01-03T22", "hourly-1970-01-03T23"]
    );
}

#[test]
fn a_quota_refuses_only_growth_and_counts_a_removed_file_until_it_is_destroyed() {
    let (mut rack, session, file) = Rack::with_file(3);
    let create = |uid| Change::Create {
        parent: InodeId::FILES,
        name: format!("of-{uid}").into(),
        inode: NewInode::new(FileKind::Regular, 0, uid, 0),
    };
    let changes = AttributeChanges { uid: Some(7), ..Default::default() };
    rack.change(session, Change::SetAttributes { inode: file, changes }).unwrap();
    rack.administer(AdminChange::LimitBytes { uid: 7, bytes: Some(100) });
    rack.administer(AdminChange::LimitFiles { uid: 7, files: Some(1) });
    for (offset, fits) in [(0, true), (40, true), (41, false), (10, true)] {
        let chunk = rack.store(session, 60, &[0, 1]);
        assert_eq!(rack.commit(file, offset, &chunk).err(), (!fits).then_some(FileError::OverQuota));
    }
    rack.change(session, Change::Unlink { parent: InodeId::FILES, name: "file".into() }).unwrap();
    assert_eq!(rack.change(session, create(7)), Err(FileError::OverQuota));
    rack.change(session, create(8)).unwrap();
    rack.apply(Command::DestroyOrphans(vec![0]));
    rack.change(session, create(7)).unwrap();
    assert_eq!(rack.names.users_near_quota(), [7]);
}

#[test]
fn a_deleted_snapshot_is_freed_in_steps_of_bounded_size() {
    const FILES: usize = 5000;
    let (mut rack, session, _) = Rack::with_file(3);
    for name in 0..FILES {
        let file = rack.create(session, InodeId::FILES, &name.to_string(), FileKind::Regular);
        let chunk = rack.store(session, 9, &[0, 1]);
        rack.commit(file, 0, &chunk).unwrap();
    }
    let token = rack.snapshot();
    for name in 0..FILES {
        rack.change(session, Change::Unlink { parent: InodeId::FILES, name: name.to_string().into() })
            .unwrap();
        rack.apply(Command::DestroyOrphans(vec![name as u64]));
    }
    rack.administer(AdminChange::DeleteSnapshot { token });
    // A step looks at 2048 old inodes, of which the first is the folder.
    for chunks_left in [FILES, FILES - 2047, FILES - 2047 - 2048, 0] {
        assert_eq!(rack.names.catalog.chunk_count(), chunks_left);
        rack.apply(Command::PruneSnapshots);
    }
}
