//! Saving, voiding and claiming checkpoints, and moving locks.

use std::collections::BTreeSet;

use super::*;

const ID: CheckpointId = CheckpointId { job: ATTEMPT.job, token: 1 };
const NEXT_ATTEMPT: AttemptId = AttemptId { attempt: 1, ..ATTEMPT };
const LOCK: Lock =
    Lock { family: LockFamily::Record, owner: 1, pid: 1, mode: LockMode::Shared, first: 0, last: 9 };

/// A job on one node, with a file in its `/tmp` and one among the shared files, and a second node.
struct Scene {
    rack: Rack,
    holder: SessionId,
    other: SessionId,
    tmp: InodeId,
    private: InodeId,
    shared: InodeId,
}

impl Scene {
    fn new() -> Self {
        let (mut rack, holder, shared) = Rack::with_file(3);
        let other = rack.open(compute(1, 1)).unwrap();
        let tmp =
            rack.change(holder, Change::MakeScratch { attempt: ATTEMPT, uid: 0, gid: 0 }).unwrap().inode;
        let private = rack.create(holder, tmp, "private", FileKind::Regular);
        let mut scene = Self { rack, holder, other, tmp, private, shared };
        [private, shared].into_iter().for_each(|file| _ = scene.write(file, 0));
        scene
    }

    fn ask(&mut self, session: SessionId, change: CheckpointChange) -> Outcome<()> {
        let sequence = self.rack.next();
        let id = ChangeId { session, sequence, finished_below: sequence };
        self.rack.names.apply(Command::ChangeCheckpoint(id, change, NOW)).map(drop)
    }

    fn save_with(&mut self, edit: impl FnOnce(&mut CheckpointSpec)) {
        let (in_rack, in_tmp, programs, locks, made, is_only_copy, note) = Default::default();
        let mut spec = CheckpointSpec {
            id: ID,
            folders: vec![ATTEMPT],
            in_rack,
            in_tmp,
            programs,
            locks,
            made,
            is_only_copy,
            note,
            watches_lock_files: true,
            inputs: BTreeSet::new(),
            read: ReadFiles::default(),
        };
        edit(&mut spec);
        self.ask(self.holder, CheckpointChange::Save(spec.into())).unwrap();
    }

    fn save(&mut self) {
        self.save_with(|_| ());
    }

    fn guard(&mut self) -> Outcome<()> {
        self.ask(self.holder, CheckpointChange::Guard { id: ID, inode: self.shared })
    }

    fn write(&mut self, file: InodeId, offset: u64) -> NewChunk {
        let chunk = self.rack.store(self.holder, 10, &[0, 1]);
        self.rack.commit(file, offset, &chunk).unwrap();
        chunk
    }

    fn destroy_orphans(&mut self) {
        self.rack.apply(Command::DestroyOrphans((0..self.rack.names.tree.orphans_ever()).collect()));
    }

    fn restart_from_snapshot(&mut self) {
        let snapshot = self.rack.names.snapshot();
        self.rack.names.restore(&snapshot).unwrap();
    }

    fn crash(&mut self) {
        self.rack.apply(Command::EndSession(self.holder, NOW));
        self.destroy_orphans();
        self.restart_from_snapshot();
    }

    fn claim(&mut self) -> Outcome<()> {
        self.ask(self.other, CheckpointChange::Claim { id: ID, folders: vec![NEXT_ATTEMPT] })
    }

    fn is_valid(&self) -> bool {
        self.rack.names.query_checkpoints(CheckpointQuery::Check(ID)).is_ok()
    }

    /// As a client asks: after a refusal, it recalls and asks again.
    fn query(&mut self, session: SessionId, query: Query) {
        if let Err(FileError::Leased(inode)) = self.rack.names.query(session, query.clone()) {
            self.rack.apply(Command::Recall(session, inode, NOW));
        }
        self.rack.names.query(session, query).unwrap();
    }
}

