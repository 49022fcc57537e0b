//! Questions about inodes. Each is answered by a scratch folder's local copy, by a lease, or by the names group.

use std::ops::Range;

use bytes::Bytes;
use sk_protocol::storage::{
    Attributes, ChunkId, FeedCursor, FeedNews, FeedPoll, FileError, InodeId, Layout, Listing, Name,
    NamesReply, NamesRequest, Query, Space, Xattrs,
};
use sk_protocol::version::Version;

use super::{Session, expect_reply};

impl Session {
    pub async fn lookup(&self, parent: InodeId, name: &[u8]) -> Result<Attributes, FileError> {
        let reply = self.query(Query::Lookup { parent, name: name.into() }).await?;
        expect_reply!(reply, NamesReply::Attributes(attributes) => attributes)
    }

    pub async fn attributes(&self, inode: InodeId) -> Result<Attributes, FileError> {
        expect_reply!(self.query(Query::Attributes(inode)).await?, NamesReply::Attributes(found) => found)
    }

    pub async fn layout(&self, inode: InodeId, offset: u64, limit: u32) -> Result<Layout, FileError> {
        expect_reply!(self.query(Query::Layout { inode, offset, limit, inline_until: None }).await?, NamesReply::Layout(found) => found)
    }

    /// For a shared file. Also gives chunks of the range that would be gone as soon as they are overwritten, as of the same moment.
    pub async fn layout_with_inline(
        &self,
        inode: InodeId,
        range: Range<u64>,
        limit: u32,
    ) -> Result<(Layout, Vec<(ChunkId, Bytes)>), FileError> {
        let (layout, mut chunks) = match self
            .query(Query::Layout { inode, offset: range.start, limit, inline_until: Some(range.end) })
            .await?
        {
            NamesReply::LayoutWithInline { layout, chunks } => (layout, chunks),
            // From a lease, or from a leader of version 15.
            reply => (expect_reply!(reply, NamesReply::Layout(found) => found)?, Vec::new()),
        };
        chunks.retain(|(id, whole)| whole.are_intact(*id, 0));
        Ok((layout, chunks.into_iter().map(|(id, whole)| (id, whole.data.slice(..))).collect()))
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

    /// Gives the next cursor, and the folders that other sessions have renamed since this one, or nothing if any may have been.
    /// Before version 15 it fails with `Unsupported`.
    pub async fn poll_moves(
        &self,
        cursor: Option<FeedCursor>,
    ) -> Result<(FeedCursor, Option<Vec<InodeId>>), FileError> {
        self.require_version(Version(15)).await?;
        let reply = self.ask(NamesRequest::PollMoves { session: self.0.id, cursor }).await?;
        expect_reply!(reply, NamesReply::Moves { cursor, folders } => (cursor, folders))
    }

    pub(super) async fn query(&self, query: Query) -> Result<NamesReply, FileError> {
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

    pub(super) async fn query_stored(&self, query: Query) -> Result<NamesReply, FileError> {
        loop {
            match self.ask_query(query.clone()).await {
                Err(FileError::Leased(inode)) => self.make_way(inode).await?,
                reply => return reply,
            }
        }
    }
}
