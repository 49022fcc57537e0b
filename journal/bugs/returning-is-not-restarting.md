# A node that came back by itself was taken for one that had been restarted

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.**

1. A drained compute node was frozen for 4.5 s. It came back as `up` and got jobs, which died when it was switched off.
2. A frozen node was replaced at another address, and woke. The two fenced each other ten times a second, and every job there died.

**Cause.** A monitor joins again after any fence, and the manager could not tell that from an operator's start.

**Fix.** Its application says so. A drain then lasts, and it is refused while another of its name lives at another address. It logs why, and asks again every 5 s.

**Tests.** `a_drain_outlasts_a_fence_but_not_a_restart`, `a_frozen_node_that_was_replaced_wakes_without_harm_and_serves_once_its_place_is_free`.

**Cost.** Protocol version 10, and format 7 for managers' disks. A monitor that crashes and is started by systemd still counts as restarted.
