//! Whatever makes a replica's snapshot grow needs room.

use sk_protocol::storage::{AttributeChanges, XattrChange, XattrMode};
use sk_protocol::version::Version;

use super::*;

const LIMIT_BYTES: u64 = 3 << 20;

impl Rack {
    pub(super) fn of_version_14() -> (Self, SessionId, InodeId) {
        let mut all = Self::with_file(3);
        all.0.names.high_water.version = Version(14);
        all.0.apply(Command::ReviseRules);
        all
    }

    pub(super) fn annotate(&mut self, session: SessionId, inode: InodeId, bytes: usize) -> Outcome {
        let change = XattrChange {
            name: "user.a".into(),
            value: Some(vec![0; bytes]),
            mode: XattrMode::CreateOrReplace,
            clears_set_group_id: false,
        };
        self.change(session, Change::SetXattr { inode, change })
    }
}

#[test]
fn what_a_snapshot_would_keep_needs_room() {
    let (mut rack, session, _) = Rack::of_version_14();
    rack.set_names_limit(LIMIT_BYTES);
    let files: Vec<_> = (0..30)
        .map(|name| rack.create(session, InodeId::FILES, &name.to_string(), FileKind::Regular))
        .collect();
    files.iter().for_each(|&file| _ = rack.annotate(session, file, 60_000).unwrap());
    rack.names.tree.take_snapshot();
    let changes = AttributeChanges { mode: Some(0), ..Default::default() };
    let refusal = files
        .into_iter()
        .find_map(|inode| rack.change(session, Change::SetAttributes { inode, changes }).err());
    assert_eq!(refusal, Some(FileError::NoSpace));
    assert!(rack.names.snapshot().len() as u64 <= LIMIT_BYTES);
}

#[test]
fn locks_need_room_and_leave_some_for_names_and_other_files_locks() {
    let (mut rack, session, other) = Rack::of_version_14();
    rack.set_names_limit(LIMIT_BYTES);
    let refusal = (0..400).find_map(|name| {
        let file = rack.create(session, InodeId::FILES, &name.to_string(), FileKind::Regular);
        (0..100).find_map(|at| rack.change(session, lock(file, LockMode::Shared, 2 * at, 2 * at)).err())
    });
    assert_eq!(refusal, Some(FileError::NoSpace));
    assert!(rack.names.snapshot().len() as u64 <= rack.names.bytes() && rack.names.takes_new_names());
    (0..64)
        .for_each(|at| _ = rack.change(session, lock(other, LockMode::Exclusive, 2 * at, 2 * at)).unwrap());
}

#[test]
fn without_room_for_names_a_file_gets_its_first_locks_however_many_others_have() {
    let (mut rack, session, _) = Rack::of_version_14();
    let files: Vec<_> = (0..400)
        .map(|name| rack.create(session, InodeId::FILES, &name.to_string(), FileKind::Regular))
        .collect();
    let granted = |rack: &mut Rack, file| {
        (0..100)
            .take_while(|at| rack.change(session, lock(file, LockMode::Shared, 2 * at, 2 * at)).is_ok())
            .count()
    };
    assert!(files[..100].iter().all(|&file| granted(&mut rack, file) == 100));
    let limit_bytes = rack.names.bytes();
    rack.set_names_limit(limit_bytes);
    assert_eq!(granted(&mut rack, files[100]), 64);
    assert!(files[101..300].iter().all(|&file| granted(&mut rack, file) > 0));
    files[300..].iter().for_each(|&file| _ = granted(&mut rack, file));
    assert!(rack.names.bytes() <= limit_bytes + (1 << 20));
}

#[test]
fn the_disks_of_spares_do_not_limit_names() {
    let mut rack = Rack::new(5);
    rack.set_names_limit(LIMIT_BYTES);
    (3..5).for_each(|disk| {
        _ = rack.apply(Command::DiskMeasured(Disk(disk), Room { is_spare: true, ..Room::default() }))
    });
    assert!(rack.names.takes_new_names());
}

#[test]
fn a_rack_of_three_is_no_smaller_while_one_node_is_away() {
    let (mut rack, session, _) = Rack::with_file(3);
    let mebibytes = |rack: &Rack| match rack.names.query(session, Query::Space) {
        Ok(NamesReply::Space(space)) => space.total_bytes.div_ceil(1 << 20),
        other => panic!("{other:?}"),
    };
    assert_eq!(mebibytes(&rack), 1024);
    rack.apply(Command::SetDiskState(Disk(0), DiskState::Down));
    assert_eq!(mebibytes(&rack), 1024);
}

#[test]
fn room_that_only_one_failure_domain_has_is_not_shown_as_free() {
    let (mut rack, session, _) = Rack::with_file(3);
    rack.apply(Command::DiskMeasured(Disk(0), Room { capacity_bytes: 100 << 30, ..Room::default() }));
    let Ok(NamesReply::Space(space)) = rack.names.query(session, Query::Space) else { panic!() };
    assert_eq!((space.total_bytes, space.free_bytes), (2 << 30, 2 << 30));
}

#[test]
fn a_very_large_scratch_folder_is_removed_in_small_steps() {
    let (mut rack, session, _) = Rack::of_version_14();
    rack.names.high_water.version = Version(16);
    let inodes_before = rack.names.inode_count();
    let top = rack.change(session, Change::MakeScratch { attempt: ATTEMPT, uid: 0, gid: 0 }).unwrap().inode;
    let mut parent = top;
    for _ in 0..101 {
        parent = rack.create(session, parent, "folder", FileKind::Directory);
        let files = (0..1000).map(|name| rack.create(session, parent, &name.to_string(), FileKind::Regular));
        let (inode, name) = (files.max().unwrap(), parent.0.to_string().into());
        rack.change(session, Change::Link { inode, parent: top, name }).unwrap();
    }
    rack.apply(Command::EndSession(session, NOW));
    assert_eq!(rack.names.scratch_folder(ATTEMPT), Err(FileError::NotFound));
    rack.names = Names::from_snapshot(&rack.names.snapshot()).unwrap();
    loop {
        let orphans: Vec<_> = rack.names.tree.orphans().map(|(number, _)| number).collect();
        assert!(orphans.len() <= 4096, "one command has removed {} files", orphans.len());
        rack.apply(Command::DestroyOrphans(orphans));
        if rack.names.tree.first_discarded().is_none() {
            break;
        }
        rack.apply(Command::PruneScratch { now: NOW });
    }
    assert_eq!(rack.names.inode_count(), inodes_before);
    assert_eq!(rack.names.usage, crate::names::Usage::of(&rack.names.tree));
}
