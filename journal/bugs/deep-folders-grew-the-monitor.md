# Deep folders grew the monitor

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A job that repeated `mkdir` and `chdir` grew its monitor by 220 MB in 12 s, and was charged nothing.

**Cause.** The monitor has a record of each inode that the kernel knows, and the kernel keeps every folder above one that is in use. Only open files were counted.

**Fix.** Each job's record notes the inodes that it has looked up. Beyond the first 16,384, those that the kernel has kept for 3 s in spite of being asked to forget them count with its open files.
FUSE does not say who keeps an inode, so one that another user's job has asked for counts for nobody. Otherwise a hoarder could get a `find` killed.

**Test.** `a_job_is_charged_for_the_folders_above_its_own`.

**Limits.** Linux before 6.18 cannot be asked to forget, so nothing is charged there. Two users can hoard together. The rack's bound on names then holds, and with a cgroup the kernel's own copies are charged.

**Cost.** An entry in a table for each lookup.

**A bug in the fix.** A job of 32M that looked for an absent name in each of 64,000 folders was killed. The kernel keeps a folder for the absent names in it, and pruning leaves those.
So once a job is charged for any inode, all unused names are dropped, by a remount that changes nothing (`absent_names.rs`). That also sends `/tmp`'s dirty pages.
Its test is `a_job_is_not_charged_for_folders_that_it_has_only_searched`.
