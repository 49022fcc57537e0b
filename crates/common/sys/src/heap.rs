//! The process's own heap.

/// Returns freed memory to the kernel. glibc would keep it, and only for the thread that had allocated it.
pub fn give_back_free_memory() {
    // SAFETY: `malloc_trim` takes the allocator's locks, and touches only memory that is free.
    unsafe { libc::malloc_trim(0) };
}

/// Has all threads share this many of glibc's arenas. Each keeps the most that it ever held, so with one for every
/// thread a heap can be several times what is in use.
pub fn limit_arenas(count: u16) {
    // SAFETY: `mallopt` only sets a parameter, under the allocator's lock.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, count.into()) };
}

/// Gives every block of this size or more a mapping of its own, of which only what is used becomes resident.
///
/// glibc would raise that threshold past the first such block that is freed. This keeps its ratio to the one for
/// trimming (mallopt(3)).
pub fn map_blocks_from(bytes: i32) {
    for (parameter, value) in [(libc::M_MMAP_THRESHOLD, bytes), (libc::M_TRIM_THRESHOLD, 2 * bytes)] {
        // SAFETY: as above.
        unsafe { libc::mallopt(parameter, value) };
    }
}
