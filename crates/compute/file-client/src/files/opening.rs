//! Opening and creating files.

use std::sync::{Arc, LazyLock};
use std::time::Instant;

use fuser::{OpenAccMode, OpenFlags};
use sk_protocol::storage::{
    AttributeChanges, Attributes, Changed, FileError, FileKind, Identity, InodeId, Layout, Name, NewInode,
    Xattrs,
};
use sk_storage_client::Hold;

use super::OpenFiles;
use crate::Result;
use crate::callers::identity::is_for_running;
use crate::coherence::resizer::Resizer;
use crate::coherence::revalidator::Answer;
use crate::inode::handles::OpenFile;
use crate::inode::range_reader::RangeReader;
use crate::inode::{HeldLock, Inode, Layouts, Sharing};

const ELF_MAGIC: &[u8] = b"\x7fELF";

static PROTECTED_REGULAR: LazyLock<u8> = LazyLock::new(|| {
    let text = std::fs::read_to_string("/proc/sys/fs/protected_regular").unwrap_or_default();
    text.trim().parse().unwrap_or(u8::MAX)
});

/// The outcome of an `open` that the kernel takes for a creation.
pub struct Opened {
    pub file: Arc<OpenFile>,
    attributes: Attributes,
    /// False if another machine made the name first.
    is_new: bool,
}

/// A new file, for an `open` that the kernel has yet to send us.
#[derive(Clone)]
pub struct Made {
    attributes: Attributes,
    asked_at: Instant,
    hold: Arc<Hold>,
}

impl OpenFiles {
    /// Asks the storage monitors, or a lease whose term lasts, so that it sees the last close anywhere. No other machine
    /// can have changed a scratch file.
    pub async fn open(
        &self,
        id: InodeId,
        flags: OpenFlags,
        check: impl FnOnce(&Attributes, &Xattrs) -> Result<()>,
    ) -> Result<Arc<OpenFile>> {
        if id.is_read_only() && flags.acc_mode() != OpenAccMode::O_RDONLY {
            return Err(FileError::ReadOnly);
        }
        let inode = self.inodes.get(id)?;
        self.check_index(&inode).await?;
        let hold = self.session.hold(id);
        let was_held = inode.state.lock().is_held();
        let asked_at = Instant::now();
        let (attributes, layout) = if !inode.is_shared() {
            // Most reads find their pages cached, so the layout is left to the first that does not.
            self.session.check_may_open_scratch(id).await?;
            self.namespace.refresh_attributes(&inode).await?;
            (inode.state.lock().attributes(), None)
        } else if flags.acc_mode() == OpenAccMode::O_WRONLY {
            // A long file may be delegated without its layout.
            (self.session.attributes(id).await?, None)
        } else {
            let layout = self.session.layout(id, 0, Layouts::EXTENTS_AT_OPEN).await?;
            (layout.attributes, Some(layout))
        };
        let xattrs = if attributes.has_xattrs { self.session.xattrs(id).await? } else { Xattrs::new() };
        check(&attributes, &xattrs)?;
        {
            let mut state = inode.state.lock();
            let held_in_time = was_held || state.can_be_held_at(asked_at);
            if attributes.links == 0 && !held_in_time {
                // Our hold may have come too late. This has the kernel look the name up again.
                return Err(FileError::InodeGone);
            }
            match layout {
                Some(layout) => state.learn_layout(0, layout, asked_at),
                None => state.learn(attributes, asked_at),
            }
        }
        if flags.0 & libc::O_APPEND != 0 && flags.acc_mode() == OpenAccMode::O_WRONLY && inode.is_shared() {
            self.session.note_waiting_writer(id).await?;
        }
        if flags.acc_mode() == OpenAccMode::O_RDONLY {
            self.check_no_runner_is_outdated(&inode).await?;
        }
        let file = self.add_handle(inode, flags.acc_mode(), hold);
        self.guard_size(&file, flags).await?;
        if is_for_running(flags) && file.inode.is_shared() {
            // A linker's last stores may still be on their way.
            self.committer.commit_all(&file.inode).await;
            if !self.is_interpreted(&file.inode).await {
                file.inode.state.lock().add_runner(file.id);
            }
        }
        self.revalidator.revalidate(&file.inode).await;
        Ok(file)
    }

    /// Whether the file is known not to begin as ELF. The kernel runs none of such a file's pages: it only finds the
    /// interpreter, which opens the file like any reader.
    pub async fn is_interpreted(&self, inode: &Inode) -> bool {
        let (version, known) = {
            let state = inode.state.lock();
            (state.attributes().version, state.runners.is_elf(state.attributes().version))
        };
        if let Some(is_elf) = known {
            return !is_elf;
        }
        let Ok(start) = RangeReader::committed(&self.session, inode).read(0..ELF_MAGIC.len() as u64).await
        else {
            return false;
        };
        let is_elf = start.concat() == ELF_MAGIC;
        inode.state.lock().runners.note_format(version, is_elf);
        !is_elf
    }

