# An attempt was over while its children ran

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** The first node of an `sbatch -N2` job dropped off the network. The job was requeued, while its task on the other node wrote
into the same file for half a minute, or for ever if the first node only froze.

**Cause.** The manager ended a job and left its children. Only a closed link to their `run` commands ended them. A child also
named its parent by an environment variable, which `env -i` removes.

**Fix.** When a job's program ends, its attached children are killed, and it stays `COMPLETING` until they have ended. Only then is it
requeued and are its dependents told. The compute node names the parent in each connection that it relays.

**Test.** `a_child_has_stopped_when_its_dead_parent_is_reported`, `an_attempt_is_over_only_when_its_children_and_theirs_are`.

**Cost.** A job that leaves children behind ends a round trip later, or after the fence of a child's node if that has failed. The protocol changed.
