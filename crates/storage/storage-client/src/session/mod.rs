//! One client's operations on files.

mod checkpoints;
mod drafts;
mod leases;
mod prefetch;
mod quotas;
mod read;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use sk_protocol::storage::{
    Attributes, Blocks, CHUNK_BYTES_MAX, Change, ChangeId, Changed, ChunkKind, Commit, CommitMode, Extent,
    FeedNews, FeedPoll, FileError, FileTime, INLINE_BYTES_MAX, Identity, InodeId, Inquiry, LEASE_TERM,
    Layout, Listing, Lock, Name, NamesReply, NamesRequest, NewInode, Query, SessionHolder, SessionId, Space,
    Step, Xattrs,
};
use sk_protocol::version::Version;
use tokio::sync::{Notify, Semaphore, watch};

use self::drafts::Drafts;
pub use self::leases::{Attempt, Holder, LeaseUser, Leasing, Loss, Route, Term};
use self::leases::{Leases, boot_time};
use self::prefetch::Prefetched;
use crate::ledger::{Ledger, Uncommitted};
use crate::{Hold, StorageClient, StoredChunk};

/// Each takes a second. A job that holds up its own `close` must not hold up a call that is not meant to wait.
const INQUIRIES_MAX: usize = 10;
/// Waits for the file client's own locks. A job can bring about one for each file, and a link carries 4,096 calls.
const OWN_WAITS_MAX: usize = 512;
const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
/// Deleted files keep their space until we answer the news of them, so answer it early.
const HEARTBEAT_PERIOD_AFTER_NEWS: Duration = Duration::from_millis(200);

/// Unwraps the one kind of reply that a request can have.
macro_rules! expect_reply {
    ($reply:expr, $pattern:pat => $value:expr) => {
        match $reply {
            $pattern => Ok($value),
            other => panic!("the names group gave the wrong kind of reply: {other:?}"),
        }
    };
}
pub(crate) use expect_reply;

/// Each change is made exactly once, however often the leader changes on the way. Dropping it closes it,
/// unless it takes leases.
#[derive(Clone)]
pub struct Session(Arc<Shared>);

struct Shared {
    id: SessionId,
    client: StorageClient,
    ledger: Ledger,
    drafts: Drafts,
    is_sealed: OnceLock<Box<dyn Fn(InodeId) -> bool + Send + Sync>>,
    leases: OnceLock<Arc<Leases>>,
    reader: Mutex<Option<Session>>,
    term: Mutex<Term>,
    is_renewing: AtomicBool,
    /// As the names group last said.
    has_room: AtomicBool,
    /// The highest that the rack has been seen to have.
    rack_version: Mutex<Version>,
    quotas: quotas::Quotas,
    last_heard: Mutex<Instant>,
    heartbeat_wanted: Arc<Notify>,
    prefetched: Mutex<Prefetched>,
    /// Reserved for the inodes that are made here first.
    numbers: tokio::sync::Mutex<Range<u64>>,
    turns_to_wait: Semaphore,
    ended: watch::Sender<bool>,
}

impl Session {
    /// Fails only if the holder is fenced, or is not allowed a session.
    pub async fn open(client: &StorageClient, holder: SessionHolder) -> Result<Self, FileError> {
        let reply = client.ask(NamesRequest::OpenSession { holder, token: rand::random() }).await?;
        let (id, map) = expect_reply!(reply, NamesReply::Session(id, map) => (id, map))?;
        client.learn_map(map);
        let shared = Shared {
            id,
            client: client.clone(),
            ledger: Ledger::new(id),
            drafts: Drafts::default(),
            is_sealed: OnceLock::new(),
            leases: OnceLock::new(),
            reader: Mutex::default(),
            term: Mutex::default(),
            is_renewing: AtomicBool::new(false),
            has_room: AtomicBool::new(false),
            rack_version: Mutex::default(),
            quotas: Default::default(),
            last_heard: Mutex::new(Instant::now()),
            heartbeat_wanted: Arc::default(),
            prefetched: Mutex::default(),
            numbers: Default::default(),
            turns_to_wait: Semaphore::new(OWN_WAITS_MAX),
            ended: watch::Sender::new(false),
        };
        let session = Self(Arc::new(shared));
        let (client, shared) = (client.clone(), Arc::downgrade(&session.0));
        tokio::spawn(async move {
            if Self::keep_alive(shared).await.is_ok() {
                _ = client.ask(NamesRequest::CloseSession(id)).await;
            }
        });
        Ok(session)
    }

