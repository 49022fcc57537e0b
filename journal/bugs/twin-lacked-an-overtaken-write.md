# A store was lost because its page's twin lacked a `write`

**How it showed.** `a_store_over_a_write_is_kept_while_the_files_pages_are_dropped` failed about one run in 16: a word that had been stored to, over another thread's `pwrite`, ended up positive where the store was negative.

**Cause.** A write-back is compared with its page's twin, and only the bytes that differ are saved. A `write` that any write-back of the file had overtaken was left out of its pages' twins, as if the kernel's pages lacked it.
They did not. So the next write-back was compared with the bytes from before the `write`, and wherever the store equalled those, the file kept the `write`'s bytes. With `old`, a `write` of `new` and a store of `odd`, it had `ndw`.

That did no harm if the overtaking write-back was of the same page and had been taken, which is the usual case. It did if the write-back was of another page, or was itself waiting for a buffer.
The test alternates writes and write-backs, and each takes a buffer of its own, so a run that was fast enough to outrun its commits used up all buffers. The bug is old, and `0b8bd5f` has it too.

**How it was found.** 96 runs of the test's program, several at a time, lost nothing: they were too slow to fill the buffers. Reading suggested that the twin could be wrong, and that this would show only where the store has bytes in common with the word's earlier value.
In the test that is so only after 8,192 rounds, when the slots are used again. With 64 slots most runs failed, and the words were mixtures: the low bytes of the store, and the high bytes of the `write`.
A trace of every request that reached the writer then showed the same order for each loss that we looked at: the write-back found no buffer, the `write` got one, and then the write-back did.

**Wrong guesses.** The unlock and its drop of pages had nothing to do with it, as the program fails without them. Nor had the three recent commits that were suspected.

**Fix.** Being overtaken no longer makes a page stale, so its twin takes the `write`, and the page is not dropped (`writer.rs`, `inode/exposure.rs`). The twin of a page that is dropped only because the kernel may have zeroed its end takes the `write` too.

**Test.** `a_store_over_a_write_that_stalls_is_kept_although_it_puts_back_earlier_bytes` brings both orders about, and failed every time.
With 64 slots, on eight CPUs that three racks shared, 20 of 32 runs ended with lost stores before the fix, and none of 68 after it.

**A sibling.** A page that is dropped and read again during a `write` may really lack its bytes, and then its twin must too. The kernel drops pages by itself when a `getattr` tells it of another machine's change of size, and does not say when it is done.
So from then on we took every read during a `write` for such a one, for as long as the inode lived, and stores were lost in the same way.
Now we note the thread of that `getattr`, and the next `write` to a file that may be mapped waits until that thread has gone on (`outwait_kernels_drops`). An `lseek` needs no note, as it holds the inode's lock.
The test is `a_store_over_a_write_that_stalls_is_kept_in_a_file_that_another_machine_has_extended`. It is weak: without the fix, earlier forms of it lost the store in 2 of some 20 runs, and the present one in none of 6.
So `a_page_that_a_write_reads_is_trusted_in_a_file_that_another_machine_has_extended` looks for the wrong suspicion itself, which needs no stall. With the fix switched off, its steps had the pages of both files dropped.

**Left.** While that thread waits for a lock in the kernel, it may still be dropping pages, so reads are suspected as before. One that gets no CPU for 2 s is taken to have gone on.

**Cost.** An overtaken `write` saves a drop and a read of its pages. The first `write` after such a `getattr` can wait until another thread has run for 10 ms.
