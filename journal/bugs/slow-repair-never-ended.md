# Repair from a slow node never ended

**Found by.** An independent test of memory nodes, by a model.

**How it showed.** A node with a link of 50 Mbit/s had 141 MB to give, and sent 597 MB in 100 s without finishing.

**Cause.** Each puller asked for six regions at once, gave them up after 3 s, and asked again, while the source still sent the old answers.

**Fix.** Pulls from each source are sized to take a quarter of a second.

**Test.** `pulls_shrink_to_what_a_slow_source_gives_in_time_and_grow_back` has the new rule. Only the reproduction on a rack was seen to fail without it.

**Cost.** The first three rounds of pulls from a source are smaller.