#[test]
fn a_claim_restores_tmp_under_the_same_numbers_and_undoes_guarded_writes() {
    let mut scene = Scene::new();
    let Scene { holder, tmp, private, shared, .. } = scene;
    let before = [private, shared].map(|file| scene.rack.pieces(file));
    scene.save();
    scene.guard().unwrap();
    let undone = [scene.write(shared, 0), scene.write(shared, 100)];
    scene.rack.change(holder, Change::Unlink { parent: tmp, name: "private".into() }).unwrap();
    scene.rack.create(holder, tmp, "later", FileKind::Regular);
    let last_shown = scene.rack.names.tree.inode(shared).unwrap().attributes.version;
    assert_eq!(scene.claim(), Err(FileError::Locked));

    scene.crash();
    scene.claim().unwrap();
    let names = &scene.rack.names;
    assert_eq!(names.scratch_folder(NEXT_ATTEMPT), Ok(tmp));
    assert_eq!(
        [b"private", &b"later"[..]].map(|name| names.tree.find(tmp, name)),
        [Ok(Some(private)), Ok(None)]
    );
    assert_eq!([private, shared].map(|file| scene.rack.pieces(file)), before);
    let attributes = names.tree.inode(shared).unwrap().attributes;
    assert!(attributes.size == 10 && attributes.version > last_shown);
    assert!(undone.iter().all(|chunk| scene.rack.is_garbage(chunk)));
    assert_eq!(scene.ask(holder, CheckpointChange::Void(ID)), Err(FileError::SessionEnded));
}

#[test]
fn a_claim_gives_back_the_reserved_room_that_undone_writes_had_spent() {
    let mut scene = Scene::new();
    let files = [scene.private, scene.shared];
    for inode in files {
        let change = Change::Reserve { inode, offset: 0, length: 200, is_scratch: inode == scene.private };
        scene.rack.change(scene.holder, change).unwrap();
    }
    scene.save();
    scene.guard().unwrap();
    files.into_iter().for_each(|file| _ = scene.write(file, 100));
    scene.crash();
    scene.claim().unwrap();
    assert_eq!(files.map(|file| scene.rack.names.tree.attributes(file).unwrap().reserved_bytes), [190; 2]);
    assert_eq!(scene.rack.names.usage.total().reserved_bytes, 380);
    assert_eq!(scene.rack.usage_of(0).bytes, 400);
}

#[test]
fn removed_files_that_the_job_has_open_outlive_its_node() {
    let mut scene = Scene::new();
    let Scene { holder, other, tmp, private, shared, .. } = scene;
    scene.rack.change(holder, Change::Unlink { parent: tmp, name: "private".into() }).unwrap();
    scene.save_with(|spec| (spec.in_tmp, spec.in_rack) = (vec![private], vec![shared]));
    scene.rack.change(other, Change::Unlink { parent: InodeId::FILES, name: "file".into() }).unwrap();
    let before = [private, shared].map(|file| scene.rack.pieces(file));
    scene.write(private, 5);
    scene.crash();
    scene.claim().unwrap();
    scene.destroy_orphans();
    assert_eq!([private, shared].map(|file| scene.rack.pieces(file)), before);

    scene.ask(other, CheckpointChange::Void(ID)).unwrap();
    scene.destroy_orphans();
    assert_eq!(scene.rack.names.catalog.chunk_count(), 0);
}

#[test]
fn any_look_at_a_guarded_file_voids_the_checkpoint_unless_it_is_the_holders() {
    let inode = Scene::new().shared;
    let lookup = Query::Lookup { parent: InodeId::FILES, name: "file".into() };
    for query in
        [lookup, Query::Attributes(inode), Query::Layout { inode, offset: 0, limit: 1, inline_until: None }]
    {
        let mut scene = Scene::new();
        scene.save();
        scene.query(scene.other, query.clone());
        scene.guard().unwrap();
        scene.query(scene.holder, query.clone());
        assert_eq!(scene.rack.lease(scene.other, inode, LeaseMode::Shared), None);
        assert!(scene.is_valid());
        scene.query(scene.other, query);
        assert!(!scene.is_valid());
    }
}

