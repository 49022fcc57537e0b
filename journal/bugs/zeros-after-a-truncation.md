# A reader got zeros after a truncation

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** One program kept rewriting a file with `O_TRUNC`. Another, on any node, read zeros that nobody had written.

**Cause.** We answered a read with less than the kernel expected, and it filled the rest of the page with zeros. It then lowers its size, but not if anything has
touched the file's attributes since it asked, nor during a truncation of its own. So the zeros counted as data.

It also takes a size from our answer whenever the asking thread runs, which may be after a further truncation. And since it reads through iomap, it makes a page of zeros itself
for a reader that a truncation has overtaken, which a later size then covers.

**Fix.** Each file has a ceiling that no answer can make the kernel's size exceed. A short answer waits until the ceiling is down, which takes a `getattr` of ours and no lock.
An answer that raises it waits until all pages with such zeros are dropped, and their readers have gone on (`inode/ceiling.rs`, `resizer.rs`).

**Tests.** `a_reader_gets_no_zeros_from_a_file_that_is_cut_and_written_again`, `a_reader_gets_no_zeros_from_a_file_that_another_node_cuts_and_writes_again`.

**Cost.** A thread's call for each read that meets the end of a file which has shrunk. The next write waits until each other thread that has read the open file sleeps, or has run for 10 ms.

**Not chosen.** A touch, which needs the inode's lock. Its holder may be waiting for the read's page.

**Failed first.** Looking at the kernel's size just before each short answer. That missed answers still on their way, and failed once in 32 runs. Appends needed [more](truncation-within-an-append.md).

**As on a local disk.** A reader that loses its CPU between taking a page and looking at the size can still get zeros, if we have never heard from it or it waits for over 2 s. `filemap_read` takes no lock on any file system.
