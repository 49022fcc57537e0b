# A restart hid the files that a mount with `--write-behind` had lost

**Found by.** A review of the manual's limits, by a model.

**How it showed.** Such a mount was given up, and lost its last closed files. If a service manager started it again, the copy went on, and its final `sync -f` succeeded.

**Cause.** Any new mount replaced a dead one.

**Fix.** A mount with `--write-behind` refuses to, and says what to do. Every call there fails until somebody has unmounted it.

**Test.** `a_mount_with_write_behind_that_goes_silent_loses_no_closed_file_and_confirms_nothing_once_given_up`. Its new step was not run without the fix, where that command never ends.

**Cost.** One `umount` after each such failure. A mount without the option still replaces the dead one.
