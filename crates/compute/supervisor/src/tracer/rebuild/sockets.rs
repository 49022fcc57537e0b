//! Has the seed make every socket. A connection is simply made again, between the same addresses, and refilled.

use anyhow::{Context, Result, ensure};
use libc::*;
use sk_manifest::{FileIndex, FileKind, Manifest, Socket, SocketName, SocketState};

use super::local_connections::LocalConnections;
use super::names::Names;
use super::stash::{FIRST_NEW, SECOND_NEW, Stash, THIRD_NEW, renumber};
use super::tcp;
use crate::batch::{Batch, Caller};
use crate::job::Job;
use crate::socket_options::IP_LOCAL_PORT_RANGE;

/// These decide what `bind` does, so they come before it.
const BINDING_OPTIONS: [(i32, i32); 4] = [
    (SOL_IPV6, IPV6_V6ONLY),
    (SOL_IPV6, IPV6_FREEBIND),
    (SOL_IP, IP_FREEBIND),
    (SOL_IP, IP_BIND_ADDRESS_NO_PORT),
];

pub fn open_all(job: &Job, seed: &mut Caller, manifest: &Manifest, stash: &Stash) -> Result<()> {
    let socket_at = |index: FileIndex| match &manifest.files[index.0].kind {
        FileKind::Socket(socket) => Some(socket),
        _ => None,
    };
    let all =
        || (0..manifest.files.len()).map(FileIndex).filter_map(|index| Some((index, socket_at(index)?)));

    let listeners = all().filter(|(_, it)| matches!(it.state, SocketState::Listening { .. }));
    let listening_ports: Vec<_> = listeners.filter_map(|(_, it)| port_of(it)).collect();
    let mut local = LocalConnections::default();
    // Connections come before listeners, since each borrows the address of one of its ends to listen at.
    for (index, socket) in all() {
        let SocketState::Connected { peer, .. } = socket.state else { continue };
        // The server's end must be the one that listens again, since strangers' connections may share a client's port. It has
        // a listener's port, or else most likely `SO_REUSEADDR`.
        let rank = |index: FileIndex| {
            let mut options = socket_at(index).into_iter().flat_map(|it| &it.options);
            let is_accepted =
                socket_at(index).and_then(port_of).is_some_and(|port| listening_ports.contains(&port));
            (!is_accepted, options.all(|it| (it.level, it.name) != (SOL_SOCKET, SO_REUSEADDR)), index.0)
        };
        if peer.is_none_or(|peer| rank(peer) > rank(index)) {
            let other = peer.and_then(socket_at);
            let closed = socket
                .former_addresses
                .clone()
                .map(|[_, peer]| Socket { address: Some(peer), ..socket.clone() });
            match socket.family {
                AF_UNIX => local.connect(seed, socket)?,
                _ => connect(seed, socket, other.or(closed.as_ref()))?,
            }
            fill(seed, SECOND_NEW, other, socket)?;
            other.map(|other| fill(seed, FIRST_NEW, Some(socket), other)).transpose()?;
            seed.make(|batch| {
                renumber(batch, FIRST_NEW, stash.file(index));
                peer.into_iter().for_each(|peer| _ = batch.call(SYS_dup3, &[SECOND_NEW, stash.file(peer)]));
                batch.call(SYS_close, &[SECOND_NEW]);
            })?;
        }
    }
    local.finish()?;
    let mut batch = seed.batch();
    for (index, socket) in all().filter(|(_, it)| !matches!(it.state, SocketState::Connected { .. })) {
        if let Some(SocketName { path, .. }) = &socket.name {
            Names::new(job, seed.tracee)?.prepare_binding(path)?;
        }
        make_bound(&mut batch, FIRST_NEW, socket);
        renumber(&mut batch, FIRST_NEW, stash.file(index));
    }
    for (index, socket) in all() {
        if let SocketState::Listening { backlog } = socket.state {
            batch.call(SYS_listen, &[stash.file(index), backlog.into()]);
        }
    }
    for (index, socket) in all() {
        set_option(&mut batch, stash.file(index), SOL_SOCKET, SO_REUSEADDR, &0i32.to_ne_bytes());
        for option in socket.options.iter().filter(|it| !BINDING_OPTIONS.contains(&(it.level, it.name))) {
            set_option(&mut batch, stash.file(index), option.level, option.name, &option.value);
        }
        batch.call(
            SYS_fcntl,
            &[stash.file(index), F_SETFL as u64, (manifest.files[index.0].flags & O_NONBLOCK) as u64],
        );
    }
    Ok(seed.run(batch).map(drop)?)
}

fn port_of(socket: &Socket) -> Option<&[u8]> {
    socket.address.as_ref().filter(|_| socket.family != AF_UNIX)?.get(2..4)
}

fn set_option(batch: &mut Batch, descriptor: u64, level: i32, name: i32, value: &[u8]) {
    let address = batch.put(value);
    // Another machine may lack the algorithm.
    let call = if (level, name) == (SOL_TCP, TCP_CONGESTION) { Batch::try_call } else { Batch::call };
    call(batch, SYS_setsockopt, &[descriptor, level as u64, name as u64, address, value.len() as u64]);
}

