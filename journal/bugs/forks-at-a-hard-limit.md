# A fork near a hard limit kills a paged job

**Found by.** An independent test of checkpoints, by a model. It is still open.

**How it showed.** Two small scripts completed by themselves, and failed after a checkpoint, because "a process's memory could not be paged". One had `ulimit -u 100`, and ran 81 processes.
The other began with `ulimit -s unlimited`, and later set `ulimit -v 1000000`.

[A checkpoint now leaves such processes as they are.](checkpoint-paged-small-processes.md) The same still happens to a process that is paged for its size or its calls.

**Cause.** A paged process's forked child needs an agent, and [unlike a light process](killed-for-lack-of-an-agent.md) it cannot do without one, since its pages may be on memory nodes.
Each agent counts against `ulimit -u`. And paging grows an unlimited stack to 1 GiB at once, which a later `ulimit -v` counts. A monitor without `CAP_SYS_RESOURCE` cannot lift a hard limit for the agent.

**Fix.** None has been tried for a paged process. Each of these would touch every paged program:

| Idea | Doubt |
|---|---|
| Fail the `fork` if the child's agent would not fit | `ulimit -u` counts a user's processes in other jobs too, and they may start between the `fork` and the agent |
| Unmap the stack's bottom when `ulimit -v` is lowered | We must be sure that no thread has used it, or is about to |

**Test.** `a_paged_script_can_fork_within_its_limit_on_processes` and `a_paged_script_with_an_unlimited_stack_can_limit_its_addresses` page their scripts with `inspect --flush`, and are expected to fail.

**Cost.** None.
