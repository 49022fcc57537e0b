//! `open` with `O_CREAT`, for a name that the kernel has just found to be free.

use std::sync::Arc;
use std::time::Instant;

use fuser::{OpenAccMode, OpenFlags};
use sk_protocol::storage::{
    AttributeChanges, Attributes, FileError, FileKind, InodeId, Layout, Name, NewInode,
};

use crate::client::{Client, Result};
use crate::handles::OpenFile;

type Opened = (Attributes, Arc<OpenFile>);

impl Client {
    pub async fn create(
        self: &Arc<Self>,
        parent: InodeId,
        name: Name,
        new: NewInode,
        flags: OpenFlags,
    ) -> Result<Opened> {
        let sharing = self.inodes.get(parent)?.sharing;
        loop {
            let asked_at = Instant::now();
            match self.session.create(parent, name.clone(), new.clone()).await {
                Ok((changed, hold)) => {
                    let attributes = self.learn_change(changed, asked_at);
                    let inode = self.inodes.remember(attributes, sharing, asked_at);
                    inode.state.lock().learn_layout(0, Layout::empty(attributes), asked_at);
                    return Ok((attributes, self.add_handle(inode, flags.acc_mode(), hold)));
                }
                Err(FileError::Exists) if flags.0 & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error),
            }
            // Another node was quicker. Leaving it to the kernel would do, but that tries only once more.
            match self.lookup(parent, &name).await {
                Ok(found) => {
                    let opened = self.open_existing(found, &new, flags).await;
                    return opened.inspect_err(|_| self.forget(found.inode, 1));
                }
                Err(FileError::NotFound) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// The kernel takes the file for a new one, so it neither checks permissions nor truncates.
    async fn open_existing(
        self: &Arc<Self>,
        found: Attributes,
        caller: &NewInode,
        flags: OpenFlags,
    ) -> Result<Opened> {
        if found.kind != FileKind::Regular || !surely_permitted(&found, caller, flags) {
            // This has the kernel start again, with all its checks.
            return Err(FileError::InodeGone);
        }
        if flags.0 & libc::O_TRUNC != 0 {
            self.set_attributes(found.inode, AttributeChanges { size: Some(0), ..Default::default() })
                .await?;
        }
        let file = self.open(found.inode, flags.acc_mode()).await?;
        let attributes = file.inode.state.lock().visible_attributes();
        Ok((attributes, file))
    }
}

/// We do not know the caller's other groups, so outside its own, the group and all others must both be allowed.
fn surely_permitted(file: &Attributes, caller: &NewInode, flags: OpenFlags) -> bool {
    let wanted = match flags.acc_mode() {
        OpenAccMode::O_RDONLY if flags.0 & libc::O_TRUNC == 0 => 0o4,
        OpenAccMode::O_WRONLY => 0o2,
        _ => 0o6,
    };
    let wanted = match caller {
        _ if caller.uid == file.uid => wanted << 6,
        _ if caller.gid == file.gid => wanted << 3,
        _ => wanted << 3 | wanted,
    };
    let is_set_id = file.mode & 0o6000 != 0;
    file.mode & wanted == wanted && !is_set_id
}
