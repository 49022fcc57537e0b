# A job crawled while its node had no free port

**Found by.** The test suite.

**How it showed.** `a_job_reaches_memory_nodes_when_every_port_is_taken` took 20 s, and failed on a busy host, where it took over 30.

**Cause.** Each read tried to bind a UDP socket before it went by TCP, and the kernel's vain search for a port took most of the pager's time.

**Fix.** After a failure, a thread tries again only a second later.

**Test.** The same, which now takes a few seconds.

**Cost.** Reads go by TCP for up to a second longer.
