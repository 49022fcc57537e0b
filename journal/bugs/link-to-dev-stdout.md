# A link to `/dev/stdout` emptied a job's output

**Found by.** An independent test of checkpoints, by a model.

**How it showed.** A job printed and synced 100 results, and then wrote with `>` to its own link to `/dev/stdout`, as many images do with their logs. It completed with none of them in its file.

**Cause.** The supervisor [knew a standard stream](reopened-output.md) only by the text of its path. It cannot follow links, since its one thread would wait for the storage nodes at every open.

**Fix.** The file client knows which file an open has reached. If that is open as somebody's standard stream, it follows the caller's path itself, without the links in `/proc`.
If the path then leads nowhere, it refuses the open, and the supervisor makes the call again with the flags that append. An `openat2` keeps the refusal, `ESPIPE`.

**Test.** `a_link_to_a_standard_stream_empties_no_output_but_a_link_to_the_file_itself_does`, which fails on the last release.

**Cost.** Opening a running job's output file by name, for writing, looks its path up twice. If the page with the path is evicted in that very moment, the open empties the file as before.

**What a later test found.** The first fix also refused an `openat2` that appended already, and kept `> /proc/self/cwd/out` from truncating. Both work again.
