# A test counted the cost of the host's pauses

**Found by.** Repeating `a_tree_is_removed_in_fewer_log_entries_than_it_has_folders` on a host with five times more work than CPUs. One of 11 runs took 178 log entries, against a limit of 150.

**Cause.** The test was wrong. Nodes take requests for a walk through a tree only while those follow each other within 0.1 or 0.25 s, and a late batch costs credit. So a pause of the host changes the count, as designed.
Of 44 timed removals, the 42 with no pause over 0.07 s took 71 to 109 entries. The two with a pause of over 0.2 s took 185 and 189.

**Fix.** The test times each step of `rm`, and judges the first run that has had no pause of 0.1 s. The count does not decide which run that is, and the limit is unchanged.

**Cost.** Now and then a second rack.
