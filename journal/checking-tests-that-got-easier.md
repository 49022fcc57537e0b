# Tests that had got easier

A model that had written none of these changes read each beside what it replaced. It put the test back, or says here why the new one is as strict.

## Put back

| Test | How it had got easier | Now |
|---|---|---|
| `semantics::moved` (3d25f48b) | It passed if every move after the first was refused, since any refusal released a promise that was waiting for its move | Every promise needs two moves before it begins, so a rebuilt job must be saved again. At its first eviction it waits for a third, and only a refusal that names something the job holds releases it |
| The audit of checkpoints with snapshots (1f05e0d6) | A lost checkpoint was excused by any snapshot up to the job's end, and one was taken every 6 s | Only a snapshot before the next attempt has begun excuses it. Every second snapshot is the only one for 30 s, since a resume takes longer than 6 s. A `snapshot create` that failed is recorded too, since it may have voided a checkpoint |
| `upgrade_from_the_last_release.py` (3d422afd) | One job was allowed to begin again, and CI never ran the script | Each job on a killed node must resume in its very next attempt, and only the job that appends to its file may print a line twice. CI runs it from 396d2f9b: drained and killed node by node, both with suspended jobs, and with the whole rack killed |
| `a_tree_is_removed_in_fewer_log_entries_than_it_has_folders` (1485076d) | The entries that recall the maker's leases were no longer counted | They count again, under the same limit of 150. They were 14 to 16 of 36 to 85 in seven runs |

The upgrade script also had a fault of its own. It compared the lines of `quota` in their order, which follows the use, and so failed with `HOW=rolling SEED=1799562074`.

A table of the promises that cannot be moved would be stricter than the rule about refusals. We did not take it, since what some promises hold at their first eviction depends on their other threads.

## Read and kept

| Change | Verdict |
|---|---|
| The tests of starved children limit a stall (9fa91e48) | As strict about starvation. The steps are finite and only children's work ends one, so a starved child meets the alarm once its siblings are done. They no longer bound the whole run's time, which no promise names |
| Four long promises print as they get on (a7eca108) | The same. Each line is printed in a bounded loop, after that round's checks |
| A removal is judged only if the host has not paused it (7e30b90d) | As strict for the count, which does not decide which run is judged. A system that always paused would fail the wait. One that paused now and then would pass, as it did before |
| J12 says 30 s, not 10 (c6ad30e4) | A changed default, listed under "Before you upgrade". Its tests are unchanged, and one checks the default |
| `Start` is `None`, not `Unknown` | Stricter, since a job that still waits also gave `Unknown` |
| Two tests in `slurm/scripts.rs` | As strict. They check the same values, and `slurm/values.rs` checks when Slurm's names are set |
| Three reproductions wait less | As strict. Each looks at the job's state after the scheduler has had its turn, and each still fails with 396d2f9b |
| Three tests on a rack of version 13 were removed (376fc5f9) | No such rack can run. A checkpoint from one can outlive two upgrades, and that is now tested less: a unit test covers a job that truncates its output, and nothing shows that one that appends begins again |

## Still missing

The audit's narrower excuse has a unit test, but has yet to judge a lost checkpoint on a rack. Its one run had half the CPUs that it needs, on a crowded host, and failed for a job that was silent for 41.5 s while it began again between suspensions (seed 14170849888030152580).

No test makes a cgroup. The test machine has its `cpu`, `memory` and `pids` controllers in cgroup v1, so the bounds cannot be set there.

## Cromwell's workflow failed once

On a host with five times more work than CPUs, both jobs completed and the workflow failed. The test had turned Cromwell's log off, so the cause is not known.
Cromwell's script does not wait for the `tee` that writes a task's output, and the test had removed the `sync` that hides this. That fits, but 120 real tasks and 200 runs of the script's shape beside busy loops all gave whole output.
The test's epilogue now waits for `tee`, and a failure shows Cromwell's log.
