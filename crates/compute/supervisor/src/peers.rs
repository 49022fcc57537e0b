//! Tells whether a connection or a FIFO leads out of the job. In doubt, it does.
//!
//! Each function gives what the job is doing, in words for its user, if somebody else could see that. They may wait for
//! storage nodes, and the job's other threads run meanwhile.

use std::ffi::OsStr;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use libc::{AF_INET, AF_INET6, AF_UNIX, SO_PEERCRED, SOL_SOCKET, SOL_TCP, TCP_INFO};
use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use rustix::net::sockopt;
use sk_sys::checkpoint::{socket_address, socket_option};
use sk_sys::ptrace::Tracee;

use crate::identity::{Identity, Mounts};
use crate::procfs;

/// As in `netinet/tcp.h`.
const SYN_SENT: u8 = 2;

/// A stopped thread, and the processes among which its peer would be.
pub struct Caller {
    pub thread: Tracee,
    pub processes: Vec<Tracee>,
}

#[derive(PartialEq)]
enum Address<'a> {
    Path(&'a Path),
    Abstract(&'a [u8]),
    Internet(SocketAddr),
}

impl<'a> Address<'a> {
    /// From a `struct sockaddr`. Sockets of other families have been judged as they were made.
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (family, rest) = bytes.split_first_chunk()?;
        let internet = |host: IpAddr| {
            Some(Self::Internet(SocketAddr::new(
                host.to_canonical(),
                u16::from_be_bytes(*rest.first_chunk()?),
            )))
        };
        match (i32::from(u16::from_ne_bytes(*family)), rest) {
            (AF_UNIX, [0, name @ ..]) => Some(Self::Abstract(name)),
            (AF_UNIX, _) => {
                Some(Self::Path(OsStr::from_bytes(rest.split(|&byte| byte == 0).next()?).as_ref()))
            }
            (AF_INET, _) => internet((*rest.get(2..)?.first_chunk::<4>()?).into()),
            (AF_INET6, _) => internet((*rest.get(6..)?.first_chunk::<16>()?).into()),
            _ => None,
        }
    }
}

impl Caller {
    pub fn about_to_make_socket(&self, family: i32) -> Option<String> {
        let is_confined = [AF_INET, AF_INET6].contains(&family) && self.has_private_network();
        (!is_confined).then(|| "it made a socket that is neither for TCP nor a Unix stream".into())
    }

    pub fn about_to_connect(&self, address: &[u8]) -> Option<String> {
        let wanted = Address::parse(address)?;
        let name = match wanted {
            Address::Path(path) if self.is_private_or_absent(path).unwrap_or(false) => return None,
            Address::Path(path) => format!("{path:?}"),
            _ if self.has_private_network() || self.has_socket(|it| listens_at(it, &wanted)) => return None,
            Address::Abstract(name) => format!("@{}", name.escape_ascii()),
            Address::Internet(address) => address.to_string(),
        };
        Some(format!("it connected to {name}, outside the job"))
    }

    /// For a socket that has just been accepted or connected. Another thread may have changed the address that we judged.
    pub fn has_connected(&self, descriptor: i32) -> Option<String> {
        let is_within = self.thread.descriptor(descriptor).and_then(|socket| self.has_peer_within(&socket));
        (!is_within.unwrap_or(false)).then(|| "it has had a connection with somebody outside the job".into())
    }

    /// For a descriptor of a FIFO or a pipe.
    pub fn has_opened_fifo(&self, descriptor: i32) -> Option<String> {
        let link = procfs::descriptor_path(self.thread.0, descriptor);
        let is_pipe = std::fs::read_link(&link).is_ok_and(|name| name.is_relative());
        let is_within = is_pipe || self.is_private(&link).unwrap_or(false);
        (!is_within).then(|| "it opened a FIFO that other jobs can open too".into())
    }

    fn has_peer_within(&self, socket: &OwnedFd) -> io::Result<bool> {
        let (own, peer) = (socket_address(socket, false)?, socket_address(socket, true));
        let (own, peer) = (Address::parse(&own), peer.as_deref().ok().and_then(Address::parse));
        Ok(match (&own, &peer) {
            (Some(Address::Internet(_)), _) if self.has_private_network() => true,
            // It has no peer yet, or none any more, though it may hold what that has sent.
            (Some(Address::Internet(_)), None) => {
                socket_option(socket, SOL_TCP, TCP_INFO)?[0] != SYN_SENT
                    && rustix::io::ioctl_fionread(socket)? == 0
            }
            (Some(Address::Internet(_)), Some(wanted)) => self.has_socket(|other| {
                Ok(listens_at(other, wanted)?
                    || Address::parse(&socket_address(other, false)?) == peer
                        && Address::parse(&socket_address(other, true)?) == own)
            }),
            // A process outside our pid namespace has pid 0 for us.
            (Some(_), Some(_)) => !socket_option(socket, SOL_SOCKET, SO_PEERCRED)?.starts_with(&[0; 4]),
            _ => true,
        })
    }

    fn has_private_network(&self) -> bool {
        let [its, ours] = [self.thread.0.to_string(), "self".into()]
            .map(|task| std::fs::read_link(format!("/proc/{task}/ns/net")).ok());
        its.zip(ours).is_some_and(|(its, ours)| its != ours)
    }

    fn has_socket(&self, test: impl Fn(&OwnedFd) -> io::Result<bool>) -> bool {
        self.processes.iter().any(|&process| {
            let mut sockets = procfs::sockets(process.0).filter_map(|number| process.descriptor(number).ok());
            sockets.any(|socket| test(&socket).unwrap_or(false))
        })
    }

    /// The C library tries the socket of `nscd` at every look-up of a user or a host, and no job has that.
    fn is_private_or_absent(&self, path: &Path) -> io::Result<bool> {
        let (start, resolve) = if path.is_absolute() {
            ("root", ResolveFlags::IN_ROOT)
        } else {
            ("cwd", ResolveFlags::NO_SYMLINKS)
        };
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let start = rustix::fs::open(format!("/proc/{}/{start}", self.thread.0), flags, Mode::empty())?;
        match sk_sys::paths::locate(start, path, resolve) {
            Err(Errno::NOENT) => Ok(true),
            found => self.is_private(&procfs::own_path(&found?.into())),
        }
    }

    fn is_private(&self, link: &Path) -> io::Result<bool> {
        let (device, mounts) = (Identity::of(link)?.device, Mounts::of(self.thread)?);
        Ok(["/tmp", "/dev/shm"].iter().any(|mount| mounts.device(mount) == device))
    }
}

/// Whether a connection to `wanted` can reach only this socket.
fn listens_at(socket: &OwnedFd, wanted: &Address) -> io::Result<bool> {
    if !sockopt::socket_acceptconn(socket)? {
        return Ok(false);
    }
    Ok(match (Address::parse(&socket_address(socket, false)?), wanted) {
        (Some(Address::Internet(own)), Address::Internet(wanted)) => {
            let takes_family =
                own.is_ipv4() == wanted.is_ipv4() || own.is_ipv6() && !sockopt::ipv6_v6only(socket)?;
            let takes_host =
                own.ip() == wanted.ip() || own.ip().is_unspecified() && wanted.ip().is_loopback();
            own.port() == wanted.port() && takes_family && takes_host && !sockopt::socket_reuseport(socket)?
        }
        (own, _) => own.as_ref() == Some(wanted),
    })
}
