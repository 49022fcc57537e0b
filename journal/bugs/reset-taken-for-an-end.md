# After an ignored signal, a reset connection seemed to end cleanly

**How it showed.** A `recv` with `MSG_WAITALL` had half its bytes when a child exited. Later the peer reset the connection. Linux gives the half, and then `ECONNRESET`. A job got the half, and then 0.

**Found by** a tester of the core, on a running rack.

**Cause.** We carry an interrupted call on with a second one. That has no bytes yet, so the kernel gives it the socket's error, and clears that. We dropped it.
For the same reason the rest of a `write` to a socket could raise `SIGPIPE`.

**Fix.** The call fails with the connection's error. The rest of a write is sent with `MSG_NOSIGNAL`.

**Tests.** `ignored_signals_do_not_hide_that_a_connection_was_reset`, `ignored_signals_raise_no_sigpipe_in_a_write_that_has_begun`.

**Cost,** and still open (`ignored_signals_cost_no_bytes_that_came_before_a_reset`). The error comes one call early, in place of the count of that call's first part, as if the reset had overtaken those bytes. No call puts an error back in a socket, and to give it to the next call we would have to stop every `read`.
