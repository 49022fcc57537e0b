# After a seccomp kill, the kernel dumped zeros for evicted pages

**Found by.** A review of what [the journal](../core-files.md) admitted, by a model.

**How it showed.** When its own filter killed a paged process, the kernel wrote a whole core file with zeros for the evicted pages. Ours replaced a plain file, but a program in `core_pattern` kept the wrong one.

**Cause.** We lower the limit on core files when a fatal signal stops in the tracer, and a filter's kill does not stop there.

**Fix.** A paged process with a filter of its own gets an empty `coredump_filter`, so the kernel's file lacks its memory and a debugger says so. Our own file is whole, as before. The setting comes back at `execve`.

**Test.** `the_kernel_dumps_none_of_the_paged_memory_of_a_process_that_its_filter_kills`. It measures what the kernel writes to a plain file, since `core_pattern` is the whole machine's.

**Cost.** Such a process reads 0 in `/proc/self/coredump_filter`. If it sets that itself afterwards, the zeros are back.
