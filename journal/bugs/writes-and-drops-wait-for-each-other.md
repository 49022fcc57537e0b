# Writes and drops of pages waited for each other

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** By reading [the fix](store-undone-by-a-write.md) that makes them take turns.

**Causes.** A `write` to a set-id file clears those bits after it has announced itself, and we took that request for the write's end. A drop then waited for the write's locked page, and the write for the drop.
And where our own call on a file fails, as on a mount that lacks `CAP_DAC_READ_SEARCH`, the drop that takes its place waited for another such call, behind itself.

**Fix.** A change of mode keeps the announcement. A write that may have a page locked waits at most a second for drops. The drop after a failed call waits for no write.

**Tests.** `writes_that_clear_set_id_bits_end_while_their_pages_are_dropped`, `a_mount_that_cannot_open_files_by_number_is_refused`.

**Cost.** A page could again be dropped in the middle of a `write`. [Since then](truncation-within-a-write.md) such a mount is refused, and a write waits for any drop that cannot be waiting for it.