    pub fn id(&self) -> SessionId {
        self.0.id
    }

    /// Makes every call, present and future, fail with `SessionEnded`. Tells nobody.
    pub fn abort(&self) {
        self.0.ended.send_replace(true);
    }

    /// When the names group's leader last took the session to be alive.
    pub fn last_heard(&self) -> Instant {
        *self.0.last_heard.lock()
    }

    pub async fn ended(&self) {
        _ = self.0.ended.subscribe().wait_for(|&ended| ended).await;
    }

    pub fn has_ended(&self) -> bool {
        *self.0.ended.borrow()
    }

    /// Gives up all locks, scratch folders and unlinked files at once.
    pub async fn close(&self) {
        for session in [self.clone()].into_iter().chain(self.reader()) {
            session.abort();
            _ = self.0.client.ask(NamesRequest::CloseSession(session.id())).await;
        }
    }

    /// Whether a chunk may well meet full disks.
    pub fn is_short_of_room(&self) -> bool {
        !self.0.has_room.load(Ordering::Relaxed) || self.0.client.was_refused_room_lately()
    }

    /// Costs no message. It is certain to work if the inode is then found to have a link, or is held already.
    pub fn hold(&self, inode: InodeId) -> Hold {
        self.0.ledger.hold(inode)
    }

    /// Returns once the names group has heard of all holds so far. Another session may then give up its own on an orphan.
    pub async fn confirm_holds(&self) -> Result<(), FileError> {
        let asked_at = Instant::now();
        self.0.heartbeat_wanted.notify_one();
        while self.last_heard() <= asked_at {
            self.check_alive()?;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }

    /// No file that loses its last name from now on is destroyed until this is dropped, or its hold is.
    pub fn keep_new_orphans(&self) -> impl Sized + Send + '_ {
        self.0.ledger.begin_change()
    }

    pub async fn change(&self, change: Change) -> Result<Changed, FileError> {
        self.change_for(change, None).await
    }

    /// Makes the change only if the user may, as things are at that moment. In a scratch folder the kernel knows best.
    pub async fn change_for(&self, change: Change, user: Option<&Identity>) -> Result<Changed, FileError> {
        self.change_then(change, user, |changed| changed).await
    }

    /// From now on, a change fails if this says so of its [subject](Change::subject). Only the first call counts.
    pub fn refuse_changes_to(&self, is_sealed: impl Fn(InodeId) -> bool + Send + Sync + 'static) {
        _ = self.0.is_sealed.set(Box::new(is_sealed));
    }

    /// Makes a file and opens it.
    pub async fn create(
        &self,
        parent: InodeId,
        name: Name,
        inode: NewInode,
        user: Option<&Identity>,
    ) -> Result<(Changed, Hold), FileError> {
        self.make_and_hold(Change::Create { parent, name, inode }, user).await
    }

    /// The same for a file that has no name, and lives only as long as it is held.
    pub async fn create_unnamed(
        &self,
        parent: InodeId,
        inode: NewInode,
        user: Option<&Identity>,
    ) -> Result<(Changed, Hold), FileError> {
        self.make_and_hold(Change::CreateUnnamed { parent, inode }, user).await
    }

    async fn make_and_hold(
        &self,
        change: Change,
        user: Option<&Identity>,
    ) -> Result<(Changed, Hold), FileError> {
        if self.drafts().enter(change.subject()).await.is_some() {
            self.check_not_fenced().await?;
        }
        let hold = |changed: Changed| (changed, self.hold(changed.attributes.inode));
        self.change_then(change, user, hold).await
    }

