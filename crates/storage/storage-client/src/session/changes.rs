//! Changes to names and attributes. Each is made in a scratch folder's local copy, under a delegation, or by the names group.

use std::time::Instant;

use sk_protocol::storage::{
    AdminChange, Attributes, Change, Changed, FileError, Identity, InodeId, Name, NamesReply, NamesRequest,
    NewInode, SNAPSHOTS_NAME, SessionHolder, Step,
};
use sk_protocol::version::Version;

use super::quotas::Limit;
use super::{Session, expect_reply};
use crate::Hold;
use crate::client::StorageClient;

impl Session {
    pub async fn change(&self, change: Change) -> Result<Changed, FileError> {
        self.change_for(change, None).await
    }

    /// Makes the change only if the user may, as things are at that moment. In a scratch folder the kernel knows best.
    pub async fn change_for(&self, change: Change, user: Option<&Identity>) -> Result<Changed, FileError> {
        self.change_then(change, user, |changed| changed).await
    }

    /// Makes all in one entry of the log, since version 16. Unlike [`Self::change`], it recalls no lease and waits for no
    /// room. It is only for a session that has no leases and no scratch folders.
    pub async fn try_changes(
        &self,
        changes: Vec<Change>,
    ) -> Result<Vec<Result<Attributes, FileError>>, FileError> {
        self.replay_and_change(Vec::new(), changes).await
    }

    pub(super) async fn replay_and_change(
        &self,
        steps: Vec<Step>,
        changes: Vec<Change>,
    ) -> Result<Vec<Result<Attributes, FileError>>, FileError> {
        let under_way: Vec<_> = changes.iter().map(|_| self.0.ledger.begin_change()).collect();
        let changes = under_way.iter().map(|it| it.id).zip(changes).collect();
        let reply = self.ask_once_only(|id| NamesRequest::ReplayAndChange { id, steps, changes }).await?;
        expect_reply!(reply, NamesReply::Outcomes { outcomes } => outcomes)
    }

    /// From now on, a change fails if this says so of its [subject](Change::subject). Only the first call counts.
    pub fn refuse_changes_to(&self, is_sealed: impl Fn(InodeId) -> bool + Send + Sync + 'static) {
        _ = self.0.is_sealed.set(Box::new(is_sealed));
    }

    async fn administer(&self, change: AdminChange) -> Result<(), FileError> {
        self.ask_once_only(|id| NamesRequest::AdministerOnce { id, change }).await.map(drop)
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
        self.change_and_hold(change, user).await
    }

    /// The inode that the change concerns is held before it can be destroyed, even if it has lost its last name.
    pub async fn change_and_hold(
        &self,
        change: Change,
        user: Option<&Identity>,
    ) -> Result<(Changed, Hold), FileError> {
        let hold = |changed: Changed| (changed, self.hold(changed.attributes.inode));
        self.change_then(change, user, hold).await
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
        if change.new_name() == Some((InodeId::FILES, SNAPSHOTS_NAME.as_bytes())) {
            return Err(FileError::ReadOnly);
        }
        let may_free_room = match &change {
            Change::SetAttributes { changes, .. } => changes.size.is_some() || changes.uid.is_some(),
            Change::Punch { length, .. } => *length > 0,
            change => matches!(change, Change::Unlink { .. } | Change::RemoveScratch(_)),
        };
        if may_free_room {
            self.0.client.expect_room();
            self.0.quotas.expect_room(Limit::Rack);
        }
        let may_free_quota = may_free_room || matches!(change, Change::RemoveDirectory { .. });
        let finish = |changed: Changed| {
            if may_free_quota && self.is_near_quota(changed.attributes.uid) {
                self.0.quotas.expect_room(Limit::QuotaOf(changed.attributes.uid));
            }
            finish(changed)
        };
        if let Some(draft) = self.drafts().enter(change.subject()).await {
            return self.change_draft(draft, change, finish).await;
        }
        let Some(leases) = self.leases() else { return self.change_stored(change, user, finish).await };
        match self.change_leased(leases, &change, user, finish).await? {
            Ok(outcome) => Ok(outcome),
            Err(finish) => self.change_stored(change, user, finish).await,
        }
    }

    pub(super) async fn change_stored<T>(
        &self,
        change: Change,
        user: Option<&Identity>,
        finish: impl FnOnce(Changed) -> T,
    ) -> Result<T, FileError> {
        let (mut refused, mut lacks_room_since) = (None, None);
        loop {
            let want = Box::pin(self.want_new_file(&change)).await?;
            let under_way = self.0.ledger.begin_change();
            let request = match (under_way.id, change.clone(), user.cloned()) {
                (id, change, user) if want.is_some() => NamesRequest::CreateAndDelegate { id, change, user },
                (id, change, user) => NamesRequest::Change(id, change, user),
            };
            match self.ask(request).await {
                Ok(NamesReply::Created { changed, grant }) => {
                    want.zip(grant).into_iter().for_each(|(want, grant)| self.take_new_file(want, *grant));
                    return Ok(finish(changed));
                }
                Err(FileError::Leased(inode)) => {
                    drop(under_way);
                    self.make_way(inode).await?
                }
                Err(FileError::OverQuota) => {
                    // A change that is under way keeps removed files from being destroyed.
                    drop(under_way);
                    let refused = match &mut refused {
                        Some(refused) => refused,
                        none => none.insert(self.note_over_quota(&change, user).await?),
                    };
                    if !self.wait_for_quota(refused).await? {
                        return Err(FileError::OverQuota);
                    }
                }
                Err(FileError::RoomTaken) => {
                    drop(under_way);
                    if !self
                        .wait_for_unreserved_room(&change, *lacks_room_since.get_or_insert_with(Instant::now))
                        .await
                    {
                        return Err(FileError::RoomTaken);
                    }
                }
                reply => {
                    return expect_reply!(reply?, NamesReply::Changed(changed) => finish(changed));
                }
            }
        }
    }
}

impl StorageClient {
    /// It has a session of its own, after whose end no late copy of the request can take effect.
    pub async fn administer(&self, change: AdminChange) -> Result<(), FileError> {
        let session = self.open_administrators_session().await?;
        let outcome = session.administer(change).await;
        session.close().await;
        outcome
    }

    /// The names group hears of a new version a moment after the managers have raised it.
    pub async fn await_version(&self, version: Version) -> Result<(), FileError> {
        let session = self.open_administrators_session().await?;
        while session.require_version(version).await == Err(FileError::Unsupported) {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        let outcome = session.check_alive();
        session.close().await;
        outcome
    }

    async fn open_administrators_session(&self) -> Result<Session, FileError> {
        Session::open(self, SessionHolder::Visitor { description: "the administrator".into() }).await
    }
}