#[test]
fn a_guard_waits_for_other_nodes_leases_and_their_changes_void_it() {
    let mut scene = Scene::new();
    scene.save();
    scene.rack.lease(scene.other, scene.shared, LeaseMode::Shared);
    assert_eq!(scene.guard(), Err(FileError::Leased(scene.shared)));
    scene.rack.names.leases.give_back(scene.shared, scene.other);
    scene.guard().unwrap();
    scene.rack.change(scene.other, Change::Extend { inode: scene.shared, size: 99 }).unwrap();
    assert!(!scene.is_valid());
}

#[test]
fn only_a_lock_that_the_jobs_own_would_have_kept_out_voids_the_checkpoint() {
    for only_tests in [false, true] {
        let mut scene = Scene::new();
        let Scene { holder, other, shared: inode, .. } = scene;
        let test = Query::TestLock { inode, lock: Lock { mode: LockMode::Exclusive, ..LOCK } };
        scene.rack.change(holder, Change::SetLock { inode, lock: LOCK }).unwrap();
        scene.save_with(|spec| spec.locks = vec![(inode, LOCK)]);
        assert_eq!(scene.rack.change(other, lock(inode, LockMode::Exclusive, 0, 0)), Err(FileError::Locked));
        scene.query(other, test.clone());
        scene.crash();
        assert_eq!(scene.rack.lease(other, inode, LeaseMode::Exclusive), None);
        scene.rack.change(other, lock(inode, LockMode::Shared, 0, 0)).unwrap();
        scene.rack.change(other, lock(inode, LockMode::Exclusive, 10, 10)).unwrap();
        assert!(scene.is_valid());
        match only_tests {
            true => scene.query(other, test),
            false => _ = scene.rack.change(other, lock(inode, LockMode::Exclusive, 0, 0)).unwrap(),
        }
        assert_eq!(scene.claim(), Err(FileError::NotFound));
    }
}

#[test]
fn clearing_a_name_that_the_job_made_or_overwriting_its_program_voids_the_checkpoint() {
    let inode = Scene::new().shared;
    let (parent, name) = (InodeId::FILES, Name::from("file"));
    let unlink = Change::Unlink { parent, name: name.clone() };
    for (made, programs, change) in [
        (MadeNames { names: [(parent, name)].into(), ..Default::default() }, vec![], unlink.clone()),
        (MadeNames { folders: [parent].into(), ..Default::default() }, vec![], unlink),
        (MadeNames::default(), vec![(inode, DataVersion(1))], Change::Extend { inode, size: 99 }),
    ] {
        let mut scene = Scene::new();
        scene.save_with(|spec| (spec.made, spec.programs) = (made, programs));
        scene.crash();
        assert!(scene.is_valid());
        scene.rack.change(scene.other, change).unwrap();
        assert_eq!(scene.claim(), Err(FileError::NotFound));
    }
}

#[test]
fn a_standby_gives_way_before_a_name_is_refused_but_a_suspended_job_does_not() {
    for is_only_copy in [false, true] {
        let mut scene = Scene::new();
        scene.save_with(|spec| spec.is_only_copy = is_only_copy);
        scene.rack.set_names_limit(scene.rack.names.bytes() + (1 << 20));
        let inode = NewInode::new(FileKind::Regular, 0, 0, 0);
        let made = scene
            .rack
            .change(scene.other, Change::Create { parent: InodeId::FILES, name: "new".into(), inode });
        assert_eq!((made.is_err(), scene.is_valid()), (is_only_copy, is_only_copy));
    }
}

