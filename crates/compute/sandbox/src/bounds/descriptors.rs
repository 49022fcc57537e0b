//! Counts what lies behind a job's descriptors: files, pipes, and sockets with their buffers and ports.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::os::fd::OwnedFd;

use sk_sys::measuring::compare_descriptor_tables;
use sk_sys::ptrace::Tracee;
use sk_sys::socket_list::{self, Socket};

use super::procfs::{distinct, numbers_in, read, sum_of};

/// Roughly what the kernel holds for an inode, and the monitor for its record of one.
const OBJECT_BYTES: u64 = 2 << 10;
/// Once a user's pipes take `fs.pipe-user-pages-soft`, each further one gets two pages (pipe(7)).
const PIPE_BYTES: u64 = 8 << 10;
/// With fewer sockets than this, and nothing in flight, a job is not worth listing all of the machine's.
const FEW_SOCKETS: usize = 8;

#[derive(Clone, Copy, Default)]
pub struct Held {
    pub bytes: u64,
    pub ports: u64,
}

/// A socket that is in flight, in a message, is in nobody's table. So a job that has descriptors in flight answers for all of
/// its user's sockets, unless that is root.
pub fn count(threads: &[u32], uid: u32) -> Held {
    let (mut objects, mut own_sockets, names) = (HashMap::new(), HashSet::new(), RandomState::new());
    let mut has_some_in_flight = false;
    for (thread, number, target) in all_of(threads) {
        let bytes = if target.starts_with("pipe:") { PIPE_BYTES } else { 0 };
        objects.insert(names.hash_one(&target), OBJECT_BYTES + bytes);
        if socket_inode(&target).is_some_and(|inode| own_sockets.insert(inode)) && uid != 0 {
            has_some_in_flight |= sum_of(&read(thread, &format!("fdinfo/{number}")), &["scm_fds:"]) > 0;
        }
    }
    let (mut bytes, mut ports) = (objects.values().sum(), HashSet::new());
    if own_sockets.len() >= FEW_SOCKETS || has_some_in_flight {
        socket_list::list(|socket: Socket| {
            if own_sockets.contains(&socket.inode) || (has_some_in_flight && socket.uid == uid) {
                bytes += socket.bytes;
                ports.extend(socket.port);
            }
        });
    }
    Held { bytes, ports: ports.len() as u64 }
}

/// Copies of these threads' descriptors for sockets. This can wait for a thread that is in an `execve`.
pub fn copy_sockets(threads: &[u32]) -> Vec<OwnedFd> {
    let sockets = all_of(threads).filter(|(.., target)| socket_inode(target).is_some());
    sockets.filter_map(|(thread, number, _)| Tracee(thread as i32).descriptor(number as i32).ok()).collect()
}

/// Each descriptor once: a thread that has it, its number, and what `/proc` says that it leads to.
fn all_of(threads: &[u32]) -> impl Iterator<Item = (u32, u32, String)> {
    let tables = distinct(threads.iter().copied(), |&left, &right| compare_descriptor_tables(left, right));
    tables.into_iter().flat_map(|thread| {
        numbers_in(&format!("/proc/{thread}/fd")).filter_map(move |number| {
            let target = std::fs::read_link(format!("/proc/{thread}/fd/{number}")).ok()?;
            Some((thread, number, target.to_string_lossy().into_owned()))
        })
    })
}

fn socket_inode(target: &str) -> Option<u64> {
    target.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
}
