# A dead job's submissions were accepted

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job submitted others while its node was cut off. When the link was mended, after its death had been reported, they were accepted and ran.

**Cause.** A relayed connection named only the user.

**Fix.** It names the attempt too. That goes into the log with the command, which is refused if the attempt has ended or its node is fenced.
This covers submitting, cancelling and requeueing.

**Test.** `a_job_can_ask_for_nothing_once_its_node_is_fenced_or_it_has_ended`.

**Cost.** The handshake and the log's entries changed.
