# A job stood still while a new agent closed its descriptors

**Found by.** The checker of the promises, under load.

**How it showed.** A login machine died with a file open. A job that had written the same file then took 27 s to create one in `/tmp`.

**Cause.** One of its processes had just become paged. Making its agent closes copies of its descriptors, which the file client took for the program's own `close`. That waits for the silent machine, and the supervisor waited for the agent.

**Fix.** The agent has its name before it closes them, and the file client answers its flushes at once.

**Test.** `a_process_is_paged_while_a_silent_machine_holds_up_a_file_that_it_has_open`.

**Cost.** One read in `/proc` at each `close` of a file that is writable or locked.

**A flaw in that fix,** found by an independent test of the file client, by a model. A program's own thread could take the name, and its `close` then freed no lock. An agent is now also known by having no tracer,
which no thread of a job can bring about: the supervisor takes `CLONE_UNTRACED` from their calls. The test is `a_close_frees_a_lock_whatever_its_thread_is_called`, which failed before.
