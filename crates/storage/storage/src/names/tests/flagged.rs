//! Ranges that are reserved or lost.

use std::collections::BTreeSet;
use std::ops::Range;

use super::*;

const MIB: u64 = 1 << 20;

fn reserve(inode: InodeId, range: Range<u64>) -> Change {
    Change::Reserve { inode, offset: range.start, length: range.end - range.start, is_scratch: false }
}

fn resize(inode: InodeId, size: u64) -> Change {
    Change::SetAttributes { inode, changes: AttributeChanges { size: Some(size), ..Default::default() } }
}

impl Rack {
    /// The marked bytes, which a client must be able to read all the same.
    fn lost(&self, file: InodeId) -> BTreeSet<u64> {
        assert_eq!(self.names.layout(file, 0, 99).unwrap().lost, []);
        let flagged = self.names.tree.any_inode(file).unwrap().flagged();
        flagged.into_iter().flat_map(|flagged| flagged.lost.iter()).flatten().collect()
    }
}

proptest! {
    #[test]
    fn each_byte_is_stored_reserved_or_lost_as_in_a_model_also_after_a_restart(
        steps in prop::collection::vec((0..7, 0..60u64, 1..20u32), 0..40),
    ) {
        let (mut rack, session, inode) = Rack::of_version_14();
        let ([mut stored, mut reserved, mut lost], mut size) = (<[BTreeSet<u64>; 3]>::default(), 0);
        for (kind, offset, length) in steps {
            let range = offset..offset + u64::from(length);
            let cut = |set: &mut BTreeSet<u64>, range: &Range<u64>| set.retain(|at| !range.contains(at));
            let change = match kind {
                0 => {
                    stored.extend(range.clone());
                    [&mut reserved, &mut lost].into_iter().for_each(|set| cut(set, &range));
                    size = size.max(range.end);
                    commit(inode, CommitMode::Overwrite, offset, &rack.store(session, length, &[0, 1]))
                }
                1 => {
                    reserved.extend(range.clone().filter(|at| !stored.contains(at)));
                    reserve(inode, range)
                }
                2 => {
                    lost.extend(range.start..range.end.min(size));
                    Change::MarkLost { inode, ranges: vec![range] }
                }
                3 => {
                    [&mut stored, &mut reserved, &mut lost].into_iter().for_each(|set| cut(set, &range));
                    Change::Punch { inode, offset, length: length.into() }
                }
                4 if offset <= size => {
                    [&mut stored, &mut reserved, &mut lost].into_iter().for_each(|set| cut(set, &(offset..u64::MAX)));
                    size = offset;
                    resize(inode, size)
                }
                4 => {
                    size = offset;
                    resize(inode, size)
                }
                5 => {
                    [&mut stored, &mut lost].into_iter().for_each(|set| cut(set, &range));
                    reserved.extend(range);
                    Change::Zero { inode, offset, length: length.into() }
                }
                _ => {
                    let old = rack.extents(inode);
                    let chunk = rack.store(session, stored.len() as u32, &[0, 1]);
                    Change::Rewrite { inode, old, chunk, in_snapshots: false }
                }
            };
            rack.change(session, change).unwrap();
            let bytes = rack.names.bytes();
            prop_assert!(rack.usage_of(0).bytes >= (stored.len() + reserved.len()) as u64);
            let file = rack.names.tree.attributes(inode).unwrap();
            prop_assert_eq!([file.stored_bytes, file.reserved_bytes], [stored.len() as u64, reserved.len() as u64]);
            prop_assert_eq!((rack.lost(inode), rack.names.bytes()), (lost.clone(), bytes));
            prop_assert_eq!(rack.names.files_with_lost_stores().eq([inode]), !lost.is_empty());
        }
    }
}

