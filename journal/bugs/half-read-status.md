# A half-read `status` ended early, or went on in another text

**Found by.** Reading [the change that covers a paged process's files](size-counted-only-the-cache.md).

**How it showed.**

1. A process read the start of its own `/proc/self/status`, grew until it was paged, and found the file at its end.
2. A reader of a paged process's `status`, `stat`, `statm` or `smaps_rollup` that took over 20 ms got the rest of a newer text, if another had read meanwhile. A shell's `while read` is that slow.

**Cause.** Linux keeps a text for each open file. Our files go through the kernel's cache, which has one for all readers. 1: the descriptor that replaced the kernel's was put at the end.

**Fix.** The server remembers each reader's text, and puts it back when that reader goes on. At adoption the supervisor reads what the kernel still holds for the old descriptor, and that becomes the new one's text.

- A text is swapped only when its other readers have closed it, have asked again, or have had 20 ms. Without the second, two readers of a byte at a time would wait 20 ms for each byte.
- The kernel ignores attributes that were asked for before it last got some. So a swap also invalidates the cached page.
- A handed-down text is filled up in front to the cover's length. The descriptor's offset therefore moves by some 64 bytes, and only relative seeks and seeks to the start keep their meaning.

| Other options | Why not |
|---|---|
| Leave a half-read descriptor alone | Its next read from the start would count only the cache |
| Keep the offset, in a new text | The lines have moved, so one would be garbled |
| One more mount for that descriptor alone | It does nothing for 2 |
| Direct reads, with a text for each handle | They pin the reader's buffer, and an eviction could lose what was read |

**What remains.** Old texts are not kept for `smaps`, which can be 60 MB, or while over 64 descriptors have one file open.

**Tests.** `a_status_that_is_half_read_when_its_process_becomes_paged_goes_on`, `slow_readers_of_a_status_each_get_the_text_that_they_began`.
