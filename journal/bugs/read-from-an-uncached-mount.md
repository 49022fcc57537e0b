# A read from a node's uncached FUSE mount was lost

**Found by** an independent test of the pager, by a model.

**How it showed.** A job read 64 MiB from a FUSE mount with `direct_io` while it paged. Hundreds of the buffer's pages kept their zeros.

**Cause.** Such a read pins its buffer, as with `O_DIRECT`, and an eviction cannot see that. There is no flag to take away.

**Fix.** On a node with a FUSE, 9p or SMB mount of its own, every open is trapped. A file on such a mount is probed with a read beyond its end into no memory, which gives `EFAULT` only if the buffer is pinned first. The open is then refused.
Hiding all such mounts would have taken CVMFS and squashfuse from jobs, and trapping reads would have slowed those. Only FUSE was tried. A mount that appears after a job has started is not checked.

**Test.** `a_file_whose_reads_would_bypass_the_page_tables_cannot_be_opened`.

**Cost.** Some tens of microseconds for each open on such nodes, as for a job with checkpoints.
