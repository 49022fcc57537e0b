//! Operations on names and attributes.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use sk_protocol::storage::{
    AttributeChanges, Attributes, Change, Changed, FileError, FileKind, FileTime, InodeId, Name, NewInode,
    RenameMode, SetTime,
};

use crate::client::{Client, Result};
use crate::data::Reader;
use crate::node::{Node, Sharing, directory};

/// How old the attributes of an open file may be. A path always gives current ones.
pub const ATTRIBUTE_LIFETIME: Duration = Duration::from_secs(1);
/// Nobody else can change scratch names and attributes.
pub const SCRATCH_LIFETIME: Duration = Duration::from_secs(3600);

impl Client {
    pub async fn lookup(self: &Arc<Self>, parent: InodeId, name: &[u8]) -> Result<Attributes> {
        if parent == InodeId::SCRATCH {
            return self.lookup_scratch(name).await;
        }
        let directory = self.nodes.get(parent).ok();
        if let Some(answer) =
            directory.as_ref().and_then(|directory| self.lookup_under_lease(directory, name))
        {
            return answer;
        }
        let asked_at = Instant::now();
        let found = self.lookup_at_storage(parent, name).await?;
        if let Some(directory) = directory {
            self.note_lookup(&directory, name, found.as_ref(), asked_at);
        }
        Ok(found.ok_or(FileError::NotFound)?.state.lock().visible_attributes())
    }

    async fn lookup_at_storage(&self, parent: InodeId, name: &[u8]) -> Result<Option<Arc<Node>>> {
        let sharing = self.nodes.get(parent)?.sharing;
        loop {
            let asked_at = Instant::now();
            let attributes = match self.session.lookup(parent, name).await {
                Err(FileError::NotFound) => return Ok(None),
                // It has a mount of its own.
                Ok(attributes) if attributes.inode == InodeId::SCRATCH => return Ok(None),
                answer => answer?,
            };
            if let Some(node) = self.nodes.remember_if_current(attributes, sharing, asked_at) {
                node.learn(attributes, asked_at);
                return Ok(Some(node));
            }
        }
    }

    /// The attributes, if they can be given without asking, and how much longer they are good for.
    pub fn recent_attributes(&self, inode: InodeId) -> Option<(Attributes, Duration)> {
        if inode == InodeId::SCRATCH {
            // Only root may enter the root of that mount.
            return Some((directory(inode, 0o700), SCRATCH_LIFETIME));
        }
        let node = self.nodes.get(inode).ok()?;
        let (attributes, asked_at) = {
            let mut state = node.state.lock();
            if state.use_lease().is_some() {
                return Some((state.visible_attributes(), ATTRIBUTE_LIFETIME));
            }
            (state.visible_attributes(), state.asked_at)
        };
        let trusted = !self.nodes.renamed_since(asked_at);
        let lifetime = if node.is_shared() { ATTRIBUTE_LIFETIME } else { SCRATCH_LIFETIME };
        Some((attributes, lifetime.checked_sub(asked_at.elapsed()).filter(|_| trusted)?))
    }

    pub async fn attributes(&self, inode: InodeId) -> Result<Attributes> {
        let asked_at = Instant::now();
        let attributes = self.session.attributes(inode).await?;
        Ok(self.nodes.get(inode).map_or(attributes, |node| node.learn(attributes, asked_at)))
    }

    pub async fn set_attributes(
        self: &Arc<Self>,
        inode: InodeId,
        changes: AttributeChanges,
    ) -> Result<Attributes> {
        if inode == InodeId::SCRATCH {
            return Err(FileError::NotPermitted);
        }
        let node = self.nodes.get(inode)?;
        if let Some(attributes) = self.defer_times(&node, changes) {
            return Ok(attributes);
        }
        if changes.size.is_some() || changes.modified.is_some() {
            self.commit_all(&node).await;
        }
        let asked_at = Instant::now();
        let attributes = self.session.change(Change::SetAttributes { inode, changes }).await?.attributes;
        if let Some(size) = changes.size {
            let mut state = node.state.lock();
            state.twins.zero(size..u64::MAX);
            if size == 0 {
                state.losses.reported = state.losses.count;
                state.losses.last.take_if(|_| !node.is_shared());
            }
        }
        Ok(node.learn(attributes, asked_at))
    }

