# An ignored signal cut a message on a Unix socket short

**How it showed.** A `recvmsg` with `MSG_WAITALL` and room for control messages gave one byte of two, if a signal such as `SIGCHLD` came between them.

**Found by** a reader of [the fix that caused it](socket-never-times-out.md).

**Cause.** The rest may bring descriptors, so only another `recvmsg` can take it. That needs a header in the caller's memory, and the control buffer's length, which the kernel has overwritten by then.

**Fix.** Such calls stop at their entry, where we note the length. After an interruption the call is made again, and from its entry to its exit the caller's own header and vector describe the rest
(`supervisor/src/restart/messages.rs`). It ends where Linux would end it, once descriptors have come. Both stops wait for other threads' layout calls, during which we could not put the header back.

**Tests.** `ignored_signals_cut_no_local_message_short_that_has_room_for_control`, `an_interrupted_local_message_ends_where_it_would_have_and_keeps_its_header`, `a_local_message_is_carried_on_while_another_thread_forks`.

**Cost.** A stop for each `recvmsg` with `MSG_WAITALL`, on any socket. Another thread, or its forked child, that looks at the header of a call which is being carried on sees our values.

**Not chosen.** Blocking the ignored signals for the length of the call. One that comes just before the stop has marked the thread as interrupted already, and `SIGCONT` and our own pauses cannot be blocked.

**Still open.** With `SO_PASSCRED` or `SO_PASSPIDFD` the call stays short (`ignored_signals_cut_no_local_message_short_that_names_its_sender`, expected to fail). The kernel throws away the first part's credentials
when it is interrupted, so carrying on could pass one sender's bytes off as another's. It also stays short if its header is in shared memory, where a store of ours could be lost.