    async fn check_index(&self, inode: &Inode) -> Result<()> {
        if inode.state.lock().check_index().is_err() {
            // Its last user may just have closed it.
            self.await_queued_releases(self.all().into_iter().filter(|it| it.inode.id == inode.id).collect())
                .await;
            inode.await_releases().await;
        }
        inode.state.lock().check_index()
    }

    async fn check_no_runner_is_outdated(&self, inode: &Inode) -> Result<()> {
        let outdated = || inode.state.lock().outdated_runners().collect::<Vec<_>>();
        let runners = outdated();
        self.await_queued_releases(runners.iter().filter_map(|&id| self.handles.find(id)).collect()).await;
        if runners.is_empty() || outdated().is_empty() { Ok(()) } else { Err(FileError::Running) }
    }

    /// The handle is released if it fails.
    async fn guard_size(&self, file: &OpenFile, flags: OpenFlags) -> Result<()> {
        if flags.0 & libc::O_APPEND != 0 {
            file.note_appending();
        }
        self.truncations.guard(&file.inode).await.inspect_err(|_| {
            self.handles.remove(file.id);
            self.end_handle(file);
        })
    }

    /// Leaves the kernel's pages as they are.
    pub fn open_for_probe(&self, id: InodeId) -> Result<Arc<OpenFile>> {
        Ok(self.add_handle(self.inodes.get(id)?, OpenAccMode::O_RDONLY, self.session.hold(id)))
    }

    pub fn open_for_locks(&self, directory: Arc<Inode>) -> Arc<OpenFile> {
        let hold = self.session.hold(directory.id);
        self.add_handle(directory, OpenAccMode::O_RDONLY, hold)
    }