    /// An older member of the names group could not read these changes.
    async fn check_supported(&self, change: &Change) -> Result<(), FileError> {
        let is_new = matches!(change, Change::SetXattr { .. } | Change::CreateUnnamed { .. });
        if is_new { self.require_version(Version(12)).await } else { Ok(()) }
    }

    async fn require_version(&self, version: Version) -> Result<(), FileError> {
        if *self.0.rack_version.lock() < version {
            let now = self.space().await?.rack_version.filter(|now| *now >= version);
            *self.0.rack_version.lock() = now.ok_or(FileError::Unsupported)?;
        }
        Ok(())
    }

    /// Calls `finish` while the change still counts as under way.
    async fn change_then<T>(
        &self,
        change: Change,
        user: Option<&Identity>,
        finish: impl FnOnce(Changed) -> T,
    ) -> Result<T, FileError> {
        if self.0.is_sealed.get().is_some_and(|is_sealed| is_sealed(change.subject())) {
            return Err(FileError::NotPermitted);
        }
        if !matches!(change, Change::SetLock { .. })
            && change.touched(|_, _| None).into_iter().any(InodeId::is_read_only)
        {
            return Err(FileError::ReadOnly);
        }
        self.check_supported(&change).await?;
        if matches!(change, Change::Unlink { .. } | Change::RemoveScratch(_) | Change::SetAttributes { .. }) {
            self.0.client.expect_room();
            self.0.quotas.expect_room();
        }
        if let Some(draft) = self.drafts().enter(change.subject()).await {
            return self.change_draft(draft, change, finish).await;
        }
        let Some(leases) = self.leases() else { return self.change_stored(change, user, finish).await };
        match self.change_leased(leases, &change, user, finish).await? {
            Ok(outcome) => Ok(outcome),
            Err(finish) => self.change_stored(change, user, finish).await,
        }
    }

    async fn change_stored<T>(
        &self,
        change: Change,
        user: Option<&Identity>,
        finish: impl FnOnce(Changed) -> T,
    ) -> Result<T, FileError> {
        let mut refused_at = None;
        loop {
            let under_way = self.0.ledger.begin_change();
            match self.ask(NamesRequest::Change(under_way.id, change.clone(), user.cloned())).await {
                Err(FileError::Leased(inode)) => {
                    drop(under_way);
                    self.make_way(inode).await?
                }
                Err(FileError::OverQuota) => {
                    // A change that is under way keeps removed files from being destroyed.
                    drop(under_way);
                    if !self.0.quotas.wait_for_room(*refused_at.get_or_insert_with(Instant::now)).await {
                        return Err(FileError::OverQuota);
                    }
                }
                reply => {
                    return expect_reply!(reply?, NamesReply::Changed(changed) => finish(changed));
                }
            }
        }
    }

    /// Stores locks that programs were given under a lease, even if the file has no room for them.
    pub async fn store_granted_locks(&self, inode: InodeId, locks: Vec<Lock>) -> Result<(), FileError> {
        let step =
            |lock| Step { change: Change::SetLock { inode, lock }, number: None, at: Default::default() };
        self.replay(locks.into_iter().map(step).collect()).await
    }

    async fn replay(&self, steps: Vec<Step>) -> Result<(), FileError> {
        self.ask_once_only(|id| NamesRequest::Replay(id, steps)).await.map(drop)
    }

    /// For a request that takes effect once, however often it is delivered.
    async fn ask_once_only(
        &self,
        request: impl FnOnce(ChangeId) -> NamesRequest,
    ) -> Result<NamesReply, FileError> {
        let (under_way, sent_at) = (self.0.ledger.begin_change(), boot_time());
        self.ask(request(under_way.id)).await.inspect(|_| self.0.term.lock().renew(sent_at))
    }

    async fn next_number(&self) -> Result<InodeId, FileError> {
        let mut numbers = self.0.numbers.lock().await;
        loop {
            if let Some(number) = numbers.next() {
                return Ok(InodeId(number));
            }
            *numbers =
                expect_reply!(self.ask(NamesRequest::ReserveInodes).await?, NamesReply::Inodes(new) => new)?;
        }
    }

    fn leases(&self) -> Option<&Arc<Leases>> {
        self.0.leases.get()
    }

