# `logs` failed when an unrelated node was cut off

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** `logs -f` of a healthy job failed with "this client was fenced", when another compute node was cut from the managers.

**Cause.** Logs are read through any compute node. Its own trouble came back as a refusal, on which no other was tried.

**Fix.** That is an answer of its own, and the reader tries another node, preferring those that are not suspected.

**Test.** `a_log_is_read_through_another_node_if_one_cannot_read_it`.

**Cost.** A log that no node can read fails after 10 s, and not at once.
