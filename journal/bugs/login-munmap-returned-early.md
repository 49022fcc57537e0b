# `munmap` on a login machine returned before its stores were saved

**Found by.** A review of the manual's limits, by a model.

**How it showed.** A program mapped a file, closed it, filled it and unmapped it. A job that was then told to read it got the old bytes.

**Cause.** Nobody tells a login mount of a `munmap`, so we took this for incurable. But the kernel writes the file back in that call, and from Linux 6.16 waits for our answers (`fuse_vma_close`). We gave those as soon as the bytes were in a buffer.

**Fix.** Once a descriptor that could back a mapping has been closed, each write-back is answered only when it is committed. Those that come during one commit share the next.

**Two wrong fixes,** each found by an independent test, by a model. At first every write-back began a commit of its own, and stores to every other page of 64M took 46 s to save.
Then only the file's latest write-back waited. But that can be another process's, for which this `munmap` does not wait, and a job read old bytes after 15 of 46 (`munmap_on_a_login_machine_saves_its_stores_beside_another_mapper`).

**Test.** `a_file_that_was_closed_filled_and_unmapped_on_a_login_machine_is_read_elsewhere_at_once`, which failed in its first round before.

**Cost.** A store to a page that is being written back waits for that commit, and `munmap` waits for the storage nodes. On a busy host, filling 256 MiB took 4.9 to 5.7 s before, and 5.1 to 7.9 after.
The kernel sends 32 write-backs at a time, so those scattered stores take 3.0 to 3.5 s. With the second wrong fix they took 0.5 to 0.7.

**Left.** `munmap` cannot report a loss: the kernel only records the error for a later `fsync` or `close`, and a store makes no request that could be refused (`fuse_page_mkwrite` in `fs/fuse/file.c` only waits for the page's write-back). A program that calls neither is not told, so [the file's readers are](lost-stores-went-unheard.md).
Before that, these ways out were considered, and the last was built:

| Way | Why not |
|---|---|
| Claim room before a store can be made | The last request that is sure to come first is the `open`, or a read that looks like any other. Overwrites need room too, so reading a database through a descriptor that can write would need as much room again |
| Send the mapper `SIGBUS` | Its stores can reach us only as it exits, when its status is already fixed |
| Keep the stores until there is room | The exit would wait without end, or else other machines would read the old bytes meanwhile, as they do now |
| Refuse writable shared mappings while room is short | That is decided at the `open`, and the room can run out at any later time |
| Fail later readers, until a sync has reported the loss | With [this patch](../patches/failing-readers-after-lost-stores.patch), a program stored 4 MiB at a quota of 1M. It still exited with 0, and a job still read the incomplete file with no error. Only a reader on the same machine got `EIO`, also for the saved part. Telling other machines needs a mark in the stored inode |