    /// `open` with `O_CREAT`, for a name that the kernel has just found to be free.
    pub async fn create(
        &self,
        parent: InodeId,
        name: Name,
        new: NewInode,
        flags: OpenFlags,
        user: Option<&Identity>,
    ) -> Result<Opened> {
        let sharing = self.inodes.get(parent)?.sharing;
        loop {
            let asked_at = Instant::now();
            match self.session.create(parent, name.clone(), new.clone(), user).await {
                Ok(made) => return self.open_new(made, sharing, flags, asked_at).await,
                Err(FileError::Exists) if flags.0 & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error),
            }
            // Another node was quicker. Leaving it to the kernel would do, but that tries only once more.
            match self.namespace.lookup(parent, &name).await {
                Ok(found) => {
                    let opened = self.open_existing(parent, found, &new, flags, user).await;
                    match opened.inspect_err(|_| self.kernel_cache.forget(found.inode, 1)) {
                        Err(FileError::InodeGone) if found.kind == FileKind::Regular => {}
                        opened => return opened,
                    }
                }
                Err(FileError::NotFound) => {}
                Err(error) => return Err(error),
            }
        }
    }

    pub async fn make(
        &self,
        parent: InodeId,
        name: Name,
        new: NewInode,
        user: Option<&Identity>,
    ) -> Result<Made> {
        let asked_at = Instant::now();
        let (changed, hold) = self.session.create(parent, name, new, user).await?;
        Ok(Made { attributes: self.namespace.learn_change(changed, asked_at), asked_at, hold: hold.into() })
    }

    /// Its maker needs no permission, but others may have used the file meanwhile.
    pub async fn open_made(
        &self,
        parent: InodeId,
        made: Made,
        new: &NewInode,
        flags: OpenFlags,
    ) -> Result<Opened> {
        let Made { attributes, asked_at, hold } = made;
        let sharing = self.inodes.get(parent)?.sharing;
        self.inodes.remember(attributes, sharing, asked_at).state.lock().note_hold(&hold);
        let opened =
            self.open_existing(parent, attributes, new, OpenFlags(flags.0 & !libc::O_TRUNC), None).await;
        opened.inspect_err(|_| self.kernel_cache.forget(attributes.inode, 1))
    }

    /// `open` with `O_TMPFILE`.
    pub async fn create_unnamed(
        &self,
        parent: InodeId,
        new: NewInode,
        flags: OpenFlags,
        user: Option<&Identity>,
    ) -> Result<Opened> {
        let (sharing, asked_at) = (self.inodes.get(parent)?.sharing, Instant::now());
        let made = self.session.create_unnamed(parent, new, user).await?;
        let opened = self.open_new(made, sharing, flags, asked_at).await?;
        if flags.0 & libc::O_EXCL == 0 {
            opened.file.inode.state.lock().await_first_name();
        }
        Ok(opened)
    }

    async fn open_new(
        &self,
        (changed, hold): (Changed, Hold),
        sharing: Sharing,
        flags: OpenFlags,
        asked_at: Instant,
    ) -> Result<Opened> {
        let attributes = self.namespace.learn_change(changed, asked_at);
        let inode = self.inodes.remember(attributes, sharing, asked_at);
        inode.state.lock().learn_layout(0, Layout::empty(attributes), asked_at);
        let file = self.add_handle(inode, flags.acc_mode(), hold);
        let guarded = self.guard_size(&file, flags).await;
        guarded.inspect_err(|_| self.kernel_cache.forget(attributes.inode, 1))?;
        Ok(Opened { file, attributes, is_new: true })
    }

    /// The kernel takes the file for a new one, so it neither checks permissions nor truncates.
    async fn open_existing(
        &self,
        parent: InodeId,
        found: Attributes,
        caller: &NewInode,
        flags: OpenFlags,
        user: Option<&Identity>,
    ) -> Result<Opened> {
        match found.kind {
            FileKind::Regular => {}
            FileKind::Directory => return Err(FileError::IsDirectory),
            // Only the kernel can follow a link or open a FIFO. This has it start again.
            _ => return Err(FileError::InodeGone),
        }
        let (inode, folder) =
            (self.inodes.get(found.inode)?, self.inodes.get(parent)?.state.lock().attributes());
        if may_be_planted(&folder, &found, caller, *PROTECTED_REGULAR) {
            return Err(FileError::AccessDenied);
        }
        if let Some(user) = user {
            let wanted = match flags.acc_mode() {
                OpenAccMode::O_RDONLY if flags.0 & libc::O_TRUNC == 0 => Identity::READ,
                OpenAccMode::O_WRONLY => Identity::WRITE,
                _ => Identity::READ | Identity::WRITE,
            };
            sk_file_tree::check_access(user, &found, &self.namespace.xattrs(found.inode).await?, wanted)?;
        }
        if flags.0 & libc::O_TRUNC != 0 {
            let _no_writes = self.keep_writes_out(&inode).await;
            let changes =
                AttributeChanges { size: Some(0), clears_set_id: user.is_some(), ..Default::default() };
            self.set_attributes(found.inode, changes, user, None).await?;
        }
        let file = self.open(found.inode, flags, |_, _| Ok(())).await?;
        Ok(Opened { file, attributes: found, is_new: false })
    }

    /// Call it last of all. The file's size cannot fall on this machine until the answer is sent, and other machines wait for that.
    pub async fn answer_creation(&self, opened: &Opened, thread: u32) -> Result<Answer> {
        if opened.is_new {
            return Ok((opened.attributes, None));
        }
        let inode = opened.file.inode.clone();
        // The kernel takes the size in our answer with no lock, which could cut off another handle's write.
        let no_writes = self.keep_writes_out(&inode).await;
        let answer = self.revalidator.for_change(opened.attributes, false, thread).await?;
        if no_writes.is_some() {
            self.runtime.spawn(async move {
                Resizer::outwait_promise(&inode, thread).await;
                drop(no_writes);
            });
        }
        Ok(answer)
    }

    async fn keep_writes_out(&self, inode: &Arc<Inode>) -> Option<HeldLock> {
        let has_writer = inode.state.lock().handles.has_writer();
        if has_writer { self.kernel_cache.hold_lock(inode).await } else { None }
    }
}

/// Whether this value of `fs.protected_regular` forbids `O_CREAT` for the file: see proc_sys_fs(5).
fn may_be_planted(folder: &Attributes, file: &Attributes, caller: &NewInode, protection: u8) -> bool {
    let writers = [0, 0o002, 0o022][usize::from(protection.min(2))];
    folder.mode & 0o1000 != 0 && folder.mode & writers != 0 && ![caller.uid, folder.uid].contains(&file.uid)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inode::directory;

    #[test]
    fn a_strangers_file_that_has_just_appeared_in_a_sticky_folder_is_judged_as_by_the_kernel() {
        let opens = |folder_mode, uid, protection| {
            let file = Attributes { kind: FileKind::Regular, uid, ..directory(InodeId(9), 0o666) };
            let (folder, caller) =
                (directory(InodeId(8), folder_mode), NewInode::new(file.kind, 0o600, 1, 1));
            !may_be_planted(&folder, &file, &caller, protection)
        };
        assert_eq!([opens(0o1777, 2, 1), opens(0o1777, 1, 2), opens(0o777, 2, 2)], [false, true, true]);
        assert_eq!([opens(0o1777, 2, 0), opens(0o1770, 2, 1), opens(0o1770, 2, 2)], [true, true, false]);
    }
}