    fn set_leases(&self, leases: Arc<Leases>) -> Arc<Leases> {
        self.0.leases.get_or_init(|| leases).clone()
    }

    fn prefetched(&self) -> &Mutex<Prefetched> {
        &self.0.prefetched
    }

    fn client(&self) -> &StorageClient {
        &self.0.client
    }

    fn drafts(&self) -> &Drafts {
        &self.0.drafts
    }

    fn check_alive(&self) -> Result<(), FileError> {
        if *self.0.ended.borrow() { Err(FileError::SessionEnded) } else { Ok(()) }
    }

    /// For an `open` whose answer we know. It fails on a node that is fenced, at the latest once its term is over.
    pub async fn check_not_fenced(&self) -> Result<(), FileError> {
        if self.has_term() { Ok(()) } else { self.confirm_alive().await }
    }

    /// Succeeds only if the session was alive at some time after the call.
    pub async fn confirm_alive(&self) -> Result<(), FileError> {
        self.ask_query(Query::Attributes(InodeId::ROOT)).await.map(drop)
    }

    /// How much longer the session's leases can be trusted without asking.
    pub fn lease_time_left(&self) -> Duration {
        if self.has_ended() { Duration::ZERO } else { self.0.term.lock().left(boot_time()) }
    }

    /// A term that is in use is renewed before it runs out.
    fn has_term(&self) -> bool {
        let left = self.0.term.lock().left(boot_time());
        if left.is_zero() || self.check_alive().is_err() {
            return false;
        }
        if left < LEASE_TERM / 3 * 2 && !self.0.is_renewing.swap(true, Ordering::Relaxed) {
            let session = self.clone();
            tokio::spawn(async move {
                _ = session.confirm_alive().await;
                session.0.is_renewing.store(false, Ordering::Relaxed);
            });
        }
        true
    }

    pub async fn lookup(&self, parent: InodeId, name: &[u8]) -> Result<Attributes, FileError> {
        let reply = self.query(Query::Lookup { parent, name: name.into() }).await?;
        expect_reply!(reply, NamesReply::Attributes(attributes) => attributes)
    }

    pub async fn attributes(&self, inode: InodeId) -> Result<Attributes, FileError> {
        expect_reply!(self.query(Query::Attributes(inode)).await?, NamesReply::Attributes(found) => found)
    }

    pub async fn layout(&self, inode: InodeId, offset: u64, limit: u32) -> Result<Layout, FileError> {
        expect_reply!(self.query(Query::Layout { inode, offset, limit }).await?, NamesReply::Layout(found) => found)
    }

    pub async fn list(&self, directory: InodeId, after: Name, limit: u32) -> Result<Listing, FileError> {
        let reply = self.query(Query::List { directory, after, limit }).await?;
        expect_reply!(reply, NamesReply::Listing(listing) => listing)
    }

    pub async fn read_link(&self, inode: InodeId) -> Result<Vec<u8>, FileError> {
        expect_reply!(self.query(Query::ReadLink(inode)).await?, NamesReply::Target(target) => target)
    }

    /// Ask only about an inode that [has some](Attributes::has_xattrs), since an older leader does not know the question.
    pub async fn xattrs(&self, inode: InodeId) -> Result<Xattrs, FileError> {
        expect_reply!(self.query(Query::Xattrs(inode)).await?, NamesReply::Xattrs(found) => found)
    }

    pub async fn space(&self) -> Result<Space, FileError> {
        expect_reply!(self.query(Query::Space).await?, NamesReply::Space(space) => space)
    }

    /// Asks which files other sessions have written. It recalls no lease, so it tells only of steps that are saved.
    pub async fn poll_feed(&self, poll: FeedPoll) -> Result<FeedNews, FileError> {
        expect_reply!(self.ask(NamesRequest::PollFeed { session: self.0.id, poll }).await?, NamesReply::FeedNews(news) => news)
    }

    /// Finds a lock that is in the way of this one.
    pub async fn test_lock(&self, inode: InodeId, lock: Lock) -> Result<Option<Lock>, FileError> {
        expect_reply!(self.query(Query::TestLock { inode, lock }).await?, NamesReply::Conflict(found) => found)
    }

