# Lost steps took other jobs with them

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** With two storage nodes full and a third large, one job closed a file that could not be saved. A job that only made folders was
killed, one that only read got `EIO`, and a rename behind the lost write replaced a good file by an empty one.

**Cause.** Under a delegation, `close` returned before the file's chunk was stored. If that failed, the node's one journal was dropped, with every job's steps.
A change that waited behind them took lost steps for saved ones. And the names group counted free bytes that could not hold two copies.

**Fix.** A chunk is stored before its commit becomes a step, so a full disk fails that file alone. Steps can now be lost only if a disk loses such a chunk
within a tenth of a second, and the others are full by then. A change that waited for them then fails, and only files that lost writes report errors.
Room counts only if enough disks have it.

**Tests.** `a_rack_that_fills_up_unnoticed_costs_only_the_writer_and_no_good_file`. The simulator's late errors are now refused updates.

**Cost.** `close` of a written file waits for two disks, also under a delegation, so 2,000 small files took 5.2 s against 0.4 s, in one run each on an overloaded host. Steps wait 100 ms for company instead of 10.

**Not chosen.** Dropping only the guilty job's steps: another job's may build on them, by the same inode or by what it has read.
