//! A network of one's own, and devices whose other end is a file. See the kernel's `networking/tuntap.rst`.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// Comes before each packet in a queue, and says what is left to do of its checksum and segmentation (`virtio_net_hdr`).
pub const HEADER_BYTES: usize = 10;

/// `TUN_F_CSUM`, `TUN_F_TSO4`, `TUN_F_USO4` and `TUN_F_USO6`.
const OFFLOADS: libc::c_ulong =
    (libc::TUN_F_CSUM | libc::TUN_F_TSO4 | libc::TUN_F_USO4 | libc::TUN_F_USO6) as libc::c_ulong;

/// For the calling thread, and the threads and programs that it starts later.
pub fn unshare_network() -> io::Result<()> {
    // SAFETY: it touches no memory and no descriptor.
    check(unsafe { libc::unshare(libc::CLONE_NEWNET) })
}

/// Makes an Ethernet port, which lasts as long as the file. Each read and write is one frame.
pub fn open_tap(device: &str) -> io::Result<File> {
    open(device, libc::IFF_TAP)
}

/// Adds a queue to a device for IP packets, which is made if need be. With `offload`, it takes packets beyond its MTU whole, as
/// a network card does.
pub fn open_queue(device: &str, offload: bool) -> io::Result<File> {
    let queue = open(device, libc::IFF_TUN | libc::IFF_VNET_HDR | libc::IFF_MULTI_QUEUE)?;
    // SAFETY: the argument is a number.
    check(unsafe {
        libc::ioctl(queue.as_raw_fd(), libc::TUNSETOFFLOAD, if offload { OFFLOADS } else { 0 })
    })?;
    Ok(queue)
}

fn open(device: &str, flags: libc::c_int) -> io::Result<File> {
    if device.len() >= libc::IFNAMSIZ {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let file = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut request = libc::ifreq {
        ifr_name: [0; libc::IFNAMSIZ],
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: (flags | libc::IFF_NO_PI) as i16 },
    };
    request.ifr_name.iter_mut().zip(device.bytes()).for_each(|(slot, byte)| *slot = byte as libc::c_char);
    // SAFETY: `TUNSETIFF` takes an `ifreq`, of which it uses the name, which ends in a zero, and the flags.
    check(unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) })?;
    Ok(file)
}

fn check(outcome: libc::c_int) -> io::Result<()> {
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