    /// For a lock that was found taken. Gives what is still in its way once other nodes have caught up with their `close`s.
    pub async fn confirm_conflict(&self, inode: InodeId, lock: Lock) -> Result<Option<Lock>, FileError> {
        for _ in 0..INQUIRIES_MAX {
            match self.ask(NamesRequest::ConfirmConflict(self.0.id, inode, lock)).await {
                Err(FileError::Locked) => {}
                reply => return expect_reply!(reply?, NamesReply::Conflict(found) => found),
            }
        }
        self.test_lock(inode, lock).await
    }

    /// The other side of [`Session::confirm_conflict`]. It gives none after a second. Call it again at once.
    pub async fn await_inquiries(&self) -> Result<Vec<Inquiry>, FileError> {
        expect_reply!(self.ask(NamesRequest::AwaitInquiries(self.0.id)).await?, NamesReply::Inquiries(new) => new)
    }

    pub async fn answer_inquiry(&self, inquiry: Inquiry) -> Result<(), FileError> {
        self.ask(NamesRequest::AnswerInquiry(inquiry)).await.map(drop)
    }

    /// Returns when the lock is worth trying again, or after a second. It never takes the lock.
    pub async fn await_lock(&self, inode: InodeId, lock: Lock, waited: Duration) -> Result<(), FileError> {
        let _turn =
            if lock.family.is_for_programs() { None } else { Some(self.0.turns_to_wait.acquire().await) };
        self.ask(NamesRequest::AwaitLock { session: self.0.id, inode, lock, waited }).await.map(drop)
    }

    /// Makes 1 to [`CHUNK_BYTES_MAX`] bytes durable, for a later [`Session::commit`].
    pub async fn store(&self, data: Bytes) -> Result<StoredChunk, FileError> {
        self.store_as(self.new_chunk(ChunkKind::Ordinary), data).await
    }

    /// Like [`Session::store`], but leaves a small chunk to its commit, so that the two cost one sync.
    pub async fn store_or_inline(&self, data: Bytes) -> Result<StoredChunk, FileError> {
        match data.len() {
            1..=INLINE_BYTES_MAX => Ok(StoredChunk::inline(self.new_chunk(ChunkKind::Ordinary), data)),
            _ => self.store(data).await,
        }
    }

    /// Like [`Session::store`], for [a scratch file](sk_protocol::storage::ChunkId::is_scratch).
    pub async fn store_scratch(&self, data: Bytes) -> Result<StoredChunk, FileError> {
        self.store_as(self.new_chunk(ChunkKind::Scratch), data).await
    }

    /// Like [`Session::store`], for [compaction](sk_protocol::storage::ChunkId::is_compacted).
    pub async fn store_compacted(&self, data: Bytes) -> Result<StoredChunk, FileError> {
        self.store_as(self.new_chunk(ChunkKind::Compacted), data).await
    }

    fn new_chunk(&self, kind: ChunkKind) -> Uncommitted {
        self.0.ledger.new_chunk(kind)
    }

    async fn store_as(&self, uncommitted: Uncommitted, data: Bytes) -> Result<StoredChunk, FileError> {
        assert!((1..=CHUNK_BYTES_MAX).contains(&data.len()));
        let blocks = Blocks::seal(uncommitted.id, data);
        self.unless_ended(self.0.client.store(uncommitted, blocks)).await
    }

    /// When this returns, the bytes are in the file for good.
    pub async fn commit(
        &self,
        inode: InodeId,
        mode: CommitMode,
        extents: Vec<Extent>,
        chunks: &[StoredChunk],
        written_at: FileTime,
    ) -> Result<Attributes, FileError> {
        self.change_naming(chunks, || {
            let chunks = chunks.iter().map(StoredChunk::describe).collect();
            Change::Commit(Commit { inode, mode, extents: extents.clone(), chunks, written_at })
        })
        .await
    }

