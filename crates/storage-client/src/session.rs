//! One client's operations on files.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use sk_protocol::storage::{
    Attributes, Blocks, CHUNK_BYTES_MAX, Change, Changed, Commit, CommitMode, Extent, FileError, InodeId,
    Layout, Listing, Lock, Name, NamesReply, NamesRequest, NewInode, Query, SessionHolder, SessionId, Space,
    Step,
};
use tokio::sync::watch;

use crate::drafts::Drafts;
use crate::ledger::Ledger;
use crate::{Hold, StorageClient, StoredChunk};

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

/// Each change is made exactly once, however often the leader changes on the way. Dropping it closes it.
#[derive(Clone)]
pub struct Session(Arc<Shared>);

struct Shared {
    id: SessionId,
    client: StorageClient,
    ledger: Ledger,
    drafts: Drafts,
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

    pub async fn ended(&self) {
        _ = self.0.ended.subscribe().wait_for(|&ended| ended).await;
    }

    /// Gives up all locks, scratch folders and unlinked files at once.
    pub async fn close(&self) {
        self.abort();
        _ = self.0.client.ask(NamesRequest::CloseSession(self.0.id)).await;
    }

    /// Costs no message. It is certain to work if the inode is then found to have a link, or is held already.
    pub fn hold(&self, inode: InodeId) -> Hold {
        self.0.ledger.hold(inode)
    }

    pub async fn change(&self, change: Change) -> Result<Changed, FileError> {
        self.change_then(change, |changed| changed).await
    }

    /// Makes a file and opens it.
    pub async fn create(
        &self,
        parent: InodeId,
        name: Name,
        inode: NewInode,
    ) -> Result<(Changed, Hold), FileError> {
        if self.drafts().enter(parent).await.is_some() {
            self.check_not_fenced().await?;
        }
        let hold = |changed: Changed| (changed, self.hold(changed.attributes.inode));
        self.change_then(Change::Create { parent, name, inode }, hold).await
    }

    /// Calls `finish` while the change still counts as under way.
    async fn change_then<T>(
        &self,
        change: Change,
        finish: impl FnOnce(Changed) -> T,
    ) -> Result<T, FileError> {
        if matches!(change, Change::Unlink { .. } | Change::RemoveScratch(_) | Change::SetAttributes { .. }) {
            self.0.client.expect_room();
        }
        match self.drafts().enter(change.subject()).await {
            Some(draft) => self.change_draft(draft, change, finish).await,
            None => self.change_stored(change, finish).await,
        }
    }

    pub(crate) async fn change_stored<T>(
        &self,
        change: Change,
        finish: impl FnOnce(Changed) -> T,
    ) -> Result<T, FileError> {
        loop {
            let under_way = self.0.ledger.begin_change();
            match self.ask(NamesRequest::Change(under_way.id, change.clone())).await {
                Err(FileError::Leased(inode)) => drop(self.ask(NamesRequest::Recall(inode)).await?),
                reply => {
                    return expect_reply!(reply?, NamesReply::Changed(changed) => finish(changed));
                }
            }
        }
    }

    pub(crate) async fn replay(&self, steps: Vec<Step>) -> Result<(), FileError> {
        let under_way = self.0.ledger.begin_change();
        self.ask(NamesRequest::Replay(under_way.id, steps)).await.map(drop)
    }

    pub(crate) fn client(&self) -> &StorageClient {
        &self.0.client
    }

    pub(crate) fn drafts(&self) -> &Drafts {
        &self.0.drafts
    }

    pub(crate) fn check_alive(&self) -> Result<(), FileError> {
        if *self.0.ended.borrow() { Err(FileError::SessionEnded) } else { Ok(()) }
    }

    /// For an `open` whose answer we know, since it must fail on a node that is fenced and has not heard yet.
    pub async fn check_not_fenced(&self) -> Result<(), FileError> {
        self.query_stored(Query::Attributes(InodeId::ROOT)).await.map(drop)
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

    pub async fn space(&self) -> Result<Space, FileError> {
        expect_reply!(self.query(Query::Space).await?, NamesReply::Space(space) => space)
    }

    /// Finds a lock that is in the way of this one.
    pub async fn test_lock(&self, inode: InodeId, lock: Lock) -> Result<Option<Lock>, FileError> {
        expect_reply!(self.query(Query::TestLock { inode, lock }).await?, NamesReply::Conflict(found) => found)
    }

    /// Returns when the lock is worth trying again, or after a second. It never takes the lock.
    pub async fn await_lock(&self, inode: InodeId, lock: Lock) -> Result<(), FileError> {
        self.ask(NamesRequest::AwaitLock { session: self.0.id, inode, lock }).await.map(drop)
    }

    /// Says whether this session's lease should be given back, as soon as it should or after a second.
    pub async fn await_recall(&self, inode: InodeId) -> Result<bool, FileError> {
        let reply = self.ask(NamesRequest::AwaitRecall(self.0.id, inode)).await?;
        expect_reply!(reply, NamesReply::Recalled(recalled) => recalled)
    }

    /// Makes 1 to [`CHUNK_BYTES_MAX`] bytes durable, for a later [`Session::commit`].
    pub async fn store(&self, data: Bytes) -> Result<StoredChunk, FileError> {
        assert!((1..=CHUNK_BYTES_MAX).contains(&data.len()));
        let uncommitted = self.0.ledger.new_chunk();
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
    ) -> Result<Attributes, FileError> {
        self.change_naming(chunks, || {
            let chunks = chunks.iter().map(StoredChunk::describe).collect();
            Change::Commit(Commit { inode, mode, extents: extents.clone(), chunks })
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

    /// Renews the receipts that lapsed because a node restarted between `store` and `commit`.
    async fn store_again(&self, chunks: &[StoredChunk]) -> Result<(), FileError> {
        for chunk in chunks {
            self.locate(&chunk.location()).await?;
            let map = self.0.client.map();
            if chunk.describe().receipts.iter().filter(|&&receipt| map.honours(receipt)).count()
                < map.durable_copies()
            {
                self.unless_ended(self.0.client.store_again(chunk)).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn query(&self, query: Query) -> Result<NamesReply, FileError> {
        match self.drafts().enter(query.subject()).await {
            Some(draft) => self.query_draft(&draft, query).await,
            None => self.query_stored(query).await,
        }
    }

    pub(crate) async fn query_stored(&self, query: Query) -> Result<NamesReply, FileError> {
        loop {
            match self.ask(NamesRequest::Query(self.0.id, query.clone())).await {
                Err(FileError::Leased(inode)) => drop(self.ask(NamesRequest::Recall(inode)).await?),
                reply => return reply,
            }
        }
    }

    pub(crate) async fn ask(&self, request: NamesRequest) -> Result<NamesReply, FileError> {
        let answer = self.unless_ended(self.0.client.ask(request)).await;
        if matches!(answer, Err(FileError::SessionEnded)) {
            self.abort();
        }
        answer
    }

    pub(crate) async fn unless_ended<T>(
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
            let heartbeat = session.0.ledger.heartbeat(session.0.client.map().version);
            let reply = session.ask(NamesRequest::Heartbeat(heartbeat)).await?;
            let (orphans, map) = expect_reply!(reply, NamesReply::Alive { orphans, map } => (orphans, map))?;
            map.into_iter().for_each(|map| session.0.client.learn_map(map));
            let news = session.0.ledger.hear_of_orphans(orphans);
            drop(session);
            tokio::time::sleep(if news { HEARTBEAT_PERIOD_AFTER_NEWS } else { HEARTBEAT_PERIOD }).await;
        }
        Ok(())
    }
}
