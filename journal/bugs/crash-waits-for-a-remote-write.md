# A crash never ended beside a remote write and a punch

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A process crashed with core files on, while one thread was in `process_vm_writev` and another in `MADV_REMOVE`. It never ended, and nor did any later punch of that file.

**Cause.** No shared page is dropped during a piece of a remote write, so the punch waited, and no signal ends that. We heard of the piece's end only at a stop.
But a core dump holds its victims before the stops at their exits, until all have left their calls.

**Fix.** The scan ends the piece of a thread that has taken a fatal signal, which is out of its call by then.

**Tests.** `a_crash_ends_though_its_threads_punch_holes_and_write_remotely`, and `a_job_outlives_processes_that_end_in_any_way_during_any_call`, which found it.

**Cost.** None.
