//! Makes a Unix connection again, so that each end has the address that it had.
//!
//! An end that was accepted has its listener's address, and the name may be gone by now, or another socket's.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use libc::*;
use nix::sched::CloneFlags;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::net::SocketAddrUnix;
use sk_manifest::{Socket, is_abstract};

use super::stash::{FIRST_NEW, SECOND_NEW, THIRD_NEW, renumber};
use crate::batch::Caller;

/// The ends that have yet to be given their paths.
#[derive(Default)]
pub struct LocalConnections(HashMap<PathBuf, Vec<OwnedFd>>);

impl LocalConnections {
    /// Leaves `socket` at [`FIRST_NEW`], and its peer at [`SECOND_NEW`].
    pub fn connect(&mut self, seed: &mut Caller, socket: &Socket) -> io::Result<()> {
        let ends = || [FIRST_NEW, SECOND_NEW].into_iter().zip(socket.former_addresses.iter().flatten());
        match ends().find(|(_, address)| is_abstract(address)) {
            Some((server, address)) => connect_by_name(seed, socket.kind, server, address)?,
            None => seed.make(|batch| {
                let numbers = batch.reserve(1);
                batch.call(SYS_socketpair, &[AF_UNIX as u64, socket.kind as u64, 0, numbers]);
            })?,
        }
        for (end, address) in ends() {
            let path: Vec<_> =
                address.iter().copied().skip(size_of::<sa_family_t>()).take_while(|&it| it != 0).collect();
            if !path.is_empty() {
                self.0
                    .entry(OsStr::from_bytes(&path).into())
                    .or_default()
                    .push(seed.tracee.descriptor(end as i32)?);
            }
        }
        Ok(())
    }

    /// Binds those ends in a thread whose root is an empty file system, which nobody else can reach.
    pub fn finish(self) -> io::Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let bind_all = move || {
            nix::sched::unshare(CloneFlags::CLONE_FS)?;
            for (path, ends) in self.0 {
                let context = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
                fsconfig_create(&context)?;
                let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
                rustix::process::fchdir(&root)?;
                rustix::process::chroot(".")?;
                path.parent().map(std::fs::create_dir_all).transpose()?;
                for end in ends {
                    rustix::net::bind(end, &SocketAddrUnix::new(&path)?)?;
                    std::fs::remove_file(&path)?;
                }
            }
            Ok(())
        };
        std::thread::Builder::new().name("bind".into()).spawn(bind_all)?.join().expect("it does not panic")
    }
}

/// The end at `server` is accepted from a listener that has the abstract `address` for a moment.
fn connect_by_name(seed: &mut Caller, kind: i32, server: u64, address: &[u8]) -> io::Result<()> {
    seed.make(|batch| {
        let place = batch.put(address);
        batch.call(SYS_socket, &[AF_UNIX as u64, (kind | SOCK_NONBLOCK) as u64]);
        batch.call(SYS_socket, &[AF_UNIX as u64, (kind | SOCK_NONBLOCK) as u64]);
        batch.call(SYS_bind, &[server, place, address.len() as u64]);
        // This leaves room for one connection, so ours fails if a stranger is quicker.
        batch.call(SYS_listen, &[server, 0]);
    })?;
    // After a failure so far, the address could be a stranger's.
    seed.make(|batch| {
        let place = batch.put(address);
        batch.call(SYS_connect, &[FIRST_NEW + SECOND_NEW - server, place, address.len() as u64]);
        batch.call(SYS_accept, &[server]);
        renumber(batch, THIRD_NEW, server);
    })
}
