# A silent shim was taken for a stuck job

**Found by.** An independent check of 396d2f9b, by a model.

**How it showed.** A job that only slept was suspended in place, which took over 30 s. A neighbour had two writers that took turns at a file's lock. The sleeper ended as `FAILED`: "it was stuck in a page fault with a file or folder locked".

**Cause.** The monitor killed any job whose shim had given no status for 30 s, as soon as another job waited for any lock. It had three faults:

- Each state of a job had to remember to ask for the status, and a suspension in place did not.
- Those that did ask threw away an answer that took over 0.5 s, so a starved shim counted as silent.
- Silence was the only evidence. Besides, a silent shim's last status went on counting against its job.

**Fix.** One task asks for as long as the job runs, whenever nobody else has, and takes the answer however late it is. A status stops counting after 4 s.
The monitor then looks at the job's threads itself, by the shim's own rule (`silent_shim.rs`). After 30 s of silence, the job is killed only if one of them is stuck in a page fault inside a call that locks a file, while another job waits.

**What remains.** Linux does not say whose lock a thread waits for. So such a job can still be killed for a wait that is not its doing, after 80 s if its shim is only starved.

**Test.** `a_job_whose_shim_is_silent_is_killed_for_anothers_wait_only_if_it_keeps_a_lock` stops the shims of a job that keeps a lock and of one that does not. 396d2f9b kills both.

**Cost.** While a shim is silent, the monitor lists the machine's processes once a second.
