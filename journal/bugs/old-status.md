# A paged process read an old `/proc/PID/status`

**Found by.** Reading [the files that show a process's true size](size-counted-only-the-cache.md), and then trying it.

**How it showed.** A process changed its umask or its name, read `status`, and did so again. It saw an earlier value in 73 of 100 rounds, and in 146 of 200.

**Cause.** A text that nobody had open counted as fresh for 1 ms, so that an `open` and its `read` needed only one. That is harmless for sizes, but these files also hold what their reader has just changed.

**Fix.** A read from the start of `stat`, `statm`, `status` or `smaps_rollup` makes the text again, unless another reader holds it. That is one more read of the kernel's text for each `open`. `smaps` is long, and is dropped at its last `close` anyway.
Making the text only at the read would save that, but `splice` and `sendfile` do not ask for attributes first.

**A second cause.** All of a file's readers share one text, so one that had read it and stayed open kept it for the others for 20 ms. They now wait that out, for `stat` and `status` (`a_process_reads_its_present_status_beside_another_open_descriptor`).

**Test.** `a_process_reads_in_its_status_what_it_has_just_changed`.
