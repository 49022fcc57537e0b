# A second checkpoint counted a shared page twice

**Found by.** An independent check of 396d2f9b, by a model.

**How it showed.** A job updated a table of 100M in place after a checkpoint, and then forked workers. Its next checkpoint, move or suspension ended it as `OUT_OF_MEMORY` under `--mem=180M`.

**Cause.** A child inherits its parent's page table, with the digests of the versions that were last stored. The flush took one process after another. After the first, the job had the new version of every page on record,
and its other processes still had the old one. The pager counted both, and so would a memory node.

**Fix.** A flush goes through regions of page numbers, and takes each in all processes before the next (`cache/src/reclaim/flush.rs`). Pages keep their numbers through `fork` and `mremap`, so this also holds for a parent that has moved its table.
The processes are looked up afresh for each region, since a job runs on during the first flush. The regions that are under way count in the job's favour.

The code also had a race. Each relative's write raises the job's total until the next recount, and the verdict used a total from after that recount. A job that seems too large is now recounted under the same lock as it is judged. No test forces that race.

| Other idea, not built | Why not |
|---|---|
| Judge no growth during a flush | Memory nodes would still hold both versions, and one that holds more than the reservation kills the job too |
| Go by addresses | A table that `realloc` has moved in one process would still be counted twice |

**Test.** The five tests in `checkpoints/repeated.rs` whose names have `counts_once`. Four fail on 396d2f9b. The suspension in place passes there too, as it evicts before it flushes.

**Cost.** One more recount before a job with several processes is killed. The flush was not timed.
