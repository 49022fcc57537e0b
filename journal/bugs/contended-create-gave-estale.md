# A contended `O_CREAT` gave `ESTALE`

**Found by.** An independent test of the file client, by a model.

**How it showed.** Nodes kept making and removing one name. An `open` with `O_CREAT` gave `ESTALE` if the file had a writer on its node, was set-id, or was a stranger's in a sticky folder.

**Cause.** When another node had made the name first, we left those cases to the kernel's retry, of which there is one.

**Fix.** The file client opens every regular file itself, and goes on until it has made or opened one. It applies `fs.protected_regular`, and clears set-id bits for `O_TRUNC`. Beside a writer, it holds the inode's lock until the kernel has taken the answer's size.

**Test.** `a_file_that_is_being_written_opens_while_another_node_makes_and_removes_its_name`, which failed before.

**Cost.** Such an `open` waits for a `write` under way, with its folder locked.

**Later.** A symbolic link or a FIFO at that name is left to the kernel's retry, since the answer to a creation must be a regular file. That try could lose the race again. Now its lookup makes the file if the name is free,
so it cannot lose (`kernel/retries.rs`). The test is `a_name_opens_while_another_node_makes_and_removes_a_link_or_a_fifo_there`.

At first that lookup answered with the new file, whose permissions the kernel then checked, so modes such as 0444 had to be left out. Now it answers that the name is free, and the creation that follows opens the file that it has made.
`a_file_without_permissions_is_made_while_another_node_makes_and_removes_a_link_there` failed before.

**What stays.** That is not done for io_uring. A lookup does not say what it is for, and we know a second try only by its thread's call, which one of io_uring's threads does not show. Counting its lookups would not do either:
a try makes one, or two if another thread has cached the name meanwhile, and a wrong guess would have a `statx` create a file. `io_uring_opens_a_name_while_another_node_makes_and_removes_a_link_there` is expected to fail.
[Moved folders](moved-folder-is-stale.md) give `ESTALE` inside the kernel, after our answer.
