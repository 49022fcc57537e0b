//! A virtual Ethernet port whose other end is a file. See the kernel's `networking/tuntap.rst`.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// Makes the interface, which lasts as long as the file. Each read and write is one frame.
pub fn open_tap(name: &str) -> io::Result<File> {
    let file = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut request = libc::ifreq {
        ifr_name: [0; libc::IFNAMSIZ],
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: (libc::IFF_TAP | libc::IFF_NO_PI) as i16 },
    };
    if name.len() >= libc::IFNAMSIZ {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(slot, byte)| *slot = byte as libc::c_char);
    // SAFETY: `TUNSETIFF` takes an `ifreq`, of which it uses the name, which ends in a zero, and the flags.
    let outcome = unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) };
    if outcome == 0 { Ok(file) } else { Err(io::Error::last_os_error()) }
}