#[test]
fn a_suspended_job_outlives_the_removal_of_its_results() {
    let mut scene = Scene::new();
    let (parent, name) = (InodeId::FILES, Name::from("file"));
    scene.save_with(|spec| (spec.is_only_copy, spec.made.names) = (true, [(parent, name.clone())].into()));
    scene.crash();
    scene.rack.change(scene.other, Change::Unlink { parent, name }).unwrap();
    scene.claim().unwrap();
}

#[test]
fn no_snapshot_keeps_a_restored_tmp() {
    let mut scene = Scene::new();
    scene.save();
    scene.crash();
    scene.claim().unwrap();
    scene.rack.snapshot();
    assert!(!scene.rack.names.tree.is_in_a_snapshot(scene.rack.names.tree.inode(scene.private).unwrap()));
}

#[test]
fn a_claim_waits_for_the_dead_holders_lease_on_a_guarded_file_without_a_recall() {
    let mut scene = Scene::new();
    scene.save();
    scene.guard().unwrap();
    scene.rack.lease(scene.holder, scene.shared, LeaseMode::Exclusive);
    scene.crash();
    assert_eq!(scene.claim(), Err(FileError::Locked));
    scene.rack.apply(Command::EndLeases(scene.holder));
    scene.claim().unwrap();
}

#[test]
fn a_snapshot_voids_only_the_checkpoints_whose_guarded_writes_it_shows() {
    let mut scene = Scene::new();
    scene.save();
    scene.rack.snapshot();
    assert!(scene.is_valid());
    scene.guard().unwrap();
    scene.rack.snapshot();
    assert!(!scene.is_valid());
}

#[test]
fn a_log_that_may_have_lost_a_void_keeps_no_checkpoint() {
    let mut scene = Scene::new();
    scene.save();
    scene.rack.apply(Command::BeginEra(1, NOW));
    assert!(!scene.is_valid());
}

#[test]
fn a_moving_jobs_lock_is_never_free_and_ends_up_on_one_node() {
    for has_moved in [false, true] {
        let mut scene = Scene::new();
        let Scene { holder, other, shared: inode, .. } = scene;
        let (stay, lock) = (NEXT_ATTEMPT, Lock { mode: LockMode::Exclusive, ..LOCK });
        let twin = |last| CheckpointChange::TwinLock { stay, inode, lock: Lock { last, ..lock } };
        scene.rack.change(holder, Change::SetLock { inode, lock }).unwrap();
        assert_eq!(scene.ask(other, twin(9)), Err(FileError::Locked));
        scene.ask(holder, CheckpointChange::OfferLocks { stay, locks: vec![(inode, lock)] }).unwrap();
        assert_eq!(scene.ask(other, twin(10)), Err(FileError::Locked));
        scene.ask(other, twin(9)).unwrap();
        assert_eq!([holder, other].map(|session| scene.rack.names.has_locks(session)), [true, true]);
        scene.ask(holder, CheckpointChange::SettleLocks { stay, has_moved }).unwrap();
        assert_eq!(scene.ask(other, twin(9)), Err(FileError::Locked));
        assert_eq!(
            [holder, other].map(|session| scene.rack.names.has_locks(session)),
            [!has_moved, has_moved]
        );
    }
}

