//! A network of one's own, and a TUN device in it, whose packets a program reads and writes.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// Comes before each packet, and says what is left to do of its checksum and segmentation (`virtio_net_hdr`).
pub const HEADER_BYTES: usize = 10;

/// `TUN_F_CSUM`, `TUN_F_TSO4`, `TUN_F_USO4` and `TUN_F_USO6`.
const OFFLOADS: libc::c_ulong = 0x01 | 0x02 | 0x20 | 0x40;

/// For the calling thread, and the threads and programs that it starts later.
pub fn unshare_network() -> io::Result<()> {
    // SAFETY: it touches no memory and no descriptor.
    check(unsafe { libc::unshare(libc::CLONE_NEWNET) })
}

/// Adds a queue to the device, which is made if need be. With `offload`, it takes packets beyond its MTU whole, as
/// a network card does.
pub fn open_queue(device: &str, offload: bool) -> io::Result<File> {
    let queue = File::options().read(true).write(true).open("/dev/net/tun")?;
    // An `ifreq`: the name, then the flags.
    let mut request = [0u8; size_of::<libc::ifreq>()];
    request[..libc::IFNAMSIZ - 1][..device.len()].copy_from_slice(device.as_bytes());
    let flags = libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR | libc::IFF_MULTI_QUEUE;
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&(flags as u16).to_ne_bytes());
    // SAFETY: the kernel reads and writes one `ifreq`, and `request` has that size.
    check(unsafe { libc::ioctl(queue.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) })?;
    // SAFETY: the argument is a number.
    check(unsafe {
        libc::ioctl(queue.as_raw_fd(), libc::TUNSETOFFLOAD, if offload { OFFLOADS } else { 0 })
    })?;
    Ok(queue)
}

fn check(outcome: libc::c_int) -> io::Result<()> {
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
