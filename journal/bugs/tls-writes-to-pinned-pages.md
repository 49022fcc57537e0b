# The kernel's TLS could write to pages that were being evicted

**How it would show.** Bytes that `recv` had given from a socket with `TLS_RX` would be lost. We have not seen it, since our kernel has no TLS.

**Found by** a tester of the core, by reading.

**Cause.** The kernel decrypts straight into the caller's pinned pages, which write protection does not stop.

**Fix.** `TLS_RX` is refused, as `AF_ALG` is.

**Test.** `no_call_changes_memory_unseen` checks the refusal.

**Cost.** Libraries decrypt for themselves.