proptest! {
    /// The model is what the files must hold after a claim, or nothing once another node has seen a later write.
    #[test]
    fn a_job_resumes_just_when_nobody_has_seen_its_later_writes(steps in prop::collection::vec((0..7u8, 0..30u64), 0..80)) {
        let mut scene = Scene::new();
        let files = [scene.private, scene.shared];
        let (mut expected, mut has_written, mut incarnation) = (None, false, 1);
        for (step, offset) in steps {
            match step {
                0 => {
                    scene.save();
                    (expected, has_written) = (Some(files.map(|file| scene.rack.pieces(file))), false);
                }
                1 | 2 => _ = scene.write(scene.private, offset),
                3 | 4 => {
                    prop_assert_eq!(scene.guard().is_ok(), expected.is_some());
                    scene.write(scene.shared, offset);
                    has_written = true;
                }
                5 => {
                    scene.query(scene.other, Query::Attributes(scene.shared));
                    expected.take_if(|_| has_written);
                }
                _ if expected.is_some() => {
                    scene.crash();
                    incarnation += 1;
                    scene.holder = scene.rack.open(compute(0, incarnation)).unwrap();
                    scene.ask(scene.holder, CheckpointChange::Claim { id: ID, folders: vec![ATTEMPT] }).unwrap();
                    prop_assert_eq!(&Some(files.map(|file| scene.rack.pieces(file))), &expected);
                    has_written = false;
                }
                _ => {}
            }
            prop_assert_eq!(scene.is_valid(), expected.is_some());
        }
        scene.rack.apply(Command::ForgetCheckpoints(vec![ID]));
        let (names, extents) = (&scene.rack.names, files.map(|file| scene.rack.extents(file)).concat());
        let used: BTreeSet<_> = extents.iter().map(|extent| extent.chunk).collect();
        prop_assert_eq!(used, names.catalog.chunks_after(None).map(|chunk| chunk.id).collect());
        prop_assert_eq!(&names.usage, &crate::names::Usage::of(&names.tree));
        prop_assert_eq!((names.extents, names.checkpoints.bytes()), (extents.len() as u64, 0));
    }
}

#[test]
fn a_suspended_jobs_tmp_counts_once_towards_its_quota() {
    let mut scene = Scene::new();
    scene.rack.names.high_water.version = sk_protocol::version::Version(14);
    let before = scene.rack.usage_of(0);
    scene.save_with(|spec| spec.is_only_copy = true);
    assert_eq!(scene.rack.usage_of(0), before);
    scene.rack.change(scene.holder, Change::RemoveScratch(ATTEMPT)).unwrap();
    scene.rack.apply(Command::DestroyOrphans(vec![0, 1]));
    assert_eq!(scene.rack.usage_of(0), before);
}

#[test]
fn compaction_recalls_no_lease_on_a_guarded_file() {
    let mut scene = Scene::new();
    scene.save();
    scene.guard().unwrap();
    scene.rack.lease(scene.holder, scene.shared, LeaseMode::Exclusive).unwrap();
    scene.rack.names.visit_extents(scene.shared, 0, |_, _| panic!("it would be rewritten"));
}

#[test]
fn in_a_folder_with_very_many_of_a_jobs_names_only_a_removal_voids_its_checkpoint() {
    let mut scene = Scene::new();
    scene.rack.apply(Command::ReviseRules);
    scene.save_with(|spec| spec.made.folders = [InodeId::FILES].into());
    scene.restart_from_snapshot();
    scene.rack.create(scene.other, InodeId::FILES, "notes", FileKind::Regular);
    assert!(scene.is_valid());
    scene.rack.change(scene.other, Change::Unlink { parent: InodeId::FILES, name: "notes".into() }).unwrap();
    assert!(!scene.is_valid());
}

#[test]
fn overwriting_an_input_voids_a_checkpoint_unless_a_resume_undoes_that_or_it_is_the_jobs_only_copy() {
    for (offset, is_guarded, is_only_copy, is_kept) in
        [(9, false, false, false), (10, false, false, true), (0, true, false, true), (0, false, true, true)]
    {
        let mut scene = Scene::new();
        let input = scene.shared;
        scene.save_with(|spec| {
            (spec.in_rack, spec.inputs, spec.is_only_copy) = (vec![input], [input].into(), is_only_copy)
        });
        scene.restart_from_snapshot();
        if is_guarded {
            scene.guard().unwrap();
        }
        scene.write(input, offset);
        assert_eq!(scene.is_valid(), is_kept, "{offset} {is_guarded} {is_only_copy}");
    }
}

