//! Keeps an edge-triggered epoll entry from reporting again, after a move, what it has reported before.
//!
//! A new entry reports whatever holds. The rebuild takes that report away, but only if the job cannot be waiting for it:
//! an event too many costs a program one `EAGAIN`, and an event too few would hang it.

use std::io;

use libc::{AF_UNIX, EPOLLET, EPOLLONESHOT};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_manifest::{FileKind, Inode, OpenFile, Socket, SocketState, Watch};
use sk_sys::ptrace::Tracee;

/// Gives [`Watch::reported`]. The watched file and its epoll set are each named by a process and its descriptor.
pub fn reported(
    watch: &Watch,
    files: &[OpenFile],
    inodes: &[Inode],
    file: (Tracee, i32),
    set: (Tracee, i32),
) -> io::Result<u16> {
    // Any other kind can get news while the job is frozen.
    let is_still = match &files[watch.file.0].kind {
        FileKind::Event { .. } => true,
        FileKind::Inode { inode, .. } => matches!(inodes[inode.0], Inode::Pipe { name: None, .. }),
        FileKind::Socket(Socket { family: AF_UNIX, former_addresses, .. }) => former_addresses.is_some(),
        FileKind::Socket(Socket { state: SocketState::Connected { peer, .. }, .. }) => {
            peer.iter().chain([&watch.file]).all(|end| has_received_all(&files[end.0].kind))
        }
        _ => false,
    };
    // Nothing shows which entries of a set are due.
    if !is_still
        || watch.events as i32 & (EPOLLET | EPOLLONESHOT) != EPOLLET
        || holding(set, libc::EPOLLIN as u32)? != 0
    {
        return Ok(0);
    }
    holding(file, watch.events)
}

fn has_received_all(connection: &FileKind) -> bool {
    matches!(
        connection,
        FileKind::Socket(Socket { state: SocketState::Connected { undelivered: 0, .. }, .. })
    )
}

/// Whether the rebuilt file, which the process has under this number, has nothing new for the entry.
pub fn is_spent(watch: &Watch, process: Tracee, number: i32) -> bool {
    watch.reported != 0
        && holding((process, number), watch.events).is_ok_and(|events| events & !watch.reported == 0)
}

/// `poll` numbers its events as epoll does.
fn holding((process, number): (Tracee, i32), wanted: u32) -> io::Result<u16> {
    let file = process.descriptor(number)?;
    let mut asked = [PollFd::new(&file, PollFlags::from_bits_truncate(wanted as u16))];
    rustix::io::retry_on_intr(|| poll(&mut asked, Some(&Timespec::default())))?;
    Ok(asked[0].revents().bits())
}
