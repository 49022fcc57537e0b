# `seekdir` skipped files

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A program that removed what it had read, and went back to a place from `telldir`, never saw 2,000 of 5,000 files.

**Cause.** A position was a count of entries, and going back over a page's edge counted again from the start.

**Fix.** A handle remembers where each page ends, and a hash of each name that it gave out. It reads an earlier page again by names, and gives each its old position.

Ordering directories by hash, as ext4 does, needs no state, but would change the tree's format and the order that fetching ahead relies on.

**Test.** `going_back_in_a_listing_skips_no_name_after_others_are_removed`

**Cost.** Eight bytes for each name that an open handle has listed, which count against its job.
