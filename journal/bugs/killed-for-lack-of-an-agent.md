# A job under `ulimit -v` or its own filter was killed when it needed paging

**Found by.** A review of what the manual admitted, by a model.

**How it showed.** With a small cache, `ulimit -v 60000; dd bs=30M` ended its job, because "a process's memory could not be paged".

**Cause.** An agent needs `clone`, descriptors and 66 MiB of addresses. A failure to make one was undone only for a checkpoint.

**Fix.** It is always undone, and the process stays on its node until it holds 256M. A call that cannot do without paging, such as `memfd_create`, gives `ENOMEM`.

**Test.** `a_process_that_cannot_have_an_agent_runs_unpaged_until_it_is_large`.

**Cost.** Such a job exceeds its cache, within its node's bound, and cannot be saved. A filter that kills for `clone`, and a hard `ulimit -t` that the agent reaches, still end the job.
