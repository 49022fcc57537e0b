# Workers' pages all went to one pair of nodes

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** 170 forked workers each filled the same 2 MiB of addresses, well within `--mem`. The job was killed for lack of room while four of six memory nodes were nearly empty.

**Cause.** A page's number was its address, and placement hashes the job and the number but not the space, so that a fork moves nothing.

**Fix.** Each space numbers its new mappings from a generation of its own. At a fork, the child also renumbers every region that its parent has not touched.

That left the regions that the parent had touched, whose pages the child shares. Now each stored page's record has a *bank*, which is the top byte of the number that it is stored under.
A changed page joins an equal version that one of the 32 nearest relatives has. If they have four others, it goes to the space's own bank, which is drawn anew at each fork, and its old place is discarded.
Otherwise it stays where it was, so a job that does not crowd is stored as before. The digest leaves the bank out, and memory nodes know nothing else of it.

**Tests.** `workers_that_fill_the_same_addresses_are_spread_over_the_memory_nodes`, `workers_that_overwrite_what_they_inherited_are_spread_over_the_memory_nodes`,
`what_a_parent_puts_in_one_buffer_for_each_of_its_workers_is_spread_over_the_memory_nodes`. The cache's simulator uses banks from the first, second or third version on.

**Cost.** Siblings that write equal pages to memory that they did not inherit no longer share a frame. A fork walks the layout once more. An eviction looks at up to 32 relatives' records, and a region with banks takes 512 bytes more.

**Rejected.** Placement by digest would scatter every sequential read. A bank of its own for every child at once would store a frame that all share once for each, and charge the job for that.
