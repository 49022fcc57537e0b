//! The process's own heap.

/// Returns freed memory to the kernel. glibc would keep it, and only for the thread that had allocated it.
pub fn give_back_free_memory() {
    // SAFETY: `malloc_trim` takes the allocator's locks, and touches only memory that is free.
    unsafe { libc::malloc_trim(0) };
}
