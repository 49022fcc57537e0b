# An asynchronous write's own flags were not seen

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** On a login machine, `io_submit` wrote one byte with `RWF_NOAPPEND` to a file that was open with `O_APPEND`. It reported success, and the byte was not where it belonged.

**Cause.** FUSE passes on only the descriptor's flags. We looked at the calling thread's arguments, but only for `pwritev2`.

**Fix.** For `io_submit` we read its requests from the caller's memory, and refuse the write if any has flags that overrule the descriptor's.

**Still open, and why.** io_uring's requests are in a ring that the kernel has already consumed, and a worker thread makes the write. Nothing shows its flags.
The offset cannot tell either: `RWF_APPEND` looks just like a write at the end, and refusing that would refuse ordinary programs. Jobs cannot use io_uring.

**Tests.** `on_a_login_machine_an_asynchronous_write_that_would_be_misplaced_is_refused`, and, expected to fail, `on_a_login_machine_a_write_by_io_uring_goes_where_its_own_flags_say`.

**Cost.** A look at the caller's memory for each such write that extends a file.
