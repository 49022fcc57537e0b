//! Saves and rebuilds the sockets of a [`Tripwire`](sk_sys::tripwire::Tripwire). No other use of `O_ASYNC` can be saved.

use std::io;

use libc::{AF_UNIX, F_SETFL, F_SETOWN, O_ASYNC, SIGKILL, SYS_fcntl};
use linux_raw_sys::general::{F_OWNER_PGRP, F_SETSIG};
use sk_manifest::{FileKind, Live, Manifest, Pid, Refusal};

use crate::batch::Caller;

/// From what `F_GETOWN_EX` and `F_GETSIG` have given.
pub fn killed_group(owner_kind: u32, owner: Pid, signal: i32) -> Option<Pid> {
    (signal == SIGKILL && (owner_kind == F_OWNER_PGRP || owner == 0)).then_some(owner)
}

pub fn refuse_other_notices(manifest: &Manifest) -> Result<(), Refusal> {
    for descriptor in manifest.live_processes().flat_map(|live| &live.descriptors) {
        let file = &manifest.files[descriptor.file.0];
        let is_known = match &file.kind {
            FileKind::Socket(socket) if file.flags & O_ASYNC != 0 => {
                socket.family == AF_UNIX && descriptor.killed_group.is_some()
            }
            _ => descriptor.killed_group.is_none(),
        };
        if !is_known {
            return Err(Refusal::Lasting("it has a socket with O_ASYNC, or a file with F_SETSIG".into()));
        }
    }
    Ok(())
}

/// Call it last, when every group exists and nothing more is sent through the sockets.
pub fn arm(leader: &mut Caller, manifest: &Manifest, live: &Live) -> io::Result<()> {
    live.descriptors.iter().filter_map(|it| Some((it, it.killed_group?))).try_for_each(
        |(descriptor, group)| {
            let flags = manifest.files[descriptor.file.0].flags;
            leader.make(|batch| {
                for (setting, value) in [(F_SETOWN, -group), (F_SETSIG as i32, SIGKILL), (F_SETFL, flags)] {
                    batch.call(SYS_fcntl, &[descriptor.number as u64, setting as u64, value as u64]);
                }
            })
        },
    )
}
