//! Comparing what two processes hold.

const KCMP_VM: libc::c_int = 1;

/// Whether both run in one address space. False if either is gone.
pub fn share_memory(first: u32, second: u32) -> bool {
    // SAFETY: the call takes only numbers, and changes nothing.
    unsafe { libc::syscall(libc::SYS_kcmp, first, second, KCMP_VM, 0, 0) == 0 }
}
