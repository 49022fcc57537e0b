# A blocked write was restarted twice

**Found by.** `a_local_message_is_carried_on_while_another_thread_forks`, while its job is frozen fifty times a second. It seemed to hang, in about one run of thirty on crowded CPUs.

**How it showed.** The sender had died of `SIGSEGV` while it waited in `write`. We first feared a stale page, since its parent was evicting what they shared. A trace of the signal put it two bytes before the `syscall` instruction.

**Cause.** After a pause the kernel restarts a call: it moves the thread back, and puts the call's number in `rax`. The thread can be paused again before it runs, most likely while the kernel waits for the evicted page of its `rseq` area.
The supervisor took that number, 1, for a write of one byte, and restarted the rest. So the kernel moved the thread back once more.

**Fix.** A thread that is already back at its `syscall` has no transfer to finish. `rcx` tells, as it still has the address after that instruction.
