# A file whose header kept changing gave `EIO`

**Found by.** An independent test of the system's limits.

**How it showed.** One job appended short synced records and rewrote a count in the header. `cat` on another node took up to ten seconds, or failed.

**Cause.** A read fetches the chunks that a layout names. An inline chunk is gone as soon as it is overwritten. The reader then dropped all that it had fetched and began again, a hundred times.

**Fix.** It keeps what it has fetched, since a chunk never changes. That alone still fails a reader whose round trip is longer than the writer's. So after a chunk was gone, it asks for the layout together with the bytes of its inline chunks.

**Test.** `a_file_is_read_although_its_header_changes_faster_than_the_reader_can_ask`.

**Cost.** A new optional field and a new reply, of up to 1 MiB. A leader of version 15 ignores the field, and the reader then only keeps what it has fetched.

**What remains.** A read still gives up after a hundred attempts. That takes a chunk on the disks that is overwritten and deleted within the reader's round trip, each time.
