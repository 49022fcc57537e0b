# A socket never timed out, and a descriptor was lost

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A process that got an ignored signal, such as `SIGCHLD`, more often than its `SO_RCVTIMEO` or `SO_SNDTIMEO` waited for ever.
And a `recvmsg` with `MSG_WAITALL` that such a signal interrupted returned all its bytes, but not the descriptors that came with the later ones.

**Cause.** The supervisor restarts what an ignored signal has interrupted, and the socket's timeout began afresh each time. It carried a `recvmsg` on as a `recvfrom`, which closes descriptors.

**Fix.** At the first interruption it reads the socket's timeout, and ends the call when that has passed with no progress. On a Unix socket, a `recvmsg` that has room for control messages was no longer carried on:
it returned what it had, as it does on Linux when descriptors come.

**Tests.** `ignored_signals_do_not_keep_a_socket_from_timing_out`, `ignored_signals_lose_no_descriptor_that_is_being_received`, `ignored_signals_cut_no_tcp_message_short_that_has_room_for_control`.

**Cost.** A few calls more at each interruption. We do not see the wait begin, so it can last twice its timeout.

**Since then.** That `recvmsg` was short even if no descriptor came, so it is [now carried on](local-message-cut-short.md).
