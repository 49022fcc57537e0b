//! A lane's sockets and pipes, and what goes through them.
//!
//! A read is a count and so many page numbers, and its answer is the bare pages. A write is a [`WriteHeader`] and its
//! pages. It goes to one node, the *head*, which passes it on to the other, the *tail*, which sends the pager one byte.

use std::io::{self, PipeReader, PipeWriter};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::OwnedFd;

use anyhow::{Result, ensure};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketType, sockopt};
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, splice};
use sk_protocol::page::PAGE_BYTES;
use sk_test_sys::digest::Digest;
use sk_test_sys::pages::{Page, Spans};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::plan::{BATCH_PAGES, CHUNK_PAGES, Plan};

/// The kernel doubles it. All that a lane can have in flight then fits, so senders never wait for each other.
const SOCKET_BYTES: usize = 4 << 20;

pub struct Links {
    /// Datagrams in a chase, and otherwise a stream.
    pub read: Link,
    pub write: Link,
    pub forward: Link,
    pub acknowledge: Link,
    /// Wakes the agent with a [`Request`].
    pub bell: (PipeReader, PipeWriter),
    /// Keeps the frames that the job has dropped, with every store that reached them, until the pager has read them.
    pub held: (PipeReader, PipeWriter),
}

/// The client's end sends first.
pub struct Link {
    pub client: OwnedFd,
    pub server: OwnedFd,
}

/// What only a thread in the job's address space can do to units.
#[derive(Clone, Copy, IntoBytes, Immutable, zerocopy::TryFromBytes)]
#[repr(u8)]
pub enum Request {
    HoldAndDrop,
    MoveToStaging,
    MoveFromStaging,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct WriteHeader {
    pub count: usize,
    pub pages: [u32; CHUNK_PAGES],
    pub digests: [Digest; CHUNK_PAGES],
}

impl Links {
    pub fn new(plan: &Plan) -> Result<Self> {
        Ok(Self {
            read: Link::new(if plan.is_chase { SocketType::DGRAM } else { SocketType::STREAM })?,
            write: Link::new(SocketType::STREAM)?,
            forward: Link::new(SocketType::STREAM)?,
            acknowledge: Link::new(SocketType::STREAM)?,
            bell: io::pipe()?,
            held: pipe_of(BATCH_PAGES)?,
        })
    }
}

impl Link {
    fn new(kind: SocketType) -> Result<Self> {
        let bound = || -> Result<OwnedFd> {
            let socket = net::socket(AddressFamily::INET, kind, None)?;
            sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BYTES)?;
            sockopt::set_socket_send_buffer_size_force(&socket, SOCKET_BYTES)?;
            if kind == SocketType::STREAM {
                sockopt::set_tcp_nodelay(&socket, true)?;
                // BBR paces with timers, each of which is an exit from a virtual machine.
                sockopt::set_tcp_congestion(&socket, "reno")?;
            }
            net::bind(&socket, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0))?;
            Ok(socket)
        };
        let (client, server) = (bound()?, bound()?);
        if kind == SocketType::STREAM {
            net::listen(&server, 1)?;
        } else {
            net::connect(&server, &net::getsockname(&client)?)?;
        }
        net::connect(&client, &net::getsockname(&server)?)?;
        Ok(Self { client, server: if kind == SocketType::STREAM { net::accept(&server)? } else { server } })
    }
}

fn pipe_of(pages: usize) -> Result<(PipeReader, PipeWriter)> {
    let pipe = io::pipe()?;
    fcntl_setpipe_size(&pipe.0, pages * PAGE_BYTES)?;
    Ok(pipe)
}

/// One thread's means of sending and receiving. It spins while it waits.
pub struct Port {
    plan: &'static Plan,
    pipe: (PipeReader, PipeWriter),
    spans: Spans,
}

impl Port {
    pub fn new(plan: &'static Plan) -> Result<Self> {
        Ok(Self { plan, pipe: pipe_of(CHUNK_PAGES)?, spans: Spans::default() })
    }

    /// Sends references to the pages, which must stay as they are until the peer has read them.
    pub fn lend(&mut self, socket: &OwnedFd, pages: impl IntoIterator<Item = &'static [Page]>) -> Result<()> {
        self.spans.set(pages);
        while !self.spans.is_empty() {
            let mut bytes = self.spans.lend(&self.pipe.1)?;
            while bytes > 0 {
                bytes -= splice(&self.pipe.0, None, socket, None, bytes, SpliceFlags::empty())?;
            }
        }
        Ok(())
    }

    pub fn send_datagram(&mut self, socket: &OwnedFd, page: &'static [Page]) -> Result<()> {
        Ok(self.spans.set([page]).write(socket).map(drop)?)
    }

    pub fn receive(
        &mut self,
        socket: &OwnedFd,
        pages: impl IntoIterator<Item = &'static [Page]>,
    ) -> Result<()> {
        self.spans.set(pages);
        while !self.spans.is_empty() {
            match self.spans.try_receive(socket) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.plan.relax(),
                bytes => ensure!(bytes? > 0, "a link has closed"),
            }
        }
        Ok(())
    }

    pub fn receive_bytes(&self, socket: &OwnedFd, mut into: &mut [u8]) -> Result<()> {
        while !into.is_empty() {
            match try_receive(socket, into)? {
                0 => self.plan.relax(),
                bytes => into = &mut into[bytes..],
            }
        }
        Ok(())
    }
}

pub fn send(socket: &OwnedFd, bytes: &[u8], flags: SendFlags) -> Result<()> {
    ensure!(net::send(socket, bytes, flags)? == bytes.len(), "a message was cut short");
    Ok(())
}

/// Zero if nothing has come.
pub fn try_receive(socket: &OwnedFd, into: &mut [u8]) -> Result<usize> {
    match net::recv(socket, into, RecvFlags::DONTWAIT) {
        Err(Errno::AGAIN) => Ok(0),
        outcome => Ok(outcome?.0),
    }
}
