//! Requests for extended attributes and ACLs.

use std::sync::Arc;

use fuser::{Errno, INodeNo, Mode, Owner, ReplyEmpty, ReplyXattr, Request};
use sk_protocol::storage::{
    ACCESS_ACL, Change, DEFAULT_ACL, FileError, FileKind, Name, NewInode, XattrChange, XattrMode,
};

use super::Volume;
use crate::callers::identity;
use crate::client::Client;

/// Capabilities and security labels would have no effect here, and `trusted.` is for a machine's own administrator.
fn is_supported(name: &[u8]) -> bool {
    name.starts_with(b"user.") || name == ACCESS_ACL || name == DEFAULT_ACL
}

impl Volume {
    pub(super) fn new_inode(
        &self,
        parent: INodeNo,
        kind: FileKind,
        (mode, umask): (Mode, Mode),
        owner: Owner,
    ) -> NewInode {
        let folder = self.client.inodes.get(self.root.inode(parent));
        let may_have_default_acl = folder.is_ok_and(|folder| folder.state.lock().attributes().has_xattrs);
        let masked_bits = if may_have_default_acl { mode.bits() & umask.bits() } else { 0 };
        NewInode { masked_bits, ..NewInode::new(kind, mode.bits() & !umask.bits(), owner.uid, owner.gid) }
    }

    /// With no name, it lists the names. With a size of zero, it tells only the answer's length.
    pub(super) fn serve_getxattr(
        &self,
        request: &Request,
        ino: INodeNo,
        name: Option<Name>,
        size: u32,
        reply: ReplyXattr,
    ) {
        if name.as_ref().is_some_and(|name| !is_supported(name)) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let id = self.root.inode(ino);
        let work = async move |client: Arc<Client>| {
            let mut xattrs = client.namespace.xattrs(id).await?;
            match name {
                Some(name) => xattrs.remove(&name).ok_or(FileError::NoXattr),
                None => Ok(xattrs.into_keys().flat_map(|name| name.into_iter().chain([0])).collect()),
            }
        };
        self.serve(self.asking(request), reply, work, move |reply, value: Vec<u8>| match size {
            0 => reply.size(value.len() as u32),
            _ if value.len() > size as usize => reply.error(Errno::ERANGE),
            _ => reply.data(&value),
        });
    }

    /// With no value, it removes the attribute.
    pub(super) fn serve_setxattr(
        &self,
        request: &Request,
        ino: INodeNo,
        name: Name,
        value: Option<Vec<u8>>,
        mode: XattrMode,
        reply: ReplyEmpty,
    ) {
        if !is_supported(&name) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let (id, user) = (self.root.inode(ino), self.user(request));
        let caller = request
            .uid()
            .zip(request.gid())
            .filter(|_| name == ACCESS_ACL)
            .and_then(|(uid, gid)| identity::of_thread(request.pid(), uid, gid));
        self.client.files.end_writes_to(id);
        self.serve_empty(self.changing(request), reply, async move |client| {
            let (inode, _locked) = (client.inodes.get(id)?, client.note_locked(id));
            client.namespace.settle_change_time(&inode).await;
            let known = inode.state.lock().attributes();
            let clears_set_group_id =
                caller.is_some_and(|it| !it.groups.contains(&known.gid) && !it.is_privileged_over(&known));
            let change = XattrChange { name, value, mode, clears_set_group_id };
            client.namespace.change_for(Change::SetXattr { inode: id, change }, user.as_ref()).await?;
            // An answer that is under way has the old change time, and perhaps the old mode.
            client.kernel_cache.drop_attributes(&inode);
            Ok(())
        });
    }
}
