//! The thread that looks up the names that have earned a loan, so that it can be given their lifetimes.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, StatxFlags, statx};
use sk_protocol::storage::InodeId;
use sk_sys::descriptors::spawn_apart;

use super::Loans;
use super::trial::locate;
use crate::inode::Inode;

/// A name that finds the queue full earns its loan again.
const ORDERS_MAX: usize = 16_384;
/// The answer to the lookup that earned the loan has no lifetime, and would end the loan if it were applied last.
const HEAD_START: Duration = Duration::from_millis(2);
/// Folders that other nodes have moved can seem to be their own ancestors.
const DEPTH_MAX: usize = 128;

/// The thread lasts as long as the process, since it must not be the one that closes the session's descriptors.
pub fn start(loans: Arc<Loans>, mount: PathBuf) -> io::Result<SyncSender<(InodeId, Instant)>> {
    let (sender, orders) = mpsc::sync_channel::<(InodeId, Instant)>(ORDERS_MAX);
    spawn_apart("fuse-lender", move || {
        loans.lender_thread.store(sk_colocation::this_thread(), Ordering::Release);
        let top = File::open(&mount).and_then(|top| loans.trial.run(&top).map(|()| top));
        match &top {
            Ok(_) => loans.is_lending.store(true, Ordering::Release),
            Err(error) => {
                tracing::warn!(%error, "paths will be slow: this kernel is lent no names or attributes")
            }
        }
        while let Ok(first) = orders.recv()
            && let Ok(top) = &top
        {
            let mut lender = Lender { loans: &loans, top, folder: None };
            for (id, earned_at) in [first].into_iter().chain(orders.try_iter()) {
                std::thread::sleep(HEAD_START.saturating_sub(earned_at.elapsed()));
                if let Ok(inode) = loans.inodes.get(id)
                    && inode.state.lock().lease.begin_loan()
                {
                    lender.look_up_twice(&inode);
                    inode.state.lock().lease.end_loan();
                }
            }
        }
    })?;
    Ok(sender)
}

struct Lender<'a> {
    loans: &'a Loans,
    top: &'a File,
    /// The last name's, which is mostly the next one's too.
    folder: Option<(InodeId, OwnedFd)>,
}

impl Lender<'_> {
    fn look_up_twice(&mut self, inode: &Inode) -> Option<()> {
        let (parent, name) = inode.state.lock().lease.place()?.clone();
        if self.folder.as_ref().is_none_or(|(open, _)| *open != parent) {
            // Opening the folder by its file handle would expire its own name.
            self.folder = Some((parent, locate(self.top, &self.path_of(parent)?).ok()?));
        }
        let (_, folder) = self.folder.as_ref()?;
        let pinned = locate(folder, &name).ok()?;
        let found =
            statx(&pinned, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        if found.stx_ino == inode.id.0 && inode.state.lock().lease.note_pinned() {
            locate(folder, &name).ok()?;
        }
        Some(())
    }

    fn path_of(&self, mut folder: InodeId) -> Option<Vec<u8>> {
        let mut names = vec![b".".to_vec()];
        while folder != InodeId::ROOT && names.len() < DEPTH_MAX {
            let name;
            (folder, name) = self.loans.inodes.get(folder).ok()?.state.lock().lease.place()?.clone();
            names.insert(1, name);
        }
        (folder == InodeId::ROOT).then(|| names.join(&b'/'))
    }
}
