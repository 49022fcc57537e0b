# One user's queued children crashed every manager for good

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job queued 2,800 children that could not fit beside it. All three managers overflowed their stacks, and did so again
at each replay of their logs.

**Cause.** `schedule` called itself once for each child that it failed, inside Raft's apply. A review of the whole state found more of the kind:
cancelling an array looked at all its dependents once for each task, a singleton scanned every submission, the history was bounded
only in jobs (320M), and lists of empty words counted for a twelfth of their size in memory.

**Fix.** A deadlock is broken in one pass over the children. An array's dependents are told only when its own standing changes, and
namesakes have an index. The history is bounded in bytes too, and so are pages of orders and of jobs. Lists are charged by their items.

**Test.** `any_number_of_children_that_cannot_fit_are_failed_by_one_command`, and the rest of `tests/bounds.rs`.

**Cost.** The managers' disk format is 5.
