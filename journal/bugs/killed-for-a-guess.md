# A job was killed for memory that it did not have

**Found by** an independent test of the pager, by a model.

**How it showed.** Jobs were killed for small private mappings that they had unmapped or only read, and for buffers that small programs had not touched.

**Cause.** To make room in the cache, the supervisor charges ahead for memory that it does not page, and measures it only now and then. The same figure counted against the reservation.

**Fix.** Only what has been measured counts against the reservation, less whatever may have been unmapped since.

**Test.** `small_file_mappings_count_only_while_they_hold_written_pages`. The small programs have none: it is a race, which a test with a small job did not show.

**Cost.** A job can exceed its `--mem` by such memory until the next measurement. The node's own bound still holds it.
