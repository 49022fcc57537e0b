//! One client's session with the names group: its life, its lease term and its requests. The modules below have its operations.

mod changes;
mod checkpoints;
mod drafts;
mod folder_locks;
mod leases;
mod locks;
mod prefetch;
mod queries;
mod quotas;
mod read;
mod reservations;
mod snapshots;
mod write;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{
    ChangeId, FileError, InodeId, LEASE_TERM, NamesReply, NamesRequest, Query, SessionHeartbeat,
    SessionHolder, SessionId, Step,
};
use sk_protocol::version::Version;
use tokio::sync::{Notify, Semaphore, watch};

use self::drafts::Drafts;
pub use self::folder_locks::FolderWatch;
pub use self::leases::{Attempt, Holder, LeaseUser, Leasing, Loss, Route, Term};
use self::leases::{Leases, boot_time};
use self::prefetch::Prefetched;
pub use self::write::Authorship;
use crate::ledger::Ledger;
use crate::{Hold, StorageClient};

/// Waits for the file client's own locks. A job can bring about one for each file, and a link carries 4,096 calls.
const OWN_WAITS_MAX: usize = 512;
const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
/// Deleted files keep their space until we answer the news of them, so answer it early.
const HEARTBEAT_PERIOD_AFTER_NEWS: Duration = Duration::from_millis(200);
/// A new rack opens sessions before its disks have reported, and each write is saved at once until we hear that there is room.
const HEARTBEAT_PERIOD_AWAITING_DISKS: Duration = Duration::from_millis(10);
const DISKS_REPORT_WITHIN: Duration = Duration::from_secs(3);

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
    snapshot: Mutex<snapshots::Readiness>,
    last_heard: Mutex<Instant>,
    heartbeat_wanted: Arc<Notify>,
    prefetched: Mutex<Prefetched>,
    /// Reserved for the inodes that are made here first.
    numbers: tokio::sync::Mutex<Range<u64>>,
    turns_to_wait: Semaphore,
    watched_folders: Arc<Mutex<folder_locks::Watched>>,
    ended: watch::Sender<bool>,
}

impl Session {
    /// Fails only if the holder is fenced, or is not allowed a session.
    pub async fn open(client: &StorageClient, holder: SessionHolder) -> Result<Self, FileError> {
        Self::open_as(client, holder, false).await
    }

    /// The same for a login mount, which must answer inquiries. Jobs' locks on folders wait for it.
    pub async fn open_for_login_mount(
        client: &StorageClient,
        holder: SessionHolder,
    ) -> Result<Self, FileError> {
        Self::open_as(client, holder, true).await
    }

    async fn open_as(
        client: &StorageClient,
        holder: SessionHolder,
        mirrors_folder_locks: bool,
    ) -> Result<Self, FileError> {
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
            snapshot: Mutex::default(),
            last_heard: Mutex::new(Instant::now()),
            heartbeat_wanted: Arc::default(),
            prefetched: Mutex::default(),
            numbers: Default::default(),
            turns_to_wait: Semaphore::new(OWN_WAITS_MAX),
            watched_folders: Arc::default(),
            ended: watch::Sender::new(false),
        };
        let session = Self(Arc::new(shared));
        let (client, shared) = (client.clone(), Arc::downgrade(&session.0));
        tokio::spawn(async move {
            if Self::keep_alive(shared, mirrors_folder_locks).await.is_ok() {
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

    async fn require_version(&self, version: Version) -> Result<(), FileError> {
        if *self.0.rack_version.lock() < version {
            let now = self.space().await?.rack_version.filter(|now| *now >= version);
            *self.0.rack_version.lock() = now.ok_or(FileError::Unsupported)?;
        }
        Ok(())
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

    async fn ask_query(&self, query: Query) -> Result<NamesReply, FileError> {
        let sent_at = boot_time();
        self.ask(NamesRequest::Query(self.0.id, query)).await.inspect(|_| self.0.term.lock().renew(sent_at))
    }

    async fn ask(&self, request: NamesRequest) -> Result<NamesReply, FileError> {
        let answer = self.unless_ended(self.0.client.ask(request)).await;
        if matches!(answer, Err(FileError::SessionEnded)) {
            self.abort();
        }
        // The answer may have times by a fine clock. After this, the kernel stamps no file in `/tmp` with an earlier one.
        sk_sys::clock::file_time();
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
    async fn keep_alive(shared: Weak<Shared>, mirrors_folder_locks: bool) -> Result<(), FileError> {
        let opened_at = Instant::now();
        while let Some(session) = shared.upgrade().map(Self) {
            let (sent_at, wanted) = (Instant::now(), session.0.heartbeat_wanted.clone());
            let mut heartbeat = SessionHeartbeat {
                ready_for_snapshot: session.0.snapshot.lock().ready_for(),
                mirrors_folder_locks,
                ..session.0.ledger.heartbeat(session.0.client.map().version)
            };
            heartbeat.open_folders = mirrors_folder_locks.then(|| session.list_open_folders()).flatten();
            let reply = session.ask(NamesRequest::Heartbeat(heartbeat)).await?;
            let NamesReply::Alive { orphans, map, has_room, users_near_quota, term, awaited_snapshot } =
                reply
            else {
                panic!("the names group gave the wrong kind of reply: {reply:?}")
            };
            session.0.quotas.set_near(&users_near_quota, sent_at);
            session.0.has_room.store(has_room, Ordering::Relaxed);
            let leaders_age = term.map(|term| session.0.ledger.hear_of_term(term));
            // What a deposed leader has heard protects no orphan.
            if leaders_age.is_none_or(|age| age.is_ge()) {
                *session.0.last_heard.lock() = sent_at;
                session.0.snapshot.lock().awaited = awaited_snapshot;
            }
            map.into_iter().for_each(|map| session.0.client.learn_map(map));
            let news = session.0.ledger.hear_of_orphans(orphans)
                || leaders_age.is_some_and(|age| age.is_gt())
                || awaited_snapshot.is_some();
            drop(session);
            let period = match () {
                () if !has_room && opened_at.elapsed() < DISKS_REPORT_WITHIN => {
                    HEARTBEAT_PERIOD_AWAITING_DISKS
                }
                () if news => HEARTBEAT_PERIOD_AFTER_NEWS,
                () => HEARTBEAT_PERIOD,
            };
            _ = tokio::time::timeout(period, wanted.notified()).await;
        }
        Ok(())
    }
}
