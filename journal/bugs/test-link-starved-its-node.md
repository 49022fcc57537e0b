# The test kit's cuttable link cut off its node unasked

**Found by.** The test suite, on a host with a load of about 200.

**How it showed.** In `jobs_at_both_ends_outlive_a_cut_between_two_machines_with_a_compute_and_a_memory_node_each`, a job ended as `NODE_FAIL` before any link was cut.
Both memory nodes behind a `CuttableLink` were out of reach for 30 s.

**Cause.** The link's relay read `/proc/net/tcp` for each connection, to learn who was calling, and accepted no other meanwhile. With 33,000 rows that took 0.2 s or more, so callers timed out and their retries queued up.
Delaying that read by 0.7 s made the same nodes sick, and failed the test, in 2 runs of 2.

**Fix.** The relay asks the caller's own sockets, in a thread for each connection. No test's limits changed.

**Test.** The 19 tests that use the link.

**Cost.** None.
