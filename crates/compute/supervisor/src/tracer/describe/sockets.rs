//! Unix and TCP sockets whose peers, if they have any, are within the job.

use std::cell::Cell;
use std::collections::HashMap;
use std::ffi::{CStr, CString, OsStr};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, Instant};

use libc::*;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::RecvFlags;
use sk_manifest::{
    FileIndex, FileKind, OpenFile, PeerCredentials, Socket, SocketName, SocketState, is_abstract,
};
use sk_sys::checkpoint::{socket_address, socket_option};
use sk_sys::ptrace::Tracee;
use sk_sys::socket_list::{self, UnixSocket};

use super::inodes::Inodes;
use super::tcp::{self, SendQueue, word};
use super::{Result, lasting, not_now};
use crate::batch::Caller;
use crate::identity::Identity;
use crate::procfs::{self, Fields};
use crate::resumed::Resumed;
use crate::socket_options;

/// A delayed acknowledgement takes up to 40 ms on loopback.
const ACKNOWLEDGEMENT_WAIT: Duration = Duration::from_millis(60);
/// No manifest could hold more.
const COPIED_BYTES_MAX: usize = 64 << 20;
/// The states of `netinet/tcp.h`, which Unix sockets use too.
const ESTABLISHED: u8 = 1;
const FIN_WAIT2: u8 = 5;
const CLOSE: u8 = 7;
const CLOSE_WAIT: u8 = 8;
const LISTEN: u8 = 10;
/// In `struct tcp_info`, where a listener has its backlog.
const BACKLOG_OFFSET: usize = 28;

/// One end of a connection, by which its peer finds it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum End {
    Unix { inode: u64 },
    Tcp { own: (IpAddr, u16), peer: (IpAddr, u16) },
}

#[derive(Default)]
pub struct Sockets {
    ends: HashMap<End, FileIndex>,
    wanted_peers: Vec<(FileIndex, End)>,
    /// Our copies of the connected TCP sockets.
    connections: Vec<(FileIndex, OwnedFd)>,
    /// Those whose peers have been closed, each with the address that its peer had.
    widowed: Vec<(FileIndex, Vec<u8>)>,
    /// The Unix sockets whose credentials have yet to be asked for, each with its descriptor.
    unasked: Vec<(FileIndex, i32)>,
    copied_bytes: Cell<usize>,
}

