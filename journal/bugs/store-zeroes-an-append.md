# A store zeroed another node's append

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** One node mapped a file of 100 bytes, and another appended and synced 100 more. After two `msync`s of a store to byte 0, the appended bytes were zeros.

**Cause.** We fill the last page, and its twin, with all that the file has. The kernel zeroes what lies beyond its own size when it writes the page back.
Once it had learnt the new size, those zeros differed from the twin, and counted as stores.

**Fix.** A write-back that ends within a page zeroes the rest of its twin too (`inode/twins.rs`). Pages are also [dropped before the kernel hears of a new size](kernel-keeps-old-attributes.md).
That was not enough: Linux 7.3 also zeroes the rest when a `write`, `fallocate` or `setattr` extends the file. So reads now stop at the kernel's size, and we raise that by a `getattr`.
A kindred bug, that a direct write changed the twin of a page which the kernel still had as it was, was cured by leaving twins alone for such writes.

**Tests.** `two_nodes_that_grow_a_mapped_file_zero_none_of_each_others_bytes`, `a_store_to_a_mapping_zeroes_nothing_that_another_node_has_appended`, `a_synced_write_is_not_undone_by_stores_to_other_bytes_of_its_page`.

**Cost.** None.
