//! The options of Unix and TCP sockets that a description knows. The filter traps any other, and the socket is then refused.

use std::io;
use std::os::fd::OwnedFd;

use libc::*;
use rustix::net::{AddressFamily, sockopt};
use sk_manifest::SocketOption;
use sk_sys::checkpoint::socket_option;

pub const SO_BUF_LOCK: i32 = 72;
pub const IP_LOCAL_PORT_RANGE: i32 = 51;
const SO_PASSRIGHTS: i32 = 83;

/// An option that does not apply to a socket cannot be read from it, and is left out.
pub struct Level {
    pub level: i32,
    pub saved: &'static [i32],
    /// On a connection these give what the kernel has negotiated, or have no more effect.
    pub until_connected: &'static [i32],
    /// Each is looked at apart from the rest, or is a hint that lasts only a moment.
    pub others: &'static [i32],
}

/// In the order in which they are set again. `IP_TOS` also changes `SO_PRIORITY`.
#[rustfmt::skip]
pub const LEVELS: [Level; 4] = [
    Level {
        level: SOL_IP,
        saved: &[
            IP_TOS, IP_TTL, IP_MINTTL, IP_OPTIONS, IP_MTU_DISCOVER, IP_FREEBIND, IP_PKTINFO, IP_RECVERR, IP_RECVTOS, IP_RECVTTL,
        ],
        until_connected: &[IP_BIND_ADDRESS_NO_PORT, IP_LOCAL_PORT_RANGE],
        others: &[],
    },
    Level {
        level: SOL_IPV6,
        saved: &[
            IPV6_V6ONLY, IPV6_TCLASS, IPV6_UNICAST_HOPS, IPV6_MINHOPCOUNT, IPV6_MTU_DISCOVER, IPV6_FREEBIND, IPV6_FLOWINFO_SEND,
            IPV6_RECVPKTINFO, IPV6_RECVERR, IPV6_RECVTCLASS, IPV6_RECVHOPLIMIT,
        ],
        until_connected: &[],
        others: &[],
    },
    Level {
        level: SOL_TCP,
        saved: &[
            TCP_NODELAY, TCP_CORK, TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_KEEPCNT, TCP_USER_TIMEOUT, TCP_DEFER_ACCEPT,
            TCP_NOTSENT_LOWAT, TCP_SYNCNT, TCP_LINGER2, TCP_THIN_LINEAR_TIMEOUTS, TCP_INQ, TCP_CONGESTION,
        ],
        until_connected: &[TCP_MAXSEG, TCP_WINDOW_CLAMP, TCP_FASTOPEN, TCP_FASTOPEN_CONNECT],
        others: &[TCP_QUICKACK, TCP_ULP],
    },
    Level {
        level: SOL_SOCKET,
        saved: &[
            SO_REUSEADDR, SO_REUSEPORT, SO_KEEPALIVE, SO_LINGER, SO_OOBINLINE, SO_RCVLOWAT, SO_RCVTIMEO, SO_SNDTIMEO, SO_PASSCRED,
            SO_PASSPIDFD, SO_PASSSEC, SO_PASSRIGHTS, SO_TIMESTAMP, SO_TIMESTAMPNS, SO_PRIORITY, SO_BROADCAST, SO_DONTROUTE,
            SO_MAX_PACING_RATE, SO_LOCK_FILTER,
        ],
        until_connected: &[SO_INCOMING_CPU],
        others: &[SO_SNDBUF, SO_RCVBUF, SO_SNDBUFFORCE, SO_RCVBUFFORCE, SO_PEEK_OFF, SO_BINDTODEVICE, SO_BINDTOIFINDEX, SO_ZEROCOPY],
    },
];

/// The options in which the socket differs from a new one, with the values that would set them again.
pub fn changed(socket: &OwnedFd, is_connected: bool) -> io::Result<Vec<SocketOption>> {
    let family = sockopt::socket_domain(socket)?;
    let new = rustix::net::socket(family, sockopt::socket_type(socket)?, None)?;
    let mut options = Vec::new();
    for Level { level, saved, until_connected, .. } in LEVELS {
        for &name in saved.iter().chain(if is_connected { &[] } else { until_connected }) {
            let Ok(value) = socket_option(socket, level, name) else { continue };
            // That one decides whom the socket serves, and another machine may have another default.
            if (level, name) == (SOL_IPV6, IPV6_V6ONLY) || socket_option(&new, level, name)? != value {
                options.push(SocketOption { level, name, value });
            }
        }
    }
    // A bit for each buffer whose size the program has chosen. The kernel doubles what it is given.
    let chosen = socket_option(socket, SOL_SOCKET, SO_BUF_LOCK)?[0];
    let sizes = [
        (1, SO_SNDBUF, sockopt::socket_send_buffer_size(socket)?),
        (2, SO_RCVBUF, sockopt::socket_recv_buffer_size(socket)?),
    ];
    for (_, name, bytes) in
        sizes.into_iter().filter(|(bit, ..)| chosen & bit != 0 || family == AddressFamily::UNIX)
    {
        options.push(SocketOption {
            level: SOL_SOCKET,
            name,
            value: (bytes as i32 / 2).to_ne_bytes().into(),
        });
    }
    Ok(options)
}
