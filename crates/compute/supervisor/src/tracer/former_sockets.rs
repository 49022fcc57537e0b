//! Tells a resumed job the addresses and the peers that its Unix connections had. The rebuilt ones have none of their own.

use sk_manifest::PeerCredentials;
use sk_sys::ptrace::{Registers, Tracee};
use zerocopy::IntoBytes;

use super::tracees::Tracees;
use super::virtual_node;
use crate::identity::Identity;
use crate::job::Job;
use crate::procfs;
use crate::registers::{arguments, failure};

/// For `getsockname`, `getpeername` and `getsockopt`. Gives nothing if the kernel is to answer.
pub fn answer(job: &Job, tracees: &Tracees, tracee: Tracee, entry: &Registers) -> Option<i64> {
    let ([descriptor, b, c, d, e, _], resumed) = (arguments(entry), job.resumed.borrow());
    let found = Identity::of(procfs::descriptor_path(tracee.0, descriptor as i32)).ok()?;
    let former = resumed.sockets.get(&[found.device, found.number])?;
    let PeerCredentials { pid, user, group } = former.peer;
    let (number, credentials) = (i64::from(entry.orig_rax as i32), [pid as u32, user, group]);
    let (value, place, length_place) = match number {
        libc::SYS_getsockname => (&former.addresses[0][..], b, c),
        libc::SYS_getpeername => (&former.addresses[1][..], b, c),
        _ if c as i32 == libc::SO_PEERCRED => (credentials.as_bytes(), d, e),
        // As on a kernel without the newer options. Programs then ask for `SO_PEERCRED`.
        _ => return Some(failure(libc::ENOPROTOOPT)),
    };
    let mut room = 0i32;
    if tracees.memory_of(tracee).read(length_place, room.as_mut_bytes()).is_err() {
        return Some(failure(libc::EFAULT));
    }
    // The kernel refuses a negative length.
    let given = &value[..value.len().min(room.try_into().ok()?)];
    let length = if number == libc::SYS_getsockopt { given.len() } else { value.len() } as u32;
    let store = |place, bytes: &[u8]| {
        bytes.is_empty() || virtual_node::store(job, tracees, tracee, place, bytes).is_ok()
    };
    Some(if store(place, given) && store(length_place, length.as_bytes()) {
        0
    } else {
        failure(libc::EFAULT)
    })
}
