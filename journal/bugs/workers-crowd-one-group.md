# Workers' pages all went to one pair of nodes

**How it showed.** 170 forked workers each filled the same 2 MiB of addresses, well within `--mem`. The job was killed for lack of room while four of six memory nodes were nearly empty.

**Cause.** A page's number was its address, and placement hashes the job and the number but not the space, so that a fork moves nothing.

**Fix.** Each space numbers its new mappings from a generation of its own. At a fork, the child also renumbers every region that its parent has not touched.

**Still open.** Regions that the parent has touched keep their numbers, since the child shares their pages. If many workers overwrite such a region, and together exceed one node, the job is killed
and told why. A cure needs a number for each version rather than each address, in every entry of the cache's tables. Placement by digest would scatter every sequential read.

**Tests.** `workers_that_fill_the_same_addresses_are_spread_over_the_memory_nodes`, `workers_that_crowd_one_memory_node_are_told_so`, and, expected to fail,
`workers_that_overwrite_what_they_inherited_are_spread_over_the_memory_nodes`.

**Cost.** Siblings that write equal pages to memory that they did not inherit no longer share a frame. A fork walks the layout once more.
