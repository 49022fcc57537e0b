//! Tells a resumed job the peers that its Unix connections had. The kernel would name the process that rebuilt them.

use sk_manifest::PeerCredentials;
use sk_sys::ptrace::{Registers, Tracee};
use zerocopy::IntoBytes;

use super::tracees::Tracees;
use super::virtual_node;
use crate::identity::Identity;
use crate::job::Job;
use crate::procfs;
use crate::registers::{arguments, failure};

/// For `getsockopt`. Gives nothing if the kernel is to answer.
pub fn answer(job: &Job, tracees: &Tracees, tracee: Tracee, entry: &Registers) -> Option<i64> {
    let ([descriptor, _, option, place, length_place, _], resumed) = (arguments(entry), job.resumed.borrow());
    let found = Identity::of(procfs::descriptor_path(tracee.0, descriptor as i32)).ok()?;
    let &PeerCredentials { pid, user, group } = resumed.peers.get(&[found.device, found.number])?;
    if option as i32 != libc::SO_PEERCRED {
        // As on a kernel without the newer options. Programs then ask for `SO_PEERCRED`.
        return Some(failure(libc::ENOPROTOOPT));
    }
    let credentials = [pid as u32, user, group];
    let value = credentials.as_bytes();
    let mut room = 0i32;
    if tracees.memory_of(tracee).read(length_place, room.as_mut_bytes()).is_err() {
        return Some(failure(libc::EFAULT));
    }
    // The kernel refuses a negative length.
    let given = &value[..value.len().min(room.try_into().ok()?)];
    let length = given.len() as u32;
    let store = |place, bytes: &[u8]| {
        bytes.is_empty() || virtual_node::store(job, tracees, tracee, place, bytes).is_ok()
    };
    Some(if store(place, given) && store(length_place, length.as_bytes()) {
        0
    } else {
        failure(libc::EFAULT)
    })
}
