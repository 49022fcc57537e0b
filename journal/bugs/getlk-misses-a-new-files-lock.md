# `F_GETLK` missed the lock on a new file

**Found by.** An independent test of files, by a model.

**How it showed.** A job created a file and locked it. Its child's `F_GETLK` found no lock, 30 times of 30.

**Cause.** The node had granted the lock under its delegation. The metadata service knew neither the file nor that delegation yet, so it recalled nothing.

**Fix.** The node saves its changes before it asks about the locks of a file that it has leased.

**Test.** `a_test_for_locks_finds_the_lock_on_a_file_that_has_just_been_made`.

**Cost.** Such a call can wait for a sync.
