# A fork at a hard `ulimit -v` killed a moved job

**Found by.** An independent test of moves, by a model.

**How it showed.** A moved program allocated until `malloc` failed, and then forked. Its job was killed, since the child could not be paged.

**Cause.** An agent maps its process's heap, under the limits that it was born with, and a rebuilt process gets its own limits later. Our own check left the agent's area out. So the process could pass its hard limit by that much, and its child had no room to make an agent.

**Fix.** The area counts against a hard limit. That also covers a paged process that lowers its own limit.

**Test.** `a_moved_job_can_fork_at_its_hard_ulimit`, which failed before.

**Cost.** The heap ends 76 KiB sooner under a hard limit, or 66 MiB sooner if that is over about 8 GiB.
