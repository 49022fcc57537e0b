# A store after `vmsplice` may not show in the pipe

**Found by.** A review of what the manual admitted, by a model.

**How it showed.** A program lends a page to a pipe, and stores to it after we have evicted it. The reader gets the bytes from before that store.

**Cause.** The pipe keeps the old frame, and the program gets a new one. The kernel tells nobody when a pipe lets go of a frame.

**Fix.** None. Pinning lent pages has no end that we could see, since `splice` and `tee` pass them on to other pipes and sockets. Refusing `vmsplice` would break the programs that use it rightly, and leave their buffers alone until they are read. Linux does not promise the store either: natively, it was missing from the pipe after a `fork` between the call and the store.

A pipe's buffer just drops its reference (`fs/splice.c`), and `/proc` shows a frame's mappings but not its references.

**Test.** `a_store_to_a_page_that_is_lent_to_a_pipe_shows_there`, expected to fail.

**Cost.** None.
