//! Whole small files in one folder of the storage nodes, by way of a session and with no mount.

use std::time::SystemTime;

use bytes::Bytes;
use futures::future::try_join_all;
use sk_protocol::storage::{
    AttributeChanges, Attributes, CHUNK_BYTES_MAX, Change, CommitMode, Extent, FileError, FileKind, InodeId,
    NewInode, RenameMode,
};
use sk_storage_client::Session;

/// Begins the name of a file that is still being written.
pub const UNFINISHED_PREFIX: &str = "new.";
const NAMES_PER_PAGE: u32 = 4096;

type Result<T> = std::result::Result<T, FileError>;

#[derive(Clone)]
pub struct Folder {
    session: Session,
    inode: InodeId,
}

/// Turns the errors that say that a file or folder is absent into `None`.
pub fn if_present<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(FileError::NotFound | FileError::InodeGone) => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Folder {
    pub fn of_logs(session: Session) -> Self {
        Self { session, inode: InodeId::LOGS }
    }

    pub async fn enter(&self, name: &str) -> Result<Option<Self>> {
        let found = if_present(self.session.lookup(self.inode, name.as_bytes()).await)?;
        Ok(found.map(|found| Self { session: self.session.clone(), inode: found.inode }))
    }

    pub async fn enter_or_create(&self, name: &str) -> Result<Self> {
        loop {
            if let Some(folder) = self.enter(name).await? {
                return Ok(folder);
            }
            match self.create(name, FileKind::Directory).await {
                Ok(_) | Err(FileError::Exists) => {}
                Err(error) => return Err(error),
            }
        }
    }

    pub async fn create(&self, name: &str, kind: FileKind) -> Result<InodeId> {
        let inode = NewInode::new(kind, if kind == FileKind::Directory { 0o700 } else { 0o600 }, 0, 0);
        let created = self.session.change(Change::Create { parent: self.inode, name: name.into(), inode });
        Ok(created.await?.attributes.inode)
    }

    /// Up to `limit` of the names that come after `after`, and whether more follow.
    pub async fn names_after(&self, after: &str, limit: u32) -> Result<(Vec<String>, bool)> {
        let page = self.session.list(self.inode, after.into(), limit).await?;
        Ok((page.entries.iter().map(|(name, ..)| String::from_utf8_lossy(name).into()).collect(), page.more))
    }

    /// All the names that it had at one moment.
    pub async fn names(&self) -> Result<Vec<String>> {
        let (mut names, mut version) = (Vec::<Vec<u8>>::new(), None);
        loop {
            let after = names.last().cloned().unwrap_or_default();
            let page = self.session.list(self.inode, after, NAMES_PER_PAGE).await?;
            if *version.get_or_insert(page.directory.version) != page.directory.version {
                (names, version) = (Vec::new(), None);
                continue;
            }
            names.extend(page.entries.into_iter().map(|(name, ..)| name));
            if !page.more {
                return Ok(names.iter().map(|name| String::from_utf8_lossy(name).into()).collect());
            }
        }
    }

    pub async fn describe(&self, name: &str) -> Result<Option<Attributes>> {
        if_present(self.session.lookup(self.inode, name.as_bytes()).await)
    }

    /// Also gives the file to root, so that it counts against no user's quota. It is no error if the file is gone. A full
    /// rack never refuses this.
    pub async fn empty(&self, file: InodeId) -> Result<()> {
        let changes = AttributeChanges { size: Some(0), uid: Some(0), ..AttributeChanges::default() };
        if_present(self.session.change(Change::SetAttributes { inode: file, changes }).await).map(drop)
    }

    /// For a file that [`Folder::write`] has made.
    pub async fn read(&self, name: &str) -> Result<Vec<u8>> {
        let inode = self.session.lookup(self.inode, name.as_bytes()).await?.inode;
        let layout = self.session.layout(inode, 0, NAMES_PER_PAGE).await?;
        let mut contents = Vec::new();
        for extent in layout.extents.iter().filter(|extent| extent.end() <= CHUNK_BYTES_MAX as u64) {
            let chunk = layout.location(extent.chunk).ok_or(FileError::Unreadable)?;
            contents.extend(
                self.session.read(chunk, extent.chunk_offset..extent.chunk_offset + extent.length).await?,
            );
        }
        Ok(contents)
    }

    /// The file appears whole or not at all, and is durable when this returns. It must fit in one chunk.
    pub async fn write(&self, name: &str, contents: Bytes) -> Result<()> {
        let length = contents.len() as u32;
        let chunk = self.session.store_or_inline(contents).await?;
        let unfinished = format!("{UNFINISHED_PREFIX}{name}");
        let inode = self.create(&unfinished, FileKind::Regular).await?;
        let extents = vec![Extent { offset: 0, length, chunk: chunk.id(), chunk_offset: 0 }];
        self.session
            .commit(
                inode,
                CommitMode::Overwrite,
                extents,
                &[chunk],
                sk_storage_client::Authorship::at(SystemTime::now()),
            )
            .await?;
        self.rename(&unfinished, name).await
    }

    pub async fn rename(&self, name: &str, new_name: &str) -> Result<()> {
        let (parent, mode) = (self.inode, RenameMode::Replace);
        let rename = Change::Rename {
            parent,
            name: name.into(),
            new_parent: parent,
            new_name: new_name.into(),
            mode,
            victim: None,
        };
        self.session.change(rename).await.map(drop)
    }

    /// It is no error if the file is absent. A full rack never refuses this.
    pub async fn remove(&self, name: &str) -> Result<()> {
        if_present(self.session.change(Change::Unlink { parent: self.inode, name: name.into() }).await)
            .map(drop)
    }

    /// The same for many files, as a rule in two entries of the metadata service's log. It needs version 16.
    pub async fn remove_all(&self, names: Vec<String>) -> Result<()> {
        // Only a lone change recalls a lease, and the folder is likely to have one.
        let [first, others @ ..] = &names[..] else { return Ok(()) };
        self.remove(first).await?;
        if others.is_empty() {
            return Ok(());
        }
        let unlink = |name: &String| Change::Unlink { parent: self.inode, name: name.as_str().into() };
        let outcomes = self.session.try_changes(others.iter().map(unlink).collect()).await?;
        let refused = others.iter().zip(outcomes).filter(|&(_, outcome)| if_present(outcome).is_err());
        try_join_all(refused.map(|(name, _)| self.remove(name))).await.map(drop)
    }

    pub async fn remove_folder_if_empty(&self, name: &str) -> Result<()> {
        match self
            .session
            .change(Change::RemoveDirectory { parent: self.inode, name: name.into(), victim: None })
            .await
        {
            Err(FileError::NotEmpty) => Ok(()),
            outcome => if_present(outcome).map(drop),
        }
    }
}
