# A snapshot had a later change without an earlier write

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A job wrote record N to an open file, and then created `done-N`. 19 of 20 snapshots had markers whose records were missing.

**Cause.** A snapshot waited only for delegations to end. Writes to an open file wait up to 0.5 s for their commit, and changes of names pass them.

**Fix.** Heartbeats' answers tell of an awaited snapshot. Each machine then commits every write before it returns, commits what it already has, and says so. The leader takes the snapshot when all have.

**Test.** `a_snapshot_has_every_write_that_came_before_a_change_that_it_has`.

**Cost.** A snapshot now takes about a second even on an idle rack, and waits for a silent login machine until its session ends.
