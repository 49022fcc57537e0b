# After an ignored signal, a reset connection seemed to end cleanly

**How it showed.** A `recv` with `MSG_WAITALL` had half its bytes when a child exited. Later the peer reset the connection. Linux gives the half, and then `ECONNRESET`. A job got the half, and then 0.

**Found by** a tester of the core, on a running rack.

**Cause.** We carry an interrupted call on with a second one. That has no bytes yet, so the kernel gives it the socket's error, and clears that. We dropped it.
For the same reason the rest of a `write` to a socket could raise `SIGPIPE`.

**Fix.** The call fails with the connection's error. The rest of a write is sent with `MSG_NOSIGNAL`.

**Tests.** `ignored_signals_do_not_hide_that_a_connection_was_reset`, `ignored_signals_raise_no_sigpipe_in_a_write_that_has_begun`.

**A second fix.** The error then came one call early, in place of the count of that call's first part. No call puts an error back in a socket, so we must not take it out.

| Option | A `write` and a `recv` with `MSG_WAITALL` that need not wait |
|---|---|
| As it was | 1.9 to 2.6 µs |
| Trap every such `recv`, and block ignored signals during it. Built first, and it did nothing for `write` | 153 to 163 µs, on a busy machine |
| **After an interruption, have the thread wait in `poll`, and go on only if the socket has no error** (`restart/readiness.rs`) | No stop, so as it was |

Once the socket is ready the second call moves some bytes at once, and the kernel then keeps a later error, as it would have for the first. The `pollfd` lies below the thread's stack for the length of the call.
The tests are `ignored_signals_cost_no_bytes_that_came_before_a_reset`, `ignored_signals_cost_no_count_of_bytes_that_were_sent_before_a_reset` and `a_tcp_transfer_among_ignored_signals_ends_when_it_would_have`.

**What remains.** A program with a seccomp filter of its own gets no `poll`, which that might forbid, and `sendfile` and `splice` get none. A reset can also come in the moment between our look and a second `write`.
