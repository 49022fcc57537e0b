# Another node's truncation fell within an append

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** One node appended to a log and read it, and another emptied it now and then. Some 60 reads in 20 s gave zeros. With an appender that could also read, they failed with `ESTALE`.

**Cause.** The kernel puts an append at its own size. After our answer it waits for any read of that page, and then raises its size to the append's end, whatever it has been told meanwhile.
That read is often the one that finds the file truncated. It must be answered before the size goes up, and there is nothing true to answer with. During an append through the cache the kernel takes no size at all.

**Fix.** A node that has a file open for appending and for reading holds a lock that makes the names group refuse others' truncations. It makes way between two writes, and keeps the inode's lock until its kernel has
the new size ([the design](../../docs/internals/file-client.md#truncations)).

**Tests.** `a_reader_beside_an_appender_gets_no_zeros_when_another_node_empties_the_file`, `a_reader_gets_no_zeros_beside_an_appender_that_could_read_too`.

**Cost.** The protocol has a new family of locks. The `open` that brings appender and reader together takes a commit, and the node then asks about the file every 40 ms. A truncation from elsewhere takes some 50 ms
where it took 2, and waits for a dead guard's fence. A guard whose `write` is stuck for 3 s makes way all the same.

**Failed first.** [The ceiling](zeros-after-a-truncation.md) alone left 90 bad reads in 20 s: the appender was asleep on the read's page, with its larger size still to come.

**Not chosen.** Answering from a copy of the old last page, which would show an append where it never was. Failing the read and restarting it, which takes a supervisor, and a login machine has none.
