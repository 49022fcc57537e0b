# A grant too large to send

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job looked into six folders of 4,096 long symbolic links at once. Every other user's `fsync` on that node then hung for good, and `status` showed nothing.

**Cause.** A lease's company was bounded by count, so the answer came to 75 MB, over the limit on a frame. The server closed the connection, and the client sent the same update again, for ever.

**Fix.** A want brings at most 2 MiB besides its own inode. The transport answers a request or response that does not fit with `TooLarge`, and keeps the connection.
The clients of the names group and the manager return that error, and try no other node.

The other lists were gone through. Pages of names, extents and chunks have 4,096 items, an update 512 steps (2.4 MB), a commit 65,536 extents (2.3 MB), a page of jobs 500 summaries
of 16 KiB, and a page of orders 32 specs of 1 MiB. A heartbeat lists open files, which their jobs are charged a kilobyte for.

**Tests.** `the_grants_for_a_folder_of_long_links_fit_in_a_small_message`, `a_request_or_an_answer_that_is_too_large_fails_its_own_call_for_good`.

**Cost.** A folder of long links, or of files in many pieces, takes more requests to lease. The protocol has a new kind of frame.
