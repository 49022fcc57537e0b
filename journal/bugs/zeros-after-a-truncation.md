# A reader got zeros after a truncation

**How it showed.** One program kept rewriting a file with `O_TRUNC`. Another, on any node, read zeros that nobody had written.

**Cause.** We answered a read with less than the kernel expected, and it filled the rest of the page with zeros. It then lowers its size, but not if anything has
touched the file's attributes since it asked, nor during a truncation of its own. So the zeros counted as data.

**Fix.** While the kernel's copy may be out of date, a short answer waits until the kernel's size is no larger. A thread of ours brings that about by a `getattr`, which needs no lock (`reader.rs`, `prober.rs`).
A reader that was given a page from beyond the end looks at the size only afterwards, so the file does not grow again until that thread has gone on.

**Test.** `a_reader_gets_no_zeros_from_a_file_that_is_cut_and_written_again`.

**Cost.** A thread's call for each read that meets the end of a file which has just changed. If a local `write` that extends the file is waiting for the read's own page, the read can fail with `ESTALE` after half a second.

**Not chosen.** A touch, which needs the inode's lock. Its holder may be waiting for the read's page.

**Left.** A local append that began before the kernel heard of another node's truncation raises the size to its old end again, and readers there can get zeros until the next touch. They are never saved.
The kernel also takes a touch's size whenever its thread runs, which may be after a further truncation. Voiding older answers made that rare: none in 40 runs of the test, where it was one in 32.
