//! What the storage nodes refuse, seen by a client that speaks their protocol.

use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use sk_protocol::ids::{AttemptId, Incarnation, JobId, NodeId, NodeName, Role};
use sk_protocol::job::User;
use sk_protocol::storage::*;
use sk_storage_client::{LeaseUser, Loss, Session, StorageClient, StoredChunk};
use sk_testkit::{Rack, TIMEOUT, wait_until};
use sk_transport::{Authority, Endpoint, Peer};

use crate::storage::{names_leader, storage_rack, wait_until_stored};

const COMPUTE: NodeId = NodeId { name: NodeName::new(Role::Compute, 9), incarnation: Incarnation(1) };
const LOCK: Lock =
    Lock { family: LockFamily::Flock, owner: 1, pid: 1, mode: LockMode::Exclusive, first: 0, last: u64::MAX };
const CHUNK_BYTES: u32 = 1000;

pub fn endpoint(rack: &Rack, peer: Peer) -> Endpoint {
    let credential = Authority::load(&Authority::path(rack.dir())).unwrap().issue(&peer).unwrap();
    Endpoint::new(&credential, rack.config().trusted_network).unwrap()
}

pub fn client(rack: &Rack, peer: Peer) -> StorageClient {
    StorageClient::new(endpoint(rack, peer), &rack.config())
}

pub async fn visitor(rack: &Rack) -> Session {
    Session::open(&client(rack, Peer::Admin), SessionHolder::Visitor { description: "test".into() })
        .await
        .unwrap()
}

async fn create(session: &Session, parent: InodeId) -> InodeId {
    session
        .create(parent, "file".into(), NewInode::new(FileKind::Regular, 0o644, 0, 0), None)
        .await
        .unwrap()
        .0
        .attributes
        .inode
}

async fn store(session: &Session) -> StoredChunk {
    session.store(vec![7; CHUNK_BYTES as usize].into()).await.unwrap()
}

