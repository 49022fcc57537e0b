# Lost writes that nobody heard of

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** On a full rack, `python3 -c 'print(...)' > file` and a program that stored through a mapping exited 0 with an empty file, which
`mv` then put over a good one. `cp` of such a file in `/tmp` made a copy of zeros.

**Cause.** A write was accepted, and its loss noted only on the inode. `close` returned the error, but an exit discards that, and so do shells.
`SEEK_DATA` ignored the loss, and called the file one hole.

**Fix.** On a rack that is short of room, each `write` to `/rack` waits for its commit, and gives `ENOSPC` itself. Any other loss is charged to the jobs
that wrote the lost batches (`inode/losses.rs`), until a `write` or `fsync` has reported it to them. Such a job fails at its next change to `/rack`,
its next unlock or its exit, or after 30 s. A rename first commits its job's writes, as does every change when room is short. Stores to a file that is still mapped are fetched from the kernel for that: our first fix missed them.
The failed job's calls are answered only once it has been killed, so it acts on no error. A seek gives `EIO`.
The kernel's write-backs are never refused, since it would then fail `fsync` by itself, and we would not know that the program had heard.

On a login machine the rename itself gives the error. Those who only read the file get none, unless the kernel would pad it with zeros.

**Tests.** `a_write_that_fails_costs_the_files_readers_nothing_and_on_a_login_machine_no_good_file`, `on_a_rack_that_is_known_to_be_full_the_write_itself_fails_and_its_job_goes_on`,
`a_job_that_never_hears_of_a_lost_write_fails_and_does_nothing_that_builds_on_it`, `lost_bytes_of_a_file_in_tmp_do_not_pass_for_a_hole`.

**Cost.** With under 128 MiB free, and for a minute after a node has met full disks, each `write` waits for two disks. A program that does handle the
error of `close`, on a rack that filled up unnoticed, fails all the same. Heartbeats' answers say whether there is room.
