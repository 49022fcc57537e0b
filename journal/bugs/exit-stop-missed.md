# A killed thread was resumed past its exit

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A process exited while another of its threads was in a supervised call. Its job was killed if it had a `vfork` child, a crash with
a core file never ended, or a robust mutex stayed locked for ever.

**Cause.** A kill takes a thread out of its stop, and it stops again at its exit. The supervisor then resumed what it took for the first stop, and so never saw the second.

**Fix.** `exit_group`, `execve`, `kill` and fatal signals are held until their victims have paused. For kills that the kernel makes, the kind of stop is now checked just before each
resume. No request does both in one step, so the stop can still be missed, and nothing may depend on it:

- A thread that holds a robust mutex has its list fetched and pinned for each resume. The pins stay only if it then turns out to be dying (`PF_SIGNALED`).
- A layout call that was never seen to end is judged by the mappings. If all its paged memory is still in place and registered, it has changed none, and sharers live on.
  `MREMAP_DONTUNMAP` may leave the mappings as they were, so for that the same pages must also be resident as before.
- A crash does not wait for that thread.

**Tests.** `a_robust_mutex_reports_an_owner_that_was_killed_in_a_supervised_call`, `a_crash_ends_though_another_thread_is_in_a_supervised_call`,
`a_vfork_child_outlives_a_parent_that_is_killed_while_it_maps_memory`, `a_job_outlives_a_spawner_that_a_timer_kills_while_it_maps_memory`,
`a_robust_mutex_reports_an_owner_that_a_timer_kills_as_it_is_resumed`, `a_process_outlives_sharers_that_timers_kill_while_they_replace_its_memory`,
`a_process_outlives_sharers_that_timers_kill_while_they_move_its_pages`.

**Cost.** Each stop of a paged process takes a `ptrace` call and a read of the list's head more: an `mmap` and `munmap` take 63 µs, where they took 51. While a thread holds robust mutexes, each of its stops fetches them all.

**What failed.** Pinning the list from one stop to the next kept thousands of pages in the cache for as long as a program liked.
Marking the mutexes after the death cannot follow a list whose first entries others have taken since.

**Still open.** A second kill during a core dump hides the end of a call that did run, and only its result could say where memory went. If another process shares that memory, it is killed rather than shown wrong pages
(`a_process_outlives_sharers_that_are_killed_twice_while_they_replace_its_memory`). Other threads are paused before any signal that dumps core, so it takes a seccomp filter's kill to start that dump.

**A later fix.** An `mmap` that did run has filled its place with a mapping that is not registered, so its result is known, and that test now passes. `mremap` and `shmat` remain, and `a_process_outlives_sharers_that_are_killed_twice_while_they_move_its_pages` is expected to fail.