/// `descriptor` is the number that the new socket will get.
fn make_bound(batch: &mut Batch, descriptor: u64, socket: &Socket) {
    batch.call(SYS_socket, &[socket.family as u64, socket.kind as u64]);
    set_option(batch, descriptor, SOL_SOCKET, SO_REUSEADDR, &1i32.to_ne_bytes());
    if socket.family == AF_INET6 {
        set_option(batch, descriptor, SOL_IPV6, IPV6_V6ONLY, &0i32.to_ne_bytes());
    }
    // A connection listens only for its own peer, which must not reach another listener on that port.
    let may_share_port = !matches!(socket.state, SocketState::Connected { .. });
    for option in &socket.options {
        let key = (option.level, option.name);
        if BINDING_OPTIONS.contains(&key) || may_share_port && key == (SOL_SOCKET, SO_REUSEPORT) {
            set_option(batch, descriptor, option.level, option.name, &option.value);
        }
    }
    let Some(address) = &socket.address else { return };
    let binding = [descriptor, batch.put(address), address.len() as u64];
    if let Some(SocketName { path, .. }) = &socket.name {
        // The address may be only the end of the path.
        let given = address.iter().skip(size_of::<sa_family_t>()).take_while(|&&byte| byte != 0).count();
        let folder =
            batch.put(&[&path.to_bytes()[..path.count_bytes().saturating_sub(given)], b"/\0"].concat());
        batch.call(SYS_chdir, &[folder]);
    }
    batch.call(SYS_bind, &binding);
}

/// Leaves `socket` at [`FIRST_NEW`], and its peer at [`SECOND_NEW`].
fn connect(seed: &mut Caller, socket: &Socket, peer: Option<&Socket>) -> Result<()> {
    connect_by_tcp(seed, socket, peer, make_for_port).or_else(|_| {
        seed.call(SYS_close_range, &[FIRST_NEW, THIRD_NEW])?;
        connect_by_tcp(seed, socket, peer, make_bound)
    })
}

/// Has `connect` choose the socket's old port. Unlike `bind`, that shares a port with other connections, closed ones too.
fn make_for_port(batch: &mut Batch, descriptor: u64, socket: &Socket) {
    make_bound(batch, descriptor, &Socket { address: None, ..socket.clone() });
    let mut host = socket.address.clone().unwrap_or_default();
    let [_, _, high, low, ..] = &mut host[..] else { return };
    let port = u32::from(u16::from_be_bytes([high, low].map(std::mem::take)));
    set_option(batch, descriptor, SOL_IP, IP_LOCAL_PORT_RANGE, &(port << 16 | port).to_ne_bytes());
    set_option(batch, descriptor, SOL_IP, IP_BIND_ADDRESS_NO_PORT, &1i32.to_ne_bytes());
    let address = batch.put(&host);
    batch.call(SYS_bind, &[descriptor, address, host.len() as u64]);
}

fn connect_by_tcp(
    seed: &mut Caller,
    socket: &Socket,
    peer: Option<&Socket>,
    make_peer: fn(&mut Batch, u64, &Socket),
) -> Result<()> {
    let mut batch = seed.batch();
    let (own, peer) = socket.address.as_deref().zip(peer).context("a TCP connection has only one end")?;
    let destination = in_family(own, peer.family).context("a TCP connection has an impossible address")?;
    let source = peer.address.as_deref().and_then(|it| in_family(it, socket.family));
    make_bound(&mut batch, FIRST_NEW, socket);
    make_peer(&mut batch, SECOND_NEW, peer);
    batch.call(SYS_listen, &[FIRST_NEW, 1]);
    // After a failure so far, the address could be a stranger's.
    seed.run(batch)?;
    seed.make(|batch| {
        let address = batch.put(&destination);
        batch.call(SYS_connect, &[SECOND_NEW, address, destination.len() as u64]);
    })?;

    let mut batch = seed.batch();
    let (caller, length) = (batch.reserve(4), batch.put_words(&[32]));
    batch.call(SYS_accept, &[FIRST_NEW, caller, length]);
    renumber(&mut batch, THIRD_NEW, FIRST_NEW);
    let caller = seed.run(batch)?.words::<4>(caller).map(u64::to_ne_bytes);
    ensure!(source.is_some_and(|it| caller.as_flattened().starts_with(&it)), "a stranger connected first");
    Ok(())
}

/// A socket for IPv6 can be connected to one for IPv4, whose addresses it knows as `::ffff:a.b.c.d`.
fn in_family(address: &[u8], family: i32) -> Option<Vec<u8>> {
    let (family_bytes, port) = ((family as u16).to_ne_bytes(), address.get(2..4)?);
    Some(match family {
        _ if address.starts_with(&family_bytes) => address.into(),
        AF_INET => [&family_bytes, port, address.get(20..24)?, &[0; 8]].concat(),
        _ => [&family_bytes, port, &[0; 14], &[0xff; 2], address.get(4..8)?, &[0; 4]].concat(),
    })
}

/// Has the `sender`, which is at `descriptor`, send what its `receiver` had yet to read.
fn fill(seed: &mut Caller, descriptor: u64, sender: Option<&Socket>, receiver: &Socket) -> Result<()> {
    if let SocketState::Connected { unread, undelivered, .. } = &receiver.state
        && !unread.is_empty()
    {
        let sent = if receiver.family == AF_UNIX {
            let mut batch = seed.batch();
            set_option(&mut batch, descriptor, SOL_SOCKET, SO_SNDBUF, &i32::MAX.to_ne_bytes());
            let address = batch.put(unread);
            let sent =
                batch.call(SYS_sendto, &[descriptor, address, unread.len() as u64, MSG_DONTWAIT as u64]);
            seed.run(batch)?.value(sent) as usize
        } else {
            let [from, to] =
                [descriptor, FIRST_NEW + SECOND_NEW - descriptor].map(|it| seed.tracee.descriptor(it as i32));
            tcp::refill(&from?, &to?, unread, unread.len().saturating_sub(*undelivered as usize))?
        };
        ensure!(sent == unread.len(), "a new connection cannot hold its unread bytes");
    }
    if let Some(Socket { state: SocketState::Connected { may_send: false, .. }, .. }) = sender {
        seed.call(SYS_shutdown, &[descriptor, SHUT_WR as u64])?;
    }
    Ok(())
}
