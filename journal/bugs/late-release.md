# A lock outlived its close, or had two holders

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A process opened, locked and closed a file in a loop while its node read ahead. Some tries were refused a lock that nobody held, and now and then two descriptors
held it at once. `flock` and open file description locks both did this.

**Cause.** The kernel sends a file's release after `close` has returned, behind its read-ahead. It names a lock's owner by an address, which the next file can get. So the late
release unlocked the new file's lock. By reading, shared locks that had been granted under a lease could also be stored after a later one, and undo it.

**Fix.** A `flock` is owned by its handle, whose number is never used again. FUSE does not tell description locks from a process's, and nothing says which `close` is the last. So if
a descriptor of another lock's handle has been closed, a request first passes a barrier (`file-client/src/files/release_barrier.rs`), after which every queued release has been
handled. So does a job's end. Locks under a lease are stored before any other. We found no way to have FUSE send a release synchronously.

Another node could still be refused in the moment after `close`. So before a lock is refused, or reported by `F_GETLK`, the names group's leader has each holder pass that barrier
(`storage/src/leader/inquiries.rs`). A holder is taken to have its lock still if it is silent for a second, or busy with that for ten.

An interrupt cannot overtake its request: the FUSE library holds it back.

**Tests.** `a_lock_has_one_holder_and_is_free_once_its_file_is_closed`, `a_lock_is_free_on_every_machine_once_its_file_is_closed`. We could not make the race with a lease show, so it has none.

**Cost.** Such a request waits twice for the read-ahead that its node has queued. A refusal takes two more round trips, and every mount keeps one more request waiting at the leader.
