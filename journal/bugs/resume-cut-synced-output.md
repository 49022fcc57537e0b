# A resume cut off output that another machine had synced

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** A job with `--open-mode=truncate` printed a result after its checkpoint. A login machine read it and called `fsync`. The job's node died, and the resume replaced that line by another.

**Cause.** Only the job's own node gave up [the tail](resume-cut-others-output.md) before a sync. On another machine, an `fsync` with nothing to write sent no request at all.

**Fix.** Before it syncs a file, a machine asks the metadata service for other sessions' tails in it, and has them kept. `sync` and `syncfs` do so for each file that the machine has looked at and still caches.

**Test.** `a_resume_keeps_output_however_another_machine_has_synced_it`, `a_resume_keeps_output_that_another_machine_has_synced`. Both fail without the fix.

**Cost.** One more round trip, with no write to disk, for each sync of a file that is not delegated to the syncing node. It was not timed.

Ending a tail whenever another machine reads it would need no request. But then a `tail -f` would decide what a resume leaves in the file.
