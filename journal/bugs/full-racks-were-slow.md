# Work on a full rack seemed to hang

**Found by.** Two scripts of fixed bugs, which ran out of time on a busy host.

**What they showed.** Neither is a hang. Both hold on 0.4.0 when they are given time, and both wait for tens of thousands of commits, one after another.

| Script | The guess | Measured, at a load of 100 to 200 on 32 CPUs |
|---|---|---|
| Fills a rack of 64M by `head`, and then makes 30 refused writes | Each refusal waits 3 s | A refusal takes 0.05 to 0.2 s. Filling takes 113 s: `head` writes a few KiB at a time, and with under 128 MiB free each write waits until it is saved |
| Renames and syncs 8,000 times in each of four processes, with no room for names | A stuck snapshot | A steady 18 to 28 ms for each rename, and never more than 0.14 s |

Those waits stay. They are what gives the error to the `write` itself, and what saves a rename before it returns.

**A bug beside them.** Only the first of a series of refusals waits for deleted files, unless something has been freed since. But any change of attributes counted as freeing, and the kernel sets the times of each file in `/tmp`.
So a job that was refused 1,000 times there did not end in two minutes. Now only a removal, a punch, or a change of size or owner counts.

**Test.** `setting_a_files_times_does_not_make_the_next_refusal_wait_again`, which failed before.
