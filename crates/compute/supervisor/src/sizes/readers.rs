//! Lets the kernel decide what a reader of one of our files may learn of another process. See "Ptrace access mode" in ptrace(2).

use std::io;

use nix::unistd::{setfsgid, setfsuid};
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};
use sk_sys::ptrace::Tracee;

use crate::procfs::Fields;

/// Does `work` with the rights that the thread `reader` has over `process`.
pub fn with_rights_of<T>(
    reader: i32,
    process: Tracee,
    work: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    // A process may always look at itself, and a thread outside our namespace is the node's own.
    if [0, process.0].contains(&reader) {
        return work();
    }
    let status = Fields::of(reader, "status")?;
    if status.number("Tgid:", 10)? == process.0 as u64 {
        return work();
    }
    let (its, own) = (status.credentials()?, capabilities(None)?);
    let effective = own.permitted & CapabilitySet::from_bits_retain(its.capabilities[0]);
    let (group, user) = (setfsgid(its.groups[3].into()), setfsuid(its.users[3].into()));
    let result = set_capabilities(None, CapabilitySets { effective, ..own }).map(|()| work());
    set_capabilities(None, own)?;
    setfsuid(user);
    setfsgid(group);
    result?
}
