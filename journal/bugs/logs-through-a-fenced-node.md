# `logs` failed when an unrelated node was cut off

**How it showed.** `logs -f` of a healthy job failed with "this client was fenced", when another compute node was cut from the managers.

**Cause.** Logs are read through any compute node. Its own trouble came back as a refusal, on which no other was tried.

**Fix.** That is an answer of its own, and the reader tries another node, preferring those that are not suspected.

**Test.** `a_log_is_followed_through_the_fence_of_the_node_that_reads_it`. The window is short, so it catches the old behaviour only sometimes.

**Cost.** A log that no node can read fails after 10 s, and not at once.
