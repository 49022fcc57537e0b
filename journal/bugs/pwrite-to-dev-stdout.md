# DuckDB could not copy to `/dev/stdout`

**Found by.** An independent check, by a model.

**How it showed.** `COPY ... TO '/dev/stdout'` failed with "Illegal seek" in a job with an output file. On Linux it works for a pipe and for a file.

**Cause.** [Such an open appends](reopened-output.md), and is not seekable, so that no program goes back to a header. The same flag of FUSE's refuses `pwrite`, which DuckDB uses for any regular file, from several threads and at ascending offsets.

**Fix.** DuckDB opens the file for writing with neither `O_TRUNC` nor `O_APPEND`, which says that it places its writes itself. Such an open stays seekable and does not get `O_APPEND`, so the file client sees the program's own offsets.
It appends each write that begins where that descriptor's last one ended, and refuses any other with `ESPIPE`. A checkpoint saves that offset.
At first we wanted the first write at offset 0. That broke programs which append by seeking to the end, as Python's `open(descriptor, 'a')` does. So it may also begin anywhere between the file's size at the open and its size now.

| Other ways | Why not |
|---|---|
| A real pipe | What is written to it is not in the file when the write returns, so `echo a > /dev/stderr; echo b` could swap its lines |
| Keep `O_APPEND`, and allow seeks | The kernel then replaces every offset by the file's size, so a misplaced write could not be told from a right one |
| The same rule for every open | Programs that open with `O_TRUNC` test for seeking, and go back to a header if they can. They work now, and would fail |
| Stop each `pwrite` in the supervisor | A filter cannot tell descriptors apart, so every database would pay for it |

**Test.** `a_program_may_place_its_writes_to_a_standard_stream_if_they_come_in_order_also_after_a_move`, which fails on the last release, and `a_program_may_append_to_a_standard_stream_by_seeking_to_its_end`.

**Cost.** A program that opens the file in that way, tests for seeking and then goes back now gets `ESPIPE` from that write. One that opens it with `O_TRUNC` still cannot use `pwrite`. Until the rack has version 15, a job with such a descriptor cannot be saved.

## What remains

We then tried a million rows as CSV, JSON and Parquet, between two `echo`s. Every byte arrived in its place, but DuckDB ended with "File size mismatch": it compares the file's size with what it has written, and the file also has the earlier line.
On Linux that check passes because DuckDB has wiped the line out. So the fix is whole only for an output file that has nothing else yet.

`fstat` does not tell FUSE its descriptor, and the size belongs to an inode that the job's other descriptors and its readers share. Stopping each `fstat` in the supervisor would slow every program down.
What is left is to give such an open an inode of its own, which forwards its writes. That was not built.