#[test]
fn reserved_room_is_kept_from_chunks_whose_last_copy_is_not_counted_yet() {
    let (mut rack, session, file) = Rack::of_version_14();
    let other = rack.create(session, InodeId::FILES, "other", FileKind::Regular);
    rack.change(session, reserve(file, 0..960 * MIB)).unwrap();
    let mut fill = |inode, mib| {
        let write = |at: &u64| {
            let chunk = rack.store(session, MIB as u32, &[0, 1]);
            rack.commit(inode, at * MIB, &chunk).is_ok()
        };
        (0..mib).take_while(write).count()
    };
    assert_eq!([fill(other, 1024), fill(file, 960)], [1023 - 960 - 30, 960]);
}

#[test]
fn a_reserved_write_may_overwrite_a_little_even_if_the_disks_have_shrunk() {
    let (mut rack, session, file) = Rack::of_version_14();
    rack.change(session, reserve(file, 0..8 * MIB)).unwrap();
    let room = Room { capacity_bytes: MIB, names_bytes: 1 << 30, ..Room::default() };
    (0..3).for_each(|disk| _ = rack.apply(Command::DiskMeasured(Disk(disk), room)));
    let outcomes = [0, MIB - 64, MIB].map(|offset| {
        let chunk = rack.store(session, MIB as u32, &[0, 1]);
        rack.commit(file, offset, &chunk).err()
    });
    assert_eq!(outcomes, [None, None, Some(FileError::RoomTaken)]);
}

#[test]
fn a_mappings_commit_clears_no_loss_and_a_snapshot_keeps_one_that_is_overwritten() {
    let (mut rack, session, inode) = Rack::of_version_14();
    rack.change(session, resize(inode, 10)).unwrap();
    let version = rack.change(session, Change::MarkLost { inode, ranges: vec![2..3, 5..6] }).unwrap().version;
    let [patch, write] = [(); 2].map(|()| rack.store(session, 10, &[0, 1]));
    rack.change(session, commit(inode, CommitMode::IfUnchanged(version), 0, &patch)).unwrap();
    let snapshot = rack.names.tree.take_snapshot();
    rack.commit(inode, 0, &write).unwrap();
    assert_eq!([rack.lost(inode), rack.lost(inode.in_snapshot(snapshot))], [[].into(), [2, 5].into()]);
}

#[test]
fn a_loss_is_marked_with_no_room_for_names_but_takes_no_more() {
    let (mut rack, session, inode) = Rack::of_version_14();
    rack.change(session, resize(inode, 100)).unwrap();
    rack.change(session, Change::MarkLost { inode, ranges: vec![0..1, 50..51] }).unwrap();
    rack.set_names_limit(0);
    rack.change(session, Change::MarkLost { inode, ranges: vec![2..3, 48..49] }).unwrap();
    assert_eq!(rack.lost(inode), [0, 1, 2, 48, 49, 50].into());
}

#[test]
fn a_mark_is_taken_back_with_no_room_for_names_unless_it_has_grown() {
    let (mut rack, session, inode) = Rack::of_version_14();
    rack.change(session, resize(inode, 100)).unwrap();
    rack.change(session, Change::MarkLost { inode, ranges: vec![0..4, 50..52, 60..61] }).unwrap();
    rack.set_names_limit(0);
    rack.change(session, Change::UnmarkLost { inode, ranges: vec![0..2, 2..4, 50..51] }).unwrap();
    assert_eq!(rack.lost(inode), [50, 51, 60].into());
}

#[test]
fn a_file_with_flagged_ranges_is_leased_without_its_contents_and_never_delegated() {
    let (mut rack, session, inode) = Rack::of_version_14();
    rack.change(session, reserve(inode, 0..10)).unwrap();
    assert_eq!(rack.lease(session, inode, LeaseMode::Exclusive), Some(LeaseMode::Shared));
    let want = Want::new(inode, LeaseMode::Shared, LeaseScope::Inode);
    assert_eq!(rack.names.grants(session, &[want]).grants[0].contents, None);
}
