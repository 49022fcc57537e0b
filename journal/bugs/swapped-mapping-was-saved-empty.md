# A mapping that was wholly in swap was saved with no pages

**Found by.** Reading, by a model. It has not been run, since our machines have no swap.

**Cause.** A description scans only the mappings that have private pages, and judged that by the `Anonymous:` line of `smaps`, which counts resident pages. An idle process's mapping would have come back as zeros, or as its file's bytes.

**Fix.** The `Swap:` line counts too. The scan itself already took swapped pages. Core files use the same reader.

**Test.** `a_mapping_that_is_wholly_in_swap_has_private_pages`, on the text of `smaps`.

**Cost.** None.
