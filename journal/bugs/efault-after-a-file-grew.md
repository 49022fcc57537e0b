# A call kept giving `EFAULT` in a private mapping whose file had grown

**Found by.** A review of what the manual admitted, by a model.

**How it showed.** A `write` from a page beyond the file's end rightly gave `EFAULT`. After the file had grown it still did, until the program itself touched the page.

**Cause.** A userfaultfd can fail an access only by poisoning its page, and the poison stays (`mfill_atomic_pte_poison` in `mm/userfaultfd.c`). We cleared it only at a `SIGBUS`, which a system call does not get.

**Fix.** The pager lists the pages that it poisons. The supervisor clears them at the process's next trapped call, such as `ftruncate` or an `open` for writing, and at each periodic scan.

**Test.** `a_call_that_failed_beyond_a_files_end_works_once_the_file_has_grown`.

**Cost.** One uncontended lock at each stop.

**Still open.** If a `write` or another process makes the file grow, the call can fail until the next scan, usually within 20 ms. Nothing tells us when the failed call has returned. Clearing the poison at once would
race with the thread that has yet to meet it, and could keep it faulting for ever. `a_call_that_failed_beyond_a_files_end_works_just_after_an_append` is expected to fail.
