# A live agent was taken for dead

**Found by.** The test suite.

**How it showed.** Once in seven runs of all tests, `a_crash_ends_though_another_thread_is_in_a_supervised_call` had its job killed with `No such process`.

**Cause.** Not the crash, as far as we can tell, but the shared mappings that the test makes by the thousand. For each, the agent gets a descriptor through a seccomp notification,
and that had two ways to give `ESRCH` with the agent alive:

- `poll` gives `POLLERR` if a signal ends its wait for the listener's lock. We took anything but `POLLIN` for the agent's death. The supervisor is sent such a signal,
  with no handler to show it, whenever a paged process has exited: the kernel takes down the anchor's io_uring in the thread that made it.
- A stop or a freeze of the agent withdrew the call that we were answering.

Unit tests show both. On a rack, 660 more runs of the old code showed neither, so that one failure is explained by elimination: every other `ESRCH` on that path comes with a stop or a death that we check for.

**Fix.** Only its pidfd says that an agent is dead. A call that we have received is withdrawn only by a kill (`SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`).
And an error of the kernel's that ends a job now names the system call that was being followed.

**Tests.** `a_signal_during_the_wait_for_the_listeners_lock_is_not_taken_for_the_tasks_death`, `a_task_gets_its_descriptors_though_it_is_interrupted_as_it_waits_for_them`.

**Cost.** None.
