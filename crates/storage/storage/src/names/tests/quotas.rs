//! Whatever a user makes the storage nodes keep counts towards that user's quota.

use super::*;

const USER: u32 = 7;

impl Rack {
    /// The file is [`USER`]'s.
    fn with_quota(quota: Quota) -> (Self, SessionId, InodeId) {
        let (mut rack, session, inode) = Self::of_version_14();
        rack.change(
            session,
            Change::SetAttributes {
                inode,
                changes: AttributeChanges { uid: Some(USER), ..Default::default() },
            },
        )
        .unwrap();
        rack.names.quotas.insert(USER, quota);
        (rack, session, inode)
    }

    /// A replica that starts from a snapshot must count the same.
    pub(super) fn usage_of(&mut self, uid: u32) -> DiskUsage {
        let (inventory, snapshot) = (self.names.inventory(), self.names.snapshot());
        self.names.restore(&snapshot).unwrap();
        assert_eq!(self.names.inventory(), inventory);
        inventory.users.into_iter().find(|it| it.uid == uid).unwrap_or_default()
    }
}

#[test]
fn attributes_targets_and_extents_count_as_bytes() {
    let (mut rack, session, file) = Rack::with_quota(Quota { bytes: Some(2000), files: None });
    assert_eq!(rack.annotate(session, file, 4000), Err(FileError::OverQuota));
    let inode = NewInode { target: vec![b'x'; 4000], ..NewInode::new(FileKind::Symlink, 0o777, USER, 0) };
    assert_eq!(
        rack.change(session, Change::Create { parent: InodeId::FILES, name: "link".into(), inode }),
        Err(FileError::OverQuota)
    );
    let write = |rack: &mut Rack, offset, length| {
        let chunk = rack.store(session, length, &[0, 1]);
        rack.commit(file, offset, &chunk).err()
    };
    assert_eq!(write(&mut rack, 0, 1000), None);
    let hole = |at: u64| Change::Punch { inode: file, offset: 2 * at, length: 1 };
    assert_eq!((0..500).find_map(|at| rack.change(session, hole(at)).err()), Some(FileError::OverQuota));
    assert_eq!(write(&mut rack, 0, 1000), None, "overwriting always works");
    assert_eq!((1..500).find_map(|at| write(&mut rack, at << 20, 1)), Some(FileError::OverQuota));
    assert!((1900..=2000).contains(&rack.usage_of(USER).bytes));
}

#[test]
fn overwrites_may_split_extents_beyond_a_limit_but_not_without_bound() {
    let (mut rack, session, file) = Rack::with_quota(Quota { bytes: Some(20_000), files: None });
    let mut write = |offset, length| {
        let chunk = rack.store(session, length, &[0, 1]);
        rack.commit(file, offset, &chunk).is_ok()
    };
    assert!(write(0, 20_000));
    assert!((5000..6000).contains(&(0..10_000).take_while(|at| write(2 * at, 1)).count()));
    assert!(rack.names.is_overdrawn(USER));
}

#[test]
fn a_hard_link_counts_towards_its_makers_quota_wherever_it_is_moved() {
    let (mut rack, session, inode) = Rack::with_quota(Quota { bytes: None, files: Some(1) });
    let (maker, parent) =
        (Identity { uid: 8, privileged_over: vec![0..8, 8..9], ..Default::default() }, InodeId::FILES);
    rack.names.quotas.insert(maker.uid, Quota { bytes: None, files: Some(2) });
    let refusals = ["a", "b", "c"].map(|name| {
        let sequence = rack.next();
        let id = ChangeId { session, sequence, finished_below: sequence };
        rack.names
            .change_once(id, Change::Link { inode, parent, name: name.into() }, Some(maker.clone()), NOW)
            .err()
    });
    assert_eq!(refusals, [None, None, Some(FileError::OverQuota)]);
    rack.create(session, parent, "other", FileKind::Regular);
    let rename = |name: &str, new: &str, mode| Change::Rename {
        parent,
        name: name.into(),
        new_parent: parent,
        new_name: new.into(),
        mode,
        victim: None,
    };
    let unlink = |name: &str| Change::Unlink { parent, name: name.into() };
    for (change, links) in [
        (rename("a", "b", RenameMode::Replace), 2),
        (rename("a", "other", RenameMode::Exchange), 2),
        (unlink("file"), 2),
        (rename("a", "b", RenameMode::Replace), 1),
        (unlink("other"), 0),
    ] {
        rack.change(session, change).unwrap();
        assert_eq!((rack.usage_of(USER).files, rack.usage_of(maker.uid).files), (1, links));
    }
}

#[test]
fn the_overwritten_part_of_a_snapshots_chunk_counts_as_kept() {
    let (mut rack, session, file) = Rack::with_quota(Quota::default());
    let [old, new] = [1000, 900].map(|length| rack.store(session, length, &[0, 1]));
    rack.commit(file, 0, &old).unwrap();
    rack.names.tree.take_snapshot();
    rack.commit(file, 0, &new).unwrap();
    assert_eq!(rack.usage_of(USER).kept_bytes, 900);
}

#[test]
fn a_late_copy_of_an_administrators_change_undoes_no_later_one() {
    let (mut rack, session, _) = Rack::of_version_14();
    let limit = |sequence, files| Command::AdministerOnce {
        id: ChangeId { session, sequence, finished_below: sequence },
        change: AdminChange::LimitFiles { uid: USER, files },
        now: NOW,
    };
    [limit(100, Some(1)), limit(101, Some(2)), limit(100, Some(1))]
        .into_iter()
        .for_each(|command| _ = rack.names.apply(command));
    assert_eq!(rack.usage_of(USER).quota.files, Some(2));
}
