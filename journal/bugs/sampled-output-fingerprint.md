# A resume replayed another writer's bytes as the job's own

**Found by.** Reading the code, in an independent test of checkpoints by a model.

**How it showed.** Another job overwrote five bytes in the middle of an output file of 280K. The resumed job printed its earlier output again, with those bytes in it.

**Cause.** The checkpoint had a hash of only the first and last 64K.

**Fix.** It also has a hash of all of the output, up to 64M. A longer output is cut back and not copied, unless others have written to it or it was synced.

**Test.** `what_another_has_written_in_the_middle_of_a_jobs_output_is_not_replayed_as_the_jobs`, which fails without the fix.

**Cost.** Each checkpoint reads up to 64M for each output file during the pause, which was not timed. Hashing more would make the pause grow without bound.
