# A punched hole brought an earlier store back

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** One thread stored rising values to a memfd while another punched their page. A load gave an earlier value 1,563 times in 25,754 holes.

**Cause.** After we have answered a punch, the kernel truncates its cache. A store that had followed the hole was thrown away there, and an earlier one, already
written back, was read again. Besides, write-backs were zeroed even for pages that had been read anew, so one hole could take effect twice.

**Fix.** A page is zeroed once: write-backs lose the hole's bytes only if the kernel has not read the page since we zeroed ours. We have the pages dropped
ourselves, and answer with an error so that the kernel truncates nothing. The supervisor traps `fallocate` and `MADV_REMOVE`, and turns that error into 0.
`MADV_REMOVE` stops at an error, so it is made one mapping at a time.

**Tests.** `no_earlier_store_comes_back_after_a_hole`, `removing_goes_through_every_mapping_and_gap_until_one_refuses`. The cache's simulator now stores into holes as they are punched.

**Cost.** Two more stops for each punch. A process outside the job that punches one of its files through `/proc` gets `EALREADY`, though the hole is made.

**Rejected.** Holding reads back until the kernel has truncated: a read keeps its page locked, and the truncation waits for that lock.
