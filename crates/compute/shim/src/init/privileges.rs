//! Gives up root. The process has one thread, so the per-thread calls do for all of it.

use rustix::io::{Errno, Result};
use rustix::thread::{
    CapabilitySet, CapabilitySets, Gid, Uid, remove_capability_from_bounding_set, set_capabilities,
    set_no_new_privs, set_thread_groups, set_thread_res_gid, set_thread_res_uid,
};
use sk_protocol::job::User;

/// Root's jobs are root over files and over their own processes, but not over the node.
const ROOT_JOB_CAPABILITIES: CapabilitySet = CapabilitySet::CHOWN
    .union(CapabilitySet::DAC_OVERRIDE)
    .union(CapabilitySet::FOWNER)
    .union(CapabilitySet::FSETID)
    .union(CapabilitySet::KILL)
    .union(CapabilitySet::SETGID)
    .union(CapabilitySet::SETUID)
    .union(CapabilitySet::IPC_LOCK)
    .union(CapabilitySet::MKNOD)
    .union(CapabilitySet::NET_BIND_SERVICE);

/// Does the work with the user's rights, and then takes root's back.
pub fn as_user<T>(user: &User, work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
    set_groups(user)?;
    set_thread_res_gid(None, Gid::from_raw(user.gid), None)?;
    set_thread_res_uid(None, Uid::from_raw(user.uid), None)?;
    let result = work();
    set_thread_res_uid(None, Uid::ROOT, None)?;
    set_thread_res_gid(None, Gid::ROOT, None)?;
    result
}

/// Like [`as_user`], but any folder is open to it. So what it creates is the user's from the first moment.
pub fn create_for<T>(user: &User, create: impl FnOnce() -> std::io::Result<T>) -> anyhow::Result<T> {
    as_user(user, || {
        let sets = rustix::thread::capabilities(None)?;
        set_capabilities(None, CapabilitySets { effective: sets.permitted, ..sets })?;
        Ok(create()?)
    })
}

/// Becomes the user for good: no program that is run afterwards can gain anything.
pub fn become_user(user: &User) -> Result<()> {
    // First, since the process may get its agent at any moment, and that needs this or root's rights to confine itself.
    set_no_new_privs(true)?;
    let kept = if user.uid == 0 { ROOT_JOB_CAPABILITIES } else { CapabilitySet::empty() };
    for capability in (0..64).map(|bit| CapabilitySet::from_bits_retain(1 << bit)) {
        if !kept.contains(capability) && !known(remove_capability_from_bounding_set(capability))? {
            break;
        }
    }
    set_groups(user)?;
    let (uid, gid) = (Uid::from_raw(user.uid), Gid::from_raw(user.gid));
    set_thread_res_gid(gid, gid, gid)?;
    set_thread_res_uid(uid, uid, uid)?;
    keep(kept)?;
    sk_sys::launch::refuse_page_merging();
    Ok(())
}

/// All that pid 1 needs once the program has started.
pub fn keep_only_kill() -> Result<()> {
    keep(CapabilitySet::KILL)
}

/// The calling thread gives up every other capability.
pub fn keep(wanted: CapabilitySet) -> Result<()> {
    let kept = rustix::thread::capabilities(None)?.permitted & wanted;
    set_capabilities(
        None,
        CapabilitySets { effective: kept, permitted: kept, inheritable: CapabilitySet::empty() },
    )
}

/// Capabilities are numbered without gaps, so the first that the kernel doesn't know ends the list.
fn known(result: Result<()>) -> Result<bool> {
    if result == Err(Errno::INVAL) { Ok(false) } else { result.map(|()| true) }
}

fn set_groups(user: &User) -> Result<()> {
    // To the kernel this id means "leave it as it is", which would leave the job root.
    if user.uid == u32::MAX || user.gid == u32::MAX || user.groups.contains(&u32::MAX) {
        return Err(Errno::INVAL);
    }
    set_thread_groups(&user.groups.iter().map(|&gid| Gid::from_raw(gid)).collect::<Vec<_>>())
}
