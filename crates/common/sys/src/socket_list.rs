//! The machine's sockets, as the kernel lists them for `ss`. See sock_diag(7).

use std::collections::HashSet;
use std::fs::File;
use std::net::{TcpListener, UdpSocket};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
use rustix::thread::move_into_link_name_space;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const HEADER_BYTES: usize = 16;
const ALL_STATES: [u8; 4] = [0xff; 4];
const TCP_LISTEN: u8 = 10;
const LOOPBACK: &str = "127.0.0.1:0";

/// `UDIAG_SHOW_PEER`, `_RQLEN`, `_MEMINFO` and `_UID`.
const UNIX_SHOW: u32 = 0x04 | 0x10 | 0x20 | 0x40;
const UNIX_SHOW_NAME_INODE: u32 = 0x02;
const UNIX_DIAG_VFS: u16 = 1;
const UNIX_DIAG_PEER: u16 = 2;
const UNIX_DIAG_RQLEN: u16 = 4;
const UNIX_DIAG_MEMINFO: u16 = 5;
const UNIX_DIAG_SHUTDOWN: u16 = 6;
const UNIX_DIAG_UID: u16 = 7;
const INET_DIAG_SKMEMINFO: u16 = 7;

/// The network namespace whose sockets this process lists, unless that is its own.
static NAMESPACE: OnceLock<File> = OnceLock::new();

/// For a shim whose job has a network of its own.
pub fn look_in(namespace: File) {
    _ = NAMESPACE.set(namespace);
}

pub struct Socket {
    pub inode: u64,
    pub uid: u32,
    /// What its queues take.
    pub bytes: u64,
    pub port: Option<u16>,
    pub peer_port: Option<u16>,
}

/// Whether this kernel lists a socket of each kind. One that lacks the modules for that answers as if there were none.
pub fn can_list_sockets() -> bool {
    let inodes_of_samples = || {
        let (unix, _) = UnixStream::pair()?;
        let samples: [OwnedFd; 3] =
            [unix.into(), TcpListener::bind(LOOPBACK)?.into(), UdpSocket::bind(LOOPBACK)?.into()];
        let inodes = samples.iter().map(|socket| Ok(rustix::fs::fstat(socket)?.st_ino));
        std::io::Result::Ok((inodes.collect::<std::io::Result<HashSet<u64>>>()?, samples))
    };
    let Ok((mut unseen, _samples)) = inodes_of_samples() else { return false };
    list(|socket| _ = unseen.remove(&socket.inode));
    unseen.is_empty()
}

/// Leaves out the kinds that this kernel cannot list.
pub fn list(mut found: impl FnMut(Socket)) {
    let unix = [&[libc::AF_UNIX as u8, 0, 0, 0][..], &ALL_STATES, &[0; 4], &UNIX_SHOW.to_ne_bytes(), &[0; 8]];
    dump(&unix.concat(), |answer| parse_unix(answer).into_iter().for_each(&mut found));
    for family in [libc::AF_INET, libc::AF_INET6] {
        for protocol in [libc::IPPROTO_TCP, libc::IPPROTO_UDP] {
            let kind = [family as u8, protocol as u8, 1 << (INET_DIAG_SKMEMINFO - 1), 0];
            let request = [&kind[..], &ALL_STATES, &[0; 48]].concat();
            dump(&request, |answer| parse_inet(answer).into_iter().for_each(&mut found));
        }
    }
}

pub struct UnixSocket {
    pub state: u8,
    /// Its peer's inode, which is zero for one that has been closed or has yet to be accepted.
    pub peer: Option<u64>,
    /// The lower half of the number of the inode that it is bound to.
    pub bound_to: Option<u32>,
    pub backlog: u32,
    pub may_send: bool,
    pub may_receive: bool,
}

pub fn unix_socket(inode: u64) -> std::io::Result<UnixSocket> {
    let (inode, show) = ((inode as u32).to_ne_bytes(), (UNIX_SHOW | UNIX_SHOW_NAME_INODE).to_ne_bytes());
    let request = [&[libc::AF_UNIX as u8, 0, 0, 0][..], &ALL_STATES, &inode, &show, &[0xff; 8]];
    let parse = |answer: &[u8]| {
        let value = |kind| attribute(answer.get(16..)?, kind);
        let shutdown = *value(UNIX_DIAG_SHUTDOWN)?.first()?;
        Some(UnixSocket {
            state: *answer.get(2)?,
            peer: value(UNIX_DIAG_PEER).and_then(|peer| word(peer, 0)).map(u64::from),
            bound_to: value(UNIX_DIAG_VFS).and_then(|name| word(name, 0)),
            backlog: word(value(UNIX_DIAG_RQLEN)?, 4)?,
            may_receive: shutdown & 1 == 0,
            may_send: shutdown & 2 == 0,
        })
    };
    let mut found = None;
    ask(&request.concat(), 0, |answer| found = parse(answer));
    found.ok_or_else(|| std::io::Error::other("the kernel does not list one of its Unix sockets"))
}

