# Tiny files in `/tmp` left the compute monitor large

**Found by.** An independent test of the system's limits, by a model.

**How it showed.** After a job had written 18,000 files of eight bytes, the idle monitor kept 160 to 370 MiB.

**Cause.** Each file that is being saved has tasks on the heap, thousands are saved at once, and glibc keeps what has been freed.

**Fix.** Once three quarters of a burst of over 1,024 files are saved or forgotten, the file client has glibc give free memory back, and again at pauses that double for two minutes.

**Failed.** Doing so only once. The tasks and records are freed later than the count falls, and 135 to 150 MiB of free memory stayed. That showed in CI, once small files were [sent again](kept-files-were-lost-at-a-quota.md).

**Test.** `the_monitor_gives_back_the_memory_of_many_tiny_files_in_tmp`.

**Cost.** Some walks of the heap for each such burst. The tasks are still not counted in `file_cache`, so the monitor can exceed its bound during the burst.
