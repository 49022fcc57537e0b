//! Reserved room is there, and costs others no more than its size.

use sk_protocol::domains::Domains;
use sk_protocol::version::Version;

use super::*;
use crate::names::Levelling;

const MIB: u64 = 1 << 20;

/// Disks that take whole chunks only and keep their holds, and writers that offer each chunk to them in an order of their choosing.
struct Model {
    rack: Rack,
    session: SessionId,
}

impl Model {
    /// Each disk with its MiB and its failure domain.
    fn new(version: u32, disks: &[(u64, u8)]) -> Self {
        let (mut rack, session, _) = Rack::with_file(disks.len() as u16);
        rack.names.high_water.version = Version(version);
        rack.apply(Command::ReviseRules);
        let mut domains = Domains::default();
        for (disk, &(mib, domain)) in (0..).map(Disk).zip(disks) {
            let room = Room { capacity_bytes: mib * MIB, names_bytes: 1 << 30, ..Room::default() };
            rack.apply(Command::DiskMeasured(disk, room));
            domains.0.insert(disk.name(), domain.to_string());
        }
        rack.apply(Command::SetDomains(domains));
        Self { rack, session }
    }

    fn of_equal_disks(version: u32, count: u8, mib: u64) -> Self {
        Self::new(version, &Vec::from_iter((0..count).map(|domain| (mib, domain))))
    }

    fn file(&mut self) -> InodeId {
        let name = self.rack.next().to_string();
        self.rack.create(self.session, InodeId::FILES, &name, FileKind::Regular)
    }

    fn reserve(&mut self, length: u64, is_scratch: bool) -> Outcome<InodeId> {
        let inode = self.file();
        self.rack
            .change(self.session, Change::Reserve { inode, offset: 0, length, is_scratch })
            .map(|_| inode)
    }

    /// Appends 2 MiB, and says whether the rack has taken them.
    fn write(&mut self, inode: InodeId, order: &[u16], kind: ChunkKind) -> bool {
        let id = ChunkId::new(self.session, self.rack.next(), kind);
        let (catalog, holds) = (&self.rack.names.catalog, self.rack.names.holds());
        let mut holders = Vec::new();
        for disk in order.iter().copied().map(Disk) {
            let held = holds.get(&disk).copied().filter(|_| !id.is_reserved()).unwrap_or(0);
            // A scratch chunk gets a third copy too, if a disk is slow.
            let is_wanted = holders.len() < COPIES && catalog.map().is_apart(disk, &holders);
            let has_room = catalog.record(disk).unwrap().free_bytes() >= 2 * MIB + held;
            holders.extend((is_wanted && has_room && !catalog.map().is_down(disk)).then_some(disk));
        }
        let holders: Vec<_> = holders.iter().map(|disk| disk.0).collect();
        let chunk = NewChunk { id, ..self.rack.store(self.session, 2 * MIB as u32, &holders) };
        self.rack.commit(inode, self.rack.names.tree.attributes(inode).unwrap().size, &chunk).is_ok()
    }

    /// Gives the MiB that a new file has taken.
    fn fill(&mut self, orders: &[Vec<u16>], kind: ChunkKind, mib_max: u64) -> u64 {
        let (file, orders) = (self.file(), orders.iter().cycle().take(mib_max as usize / 2));
        2 * orders.take_while(|order| self.write(file, order, kind)).count() as u64
    }

    fn level(&mut self) -> bool {
        let Some(Levelling { from, to, chunks }) = self.rack.names.levelling() else { return false };
        let chunks: Vec<_> = chunks.iter().map(|chunk| chunk.id).collect();
        assert!(self.rack.names.catalog.record(to).unwrap().free_bytes() >= 2 * MIB * chunks.len() as u64);
        let trim = Command::TrimCopies(chunks.iter().map(|&chunk| (chunk, from)).collect());
        self.rack.apply(Command::AddCopies { receipt: self.rack.receipt(to.0), retractions: 0, chunks });
        self.rack.apply(trim);
        true
    }
}

/// The disks, and some orders in which chunks are offered to them.
fn racks() -> impl Strategy<Value = (Vec<(u64, u8)>, Vec<Vec<u16>>)> {
    (2..7u16).prop_flat_map(|disks| {
        (
            prop::collection::vec((20..90u64, 0..8u8), usize::from(disks)),
            prop::collection::vec(Just(Vec::from_iter(0..disks)).prop_shuffle(), 1..9),
        )
    })
}

fn rotations(disks: u16) -> Vec<Vec<u16>> {
    (0..disks).map(|first| (0..disks).map(|step| (first + step) % disks).collect()).collect()
}

