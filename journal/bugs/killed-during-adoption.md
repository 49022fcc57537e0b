# A kill during adoption left things behind

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** Children that a timer killed as they were adopted kept their address spaces until the job ended. And when three `vfork` children of one
process had been killed so, its job was killed: "a process's memory could not be paged (File exists)".

**Cause.** Nobody owned an agent until it had connected, so it waited for ever and held the memory. Each attempt also left one of the agent's three places
mapped. A forked space was even taken from the pager, though its other user lived.

**Fix.** After a failed adoption the supervisor kills every untraced process of the job that is no known agent. A place that holds only an earlier attempt's
mappings is used again, and a forked space stays as it was.

**Tests.** `a_process_that_is_killed_as_it_gets_its_agent_leaves_no_memory_behind`, `a_process_is_paged_however_many_sharers_of_its_memory_were_killed_in_that`.

**Cost.** Two passes over the job's `/proc` after such a kill.

**Failed first.** One pass. A go-between that it had listed could make the agent and exit before it was looked at: once in some 10,000 kills.