impl Sockets {
    /// The socket is to be the open file with this `index`.
    pub fn describe(
        &mut self,
        process: Tracee,
        number: i32,
        inode: u64,
        index: FileIndex,
        inodes: &Inodes,
    ) -> Result<Socket> {
        if let Some([level, name]) = inodes.job.unsaved_options.borrow().get(&inode) {
            return lasting(format!(
                "has set a socket option that cannot be saved, number {name} of level {level}"
            ));
        }
        let socket = process.descriptor(number)?;
        let integer = |name| socket_option(&socket, SOL_SOCKET, name).map(|value| word(&value, 0) as i32);
        let (family, kind, address) =
            (integer(SO_DOMAIN)?, integer(SO_TYPE)?, socket_address(&socket, false)?);

        // This comes first, since even a peek would take the error away.
        if is_ready(&socket, PollFlags::ERR | PollFlags::PRI)?
            || integer(SO_PEEK_OFF).is_ok_and(|offset| offset >= 0)
        {
            return not_now("has a socket with an unread error, urgent data or a peek offset");
        }
        if integer(SO_BINDTOIFINDEX)? != 0 {
            return lasting("has a socket that is bound to one of its node's network devices");
        }
        // The kernel does not show how many such sends it has numbered.
        if integer(SO_ZEROCOPY)? != 0 {
            return lasting("has a socket with SO_ZEROCOPY");
        }
        if socket_option(&socket, SOL_TCP, TCP_ULP).is_ok_and(|name| !name.is_empty()) {
            return not_now("has a connection that uses the kernel's TLS (TCP_ULP)");
        }
        let (state, is_bound) = match (family, integer(SO_PROTOCOL)?) {
            (AF_UNIX, _) => {
                if Fields::of(process.0, &format!("fdinfo/{number}"))?.number("scm_fds:", 10)? != 0 {
                    return not_now("is being sent a descriptor");
                }
                (self.unix_state(&socket, kind, inode, index)?, address.len() > size_of::<sa_family_t>())
            }
            (AF_INET | AF_INET6, IPPROTO_TCP) => {
                (self.tcp_state(&socket, index)?, address[2..].iter().any(|&byte| byte != 0))
            }
            (AF_INET | AF_INET6, _) => return not_now("has a UDP socket, or another that is not for TCP"),
            _ => return not_now(format!("has a socket of the address family {family}")),
        };
        let is_listener = matches!(state, SocketState::Listening { .. });
        if is_listener && is_ready(&socket, PollFlags::IN)? {
            return not_now("has yet to accept a connection");
        }
        // A connected Unix socket gets its address back, but no name in any folder.
        let is_paired = family == AF_UNIX && matches!(state, SocketState::Connected { .. });
        if is_paired && is_bound && kind == SOCK_DGRAM {
            return lasting("has a datagram socket that is both bound and connected");
        }
        if is_paired || family == AF_UNIX && is_listener {
            self.unasked.push((index, number));
        }
        let former_addresses =
            if is_paired { Some([address.clone(), socket_address(&socket, true)?]) } else { None };
        if former_addresses.as_ref().is_some_and(|both| both.iter().all(|it| is_abstract(it))) {
            return not_now("has a Unix connection with an abstract name at each end");
        }
        let address = (is_bound && !is_paired).then_some(address);
        let path = address
            .as_ref()
            .filter(|_| family == AF_UNIX)
            .and_then(|it| CStr::from_bytes_until_nul(&it[2..]).ok());
        let name = path.filter(|path| !path.is_empty()).map(|path| name_of(process, inode, path, inodes));
        Ok(Socket {
            family,
            kind,
            name: name.transpose()?,
            address,
            options: socket_options::changed(&socket, matches!(state, SocketState::Connected { .. }))?,
            state,
            peer_credentials: None,
            former_addresses,
        })
    }

    /// Only a process of the job is told the job's own pid for a peer that has gone.
    pub fn ask_for_peers(
        &mut self,
        caller: &mut Caller,
        resumed: &Resumed,
        files: &mut [OpenFile],
    ) -> io::Result<()> {
        let (unasked, mut batch) = (std::mem::take(&mut self.unasked), caller.batch());
        let mut ask = |descriptor: i32| {
            let (place, length) = (batch.reserve(2), batch.put_words(&[size_of::<ucred>() as u64]));
            batch.call(
                SYS_getsockopt,
                &[descriptor as u64, SOL_SOCKET as u64, SO_PEERCRED as u64, place, length],
            );
            place
        };
        let places: Vec<_> = unasked.iter().map(|&(_, descriptor)| ask(descriptor)).collect();
        if places.is_empty() {
            return Ok(());
        }
        let results = caller.run(batch)?;
        for ((index, descriptor), place) in unasked.into_iter().zip(places) {
            let FileKind::Socket(socket) = &mut files[index.0].kind else {
                unreachable!("only sockets are asked")
            };
            let [first, group] = results.words(place);
            let found = Identity::of(procfs::descriptor_path(caller.tracee.0, descriptor))?;
            let told = PeerCredentials { pid: first as i32, user: (first >> 32) as u32, group: group as u32 };
            socket.peer_credentials =
                Some(*resumed.peers.get(&[found.device, found.number]).unwrap_or(&told));
        }
        Ok(())
    }

