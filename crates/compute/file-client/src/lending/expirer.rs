//! The thread that ends the lifetimes of names, by opening their inodes by file handle (`fuse_get_dentry`).

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::mpsc::{self, Sender};

use sk_protocol::storage::InodeId;
use sk_sys::descriptors::spawn_apart;
use sk_sys::file_handle::locate_fuse_inode;
use tokio::sync::oneshot;

type Waiter = oneshot::Sender<bool>;

pub struct Expirer(Sender<(InodeId, Waiter)>);

/// Says whether the inode's name has no lifetime now. That is so too if the kernel has forgotten the inode.
pub fn expire_name(mount: &File, inode: InodeId) -> bool {
    locate_fuse_inode(mount.as_fd(), inode.0)
        .err()
        .is_none_or(|error| error.raw_os_error() == Some(libc::ESTALE))
}

impl Expirer {
    pub fn start(mount: PathBuf) -> io::Result<Self> {
        let (sender, orders) = mpsc::channel();
        let (hand_over, outcomes) = mpsc::channel::<Vec<(bool, Waiter)>>();
        // Waking a task takes a descriptor of the runtime's, which the thread that calls the mount lacks.
        let wake =
            move || outcomes.into_iter().flatten().for_each(|(outcome, waiter)| _ = waiter.send(outcome));
        std::thread::Builder::new().name("fuse-waker".into()).spawn(wake)?;
        spawn_apart("fuse-expirer", move || {
            let mut top = File::open(&mount);
            while let Ok(first) = orders.recv() {
                top = top.or_else(|_| File::open(&mount));
                let expire =
                    |(inode, waiter)| (top.as_ref().is_ok_and(|top| expire_name(top, inode)), waiter);
                let batch: Vec<_> = [first].into_iter().chain(orders.try_iter()).collect();
                _ = hand_over.send(batch.into_iter().map(expire).collect());
            }
        })?;
        Ok(Self(sender))
    }

    /// Says whether it has worked.
    pub async fn expire(&self, inode: InodeId) -> bool {
        let (waiter, outcome) = oneshot::channel();
        self.0.send((inode, waiter)).is_ok() && outcome.await == Ok(true)
    }
}