proptest! {
    #[test]
    fn all_reserved_room_can_be_written_wherever_chunks_are_placed(
        (disks, orders) in racks(),
        chunks in 1..30u64,
        [is_scratch, are_others_scratch]: [bool; 2],
        others_go_on: bool,
    ) {
        let mut model = Model::new(16, &disks);
        let kind = if is_scratch { ChunkKind::ReservedScratch } else { ChunkKind::Reserved };
        let others_kind = if are_others_scratch { ChunkKind::Scratch } else { ChunkKind::Ordinary };
        let Ok(file) = model.reserve(chunks * 2 * MIB, is_scratch) else { return Err(TestCaseError::reject("no room")) };
        for (written, order) in (0..chunks).zip(orders.iter().cycle()) {
            if written == 0 || others_go_on {
                model.fill(&orders, others_kind, 1 << 10);
            }
            while !model.write(file, order, kind) {
                prop_assert!(disks.len() > COPIES && model.level(), "only {written} chunks fit");
            }
        }
        prop_assert_eq!(model.rack.names.catalog.all_short().filter(|id| id.is_scratch()).count(), 0);
    }

    #[test]
    fn a_small_reservation_costs_others_one_chunk_a_disk_at_most_even_while_a_disk_is_down(
        (disks, orders) in racks(),
        mib_before in 0..120u64,
        is_one_down: bool,
    ) {
        let written = [0, 4096].map(|reserved| {
            let mut model = Model::new(16, &disks);
            model.reserve(reserved, false).unwrap();
            let before = model.fill(&orders, ChunkKind::Ordinary, mib_before);
            if is_one_down {
                model.rack.apply(Command::SetDiskState(Disk(0), DiskState::Down));
            }
            before + model.fill(&orders, ChunkKind::Ordinary, 1 << 10)
        });
        prop_assert!(written[0] <= written[1] + 2 * disks.len() as u64, "{written:?}");
    }
}

#[test]
fn a_large_reservation_leaves_writers_room_while_a_disk_is_down_as_written_bytes_do() {
    let mut model = Model::of_equal_disks(16, 4, 200);
    model.reserve(210 * MIB, false).unwrap();
    model.rack.apply(Command::SetDiskState(Disk(3), DiskState::Down));
    assert_eq!(model.fill(&rotations(4), ChunkKind::Ordinary, 40), 40);
    model.reserve(MIB, false).unwrap();
}

#[test]
fn a_reservation_is_refused_the_room_of_copies_that_are_not_counted_yet() {
    let mut model = Model::of_equal_disks(16, 3, 100);
    let two_of_three: Vec<_> = rotations(3).into_iter().map(|order| order[..2].to_vec()).collect();
    model.fill(&two_of_three, ChunkKind::Ordinary, 60);
    let refusals = [101, 40, 30].map(|mib| model.reserve(mib * MIB, false).err());
    assert_eq!(refusals, [Some(FileError::NoSpace), Some(FileError::RoomTaken), None]);
}

#[test]
fn zeroing_counts_on_the_room_of_the_bytes_that_it_erases_unless_a_snapshot_keeps_them() {
    for has_snapshot in [false, true] {
        let mut model = Model::of_equal_disks(16, 3, 100);
        let inode = model.file();
        (0..35).for_each(|_| assert!(model.write(inode, &[0, 1, 2], ChunkKind::Ordinary)));
        has_snapshot.then(|| model.rack.names.tree.take_snapshot());
        let outcome = model.rack.change(model.session, Change::Zero { inode, offset: 0, length: 70 * MIB });
        let file = model.rack.names.tree.attributes(inode).unwrap();
        let expected =
            if has_snapshot { (Some(FileError::RoomTaken), 70 * MIB, 0) } else { (None, 0, 70 * MIB) };
        assert_eq!((outcome.err(), file.stored_bytes, file.reserved_bytes), expected);
    }
}

/// A stricter limit would refuse commits that were confirmed, when a later release applies the log again.
#[test]
fn the_limits_of_version_15_stay_as_they_were() {
    let mut model = Model::of_equal_disks(15, 3, 100);
    model.reserve(64 * MIB, false).unwrap();
    assert_eq!(model.fill(&rotations(3), ChunkKind::Ordinary, 100), 32);
    let fits = |disks, mib: u64, is_scratch| Model::new(15, disks).reserve(mib * MIB, is_scratch).is_ok();
    let (equal, unequal) = (&[(100, 0), (100, 1), (100, 2)], &[(400, 0), (100, 1), (100, 2)]);
    assert_eq!([fits(equal, 99, false), fits(equal, 101, false)], [true, false]);
    assert_eq!([fits(equal, 149, true), fits(equal, 151, true)], [true, false]);
    assert_eq!([fits(unequal, 199, false), fits(unequal, 201, false)], [true, false]);
}
