# Another machine read old bytes just after a mapping had ended

**How it showed.** A program mapped a file, closed it, filled 16 MiB and unmapped it. Another machine that was told so read the old bytes. It was left over from [an earlier fix](changes-overtook-an-unmapped-file.md).

**Cause.** When a mapping ends, the kernel waits only until we have taken its write-backs. No `close` follows, and nobody waits for a release.

| Option | Why not |
|---|---|
| Answer each write-back after its commit | The kernel sends 32 at a time, so scattered stores would cost a commit for each 32 pages |
| Hold back only the newest write-back | An `msync` beside the `munmap` can take its place unnoticed. And `fsync` and drops would wait, with their locks, for a commit that may wait for another node |
| Wait after the call | It needs a second stop, and there is none between a dying process's last write-back and its parent's `wait` |
| **Save before the call** | Chosen. It covers only jobs |

**Fix** (`tracer/file_calls.rs`, `file-client/src/files/`). Once a job has mapped one of the rack's files for writing, the supervisor looks up the shared mappings that each `munmap`, `mremap`, `MAP_FIXED`, `execve` or exit would end.
The thread stays stopped while the file client has those files written back, commits them, and waits for other nodes' mappings. A process that dies of a signal is held at its last thread's exit.
The child of a `vfork` is not held, since its `execve` ends no mapping. Nor is anything saved before a descriptor of the file has been closed: the `close` to come will do it.

**On a login machine** nothing tells us of the call. POSIX promises others nothing before `msync`, so that is a listed limit.

**Test.** `a_file_that_a_job_has_closed_and_filled_is_read_elsewhere_once_its_mapping_has_ended`, for ten ways to end it, in light and in paged processes.

**Cost.** In three alternating runs on a busy host, to map, close, fill and unmap a page took 5 ms before, and 13 to 22 after, where closing last takes 9 to 16. For 32 MiB it took 230 to 280 ms, and now 280 to 360.
Other calls of `munmap` took 29 to 40 µs, and in a job that has mapped such a file now 39 to 44.
