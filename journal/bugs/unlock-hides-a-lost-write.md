# An unlock hid a lost write

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** With all disks full, a program on a login machine locked a counter, wrote to it and unlocked it, and every call returned 0. The next holder found the old count.

**Cause.** An unlock saves the file's writes, and reported their loss only by failing the job. A login machine has no job.

**Fix.** There the unlock frees the lock, and returns the error.

**Test.** `an_unlock_on_a_login_machine_fails_if_what_was_written_under_the_lock_is_lost`.

**Cost.** None.
