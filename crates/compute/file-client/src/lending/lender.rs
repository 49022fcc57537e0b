//! The thread that looks up the names that have earned a loan, so that it can be given their lifetimes.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rustix::fs::{AtFlags, StatxFlags, statx};
use sk_protocol::storage::InodeId;
use sk_sys::descriptors::spawn_apart;

use super::Loans;
use super::orders::Order;
use super::trial::locate;
use crate::inode::Inode;

/// The answer to the lookup that earned the loan has no lifetime, and would end the loan if it were applied last.
const HEAD_START: Duration = Duration::from_micros(200);
/// Folders that other nodes have moved can seem to be their own ancestors.
const DEPTH_MAX: usize = 128;

/// The thread lasts as long as the process, since it must not be the one that closes the session's descriptors.
pub fn start(loans: Arc<Loans>, mount: PathBuf) -> io::Result<()> {
    spawn_apart("fuse-lender", move || {
        loans.lender_thread.store(sk_colocation::this_thread(), Ordering::Release);
        let top = File::open(&mount).and_then(|top| loans.trial.run(&top).map(|()| top));
        match &top {
            Ok(_) => loans.is_lending.store(true, Ordering::Release),
            Err(error) => {
                tracing::warn!(%error, "paths will be slow: this kernel is lent no names or attributes")
            }
        }
        while let Ok(top) = &top {
            loans.orders.wait_for_any();
            let mut lender = Lender { loans: &loans, top, folders: Vec::new() };
            while let Some(order) = loans.orders.next() {
                lender.carry_out(order);
                loans.prune_lent_names();
            }
        }
    })?;
    Ok(())
}

struct Lender<'a> {
    loans: &'a Loans,
    top: &'a File,
    /// The folders from the top down to the last name's. The next name mostly shares them, and the top is never leased.
    folders: Vec<(InodeId, OwnedFd)>,
}

/// Opens the name, if it is this inode's.
fn pin(folder: BorrowedFd, name: &[u8], inode: InodeId) -> Option<OwnedFd> {
    let pinned = locate(folder, name).ok()?;
    let found = statx(&pinned, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    (found.stx_ino == inode.0).then_some(pinned)
}

impl Lender<'_> {
    fn carry_out(&mut self, order: Order) {
        let (Order::Earned(id, _) | Order::InIdleTime(id)) = order;
        let Ok(inode) = self.loans.inodes.get(id) else { return };
        match order {
            Order::Earned(_, at) => std::thread::sleep(HEAD_START.saturating_sub(at.elapsed())),
            Order::InIdleTime(_) => {
                let mut state = inode.state.lock();
                let standing = self.loans.standing(&state);
                // Otherwise each of the lookups would ask the names group.
                let is_folder_leased = state
                    .lease
                    .place()
                    .is_some_and(|(folder, _)| self.loans.session.leased(*folder).is_some());
                state.lease.order_in_idle_time(standing, is_folder_leased);
            }
        }
        if inode.state.lock().lease.begin_loan() {
            self.look_up_twice(&inode);
            inode.state.lock().lease.end_loan();
        }
    }

    fn look_up_twice(&mut self, inode: &Inode) -> Option<()> {
        let (parent, name) = inode.state.lock().lease.place()?.clone();
        let folder = self.open_folder(parent, 0)?;
        let _pinned = pin(folder, &name, inode.id)?;
        if inode.state.lock().lease.note_pinned() {
            locate(folder, &name).ok()?;
        }
        Some(())
    }

    /// By its path, since opening a folder by its file handle would expire its own name.
    fn open_folder(&mut self, folder: InodeId, depth: usize) -> Option<BorrowedFd<'_>> {
        if folder == InodeId::ROOT {
            self.folders.clear();
            return Some(self.top.as_fd());
        }
        match self.folders.iter().position(|(open, _)| *open == folder) {
            Some(index) => self.folders.truncate(index + 1),
            None if depth + self.folders.len() < DEPTH_MAX => {
                let (parent, name) = self.loans.inodes.get(folder).ok()?.state.lock().lease.place()?.clone();
                let opened = pin(self.open_folder(parent, depth + 1)?, &name, folder)?;
                self.folders.push((folder, opened));
            }
            None => self.folders.clear(),
        }
        Some(self.folders.last()?.1.as_fd())
    }
}
