# An ignored signal cut a message on a Unix socket short

**How it showed.** A `recvmsg` with `MSG_WAITALL` and room for control messages gave one byte of two, if a signal such as `SIGCHLD` came between them.

**Found by** a reader of [the fix that caused it](socket-never-times-out.md).

**Cause.** The rest may bring descriptors, so only another `recvmsg` can take it. That needs a header in the caller's memory, and the control buffer's length, which the kernel has overwritten by then.

**Fix.** Such calls stop at their entry, where we note the length. After an interruption the call is made again, and from its entry to its exit the caller's own header and vector describe the rest
(`supervisor/src/restart/messages.rs`). It ends where Linux would end it, once descriptors have come. Both stops wait for other threads' layout calls, during which we could not put the header back.

**Tests.** `ignored_signals_cut_no_local_message_short_that_has_room_for_control`, `an_interrupted_local_message_ends_where_it_would_have_and_keeps_its_header`, `a_local_message_is_carried_on_while_another_thread_forks`.

**Cost.** A stop for each `recvmsg` with `MSG_WAITALL`, on any socket. Another thread, or its forked child, that looks at the header of a call which is being carried on sees our values.

**A second fix, for `SO_PASSCRED` and `SO_PASSPIDFD`.** The kernel throws away the first part's credentials when it is interrupted, so carrying on could pass one sender's bytes off as another's. So ignored signals are now blocked
for the length of any such call that has room for control messages (`restart/shield.rs`, `ignored_signals_cut_no_local_message_short_that_names_its_sender`). That costs it a second stop.
We had turned this down, because a signal that comes just before the stop has marked the thread as interrupted already. The answer is to send the thread back to take that first.
If another thread sets a handler meanwhile, the next scan ends the block (`a_signal_that_gets_a_handler_during_a_receive_ends_it_and_the_mask_is_as_before`).

**What remains.** `SIGCONT` and our own pauses cannot be blocked. They end such a call early, as a stop does on Linux, and so one whose header is in shared memory, where a store of ours could be lost.
