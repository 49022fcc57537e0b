# Two resizes at once missed each other's mappings

**Found by.** The author of [the earlier fix](changes-that-missed-mappings.md), and an independent test of it, both models.

**How it showed.** Two nodes mapped a file, and each changed its size. After one call had returned, the other node's mapping gave `SIGBUS` in the new part in 27 of 40 rounds, and kept a store that had been cut off in 8 of 20.
Two `FALLOC_FL_ZERO_RANGE` calls that extended the file waited for each other for ever, and were then refused. A truncation and an `O_SYNC` append stalled each other for 3 s.

**Cause.** During a truncation the kernel writes no page back and takes no size, so that node's mapping cannot follow the file. To avoid a deadlock, every resize told the others not to wait for its node.

**Fix.** The kernel asks about capabilities before a truncation, with no lock held. A mapper's truncation now waits there: first for a turn among the mappers, and then for the guards to make way (`coherence/truncations/turns.rs`).
So once it has begun, it waits for nobody who can be waiting for it. A guard looks for a truncation after it has locked, as the truncation looks for guards. A turn lapses if the kernel refuses the call.
A `fallocate` holds no write-back up, so its node follows the file meanwhile, and raises the size by a notice. It needs no turn.
The early wait for the guards [left a circle, and is gone](guard-waited-for-a-mapping.md).

**Test.** All of `files/racing_resizes.rs`. The three for these bugs failed before.

**Cost.** Unless the file is delegated, a mapper's truncation makes six commits where it made one. On a login machine that is each truncation of a file that is open for reading and writing, which on a busy host took 14 to 16 ms before, and 29 to 31 after. It waits for other nodes' guards even if it extends the file.
Each `write` through the cache to such a file costs a job one read in `/proc`. With three machines that all store, write and truncate, on a busy host, a turn took 0.2 to 0.4 s. Truncations to the size that the file has already share one turn.

**Left.** A truncation with no turn to itself still tells others not to wait: one by io_uring, whose call we cannot see, one that began before its node mapped the file, and one that keeps the size, for the calls that take no turn.
Refusing the second would fail programs whose processes each truncate and then map one file. So does a `fallocate`, once its stores are saved, while one of its node's reads waits beyond the end of a file that has just been cut.

**Holes.** A mapping that lags behind a size is allowed. But such a truncation's unsaved stores also came back on top of another node's hole. So it now takes a lock before it tells others not to wait, and keeps that until its stores are saved.
A hole waits for those locks, which makes no circle, since its own node follows the file meanwhile. After 10 s it gives `EBUSY`. A node of 0.4.0 takes no such lock.
The test is `a_hole_is_undone_by_no_earlier_store_of_a_node_that_is_truncating_the_file`.

**Not chosen.** Taking the turn when the truncation reaches us: the waiting node's kernel would already be holding its stores back.
