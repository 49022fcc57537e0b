# LMDB lost committed rows by trusting an index that was out of date

**Found by.** An independent test of mapped files, by a model.

**How it showed.** A job opened an LMDB just as the node that had it died, and its first commit destroyed a synced row. The same happened to a second program on a login machine, after the rack had been full for a moment.

**Cause.** LMDB never saves its lock file, which has the number of the last transaction. It sets the file up anew only if it can lock byte 0 alone, and otherwise trusts it. We let a program that had been refused that lock inherit the file from a dead node.
And when stores to the file were lost, its pages went back to their last saved state while it was in use.

**Fix.** A program that was refused byte 0 gets `EBUSY` when it maps the file, unless its own node has the index. An index that has lost stores cannot be opened, locked, mapped or read until all its users on that machine have closed it.

**Tests.** `a_program_that_found_an_index_in_use_does_not_inherit_it_from_a_dead_node` and `nobody_joins_a_databases_index_that_has_lost_stores_until_its_users_have_left`. Both failed before.

**Cost.** A job that opens an LMDB while another node has it open is refused at once. It used to get the database if the other closed it within 3 s.

**Not chosen.** Handing the index over only after a clean close. A lock that comes free does not say why, and a mark on the file could not be saved on a full rack.
