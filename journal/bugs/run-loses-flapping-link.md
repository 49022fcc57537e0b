# `run` lost its link to a flapping node

**Found by.** The authors, whose documents had it as a caveat at `fec2033`.

**How it showed.** Before Linux 6.15, `run` could lose its link to a compute node that kept dropping out for a moment, and the job was cancelled.

**Cause.** TCP's backoff, which those kernels cannot limit, could miss every spell between two outages.

**Fix.** The link is resumable. When it falls silent `run` makes another, and both ends go on from their receipts.

**Test.** `streams_go_on_unharmed_over_a_new_link_when_the_old_one_goes_silent`.

**Cost.** Each end keeps up to 128 messages until they are confirmed.