    /// Tells each connected socket in `files` its peer.
    pub fn pair(&self, files: &mut [OpenFile]) -> Result<()> {
        for (index, peer) in &self.widowed {
            let FileKind::Socket(socket) = &mut files[index.0].kind else {
                unreachable!("only sockets have peers")
            };
            socket.former_addresses = socket.address.clone().map(|own| [own, peer.clone()]);
        }
        for (index, wanted) in &self.wanted_peers {
            let FileKind::Socket(Socket { state: SocketState::Connected { peer, .. }, .. }) =
                &mut files[index.0].kind
            else {
                unreachable!("only connected sockets want peers");
            };
            *peer = match (self.ends.get(wanted), wanted) {
                (Some(&found), _) => Some(found),
                (None, End::Unix { .. }) => {
                    return not_now(
                        "it has a Unix socket whose peer is outside the job, as `srun` and `splitkernel run` do",
                    );
                }
                (None, End::Tcp { own, .. }) => {
                    return not_now(format!(
                        "it is connected to {}, outside the job",
                        SocketAddr::from(*own)
                    ));
                }
            };
        }
        Ok(())
    }

    fn unix_state(
        &mut self,
        socket: &OwnedFd,
        kind: i32,
        inode: u64,
        index: FileIndex,
    ) -> Result<SocketState> {
        let UnixSocket { state, peer, backlog, may_send, may_receive, .. } = socket_list::unix_socket(inode)?;
        match peer {
            _ if state == LISTEN => return Ok(SocketState::Listening { backlog }),
            // Messages have borders, and a peek shows only the first.
            _ if kind != SOCK_STREAM && (is_ready(socket, PollFlags::IN)? || !may_send) => {
                return not_now("has a socket with unread messages, or one that has been shut down");
            }
            None => return Ok(SocketState::Unconnected),
            Some(0) if may_send || may_receive => {
                return not_now("has a connection that has yet to be accepted");
            }
            Some(0) => {}
            Some(peer) => self.connect(index, End::Unix { inode }, End::Unix { inode: peer }),
        }
        let unread = unread(socket)?;
        self.count_copy(unread.len())?;
        if !unread.is_empty() && sk_sys::socket::names_senders(socket) {
            return not_now("has a socket with unread credentials");
        }
        Ok(SocketState::Connected { peer: None, unread, may_send, undelivered: 0 })
    }

    fn tcp_state(&mut self, socket: &OwnedFd, index: FileIndex) -> Result<SocketState> {
        let information = socket_option(socket, SOL_TCP, TCP_INFO)?;
        match information[0] {
            LISTEN => return Ok(SocketState::Listening { backlog: word(&information, BACKLOG_OFFSET) }),
            CLOSE if !is_ready(socket, PollFlags::RDHUP)? => return Ok(SocketState::Unconnected),
            ESTABLISHED | FIN_WAIT2 if is_ready(socket, PollFlags::RDHUP)? => {
                return not_now("has a TCP connection that it has shut down for reading");
            }
            ESTABLISHED | FIN_WAIT2 | CLOSE_WAIT => {}
            _ => return not_now("has a TCP connection that is being opened or closed"),
        }
        let plain = |address: Option<_>| {
            let address =
                address.and_then(|it| SocketAddr::try_from(it).ok()).ok_or(io::ErrorKind::NotConnected)?;
            io::Result::Ok((address.ip().to_canonical(), address.port()))
        };
        let (own, peer) = (
            plain(rustix::net::getsockname(socket).ok())?,
            plain(rustix::net::getpeername(socket).ok().flatten())?,
        );
        if information[0] == CLOSE_WAIT && tcp::has_closed(peer, own.1) {
            self.widowed.push((index, socket_address(socket, true)?));
        } else {
            self.connect(index, End::Tcp { own, peer }, End::Tcp { own: peer, peer: own });
        }
        self.connections.push((index, socket.try_clone()?));
        Ok(SocketState::Connected {
            peer: None,
            unread: Vec::new(),
            may_send: information[0] != FIN_WAIT2,
            undelivered: 0,
        })
    }

