# Appends were torn, misplaced or overwritten

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** With two nodes appending, some lines of 100 bytes had the other's inside them. A reader on the appender's node saw its record where another node's was.
With `RWF_APPEND`, half of all synced records were overwritten.

**Cause.** FUSE splits a `write` at a page that is not cached, after 256 pages, and at a fault in its buffer. A timer, a full buffer, a read or a neighbour's `close` could commit between the pieces.
The kernel also caches an append at its own size, and tells FUSE only of the descriptor's `O_APPEND`.

**Fix.** What may be a piece is committed as a part, and the names group keeps other nodes' appends out until the rest has come ([the design](../../docs/internals/file-client.md#appends)).
An append's pages are dropped before it returns. The supervisor refuses `RWF_APPEND` and `RWF_NOAPPEND` where they disagree with the descriptor, in `pwritev2` and `io_submit`.
A login machine has no supervisor, so there we read a `pwritev2`'s flags from `/proc`, and heed them.

**Tests.** All of `files/appends.rs`.

**Cost.** The protocol has a new mode of commit and a new family of locks. A part takes a second entry in the log, and ends a delegation. If its node dies, other nodes' appends to that file wait
for the fence. Every `io_submit` stops in the supervisor. On a login machine, each write that extends a file takes some 50 µs more.

**Not chosen.** Committing only whole writes: a read must know where an append goes, and cannot wait for a `write` that may be waiting for its page.
