//! Ranges that are reserved or lost.

use std::collections::BTreeSet;
use std::ops::Range;

use super::*;
use crate::names::Levelling;

const MIB: u64 = 1 << 20;

fn reserve(inode: InodeId, range: Range<u64>) -> Change {
    Change::Reserve { inode, offset: range.start, length: range.end - range.start, is_scratch: false }
}

fn resize(inode: InodeId, size: u64) -> Change {
    Change::SetAttributes { inode, changes: AttributeChanges { size: Some(size), ..Default::default() } }
}

impl Rack {
    /// As a client finds them, in pages of one.
    fn lost(&self, file: InodeId) -> BTreeSet<u64> {
        let (mut lost, mut offset) = (BTreeSet::new(), 0);
        while offset < u64::MAX {
            let layout = self.names.layout(file, offset, 1).unwrap();
            lost.extend(layout.lost.into_iter().flatten());
            offset = layout.complete_until;
        }
        lost
    }
}

proptest! {
    #[test]
    fn each_byte_is_stored_reserved_or_lost_as_in_a_model_also_after_a_restart(
        steps in prop::collection::vec((0..6, 0..60u64, 1..20u32), 0..40),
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
    assert_eq!([fill(other, 1024), fill(file, 960)], [1023 - 960 - 30 - 4, 960]);
}

/// Disks that take whole chunks only, and a writer that offers each chunk to them in an order of its choosing.
impl Rack {
    fn free_mib(&self, disk: u16) -> u64 {
        self.names.catalog.record(Disk(disk)).unwrap().free_bytes() / MIB
    }

    /// Writes 2 MiB, and says whether the rack has taken them.
    fn write_in_order(
        &mut self,
        (session, inode): (SessionId, InodeId),
        order: &[u16],
        kind: ChunkKind,
    ) -> bool {
        let id = ChunkId::new(session, self.next(), kind);
        let with_room = order.iter().copied().filter(|&disk| self.free_mib(disk) >= 2);
        let disks: Vec<_> = with_room.take(self.names.catalog.map().copies_of(id)).collect();
        let chunk = NewChunk { id, ..self.store(session, 2 * MIB as u32, &disks) };
        self.commit(inode, self.names.tree.attributes(inode).unwrap().size, &chunk).is_ok()
    }

    fn level(&mut self) -> bool {
        let Some(Levelling { from, to, chunks }) = self.names.levelling() else { return false };
        let chunks: Vec<_> = chunks.iter().map(|chunk| chunk.id).collect();
        assert!(self.free_mib(to.0) >= 2 * chunks.len() as u64);
        let trim = Command::TrimCopies(chunks.iter().map(|&chunk| (chunk, from)).collect());
        self.apply(Command::AddCopies { receipt: self.receipt(to.0), retractions: 0, chunks });
        self.apply(trim);
        true
    }
}

proptest! {
    #[test]
    fn all_reserved_room_can_be_written_wherever_chunks_are_placed(
        (disks_mib, orders) in (2..7u16).prop_flat_map(|disks| (
            prop::collection::vec(20..90u64, usize::from(disks)),
            prop::collection::vec(Just(Vec::from_iter(0..disks)).prop_shuffle(), 1..9),
        )),
        chunks in 1..30u64,
        are_scratch: [bool; 2],
    ) {
        let (mut rack, session, file) = Rack::with_file(disks_mib.len() as u16);
        for (disk, mib) in (0..).map(Disk).zip(disks_mib) {
            let room = Room { capacity_bytes: mib * MIB, names_bytes: 1 << 30, ..Room::default() };
            rack.apply(Command::DiskMeasured(disk, room));
        }
        let other = rack.create(session, InodeId::FILES, "other", FileKind::Regular);
        let [kind, others_kind] = are_scratch.map(|it| if it { ChunkKind::Scratch } else { ChunkKind::Ordinary });
        let reserve = Change::Reserve { inode: file, offset: 0, length: chunks * 2 * MIB, is_scratch: are_scratch[0] };
        prop_assume!(rack.change(session, reserve).is_ok());
        let mut orders = orders.iter().cycle();
        while rack.write_in_order((session, other), orders.next().unwrap(), others_kind) {}
        for (written, order) in (0..chunks).zip(orders) {
            while !rack.write_in_order((session, file), order, kind) {
                prop_assert!(rack.level(), "only {written} chunks fit");
            }
        }
        prop_assert_eq!(rack.names.catalog.all_short().filter(|id| id.is_scratch()).count(), 0);
    }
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