    /// The kernel sets a scratch file's times at each close, which should not wait for the file's data.
    /// Gives the new attributes if there is nothing else to change.
    fn defer_times(&self, node: &Arc<Node>, changes: AttributeChanges) -> Option<Attributes> {
        let mut state = node.state.lock();
        let old = state.visible_attributes();
        if node.is_shared() || old.kind != FileKind::Regular {
            return None;
        }
        let resolve = |time, old: FileTime| match time {
            Some(SetTime::Now) => SystemTime::now().into(),
            Some(SetTime::To(time)) => time,
            None => old,
        };
        let modified = changes.modified.or(changes.size.map(|_| SetTime::Now));
        state.unsaved_times =
            Some((resolve(changes.accessed, old.accessed), resolve(modified, old.modified)));
        self.nodes.mark_unsettled(node);
        let size = changes.size.filter(|&size| size != old.size || state.losses.last.is_some());
        let others = AttributeChanges { accessed: None, modified: None, size, ..changes };
        (others == AttributeChanges::default()).then(|| state.visible_attributes())
    }

    pub async fn make(&self, parent: InodeId, name: Name, inode: NewInode) -> Result<Attributes> {
        let sharing = self.nodes.get(parent)?.sharing;
        self.add_name(Change::Create { parent, name, inode }, sharing).await
    }

    pub async fn link(&self, inode: InodeId, parent: InodeId, name: Name) -> Result<Attributes> {
        let sharing = self.nodes.get(parent)?.sharing;
        self.add_name(Change::Link { inode, parent, name }, sharing).await
    }

    async fn add_name(&self, change: Change, sharing: Sharing) -> Result<Attributes> {
        let asked_at = Instant::now();
        let attributes = self.learn_change(self.session.change(change).await?, asked_at);
        Ok(self.nodes.remember(attributes, sharing, asked_at).learn(attributes, asked_at))
    }

    pub async fn unlink(&self, parent: InodeId, name: Name) -> Result<()> {
        self.change(Change::Unlink { parent, name }).await
    }

    pub async fn remove_directory(&self, parent: InodeId, name: Name) -> Result<()> {
        self.change(Change::RemoveDirectory { parent, name }).await
    }

    pub async fn rename(&self, from: (InodeId, Name), to: (InodeId, Name), mode: RenameMode) -> Result<()> {
        let ((parent, name), (new_parent, new_name)) = (from, to);
        let outcome = self.change(Change::Rename { parent, name, new_parent, new_name, mode }).await;
        self.nodes.note_rename();
        outcome
    }

    pub async fn change(&self, change: Change) -> Result<()> {
        let asked_at = Instant::now();
        self.learn_change(self.session.change(change).await?, asked_at);
        Ok(())
    }

    pub fn learn_change(&self, changed: Changed, asked_at: Instant) -> Attributes {
        for attributes in changed.directory.into_iter().chain([changed.attributes]) {
            if let Ok(node) = self.nodes.get(attributes.inode) {
                node.learn(attributes, asked_at);
            }
        }
        changed.attributes
    }

    /// Reads what is committed of a file, apart from any mount. Gives its owner too.
    pub async fn read_path(
        &self,
        root: InodeId,
        path: &Path,
        offset: u64,
        length: u32,
    ) -> Result<(u32, Vec<u8>)> {
        let mut found = None::<Attributes>;
        for name in path {
            let parent = found.map_or(root, |directory| directory.inode);
            found = Some(self.session.lookup(parent, name.as_encoded_bytes()).await?);
        }
        let attributes = found.ok_or(FileError::NotFound)?;
        let node = Node::new(attributes, Sharing::Shared, Instant::now());
        let contents = Reader::committed(&self.session, &node)
            .read(offset..offset.saturating_add(length.into()))
            .await?;
        Ok((attributes.uid, contents.concat()))
    }
}