async fn commit(session: &Session, file: InodeId, chunk: StoredChunk) -> Result<Attributes, FileError> {
    let extent = Extent { offset: 0, length: CHUNK_BYTES, chunk: chunk.id(), chunk_offset: 0 };
    session
        .commit(
            file,
            CommitMode::Append,
            vec![extent],
            &[chunk],
            sk_storage_client::Authorship::at(std::time::SystemTime::now()),
        )
        .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fenced_node_commits_nothing_and_its_locks_scratch_and_chunks_are_reclaimed() {
    let rack = storage_rack(3);
    let compute = client(&rack, Peer::Node(COMPUTE.name));
    let session = Session::open(&compute, SessionHolder::Node(COMPUTE)).await.unwrap();
    let attempt = AttemptId { job: JobId(1), attempt: 0 };
    let scratch =
        session.change(Change::MakeScratch { attempt, uid: 0, gid: 0 }).await.unwrap().attributes.inode;
    commit(&session, create(&session, scratch).await, store(&session).await).await.unwrap();
    let file = create(&session, InodeId::FILES).await;
    session.change(Change::SetLock { inode: file, lock: LOCK }).await.unwrap();
    let uncommitted = store(&session).await;
    wait_until_stored(&rack, 6 * u64::from(CHUNK_BYTES));

    client(&rack, Peer::Node(NodeName::new(Role::Manager, 0))).fence(COMPUTE).await;
    assert_eq!(commit(&session, file, uncommitted).await, Err(FileError::SessionEnded));
    assert!(Session::open(&compute, SessionHolder::Node(COMPUTE)).await.is_err());
    let locked = visitor(&rack).await.change(Change::SetLock { inode: file, lock: LOCK }).await;
    assert_eq!(locked.unwrap().attributes.size, 0);
    wait_until_stored(&rack, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_does_not_wait_for_a_silent_copy_of_a_chunk_that_was_overwritten() {
    let rack = storage_rack(3);
    let session = visitor(&rack).await;
    let file = create(&session, InodeId::FILES).await;
    commit(&session, file, store(&session).await).await.unwrap();
    wait_until_stored(&rack, 3 * u64::from(CHUNK_BYTES));
    let layout = session.layout(file, 0, 1).await.unwrap();
    let mut old = layout.location(layout.extents[0].chunk).unwrap().clone();
    old.holders = (0..3).map(Disk).collect();
    let changes = AttributeChanges { size: Some(0), ..AttributeChanges::default() };
    session.change(Change::SetAttributes { inode: file, changes }).await.unwrap();
    wait_until_stored(&rack, 0);

    rack.freeze(if names_leader(&rack) == "storage-0" { "storage-1" } else { "storage-0" });
    // Half of what the silent node is given to answer.
    let read = tokio::time::timeout(Duration::from_secs(5), session.read(&old, 0..CHUNK_BYTES));
    assert_eq!(read.await, Ok(Err(FileError::ChunkGone)));
    // Nor for half a second each, which adds up when they take turns under a lock.
    let reads = async {
        for _ in 0..20 {
            assert_eq!(session.read(&old, 0..CHUNK_BYTES).await, Err(FileError::ChunkGone));
        }
    };
    tokio::time::timeout(Duration::from_secs(5), reads).await.unwrap();
}

async fn make_scratch(session: &Session, job: u64) -> InodeId {
    session.make_scratch(AttemptId { job: JobId(job), attempt: 0 }, 0, 0).await.unwrap()
}

async fn compute_session(rack: &Rack) -> Session {
    Session::open(&client(rack, Peer::Node(COMPUTE.name)), SessionHolder::Node(COMPUTE)).await.unwrap()
}

struct NoCaches;

impl LeaseUser for NoCaches {
    fn stop_using(&self, _: InodeId) -> Option<BoxFuture<'static, ()>> {
        None
    }

    fn lose(&self, _: &Loss, _: Instant) {}
}

async fn lease_files(session: &Session) {
    lease_files_for(session, NoCaches).await;
}

async fn lease_files_for(session: &Session, user: impl LeaseUser + 'static) {
    session.start_leasing(sk_storage_client::Leasing::Always, Box::new(user), 1 << 20);
    while session.leased(InodeId::FILES).is_none() {
        session.list(InodeId::FILES, Vec::new(), 9).await.unwrap();
    }
}

/// The holder's runtime stands still between its calls, so it hears of nothing, and then runs the call first.
#[test]
fn a_frozen_holder_answers_nothing_from_its_leases_once_another_nodes_commit_has_returned() {
    let rack = storage_rack(3);
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (frozen, awake) = (runtime(), runtime());
    let writer = awake.block_on(visitor(&rack));
    let file = awake.block_on(create(&writer, InodeId::FILES));
    let holder = frozen.block_on(compute_session(&rack));
    frozen.block_on(lease_files(&holder));
    assert!(holder.leased(file).is_some());
    awake.block_on(async {
        client(&rack, Peer::Node(NodeName::new(Role::Manager, 0))).fence(COMPUTE).await;
        commit(&writer, file, store(&writer).await).await.unwrap();
    });
    let answers = frozen.block_on(async {
        let (open, search) = tokio::join!(holder.layout(file, 0, 1), holder.lookup(InodeId::FILES, b"other"));
        [open.err(), search.err()]
    });
    assert_eq!(answers, [Some(FileError::SessionEnded); 2]);
}

/// Its runtime has one thread, so the session hears of nothing while that sleeps.
#[tokio::test]
async fn a_fenced_node_that_has_not_heard_opens_no_new_file_in_tmp_after_its_term() {
    let rack = storage_rack(3);
    let manager = client(&rack, Peer::Node(NodeName::new(Role::Manager, 0)));
    let session = compute_session(&rack).await;
    let scratch = make_scratch(&session, 1).await;
    session.check_not_fenced().await.unwrap();
    manager.fence(COMPUTE).await;
    std::thread::sleep(LEASE_TERM);
    let opened =
        session.create(scratch, "file".into(), NewInode::new(FileKind::Regular, 0o644, 0, 0), None).await;
    assert_eq!(opened.err(), Some(FileError::SessionEnded));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tmp_that_storage_refuses_fails_alone() {
    let rack = storage_rack(3);
    let (first, second) = (visitor(&rack).await, compute_session(&rack).await);
    let file = create(&first, make_scratch(&first, 1).await).await;
    commit(&first, file, store(&first).await).await.unwrap();

    let (namesake, bystander) = (make_scratch(&second, 1).await, make_scratch(&second, 2).await);
    let refused = commit(&second, create(&second, namesake).await, store(&second).await).await;
    assert_eq!(refused, Err(FileError::Unreadable));
    assert_eq!(second.lookup(namesake, b"file").await, Err(FileError::Unreadable));
    _ = second.remove_scratch(AttemptId { job: JobId(1), attempt: 0 }, namesake).await;

    commit(&second, create(&second, bystander).await, store(&second).await).await.unwrap();
    assert_eq!(second.attributes(file).await.unwrap().links, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_session_outlives_an_override_that_may_have_lost_its_inode_numbers() {
    let rack = storage_rack(3);
    let session = compute_session(&rack).await;
    let remaining = ["storage-0", "storage-1"];
    remaining.iter().for_each(|node| rack.freeze(node));
    remaining.iter().for_each(|node| rack.back_up(node));
    remaining.iter().for_each(|node| rack.resume(node));
    let lost = create(&session, InodeId::FILES).await;

    rack.kill("storage-2");
    remaining.iter().for_each(|node| rack.kill(node));
    remaining.iter().for_each(|node| rack.restore(node));
    remaining.iter().for_each(|node| rack.start(node));
    let mut told = String::new();
    wait_until("both go on without the third", || {
        told += &rack.cli("recover --without storage-2").stdout;
        remaining.iter().all(|node| told.contains(node))
    });

    assert_eq!(session.attributes(lost).await, Err(FileError::SessionEnded));
    create(&visitor(&rack).await, InodeId::FILES).await;
    wait_until("jobs run again", || rack.run("", &["touch", "/rack/after"]).status.success());
}

/// Makes a file and renames it to `file`. Gives its inode.
async fn replace_file(session: &Session, parent: InodeId) -> InodeId {
    let (name, inode) = (Name::from("new"), NewInode::new(FileKind::Regular, 0o644, 0, 0));
    session.change(Change::Create { parent, name: name.clone(), inode }).await.unwrap();
    let rename = Change::Rename {
        parent,
        name,
        new_parent: parent,
        new_name: "file".into(),
        mode: RenameMode::Replace,
        victim: None,
    };
    session.change(rename).await.unwrap().attributes.inode
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_that_one_job_has_replaced_are_forgotten_and_cost_no_other_job_its_draft() {
    let rack = storage_rack(3);
    let session = compute_session(&rack).await;
    // Together, and only together, they have made more than a node's drafts may hold.
    for (job, files) in [(1, 15_000), (2, 5_000)] {
        let folder = make_scratch(&session, job).await;
        for number in 0..500 {
            let inode = NewInode::new(FileKind::Directory, 0o755, 0, 0);
            session
                .change(Change::Create { parent: folder, name: number.to_string().into(), inode })
                .await
                .unwrap();
        }
        let mut file = replace_file(&session, folder).await;
        assert!(!session.forget(file));
        for _ in 0..files {
            let replaced = std::mem::replace(&mut file, replace_file(&session, folder).await);
            assert!(session.forget(replaced));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mount_that_dies_loses_its_locks_after_the_grace_time() {
    let rack = storage_rack(3);
    rack.reconfigure(|config| config.grace_seconds = 5);
    let (dying, waiting) = (visitor(&rack).await, visitor(&rack).await);
    let inode = create(&dying, InodeId::FILES).await;
    dying.change(Change::SetLock { inode, lock: LOCK }).await.unwrap();
    dying.abort();
    let take_lock = async {
        while waiting.change(Change::SetLock { inode, lock: LOCK }).await.is_err() {
            waiting.await_lock(inode, LOCK, Default::default()).await.unwrap();
        }
    };
    tokio::time::timeout(TIMEOUT, take_lock).await.unwrap();
}

/// No leader lasts as long as the grace time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mount_that_dies_loses_its_locks_though_the_leader_keeps_changing() {
    let rack = storage_rack(3);
    rack.reconfigure(|config| config.grace_seconds = 12);
    let (dying, waiting) = (visitor(&rack).await, visitor(&rack).await);
    let inode = create(&dying, InodeId::FILES).await;
    dying.change(Change::SetLock { inode, lock: LOCK }).await.unwrap();
    dying.abort();
    let mut take_lock = std::pin::pin!(async {
        while waiting.change(Change::SetLock { inode, lock: LOCK }).await.is_err() {
            waiting.await_lock(inode, LOCK, Default::default()).await.unwrap();
        }
    });
    for _ in 0..5 {
        if tokio::time::timeout(Duration::from_secs(8), &mut take_lock).await.is_ok() {
            return;
        }
        rack.wait_until_replicated();
        let leader = names_leader(&rack);
        rack.kill(&leader);
        rack.start(&leader);
    }
    panic!("the lock is still held");
}

/// It is heard all the while, so neither a fence nor its silence ends its session.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_that_never_gives_a_recalled_lease_back_loses_its_session() {
    struct Stuck;

    impl LeaseUser for Stuck {
        fn stop_using(&self, _: InodeId) -> Option<BoxFuture<'static, ()>> {
            Some(Box::pin(std::future::pending()))
        }

        fn lose(&self, _: &Loss, _: Instant) {}
    }

    let rack = storage_rack(3);
    let holder = compute_session(&rack).await;
    lease_files_for(&holder, Stuck).await;
    tokio::time::timeout(TIMEOUT, create(&visitor(&rack).await, InodeId::FILES)).await.unwrap();
    assert_eq!(holder.confirm_alive().await, Err(FileError::SessionEnded));
}

/// The manager may still hear a node that is cut off from storage, and then no fence comes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_silent_nodes_lease_holds_writers_up_until_its_session_is_ended_for_that() {
    let rack = storage_rack(3);
    // Twenty times this, after which any silent node loses its session, is longer than we wait.
    rack.reconfigure(|config| config.grace_seconds = 7);
    let compute = client(&rack, Peer::Node(COMPUTE.name));
    let holder = Session::open(&compute, SessionHolder::Node(COMPUTE)).await.unwrap();
    lease_files(&holder).await;
    holder.abort();
    tokio::time::timeout(TIMEOUT, create(&visitor(&rack).await, InodeId::FILES)).await.unwrap();
    let late_question = compute.ask(NamesRequest::Query(holder.id(), Query::Space)).await;
    assert_eq!(late_question, Err(FileError::SessionEnded));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_chunk_whose_holders_lost_it_before_the_commit_is_made_durable_again_first() {
    let rack = storage_rack(3);
    let session = visitor(&rack).await;
    let (file, chunk) = (create(&session, InodeId::FILES).await, store(&session).await);
    wait_until_stored(&rack, 3 * u64::from(CHUNK_BYTES));
    for node in ["storage-0", "storage-1"] {
        rack.kill(node);
        rack.wait_for_state(node, "down");
        rack.wipe(node);
        rack.start(node);
        rack.wait_for_state(node, "up");
        rack.wait_until_replicated();
    }
    commit(&session, file, chunk).await.unwrap();
    rack.kill("storage-2");
    let layout = session.layout(file, 0, 1).await.unwrap();
    assert_eq!(session.read(&layout.chunks[0], 0..CHUNK_BYTES).await.unwrap(), vec![7; CHUNK_BYTES as usize]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_role_may_ask_only_for_what_it_needs_and_users_for_nothing() {
    let rack = storage_rack(1);
    let session = visitor(&rack).await;
    let (file, stored) = (create(&session, InodeId::FILES).await, store(&session).await);
    let chunk = stored.id();
    commit(&session, file, stored).await.unwrap();
    let get = ChunkRequest::Get { chunk, blocks: 0..1 };
    let lookup = NamesRequest::Query(session.id(), Query::Attributes(file));
    let timeout = Duration::from_secs(30);

    let user = client(&rack, Peer::User(User { uid: 1000, gid: 1000, groups: Vec::new() }));
    assert!(user.ask_disk(Disk(0), get.clone(), timeout).await.is_err());
    assert_eq!(
        user.ask_once(Disk(0), NamesCall { relay: true, ..NamesCall::direct(lookup.clone()) }).await,
        None
    );

    let memory = client(&rack, Peer::Node(NodeName::new(Role::Memory, 0)));
    assert_eq!(memory.ask_disk(Disk(0), get, timeout).await.unwrap_err(), ChunkError::Unauthorised);
    assert_eq!(memory.ask(lookup).await, Err(FileError::NotPermitted));

    let other = client(&rack, Peer::Node(NodeName::new(Role::Compute, 1)));
    let delete = ChunkRequest::Delete(vec![chunk]);
    assert_eq!(other.ask_disk(Disk(0), delete, timeout).await.unwrap_err(), ChunkError::Unauthorised);
    for request in [
        NamesRequest::Fence(COMPUTE),
        NamesRequest::OpenSession { holder: SessionHolder::Node(COMPUTE), token: 1 },
        NamesRequest::Disk(Disk(0), DiskReport::Lost(vec![chunk])),
    ] {
        assert_eq!(other.ask(request).await, Err(FileError::NotPermitted));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_commit_counts_on_nodes_that_were_drained_since_its_chunk_was_stored() {
    let rack = storage_rack(3);
    let mut config = rack.config();
    config.grace_seconds = 2;
    let client = StorageClient::new(endpoint(&rack, Peer::Admin), &config);
    let session =
        Session::open(&client, SessionHolder::Visitor { description: "test".into() }).await.unwrap();
    let file = create(&session, InodeId::FILES).await;
    let (first, second) = (store(&session).await, store(&session).await);
    rack.cli("up --storage 6").succeeded();
    let old = ["storage-0", "storage-1", "storage-2"];
    old.iter().for_each(|node| drop(rack.cli(&format!("drain {node}")).succeeded()));
    // While they still run, the others fetch it from them.
    commit(&session, file, first).await.unwrap();
    old.iter().for_each(|node| rack.kill(node));
    assert_eq!(commit(&session, file, second).await, Err(FileError::Unreadable));
    assert_eq!(rack.shell("", "tr -cd '\\7' < /rack/file | wc -c"), format!("{CHUNK_BYTES}\n"));
}