#[test]
fn a_checkpoint_is_not_claimed_while_another_node_may_have_overwritten_an_input_unheard() {
    let mut scene = Scene::new();
    let (input, third) = (scene.shared, scene.rack.open(compute(2, 1)).unwrap());
    scene.save_with(|spec| (spec.in_rack, spec.inputs) = (vec![input], [input].into()));
    scene.crash();
    scene.rack.lease(third, input, LeaseMode::Exclusive).unwrap();
    assert_eq!(scene.claim(), Err(FileError::Leased(input)));
}

#[test]
fn a_file_that_a_job_has_read_may_grow_only_if_it_had_changed_again_by_the_checkpoint() {
    for (has_changed, is_listed, is_kept) in [(false, true, false), (true, true, true), (true, false, false)]
    {
        let mut scene = Scene::new();
        let (input, mut read) = (scene.shared, ReadFiles::default());
        // These leave no room to list another.
        (0..if is_listed { 0 } else { 1 << 14 })
            .for_each(|it| read.insert(InodeId((1 << 30) + it), InodeId::FILES));
        read.insert(input, InodeId::FILES);
        read.note_close(input, scene.rack.names.tree.inode(input).unwrap().attributes.version);
        assert_eq!(read.files.contains_key(&input), is_listed);
        if has_changed {
            scene.write(input, 0);
        }
        scene.save_with(|spec| spec.read = read);
        scene.restart_from_snapshot();
        assert!(scene.is_valid());
        scene.write(input, 10);
        assert_eq!(scene.is_valid(), is_kept, "{has_changed} {is_listed}");
        scene.write(input, 0);
        assert!(!scene.is_valid());
    }
}

#[test]
fn a_checkpoint_is_not_claimed_once_another_file_has_or_may_have_the_name_of_an_input() {
    let mut scene = Scene::new();
    let (other, folder) = (scene.other, InodeId::FILES);
    let input = scene.rack.create(other, folder, "input", FileKind::Regular);
    scene.save_with(|spec| spec.read.insert(input, folder));
    scene.crash();
    scene.rack.change(other, Change::Unlink { parent: folder, name: "input".into() }).unwrap();
    scene.restart_from_snapshot();
    assert!(scene.is_valid());
    scene.rack.create(other, folder, "input", FileKind::Regular);
    assert!(!scene.is_valid());
    scene.rack.change(other, Change::Unlink { parent: folder, name: "input".into() }).unwrap();
    let third = scene.rack.open(compute(2, 1)).unwrap();
    scene.rack.lease(third, folder, LeaseMode::Exclusive).unwrap();
    assert_eq!(scene.claim(), Err(FileError::Leased(folder)));
}

#[test]
fn a_job_can_empty_an_output_file_only_if_it_has_printed_all_that_is_there() {
    let (own, other) = (Some(JobId(1)), Some(JobId(2)));
    for (writers, is_emptied) in [
        (&[][..], true),
        (&[own, own], true),
        (&[other], false),
        (&[None, own], false),
        (&[own, None], false),
        (&[own, other, own], false),
    ] {
        let Scene { mut rack, holder, other, .. } = Scene::new();
        let inode = rack.create(holder, InodeId::FILES, "output", FileKind::Regular);
        for &printed_by in writers {
            let chunk = rack.store(holder, 10, &[0, 1]);
            let Change::Commit(append) = commit(inode, CommitMode::Append, 0, &chunk) else { unreachable!() };
            rack.change(holder, Change::Commit(Commit { printed_by, ..append })).unwrap();
            rack.names.restore(&rack.names.snapshot()).unwrap();
        }
        let changes = AttributeChanges { size: Some(0), if_printed_by: own, ..Default::default() };
        let outcome = rack.change(other, Change::SetAttributes { inode, changes }).map(|it| it.size);
        assert_eq!(outcome, if is_emptied { Ok(0) } else { Err(FileError::Exists) }, "{writers:?}");
    }
}
