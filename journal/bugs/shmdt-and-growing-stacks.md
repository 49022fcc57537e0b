# `shmdt` and growing stacks differed from Linux

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** `shmdt` also unmapped a piece of another attachment of the same segment, which had been moved among its own. And a `MAP_GROWSDOWN` mapping gave `SIGSEGV` where Linux lets it grow.

**Cause.** Segments are files of ours, and their pieces were told apart only by file and offset. Stacks were mapped with other flags than the program's, so they
merged with other neighbours than on Linux, and the limit on their size applies to each mapping.

**Fix.** The supervisor records which attachment each piece belongs to (`supervisor/src/paged/attachments.rs`), and keeps a small stack's flags as they were asked for.

**Tests.** `detaching_takes_the_pieces_of_one_attachment_and_no_others`, `a_stack_shares_its_limit_with_the_same_neighbours_as_on_linux`, `a_stack_grows_into_a_segment_the_moment_that_it_is_detached`.

**Cost.** `/proc/PID/maps` shows one more page for each attachment.
