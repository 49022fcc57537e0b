# A call kept giving `EFAULT` in a private mapping whose file had grown

**Found by.** A review of what the manual admitted, by a model.

**How it showed.** A `write` from a page beyond the file's end rightly gave `EFAULT`. After the file had grown it still did, until the program itself touched the page.

**Cause.** A userfaultfd can fail an access only by poisoning its page, and the poison stays (`mfill_atomic_pte_poison` in `mm/userfaultfd.c`). We cleared it only at a `SIGBUS`, which a system call does not get.

**Fix.** The pager lists the pages that it poisons. The supervisor clears them at the process's next trapped call, such as `ftruncate` or an `open` for writing, and at each periodic scan.

**Test.** `a_call_that_failed_beyond_a_files_end_works_once_the_file_has_grown`.

**Cost.** One uncontended lock at each stop.

**A later fix.** If a `write` or another process made the file grow, the call still failed until the next scan. Nothing told us when the failed call had returned, and clearing the poison at once could keep its thread faulting for ever.
Now the pager poisons nothing until the supervisor has the space's threads stop at every call (`past_end.rs`). The access is repeated meanwhile, and the poison is cleared before the next call begins.
`a_call_that_failed_beyond_a_files_end_works_just_after_an_append` failed before.

That costs a process some 20 ms at its first access beyond a file's end, and a stop at each call for 10 s. An access that the supervisor may be waiting for cannot wait for it in turn. So a page that is pinned, or whose process is forking, is poisoned at once, and any other after 3 s. If that is the process's first, the next scan clears it, as before.
