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

**Cost.** None. An overtaken `write` saves a drop and a read of its pages.
