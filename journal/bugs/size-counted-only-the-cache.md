# A process's size counted only what was cached

**Found by.** Using the rack as a new user would, with a program that spills to disk when its resident size passes a limit, as PySpark's sorter does.

**How it showed.** With `--mem 400M --cache 100M`, `/proc/self/statm` never passed 100M. A program that natively peaks at 150M never spilled, and was killed for its memory.
`stat`, `status`, `smaps`, `smaps_rollup` and `ru_maxrss` were as wrong, and so `ps`, psutil and `time`. It now peaks at 151M.

**Options.**

| Option | Why not |
|---|---|
| Serve all of `/proc` | Every read of it by every process would take some 100 µs where it takes 8, and its links are not ordinary ones |
| Trap opens for reading | A stop for every file that any program opens |
| Map one file many times over, so that the kernel itself counts more | The figures would show as shared and not anonymous, and the sampler would count them against the node |
| Cover a process's files when it first loses a page | Processes that fit would pay nothing, but the figures would be wrong until the next scan, and a thread would have to be borrowed while its memory is being evicted |
| Serve the files from the compute monitor, beside `meminfo` | A job could make the monitor hold 60 MB of `smaps` for each process, and each adoption would wait for the monitor |
| **The shim mounts files over a process's when it becomes paged** | Chosen |

**Fix.** `supervisor/src/sizes/` serves the kernel's own text with the evicted pages added. The cache counts those for each region. The shim and the monitor read other mounts of `/proc`, and still see the cache.

- **Peaks.** A space only shrinks in a call, so the cache counts it just before, once a 256th of it may have gone since the last count.
- **`ru_maxrss`** is corrected at the exit from `getrusage`, `wait4` and `waitid`. Only paged processes stop at `getrusage` for themselves: they get a second filter, which their children inherit.
  A `vfork` child that is adopted cannot install it for its parent, which does so at its next layout call.
- **Reads go through the kernel's cache,** since a direct read pins the reader's buffer. So readers share one text. The short ones keep their length, by zeros before an unused zero or spaces before a size,
  or else a reader at the end of one text would get the tail of the next. FUSE does not say where a read begins before it serves it, so we look at the reader's `/proc/TID/syscall`.
- **A descriptor that was opened earlier** is replaced as the process is adopted, if that has one thread. With more, one of them could reuse its number between our look and the `dup3`.
- **Threads' own files** are covered by the scan, once the job has evicted something, and for 256 threads at most.
- **The server's threads have a descriptor table of their own.** The supervisor waits for them at each mount, and a killed shim whose thread waits for its own FUSE connection could never die.

`memory.current` was right already. `memory.peak`, `memory.stat` and `memory.swap.current` were missing.

**Cost.** Medians in µs, in three alternating runs on four CPUs of a busy machine, with `--cache 64M`:

| | Before | After |
|---|---|---|
| Small process: open, read and close `statm` | 6.4 to 8.1 | 7.4 to 8.8 |
| Small process: `getrusage` | 0.7 to 0.8 | 0.8 to 0.9 |
| Small process: `fork`, and `wait4` with usage | 174 to 273 | 206 to 303 |
| `fork`, become paged, exit | 1,085 to 1,490 | 1,797 to 2,358 |
| Process of 200M: `statm` | 6.5 to 7.8 | 96 to 125 |
| Process of 200M: `getrusage` | 0.7 to 0.8 | 45 to 57 |
| Process of 200M: map, touch and unmap | 102 to 151 | 99 to 141 |
| Process of 200M: `fork` and exit | 4,356 to 8,189 | 4,957 to 13,563 |

**Tests.** `a_process_sees_its_whole_size_and_its_peak`, `a_parent_is_told_its_childs_whole_peak`, `threads_that_read_their_size_together_get_whole_texts`, `a_jobs_cgroup_files_count_what_is_evicted`.
`workloads/forks` measures the cache from inside a job, and now reads a thread's `smaps_rollup`, which is still the kernel's.
