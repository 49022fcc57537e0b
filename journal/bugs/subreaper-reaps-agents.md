# A subreaper reaped agents

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** Under `tini -s` or a build tool's wrapper, `wait` gave a child that nobody had started, killed by `SIGKILL`, for each paged descendant.

**Cause.** An agent is made an orphan so that it goes to pid 1. Only the adopted process itself stopped being a subreaper meanwhile, and not its ancestors.

**Fix.** Waits for any child are trapped. Once a job has had a subreaper they are followed to their end, and one that has found an agent is made again.
The places for its status and usage get their old contents back, since a loop may use the last child's status after `ECHILD`. With `WNOWAIT` the agent is reaped first.

**Test.** `a_subreaper_waits_for_its_descendants_and_for_nobody_else`.

**Cost.** One more stop for each `wait`, and two in a job with a subreaper. The subreaper still gets a `SIGCHLD`: holding that back could lose a real child's, as they merge.

**Rejected.** Pausing the ancestors to take their role away for a moment, during which real orphans would pass them by.
