# A description lock had two holders

**Found by.** The test suite.

**How it showed.** `a_lock_has_one_holder_and_is_free_once_its_file_is_closed` failed once, at a load of 290.

**Cause,** by reading. A request for a lock waits for closed handles that are still in the table, and for releases that are counted as under way. A release took its handle out of the table, and only then counted itself.
A request that came in between waited for nothing. The kernel gave it the old handle's owner, so the [late release](late-release.md) then unlocked it.

**Fix.** A release counts itself first.

**Test.** The same. It needs a thread to lose its CPU between two statements, so it seldom shows.

**Cost.** None.
