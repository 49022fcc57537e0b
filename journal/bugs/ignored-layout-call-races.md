# Two threads that replaced the same pages got their job killed

**How it showed.** One thread mapped a small file with `MAP_FIXED`, and another anonymous memory in the same place. Within seconds the job was killed: "a change to its memory could not be followed".

**Found by** a tester of the core, on a running rack.

**Cause.** A call that touched no paged memory was let go with no stop at its exit, so it could run in the middle of a later one that paged the same addresses.

**Fix.** In a space with several threads, such a call takes its turn like any other.

**Test.** `threads_may_replace_the_same_pages_at_once`.

**Cost.** A second stop for those calls, and other threads' layout calls wait for them.
