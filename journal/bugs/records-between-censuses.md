# A memory node passed its capacity while a job scattered single pages

**How it showed.** `a_full_node_stays_within_its_capacity_when_a_job_scatters_single_pages` failed now and then. With six copies of it side by side, nodes of 96 MiB peaked at 88.5 to 98.4 MiB, and two copies failed.

**Cause.** There were two, which showed apart once frames and heap were sampled separately.

1. Frames made way for records only after a census, and a census comes once in each round of spilling. Dense regions spill quickly, and the single pages that took their frames added about 8 MiB of records within one round.
2. Each census and plan lists every region, which took 15 MiB here. After the first such lists were freed, glibc took later ones from its arenas, and kept the holes that they left as they grew.

**Fix.** A write is charged 800 bytes for each new region as it arrives, until a census counts them, and frames are given back after each move. Blocks of over 1/128 of the capacity (0.5 to 8 MiB) get mappings of their own,
and the plan's lists are sorted without a second copy.

| Peak of a 96 MiB node, on a busy host | Nodes | Least | Most | At the end, at most |
|---|---|---|---|---|
| Before | 20 | 88.5 | 98.4 | 98.4 |
| Only the lists fixed | 18 | 87.5 | 94.3 | 85.4 |
| Both | 12 | 85.7 | 87.5 | 80.9 |

**Tests.** The one above, unchanged, and `new_regions_take_room_from_writes_before_any_census_has_counted_them`.
