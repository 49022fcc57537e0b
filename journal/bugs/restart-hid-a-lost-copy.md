# A restart hid the files that a mount with `--write-behind` had lost

**Found by.** A review of the manual's limits, by a model.

**How it showed.** Such a mount was given up, and lost its last closed files. If a service manager started it again, the copy went on, and its final `sync -f` succeeded.

**Cause.** Any new mount replaced a dead one.

**Fix.** A mount with `--write-behind` refuses to, and says what to do. Every call there fails until somebody has unmounted it.

**Test.** It went with the option.

**Cost.** One `umount` after each such failure. A mount without the option still replaces the dead one.

The option, and with it this refusal, has [since been deleted](write-behind-lost-closed-files.md).
