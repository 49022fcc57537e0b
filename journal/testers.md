# What fresh testers found

By `5b9c237` every script of the first bugs held, and the audits had passed thousands of faults. Four testers then had an hour each with that build, the promises and the known bugs, but not our view of what was safe.
They took the core, the clients, the operator's tools, and the check of every promise under faults. A find had to repeat on the unchanged programs, and pass with its trigger left out.

| Part | Finds | The worst |
|---|---|---|
| The clients | 13 | Stores that were confirmed and lost, around `munmap`, a job's end and lock files. Only two finds needed a fault |
| The operator's tools | 16 | An `fsync` that counted drained nodes, and a rolling restart that killed jobs |
| The core | 6 | A threaded child that outran its `SIGTERM` and exited 0. None needed a fault |
| The promises under faults | 3, and gaps in a document | Stalls of up to 69 s behind a dead login mount |

Each page under [Bugs](README.md#bugs) says who found it. Further testers then took the fixes, and found regressions in some, which those pages describe.

**Random faults again found no wrong byte.** There were over 900 of them. The lost data came from reading the code behind a promise, and from doing what the operator's guide says in an order that no test had.
No search so far has come back empty, so more bugs are likely.

## Leads that nobody followed

- Other threads can see lifted limits while a process is being adopted, and a doomed job once saw `EFAULT` before its kill.
- A FIFO in `/rack` passes nothing between machines, as on NFS.
- A step's other nodes get another `HOME` and no `TMPDIR`, and `srun` forgets the signals that `nohup` ignores.
- `logs` waits while no compute node runs.
- A login mount that waits for a busy lock can be passed over for seconds.
- Upgrades from an older build, `doctor`'s accuracy, protection keys and reordered packets were not tried.
- `a_long_loop_fetches_less_than_any_policy_could_that_knows_only_the_past` once fetched 1.6% more than it may, in a run of all tests. It needs idle CPUs. The cause was not found, and the test is unchanged.