fn dump(request: &[u8], answered: impl FnMut(&[u8])) -> Option<()> {
    ask(request, libc::NLM_F_DUMP, answered)
}

fn ask(request: &[u8], scope: i32, mut answered: impl FnMut(&[u8])) -> Option<()> {
    let (length, flags) = ((HEADER_BYTES + request.len()) as u32, (libc::NLM_F_REQUEST | scope) as u16);
    let header =
        [&length.to_ne_bytes()[..], &SOCK_DIAG_BY_FAMILY.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8]];
    let kernel = connect()?;
    rustix::net::send(&kernel, &[&header.concat(), request].concat(), SendFlags::empty()).ok()?;
    let mut buffer = vec![0; 32 << 10];
    loop {
        let receive = || rustix::net::recv(&kernel, &mut buffer[..], RecvFlags::empty());
        let (length, _) = rustix::io::retry_on_intr(receive).ok()?;
        let mut rest = &buffer[..length];
        while let Some(length) = word(rest, 0).map(|length| length as usize) {
            // Anything else is the end, or an error.
            (half_word(rest, 4)? == SOCK_DIAG_BY_FAMILY).then_some(())?;
            answered(rest.get(HEADER_BYTES..length)?);
            // Only a dump has more than one answer.
            (scope != 0).then_some(())?;
            rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

fn connect() -> Option<OwnedFd> {
    let protocol = Some(netlink::SOCK_DIAG);
    let open = || {
        rustix::net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)
            .ok()
    };
    let Some(namespace) = NAMESPACE.get() else { return open() };
    // A socket stays in the namespace in which it was made.
    let visit = || move_into_link_name_space(namespace.as_fd(), None).ok().and_then(|()| open());
    std::thread::scope(|scope| std::thread::Builder::new().spawn_scoped(scope, visit).ok()?.join().ok()?)
}

/// A `unix_diag_msg`. Queued data counts as its sender's, so it is the receiver's only once the sender has closed.
fn parse_unix(answer: &[u8]) -> Option<Socket> {
    let value = |kind| attribute(answer.get(16..)?, kind);
    let has_peer = value(UNIX_DIAG_PEER).and_then(|peer| word(peer, 0)).is_some_and(|peer| peer != 0);
    let orphaned =
        if has_peer || *answer.get(2)? == TCP_LISTEN { 0 } else { word(value(UNIX_DIAG_RQLEN)?, 0)? };
    Some(Socket {
        inode: word(answer, 4)?.into(),
        uid: word(value(UNIX_DIAG_UID)?, 0)?,
        bytes: queued_bytes(value(UNIX_DIAG_MEMINFO)?) + u64::from(orphaned),
        port: None,
        peer_port: None,
    })
}

/// An `inet_diag_msg`.
fn parse_inet(answer: &[u8]) -> Option<Socket> {
    Some(Socket {
        inode: word(answer, 68)?.into(),
        uid: word(answer, 64)?,
        bytes: attribute(answer.get(72..)?, INET_DIAG_SKMEMINFO).map_or(0, queued_bytes),
        port: Some(u16::from_be(half_word(answer, 4)?)),
        peer_port: Some(u16::from_be(half_word(answer, 6)?)),
    })
}

/// `SK_MEMINFO_RMEM_ALLOC`, `_WMEM_ALLOC`, `_WMEM_QUEUED` and `_OPTMEM`.
fn queued_bytes(counters: &[u8]) -> u64 {
    [0, 2, 5, 6].into_iter().filter_map(|index| word(counters, 4 * index)).map(u64::from).sum()
}

fn attribute(mut attributes: &[u8], kind: u16) -> Option<&[u8]> {
    loop {
        let length = usize::from(half_word(attributes, 0)?);
        let value = attributes.get(4..length)?;
        if half_word(attributes, 2)? == kind {
            return Some(value);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
}

fn word(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn half_word(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}
