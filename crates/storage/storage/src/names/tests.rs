mod checkpoints;
mod copies;
mod flagged;
mod grants;
mod inline;
mod quotas;
mod reservations;
mod room;
mod rules;
mod snapshots;

use proptest::prelude::*;
use sk_protocol::ids::{AttemptId, Incarnation, JobId, NodeId, NodeName, Role};
use sk_protocol::storage::*;

use super::{Command, Names, Outcome, StateMachine};

const NOW: FileTime = FileTime { seconds: 0, nanoseconds: 0 };
const ATTEMPT: AttemptId = AttemptId { job: JobId(7), attempt: 0 };

fn compute(index: u16, incarnation: u64) -> NodeId {
    NodeId { name: NodeName::new(Role::Compute, index), incarnation: Incarnation(incarnation) }
}

struct Rack {
    names: Names,
    counter: u64,
}

impl Rack {
    fn new(disks: u16) -> Self {
        let mut rack = Self { names: Names::default(), counter: 0 };
        for disk in (0..disks).map(Disk) {
            let life = rack.restart(disk);
            rack.apply(Command::DiskChecked(disk, life));
        }
        rack
    }

    fn next(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn apply(&mut self, command: Command) -> NamesReply {
        self.names.apply(command).unwrap()
    }

    fn restart(&mut self, disk: Disk) -> Life {
        let (address, token) = (String::new(), self.next());
        self.apply(Command::DiskStarted {
            disk,
            address,
            capacity_bytes: 1 << 30,
            token,
            configured: Vec::new(),
        });
        self.receipt(disk.0).life
    }

    fn receipt(&self, disk: u16) -> Receipt {
        Receipt { disk: Disk(disk), life: self.names.catalog.map().disks[&Disk(disk)].life }
    }

    fn open(&mut self, node: NodeId) -> Outcome<SessionId> {
        let token = self.next();
        match self.names.open_session(SessionHolder::Node(node), token, NOW)? {
            NamesReply::Session(session, _) => Ok(session),
            other => panic!("{other:?}"),
        }
    }

    fn change(&mut self, session: SessionId, change: Change) -> Outcome {
        let sequence = self.next();
        self.names.change_once(ChangeId { session, sequence, finished_below: sequence }, change, None, NOW)
    }

    /// Gives the lease that the session then has.
    fn lease(&mut self, session: SessionId, inode: InodeId, mode: LeaseMode) -> Option<LeaseMode> {
        let wants = vec![Want::new(inode, mode, LeaseScope::Inode)];
        self.names.update_leases(session, LeaseUpdate { wants, ..Default::default() }, NOW).unwrap();
        self.names.leases().mode_of(inode, session)
    }

    fn create(&mut self, session: SessionId, parent: InodeId, name: &str, kind: FileKind) -> InodeId {
        let inode = NewInode::new(kind, 0o644, 0, 0);
        self.change(session, Change::Create { parent, name: name.into(), inode }).unwrap().inode
    }

    /// A rack with a session and an empty file.
    fn with_file(disks: u16) -> (Self, SessionId, InodeId) {
        let mut rack = Self::new(disks);
        let session = rack.open(compute(0, 1)).unwrap();
        let file = rack.create(session, InodeId::FILES, "file", FileKind::Regular);
        (rack, session, file)
    }

    fn store(&mut self, session: SessionId, length: u32, disks: &[u16]) -> NewChunk {
        let receipts = disks.iter().map(|&disk| self.receipt(disk)).collect();
        NewChunk {
            id: ChunkId { session, sequence: self.next() },
            length,
            receipts,
            map_version: 0,
            inline: None,
        }
    }

    fn commit(&mut self, inode: InodeId, offset: u64, chunk: &NewChunk) -> Outcome {
        self.change(chunk.id.session, commit(inode, CommitMode::Overwrite, offset, chunk))
    }

    fn extents(&self, inode: InodeId) -> Vec<Extent> {
        self.names.tree.inode(inode).unwrap().file().unwrap().extents.ending_after(0).collect()
    }

    fn pieces(&self, inode: InodeId) -> Vec<(u64, u64, ChunkId)> {
        self.extents(inode).iter().map(|extent| (extent.offset, extent.end(), extent.chunk)).collect()
    }

    fn is_garbage(&self, chunk: &NewChunk) -> bool {
        self.names.judge(Disk(0), vec![chunk.id]).garbage == [chunk.id]
    }
}

fn commit(inode: InodeId, mode: CommitMode, offset: u64, chunk: &NewChunk) -> Change {
    let extents = vec![Extent { offset, length: chunk.length, chunk: chunk.id, chunk_offset: 0 }];
    Change::Commit(Commit {
        inode,
        mode,
        extents,
        chunks: vec![chunk.clone()],
        written_at: FileTime::default(),
        clears_set_id: false,
        printed_by: None,
    })
}

fn lock(inode: InodeId, mode: LockMode, first: u64, last: u64) -> Change {
    Change::SetLock { inode, lock: Lock { family: LockFamily::Record, owner: 1, pid: 1, mode, first, last } }
}

#[test]
fn a_commit_needs_receipts_from_two_nodes_that_have_not_restarted() {
    let (mut rack, session, file) = Rack::with_file(3);
    for disks in [&[0][..], &[0, 0]] {
        let chunk = rack.store(session, 10, disks);
        assert_eq!(rack.commit(file, 0, &chunk), Err(FileError::NotDurable));
    }
    let mut chunk = rack.store(session, 10, &[0, 1]);
    rack.restart(Disk(1));
    assert_eq!(rack.commit(file, 0, &chunk), Err(FileError::NotDurable));
    chunk.receipts.push(rack.receipt(2));
    rack.commit(file, 0, &chunk).unwrap();
    assert_eq!(rack.names.catalog.locate(chunk.id).unwrap().holders, [Disk(0), Disk(2)]);
}

#[test]
fn a_chunk_that_may_have_been_reclaimed_can_never_be_committed() {
    let (mut rack, session, file) = Rack::with_file(3);
    let [overwritten, current, abandoned, pending] = [(); 4].map(|()| rack.store(session, 10, &[0, 1]));
    rack.commit(file, 0, &overwritten).unwrap();
    rack.commit(file, 0, &current).unwrap();
    rack.apply(Command::Abandon(session, vec![abandoned.id.sequence, current.id.sequence]));
    assert!(!rack.is_garbage(&current) && !rack.is_garbage(&pending));
    for chunk in [&overwritten, &abandoned] {
        assert!(rack.is_garbage(chunk));
        assert_eq!(rack.commit(file, 0, chunk), Err(FileError::ChunkGone));
    }
    rack.apply(Command::EndSession(session, NOW));
    assert!(rack.is_garbage(&pending) && !rack.is_garbage(&current));
}

#[test]
fn writers_of_different_bytes_never_undo_each_other() {
    let (mut rack, first, file) = Rack::with_file(3);
    let second = rack.open(compute(1, 1)).unwrap();
    let (page, byte) = (rack.store(first, 4096, &[0, 1]), rack.store(second, 1, &[1, 2]));
    rack.commit(file, 0, &page).unwrap();
    rack.commit(file, 100, &byte).unwrap();
    assert_eq!(rack.pieces(file), [(0, 100, page.id), (100, 101, byte.id), (101, 4096, page.id)]);
}

#[test]
fn an_append_that_is_sent_again_is_made_once_even_across_a_snapshot() {
    let (mut rack, session, file) = Rack::with_file(3);
    let append = commit(file, CommitMode::Append, 0, &rack.store(session, 10, &[0, 1]));
    let command = Command::Change(ChangeId { session, sequence: 100, finished_below: 0 }, append, None, NOW);
    let answer = rack.apply(command.clone());
    let snapshot = rack.names.snapshot();
    rack.names.restore(&snapshot).unwrap();
    assert_eq!(rack.apply(command.clone()), answer);

    rack.counter = 100;
    rack.create(session, InodeId::FILES, "later", FileKind::Regular);
    assert!(rack.names.apply(command).is_err());
    assert_eq!(rack.names.tree.inode(file).unwrap().attributes.size, 10);
}

#[test]
fn a_fenced_node_commits_nothing_and_loses_its_locks_and_scratch() {
    let (mut rack, fenced, file) = Rack::with_file(3);
    let other = rack.open(compute(1, 1)).unwrap();
    let scratch =
        rack.change(fenced, Change::MakeScratch { attempt: ATTEMPT, uid: 5, gid: 5 }).unwrap().inode;
    let folder = rack.create(fenced, scratch, "folder", FileKind::Directory);
    rack.create(fenced, folder, "file", FileKind::Regular);
    rack.change(fenced, lock(file, LockMode::Exclusive, 0, 9)).unwrap();
    assert_eq!(rack.change(other, lock(file, LockMode::Shared, 9, 9)), Err(FileError::Locked));
    let chunk = rack.store(fenced, 10, &[0, 1]);

    rack.apply(Command::Fence(compute(0, 1), NOW));
    assert_eq!(rack.commit(file, 0, &chunk), Err(FileError::SessionEnded));
    assert_eq!(rack.names.query(fenced, Query::Attributes(file)), Err(FileError::SessionEnded));
    assert_eq!(rack.open(compute(0, 1)), Err(FileError::SessionEnded));
    rack.change(other, lock(file, LockMode::Exclusive, 0, 9)).unwrap();
    assert_eq!(rack.names.tree.orphans().count(), 3);

    let second_life = rack.open(compute(0, 2)).unwrap();
    rack.open(compute(0, 3)).unwrap();
    assert!(!rack.names.has_session(second_life));
}

#[test]
fn unlocking_the_middle_of_a_range_keeps_its_ends() {
    let (mut rack, holder, file) = Rack::with_file(3);
    let other = rack.open(compute(1, 1)).unwrap();
    rack.change(holder, lock(file, LockMode::Exclusive, 0, u64::MAX)).unwrap();
    rack.change(holder, lock(file, LockMode::Unlocked, 10, 19)).unwrap();
    rack.change(holder, lock(file, LockMode::Shared, 20, 29)).unwrap();
    let mut can = |mode, first, last| rack.change(other, lock(file, mode, first, last)).is_ok();
    assert!(can(LockMode::Exclusive, 10, 19) && can(LockMode::Shared, 20, 29));
    assert!(
        !can(LockMode::Shared, 9, 9) && !can(LockMode::Shared, 30, 30) && !can(LockMode::Exclusive, 20, 20)
    );
}

#[test]
fn a_rewrite_does_not_undo_a_write_that_overtook_it() {
    let (mut rack, session, file) = Rack::with_file(3);
    let [old, newer, rewritten] = [100, 10, 100].map(|length| rack.store(session, length, &[0, 1]));
    rack.commit(file, 0, &old).unwrap();
    let read = rack.extents(file);
    let version = rack.commit(file, 40, &newer).unwrap().version;
    let after = rack
        .change(
            session,
            Change::Rewrite { inode: file, old: read, chunk: rewritten.clone(), in_snapshots: false },
        )
        .unwrap();
    assert_eq!(rack.pieces(file), [(0, 40, rewritten.id), (40, 50, newer.id), (50, 100, rewritten.id)]);
    assert_eq!((rack.extents(file)[2].chunk_offset, after.version, after.stored_bytes), (50, version, 100));
    assert!(rack.is_garbage(&old));
}

#[test]
fn a_copy_is_never_given_up_on_the_word_of_a_node_that_may_have_an_old_disk() {
    let (mut rack, session, file) = Rack::with_file(4);
    let chunk = rack.store(session, 10, &[0, 1, 2, 3]);
    rack.commit(file, 0, &chunk).unwrap();
    let holders = |rack: &Rack| rack.names.catalog.locate(chunk.id).unwrap().holders.len();
    let life = rack.restart(Disk(1));
    rack.apply(Command::TrimCopies(vec![(chunk.id, Disk(0))]));
    assert_eq!(holders(&rack), 4);
    rack.apply(Command::DiskChecked(Disk(1), life));
    rack.apply(Command::TrimCopies(vec![(chunk.id, Disk(0)), (chunk.id, Disk(1))]));
    assert_eq!(holders(&rack), 3);
}

#[test]
fn repair_cannot_count_on_a_copy_that_its_node_has_released_since() {
    let (mut rack, session, file) = Rack::with_file(4);
    let chunk = rack.store(session, 10, &[0, 1, 2]);
    rack.commit(file, 0, &chunk).unwrap();
    let late = Command::AddCopies { receipt: rack.receipt(3), retractions: 0, chunks: vec![chunk.id] };
    assert_eq!(
        rack.apply(Command::ReleaseCopies(Disk(3), vec![chunk.id])),
        NamesReply::Chunks(vec![chunk.id])
    );
    assert_eq!(rack.names.apply(late), Err(FileError::NotDurable));
}

#[test]
fn after_an_override_no_receipt_counts_and_no_copy_is_spared_until_its_disk_was_compared_again() {
    let (mut rack, session, file) = Rack::with_file(4);
    let chunk = rack.store(session, 10, &[0, 1, 2, 3]);
    rack.commit(file, 0, &chunk).unwrap();
    let kept = rack.names.clone();
    let (lost_life, lost_version) = (rack.restart(Disk(1)), rack.names.catalog.map().version);
    rack.names = kept;
    rack.apply(Command::BeginEra(1, NOW));
    assert!(!rack.names.catalog.map().is_durable(&chunk) && !rack.names.catalog.can_spare(chunk.id, Disk(0)));
    assert!(rack.names.catalog.map().version > lost_version && rack.restart(Disk(1)) > lost_life);
}

#[test]
fn a_failed_disks_copies_do_not_count_again_because_its_drain_is_undone() {
    let (mut rack, session, file) = Rack::with_file(4);
    let chunk = rack.store(session, 10, &[0, 1, 2]);
    rack.commit(file, 0, &chunk).unwrap();
    rack.apply(Command::SetDiskState(Disk(2), DiskState::Draining));
    rack.apply(Command::DiskFailed(Disk(2)));
    rack.apply(Command::SetDiskState(Disk(2), DiskState::Up));
    assert!(rack.names.catalog.is_short(chunk.id));
}

fn any_change() -> impl Strategy<Value = Change> {
    let inode = || (1..14u64).prop_map(InodeId);
    let parent = || prop_oneof![Just(InodeId::FILES), inode()];
    let name = || prop::sample::select(&["a", "b", "c", ".."][..]).prop_map(Name::from);
    let offset = || prop_oneof![0..200u64, Just(i64::MAX as u64 - 5), Just(u64::MAX)];
    let kind = prop::sample::select(&[FileKind::Regular, FileKind::Directory][..]);
    let mode = prop::sample::select(&[RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange][..]);
    let chunk = (0..60u64, 0..90u32).prop_map(|(sequence, length)| {
        let receipts = [0, 1].map(|disk| Receipt { disk: Disk(disk), life: Life(1) }).into();
        NewChunk {
            id: ChunkId { session: SessionId(1), sequence },
            length,
            receipts,
            map_version: 0,
            inline: None,
        }
    });
    prop_oneof![
        (parent(), name(), kind).prop_map(|(parent, name, kind)| Change::Create {
            parent,
            name,
            inode: NewInode::new(kind, 0, 0, 0)
        }),
        (inode(), parent(), name()).prop_map(|(inode, parent, name)| Change::Link { inode, parent, name }),
        (parent(), name()).prop_map(|(parent, name)| Change::Unlink { parent, name }),
        (parent(), name()).prop_map(|(parent, name)| Change::RemoveDirectory { parent, name, victim: None }),
        (parent(), name(), parent(), name(), mode).prop_map(|(parent, name, new_parent, new_name, mode)| {
            Change::Rename { parent, name, new_parent, new_name, mode, victim: None }
        }),
        (inode(), offset(), chunk).prop_map(|(inode, offset, chunk)| commit(
            inode,
            CommitMode::Overwrite,
            offset,
            &chunk
        )),
        (inode(), offset(), offset()).prop_map(|(inode, offset, length)| Change::Zero {
            inode,
            offset,
            length
        }),
        (inode(), offset(), offset()).prop_map(|(inode, offset, length)| Change::Punch {
            inode,
            offset,
            length
        }),
        (inode(), offset(), offset(), any::<bool>()).prop_map(|(inode, offset, length, is_scratch)| {
            Change::Reserve { inode, offset, length, is_scratch }
        }),
        (inode(), prop::collection::vec((offset(), offset()).prop_map(|(start, end)| start..end), 0..3))
            .prop_map(|(inode, ranges)| Change::MarkLost { inode, ranges }),
        (inode(), prop::collection::vec((offset(), offset()).prop_map(|(start, end)| start..end), 0..3))
            .prop_map(|(inode, ranges)| Change::UnmarkLost { inode, ranges }),
        (inode(), offset()).prop_map(|(inode, size)| Change::SetAttributes {
            inode,
            changes: AttributeChanges { size: Some(size), ..Default::default() }
        }),
    ]
}

proptest! {
    /// A panic here would stop every replica at once, and again at each restart.
    #[test]
    fn no_sequence_of_changes_breaks_the_tree_or_leaks_a_chunk(changes in prop::collection::vec(any_change(), 0..300)) {
        let (mut rack, session, _) = Rack::with_file(3);
        changes.into_iter().for_each(|change| _ = rack.change(session, change));
        rack.apply(Command::DestroyOrphans((0..rack.names.tree.orphans_ever()).collect()));

        let mut links = std::collections::BTreeMap::from([(InodeId::ROOT, 1)]);
        let mut unvisited = vec![InodeId::ROOT];
        while let Some(id) = unvisited.pop() {
            let Ok(directory) = rack.names.tree.inode(id).unwrap().directory() else { continue };
            *links.entry(id).or_default() += 1;
            for &child in directory.entries.values() {
                *links.entry(child).or_default() += 1;
                *links.entry(id).or_default() += u32::from(rack.names.tree.inode(child).unwrap().is_directory());
                unvisited.push(child);
            }
        }
        prop_assert_eq!(links, rack.names.tree.inodes().map(|inode| (inode.attributes.inode, inode.attributes.links)).collect());

        let files = rack.names.tree.inodes().filter(|inode| inode.file().is_ok());
        let used: std::collections::BTreeSet<_> = files.flat_map(|file| rack.extents(file.attributes.inode)).map(|extent| extent.chunk).collect();
        prop_assert_eq!(used, rack.names.catalog.chunks_after(None).map(|chunk| chunk.id).collect());
    }
}

#[test]
fn a_leased_inode_changes_only_after_every_holder_has_let_go() {
    let (mut rack, writer, file) = Rack::with_file(3);
    let [first, second] = [1, 2].map(|index| rack.open(compute(index, 1)).unwrap());
    rack.lease(first, file, LeaseMode::Shared).unwrap();
    rack.lease(second, file, LeaseMode::Shared).unwrap();
    let chunk = rack.store(writer, 10, &[0, 1]);
    let unlink = Change::Unlink { parent: InodeId::FILES, name: "file".into() };
    for change in [unlink, lock(file, LockMode::Exclusive, 0, 0), commit(file, CommitMode::Append, 0, &chunk)]
    {
        assert_eq!(rack.change(writer, change), Err(FileError::Leased(file)));
    }
    rack.change(writer, lock(file, LockMode::Shared, 0, 0)).unwrap();

    rack.apply(Command::Recall(writer, file, NOW));
    rack.names
        .update_leases(first, LeaseUpdate { given_back: vec![file], ..Default::default() }, NOW)
        .unwrap();
    assert!(rack.names.leases().is_in_the_way(second) && !rack.names.leases().is_in_the_way(first));
    assert_eq!(rack.commit(file, 0, &chunk), Err(FileError::Leased(file)));
    rack.apply(Command::Fence(compute(2, 1), NOW));
    assert_eq!(rack.commit(file, 0, &chunk), Err(FileError::Leased(file)), "its term may not be over");
    rack.apply(Command::EndLeases(second));
    assert_eq!(rack.lease(first, file, LeaseMode::Shared), None, "the writer goes first");
    rack.commit(file, 0, &chunk).unwrap();
}

#[test]
fn an_exclusively_locked_file_is_not_leased() {
    let (mut rack, session, file) = Rack::with_file(3);
    rack.change(session, lock(file, LockMode::Exclusive, 5, 5)).unwrap();
    assert_eq!(rack.lease(session, file, LeaseMode::Shared), None);
}

#[test]
fn nobody_else_locks_a_delegated_file_and_only_its_holder_takes_steps() {
    let (mut rack, holder, file) = Rack::with_file(3);
    let other = rack.open(compute(1, 1)).unwrap();
    assert_eq!(rack.lease(holder, file, LeaseMode::Exclusive), Some(LeaseMode::Exclusive));
    assert_eq!(rack.change(other, lock(file, LockMode::Shared, 0, 0)), Err(FileError::Leased(file)));
    rack.change(holder, lock(file, LockMode::Shared, 0, 0)).unwrap();
    let steps = vec![Step { change: Change::Extend { inode: file, size: 1 }, number: None, at: NOW }];
    let update = LeaseUpdate { steps, ..Default::default() };
    assert_eq!(rack.names.update_leases(other, update.clone(), NOW), Err(FileError::NotPermitted));
    rack.names.update_leases(holder, update, NOW).unwrap();
}

#[test]
fn a_change_under_a_leader_whose_clock_is_behind_still_looks_newer() {
    let (mut rack, session, file) = Rack::with_file(3);
    let mut change_at = |seconds| {
        let change = Change::SetAttributes { inode: file, changes: AttributeChanges::default() };
        rack.names
            .change(session, Step { change, number: None, at: FileTime { seconds, nanoseconds: 0 } })
            .unwrap()
            .changed
    };
    assert!(change_at(100) < change_at(50));
}

#[test]
fn no_session_gets_the_id_of_one_that_an_override_lost_though_the_clock_has_stepped_back() {
    let mut rack = Rack::new(3);
    let (holder, ahead) = (SessionHolder::Node(compute(0, 1)), FileTime { seconds: 1 << 31, ..NOW });
    rack.apply(Command::OpenSession { holder, token: 0, now: ahead });
    let (kept, mut given) = (rack.names.clone(), vec![rack.open(compute(1, 1)).unwrap()]);
    for era in [1, 1_800_000_000, 1_800_000_001] {
        rack.names = kept.clone();
        rack.apply(Command::BeginEra(era, NOW));
        given.push(rack.open(compute(1, 1)).unwrap());
    }
    assert!(given.is_sorted_by(|earlier, later| earlier < later), "{given:?}");
}

#[test]
fn a_receipt_from_a_node_that_is_counted_out_counts_only_if_the_writer_knew_that() {
    let mut rack = Rack::new(3);
    let session = rack.open(compute(0, 1)).unwrap();
    let mut chunk = rack.store(session, 100, &[0, 1]);
    for (state, if_known) in [(DiskState::Draining, false), (DiskState::Down, true)] {
        chunk.map_version = rack.names.catalog.map().version;
        rack.apply(Command::SetDiskState(Disk(0), state));
        let map = rack.names.catalog.map();
        assert!(!map.is_durable(&chunk));
        assert_eq!(map.is_durable(&NewChunk { map_version: map.version, ..chunk.clone() }), if_known);
    }
}

#[test]
fn saved_examples_are_read_as_they_were_written() {
    sk_testkit::examples::check_stored::<Command>("names-command");
    sk_testkit::examples::check_stored::<super::stored::Snapshot>("names-snapshot");
}
