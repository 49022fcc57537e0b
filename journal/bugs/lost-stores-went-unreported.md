# Lost stores went unreported, and a mount that ended dropped them

**Found by.** An independent test of mapped files, by a model.

**How it showed.** On a login machine, `syncfs`, `RENAME_EXCHANGE` and an unlock through a read-only descriptor returned 0 after stores had been lost. `splitkernel mount` exited 0 without saving 65,536 stored bytes, on `SIGTERM` or if the storage nodes paused for 4 s.
A job went on seeing another's lost stores in its mapping. A job's `syncfs` gave another user's `EDQUOT`, but not its own earlier loss.

**Cause.** `syncfs` counted only the losses during the call, and anybody's. An exchange looked only at its first name. The mount collected no dirty pages, waited 2 s, and ignored the outcome. A loss only marked the cached pages as doubtful.

**Fix.** A login machine remembers a file with lost stores until somebody has been told. `sync` and `umount` pass no error on, so they do not count. A job's `syncfs` reports that job's losses alone.
Any end of an exclusive lock reports them, and so does an exchange for both names. The mount saves as `syncfs` does, waits for the grace time, and fails if anything was lost. A loss drops the file's pages.

**Tests.** Those in `files/lost_stores.rs`, which all failed before.

**Cost.** A mount with unsaved data can take the grace time to stop.