    /// See [`Change::Rewrite`].
    pub async fn rewrite(&self, inode: InodeId, old: &[Extent], chunk: StoredChunk) -> Result<(), FileError> {
        let change = || Change::Rewrite { inode, old: old.into(), chunk: chunk.describe() };
        self.change_naming(std::slice::from_ref(&chunk), change).await.map(drop)
    }

    async fn change_naming(
        &self,
        chunks: &[StoredChunk],
        change: impl Fn() -> Change,
    ) -> Result<Attributes, FileError> {
        loop {
            match self.change(change()).await {
                Err(FileError::NotDurable) => self.store_again(chunks).await?,
                Err(error) => return Err(error),
                Ok(changed) => {
                    chunks.iter().for_each(|chunk| chunk.uncommitted.mark_committed());
                    return Ok(changed.attributes);
                }
            }
        }
    }

    /// Renews the receipts that lapsed because a node restarted or left between `store` and `commit`.
    async fn store_again(&self, chunks: &[StoredChunk]) -> Result<(), FileError> {
        for chunk in chunks {
            self.locate(&chunk.location()).await?;
            if !self.0.client.map().is_durable(&chunk.describe()) {
                self.unless_ended(self.0.client.store_again(chunk)).await?;
            }
        }
        Ok(())
    }

    async fn query(&self, query: Query) -> Result<NamesReply, FileError> {
        if let Some(reader) = self.reader_for(&query)
            && let Some(leases) = reader.leases()
        {
            match reader.query_leased(leases, query.clone()).await {
                Err(FileError::SessionEnded) => {}
                answer => return answer,
            }
        }
        match (self.drafts().enter(query.subject()).await, self.leases()) {
            (Some(draft), _) => self.query_draft(&draft, query).await,
            (None, Some(leases)) if !query.subject().is_read_only() => self.query_leased(leases, query).await,
            (None, _) => self.query_stored(query).await,
        }
    }

    async fn query_stored(&self, query: Query) -> Result<NamesReply, FileError> {
        loop {
            match self.ask_query(query.clone()).await {
                Err(FileError::Leased(inode)) => self.make_way(inode).await?,
                reply => return reply,
            }
        }
    }

    async fn ask_query(&self, query: Query) -> Result<NamesReply, FileError> {
        let sent_at = boot_time();
        self.ask(NamesRequest::Query(self.0.id, query)).await.inspect(|_| self.0.term.lock().renew(sent_at))
    }

    async fn ask(&self, request: NamesRequest) -> Result<NamesReply, FileError> {
        let answer = self.unless_ended(self.0.client.ask(request)).await;
        if matches!(answer, Err(FileError::SessionEnded)) {
            self.abort();
        }
        answer
    }

    async fn unless_ended<T>(
        &self,
        work: impl Future<Output = Result<T, FileError>>,
    ) -> Result<T, FileError> {
        tokio::select! {
            biased;
            () = self.ended() => Err(FileError::SessionEnded),
            outcome = work => outcome,
        }
    }

    /// Succeeds when the last clone has been dropped.
    async fn keep_alive(shared: Weak<Shared>) -> Result<(), FileError> {
        while let Some(session) = shared.upgrade().map(Self) {
            let (sent_at, wanted) = (Instant::now(), session.0.heartbeat_wanted.clone());
            let heartbeat = session.0.ledger.heartbeat(session.0.client.map().version);
            let reply = session.ask(NamesRequest::Heartbeat(heartbeat)).await?;
            let NamesReply::Alive { orphans, map, has_room, users_near_quota } = reply else {
                panic!("the names group gave the wrong kind of reply: {reply:?}")
            };
            session.0.quotas.set_near(users_near_quota);
            session.0.has_room.store(has_room, Ordering::Relaxed);
            *session.0.last_heard.lock() = sent_at;
            map.into_iter().for_each(|map| session.0.client.learn_map(map));
            let news = session.0.ledger.hear_of_orphans(orphans);
            drop(session);
            let period = if news { HEARTBEAT_PERIOD_AFTER_NEWS } else { HEARTBEAT_PERIOD };
            _ = tokio::time::timeout(period, wanted.notified()).await;
        }
        Ok(())
    }
}
