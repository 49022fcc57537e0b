# A login mount that was given up still served its cache

**Found by.** A tester of the clients, on a running rack.

**How it showed.** A program held a lock and had read the file. Its mount was paused past the grace time, and a job took the lock and rewrote the file. After the mount had come back, the program's `pread` gave the old bytes.

**Cause.** The kernel asks nobody about a cached page, also after its connection has been aborted.

**Fix.** The mount first drops the pages of every open file, and answers no read once its session has ended.

**Test.** `a_mount_that_was_given_up_serves_no_cached_bytes_to_a_holder_of_a_lock`.

**Cost.** It comes back up to 2 s later. A program that runs from the old mount gets `SIGBUS` at once, and no longer only at its next miss.

**Later.** A mount that is cut off does not hear that it was given up. So if it holds a lock and has not been answered for a second less than the grace time, it now drops those pages by itself, and reads wait until it is answered.
The test is `a_mount_that_has_been_cut_off_for_the_grace_time_serves_no_cached_bytes_to_a_holder_of_a_lock`. The cost is that such a machine's cached files also wait through a long outage of all storage nodes.

**What is left.** While the mount's process alone is stopped, its kernel serves cached pages as before. FUSE gives pages no lifetime, so nothing but that process can take them back.
A second process that held the connection could do so while only the first is stopped, and was not tried. It would not be enough: a load from a mapped page never enters the kernel, so after a pause of the whole machine, a program can read one before any process of ours has run.
`a_stopped_mount_serves_no_cached_bytes_once_its_lock_is_gone` is expected to fail.
