# Thousands of versions of one page

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** 2,900 forked workers each filled the same 2 MiB, and both holders of that region panicked, which lost other jobs' pages. With 2,000 workers, the node that
took over the region after a loss was so slow that it was called sick, again and again.

**Cause.** A region's compressed bytes were summed in a `u32`. A slot's versions were a linked list, so installing tables was quadratic, and each pull of 1,024 pages listed the whole region.

**Fix.** The sum has 64 bits. A slot's newest version is found as before, and the others in a tree. A pull is planned for 65,536 pages at once. The other counts
that a job drives were read for overflow, and one product in the plan of moves became a division.

**Test.** `a_slot_takes_millions_of_versions_that_are_compressed_into_more_than_4_gib`.

**Cost.** About 44 bytes for each further version of a page.