    /// Gives each TCP socket all that its peer has been given to send, and that it has yet to read.
    pub fn add_unread_bytes(&self, files: &mut [OpenFile]) -> Result<()> {
        let deadline = Instant::now() + ACKNOWLEDGEMENT_WAIT;
        // Bytes go on moving from senders to receivers, so the senders are read first.
        let (mut queues, empty) = (HashMap::new(), SendQueue::default());
        for (index, socket) in &self.connections {
            let queue = SendQueue::of(socket, deadline)?;
            self.count_copy(queue.bytes())?;
            queues.insert(*index, queue);
        }
        for (index, socket) in &self.connections {
            if let FileKind::Socket(Socket {
                state: SocketState::Connected { unread: bytes, peer, undelivered, .. },
                ..
            }) = &mut files[index.0].kind
            {
                let queue = peer.map_or(&empty, |peer| &queues[&peer]);
                let (delivered, rest) = queue.continue_at(socket, || unread(socket))?;
                self.count_copy(delivered.len())?;
                (*bytes, *undelivered) = (delivered, rest.len() as u64);
                bytes.extend(rest);
            }
        }
        Ok(())
    }

    fn count_copy(&self, bytes: usize) -> Result<()> {
        self.copied_bytes.update(|earlier| earlier + bytes);
        match self.copied_bytes.get() {
            ..=COPIED_BYTES_MAX => Ok(()),
            _ => not_now(format!("it has over {} MiB waiting in its sockets", COPIED_BYTES_MAX >> 20)),
        }
    }

    fn connect(&mut self, index: FileIndex, own: End, peer: End) {
        self.ends.insert(own, index);
        self.wanted_peers.push((index, peer));
    }
}

pub fn is_ready(socket: &OwnedFd, events: PollFlags) -> io::Result<bool> {
    let mut polled = [PollFd::new(socket, events)];
    rustix::io::retry_on_intr(|| rustix::event::poll(&mut polled, Some(&Timespec::default())))?;
    Ok(polled[0].revents().intersects(events))
}

fn unread(socket: &OwnedFd) -> Result<Vec<u8>> {
    let mut bytes = vec![0; rustix::io::ioctl_fionread(socket).map_err(io::Error::from)? as usize];
    let peeked = rustix::net::recv(socket, &mut bytes[..], RecvFlags::PEEK | RecvFlags::DONTWAIT);
    match bytes.is_empty() || peeked.is_ok_and(|(length, _)| length == bytes.len()) {
        true => Ok(bytes),
        false => not_now("has a socket whose unread bytes cannot be read in one piece"),
    }
}

/// The name must still be this socket's, and in a folder that no other job can reach.
fn name_of(process: Tracee, inode: u64, address: &CStr, inodes: &Inodes) -> Result<SocketName> {
    let folder = inodes.as_job_sees(&std::fs::read_link(format!("/proc/{}/cwd", process.0))?);
    let path = folder.join(OsStr::from_bytes(address.to_bytes()));
    let seen_here = [format!("/proc/{}/root", process.0).as_bytes(), path.as_os_str().as_bytes()].concat();
    let bound_to = socket_list::unix_socket(inode)?.bound_to;
    let is_private =
        |found: &Identity| ["/tmp", "/dev/shm"].iter().any(|it| inodes.mounts.device(it) == found.device);
    match Identity::of(OsStr::from_bytes(&seen_here)) {
        Ok(found) if is_private(&found) && Some(found.number as u32) == bound_to => {
            let path = CString::new(path.as_os_str().as_bytes()).map_err(io::Error::from)?;
            Ok(SocketName { path, mode: found.mode, owner: found.owner })
        }
        _ => lasting(format!(
            "has a socket at {address:?}, which is not in /tmp or /dev/shm, or is no longer there"
        )),
    }
}
