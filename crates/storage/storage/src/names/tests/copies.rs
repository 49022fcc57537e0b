//! The catalog's count of missing copies.

use std::time::Instant;

use super::*;

#[derive(Clone, Debug)]
enum Event {
    Write { offset: u64, disks: Vec<u16>, is_scratch: bool },
    Fail(u16),
    Return(u16),
    Drain(u16),
    Copy(u16),
    Lose(u16),
    Restore,
}

fn any_event() -> impl Strategy<Value = Event> {
    let disks = prop::sample::subsequence(vec![0, 1, 2, 3, 4], 2..=4);
    prop_oneof![
        5 => (0..20u64, disks, any::<bool>()).prop_map(|(offset, disks, is_scratch)| Event::Write { offset, disks, is_scratch }),
        1 => (0..5u16).prop_map(Event::Fail),
        2 => (0..5u16).prop_map(Event::Return),
        1 => (0..5u16).prop_map(Event::Drain),
        1 => (0..5u16).prop_map(Event::Copy),
        1 => (0..5u16).prop_map(Event::Lose),
        1 => Just(Event::Restore),
    ]
}

impl Rack {
    fn undergo(&mut self, event: Event, session: SessionId, file: InodeId) {
        let chunks = self.names.catalog.chunks_after(None).step_by(2).map(|chunk| chunk.id).collect();
        let command = match event {
            Event::Write { offset, disks, is_scratch } => {
                let chunk = self.store(session, 1, &disks);
                let kind = if is_scratch { ChunkKind::Scratch } else { ChunkKind::Ordinary };
                let id = ChunkId::new(session, chunk.id.sequence, kind);
                _ = self.commit(file, offset, &NewChunk { id, ..chunk });
                return;
            }
            Event::Restore => return self.names.restore(&self.names.snapshot()).unwrap(),
            Event::Fail(disk) => Command::DiskFailed(Disk(disk)),
            Event::Return(disk) => Command::DiskChecked(Disk(disk), self.restart(Disk(disk))),
            Event::Drain(disk) => Command::SetDiskState(Disk(disk), DiskState::Draining),
            Event::Lose(disk) => Command::LoseCopies(Disk(disk), chunks),
            Event::Copy(disk) => {
                let retractions = self.names.catalog.record(Disk(disk)).unwrap().retractions;
                Command::AddCopies { receipt: self.receipt(disk), retractions, chunks }
            }
        };
        self.apply(command);
    }
}

#[test]
fn a_restart_changes_a_disks_weight_only_if_its_size_has_changed_much() {
    let (mut rack, ..) = Rack::with_file(5);
    let weight_after_start = |rack: &mut Rack, capacity_bytes| {
        let (disk, token) = (Disk(0), rack.next());
        rack.apply(Command::DiskStarted {
            disk,
            address: String::new(),
            capacity_bytes,
            token,
            configured: Vec::new(),
        });
        assert_eq!(rack.names.catalog.record(disk).unwrap().capacity_bytes, capacity_bytes);
        rack.names.catalog.map().disks[&disk].capacity_bytes
    };
    rack.names.high_water.version = sk_protocol::version::Version(15);
    assert_eq!(weight_after_start(&mut rack, 1000 << 20), 1000 << 20);
    rack.names.high_water.version = sk_protocol::version::Version(16);
    assert_eq!(weight_after_start(&mut rack, 900 << 20), 1000 << 20);
    assert_eq!(weight_after_start(&mut rack, 1200 << 20), 1000 << 20);
    assert_eq!(weight_after_start(&mut rack, 500 << 20), 500 << 20);
}

proptest! {
    #[test]
    fn the_chunks_that_are_listed_as_short_are_those_that_a_walk_finds(events in prop::collection::vec(any_event(), 0..100)) {
        let (mut rack, session, file) = Rack::with_file(5);
        for event in events {
            rack.undergo(event, session, file);
            let (catalog, mut all) = (&rack.names.catalog, Vec::new());
            let is_up = |disk: &&Disk| catalog.map().disks[disk].state == DiskState::Up;
            for copies in 0..COPIES {
                let mut walked: Vec<_> = catalog.chunks_after(None).collect();
                walked.retain(|it| it.holders.iter().filter(is_up).count() == copies && copies < catalog.map().copies_of(it.id));
                prop_assert_eq!(&catalog.short(copies, None).collect::<Vec<_>>(), &walked);
                if let Some((first, rest)) = walked.split_first() {
                    prop_assert_eq!(catalog.short(copies, Some(first.id)).collect::<Vec<_>>(), rest);
                }
                all.extend(walked.iter().map(|chunk| chunk.id));
            }
            prop_assert_eq!((catalog.short_count(), catalog.all_short().count()), (all.len(), all.len()));
            prop_assert!(catalog.chunks_after(None).all(|chunk| catalog.is_short(chunk.id) == all.contains(&chunk.id)));
        }
    }
}

/// If each change of the map looked at every chunk, they would take many times as long as the commits.
#[test]
fn a_disks_failure_takes_no_time_for_each_of_its_chunks() {
    let (mut rack, session, file) = Rack::with_file(3);
    let began = Instant::now();
    for offset in 0..50_000 {
        let chunk = rack.store(session, 1, &[0, 1, 2]);
        rack.commit(file, offset, &chunk).unwrap();
    }
    let (commits, began) = (began.elapsed(), Instant::now());
    (0..500).for_each(|_| _ = rack.apply(Command::DiskFailed(Disk(2))));
    assert!(began.elapsed() < commits, "{:?} against {commits:?}", began.elapsed());
    assert_eq!(rack.names.catalog.short_count(), 50_000);
}

/// A panic here would stop every replica at once, and again at each restart.
#[test]
fn capacities_that_overflow_their_sum_stop_no_replica() {
    let (mut rack, session, file) = Rack::with_file(4);
    let room = Room { capacity_bytes: u64::MAX, names_bytes: u64::MAX, ..Room::default() };
    (0..4).for_each(|disk| _ = rack.apply(Command::DiskMeasured(Disk(disk), room)));
    assert_eq!(rack.lease(session, file, LeaseMode::Exclusive), Some(LeaseMode::Exclusive));
}
