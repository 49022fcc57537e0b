# The rack's start waited for storage nodes that had been taken out

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** Two storage nodes had been drained and removed from `rack.toml`. At a later start with one member's disk replaced, the group waited for them until `recover`.

**Cause.** Such a census [waits for every node that the managers know of](outdated-log-forms-a-group.md), since those may have become the members. The managers forget none.

**Fix.** The managers record that a storage node's drain has finished, before `drain` returns. If it stops in that state, the view lists it as *retired* until it joins again, and only those whose `rack.toml` has it wait for it.
A node that was merely draining does not count, as it may still have had its seat. An era clears the list, since the lost part of the log may have seen such a node return.

**Test.** `nodes_that_were_drained_and_taken_out_are_not_waited_for_when_a_member_gets_a_new_disk`.

**Cost.** A field in the view, and a command for each drain. `nodes` still lists a retired node as down.
