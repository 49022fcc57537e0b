//! Requests that read and change an inode's attributes.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{FileHandle, OpenAccMode, ReplyAttr, Request};
use sk_protocol::storage::{AttributeChanges, FileError, FileKind, InodeId, LOCK_FILE_BYTES_MAX, Place};

use super::Volume;
use crate::callers::jobs::Effect;
use crate::client::Client;
use crate::coherence::pinned_pages;
use crate::inode::{Inode, directory};
use crate::kernel::placement;
use crate::kernel_cache::gate::Gate;
use crate::names::namespace::ATTRIBUTE_LIFETIME;

impl Volume {
    pub(super) fn serve_getattr(
        &self,
        request: &Request,
        id: InodeId,
        names_a_handle: bool,
        reply: ReplyAttr,
    ) {
        if id == InodeId::SCRATCH {
            // Only root may enter the root of that mount.
            return self.root.answer_attr(reply, &directory(id, 0o700));
        }
        if let Some((folder, lifetime)) = self.client.loans.for_trial_getattr(id) {
            return reply.attr(&lifetime, &self.root.attr(&folder));
        }
        let is_ours = self.client.kernel_cache.prober().is_probing(request.pid());
        if is_ours && let Ok(inode) = self.client.inodes.get(id) {
            let attributes = self.client.revalidator.for_own_thread(&inode, request.pid());
            return self.root.answer_attr(reply, &attributes);
        }
        let caller = self.asking(request);
        let (root, thread, job) = (self.root, request.pid(), caller.job().cloned());
        let work = async move |client: Arc<Client>| {
            let inode = client.inodes.get(id)?;
            if names_a_handle {
                // A `read` asks so if it would pass the end.
                inode.state.lock().ceiling.note_reader(thread);
            }
            let is_emptied = inode.is_shared() && inode.state.lock().is_emptied();
            if names_a_handle && is_emptied {
                // Most likely it is being written anew, and a reader that finds it empty does not come back.
                client.namespace.fetch_attributes(&inode).await?;
            } else {
                client.namespace.refresh_attributes(&inode).await?;
            }
            if job.is_some() || root.is_unsupervised() {
                client.files.settle_times_for_stat(&inode, thread).await;
            }
            let is_fifo = inode.state.lock().attributes().kind == FileKind::Fifo;
            if is_fifo && inode.is_shared() {
                // The kernel opens a FIFO without telling us, but it checks the permissions first.
                client
                    .prepare_for(Effect::Lasting("it has used a FIFO among the rack's files"), job.as_ref())
                    .await?;
            } else if id.split_snapshot().is_some() {
                return Ok((inode.state.lock().attributes(), ATTRIBUTE_LIFETIME));
            }
            client.moved_folders.catch_up(thread, &inode).await?;
            let answer = match client.loans.for_getattr(&inode, thread) {
                Some(lent) => lent,
                None => {
                    (client.revalidator.for_getattr(&inode, thread, names_a_handle).await?, root.lifetime())
                }
            };
            // The monitor and the supervisors tell nobody what they see.
            if job.is_some() {
                client.standbys.before_showing(id, job.as_ref()).await?;
            }
            Ok(answer)
        };
        self.serve(caller, reply, work, move |reply, (found, lifetime)| {
            reply.attr(&lifetime, &root.attr(&found))
        });
    }

    /// A job that empties a small shared file may be taking over a pid file.
    fn name_if_lock_file(&self, inode: InodeId) -> Option<Place> {
        let inode = self.client.inodes.get(inode).ok().filter(|it| it.is_shared())?;
        let state = inode.state.lock();
        state.lease.place().filter(|_| state.attributes().size <= LOCK_FILE_BYTES_MAX).cloned()
    }

    pub(super) fn serve_setattr(
        &self,
        request: &Request,
        inode: InodeId,
        changes: AttributeChanges,
        handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        if self.client.kernel_cache.prober().is_probing(request.pid()) {
            return self.serve_touch(request, inode, reply);
        }
        // `ftruncate` needs only its descriptor, whatever has become of the file's mode.
        let is_open_for_writing = |handle| self.file(handle).access != OpenAccMode::O_RDONLY;
        let is_allowed = changes.size.is_some() && handle.is_some_and(is_open_for_writing);
        let user = if is_allowed { None } else { self.user(request) };
        let thread = request.pid();
        self.client.files.end_writes_to(inode);
        let mut caller = self.changing(request);
        if changes.mode.is_none() && changes.uid.or(changes.gid).is_none() {
            caller = caller.with_effect(Effect::Write(inode));
        }
        let job = caller.job().cloned();
        let beginning_again = job.as_ref().filter(|it| it.is_beginning_again.load(Ordering::SeqCst));
        let changes = AttributeChanges {
            if_printed_by: beginning_again.and_then(|it| it.as_printer_to(inode)),
            ..changes
        };
        if changes.size == Some(0) && job.as_ref().is_some_and(|it| !it.printed.lock().contains_key(&inode.0))
        {
            caller.new_name = self.name_if_lock_file(inode);
        }
        let turn = self.client.truncations.turn_of(inode, thread);
        self.serve_attr(caller, reply, async move |client| {
            let may_be_by_path = changes.size.is_some() && job.is_some();
            if may_be_by_path && client.is_truncating_a_stream(inode, thread).await? {
                return Err(FileError::Invalid);
            }
            if changes.size.is_some() {
                pinned_pages::outwait_cut(&client.kernel_cache, &*client.inodes.get(inode)?).await?;
            }
            if let Some(size) = changes.size.filter(|_| handle.is_some()) {
                placement::refuse_rollback(&client, &*client.inodes.get(inode)?, size, thread).await?;
            }
            // A `write` that has announced itself clears set-id bits before it copies.
            let is_mode = changes.size.is_none() && (changes.mode.is_some() || changes.clears_set_id);
            let written = client.inodes.get(inode).ok();
            let written = written.filter(|it| is_mode && !it.state.lock().cached_writes.is_idle());
            let locked = client.note_locked(inode);
            // Earlier stores to a mapping must not move the time later. A truncation holds write-backs up.
            if changes.modified.is_some()
                && changes.size.is_none()
                && let Ok(known) = client.inodes.get(inode)
                && known.state.lock().handles.may_be_mapped()
            {
                client.kernel_cache.collect_stores(&known).await;
            }
            let is_sole_change = |known: &Arc<Inode>| {
                let state = known.state.lock();
                state.kernel_is_current()
                    && client.session.is_delegated(inode)
                    && client.session.leased(inode) == Some(state.attributes())
            };
            let current = client.inodes.get(inode).ok().filter(is_sole_change);
            let changed = client.files.set_attributes(inode, changes, user.as_ref(), turn.as_ref()).await?;
            client.standbys.before_showing(inode, job.as_ref()).await?;
            if let Some(known) = current.filter(|_| client.session.is_delegated(inode)) {
                // Only this call has changed the permissions, and the kernel takes them before it returns.
                known.state.lock().follow_permissions(&changed);
            }
            let answer = client.revalidator.for_change(changed, changes.size.is_some(), thread).await;
            drop(locked);
            if let Some(inode) = written {
                Gate::announce(&inode).await;
            }
            answer
        });
    }

    /// The `setattr` of one of our own threads, which changes nothing.
    fn serve_touch(&self, request: &Request, id: InodeId, reply: ReplyAttr) {
        let thread = request.pid();
        self.serve_attr(self.asking(request), reply, async move |client| {
            client.revalidator.for_touch(id, thread).await
        });
    }
}
