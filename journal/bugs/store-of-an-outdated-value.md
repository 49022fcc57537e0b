# A store was dropped if it equalled an outdated page

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** Two nodes took turns to store a word in a mapped file and `msync` it. A value that the node still had cached was not saved, and `1001` over a cached `1000` left `2221`.
Nothing kept SQLite's WAL mode from running on two nodes, where it can corrupt its database.

**Cause.** The kernel writes back whole pages, and we commit the bytes that differ from a twin. Nothing renewed the page of a program that neither opened nor locked the file.

**Fix.** A node that maps a file for writing follows its version, and a writer's `fsync` or `close` waits until it has dropped its pages ([the design](../../docs/internals/file-client.md#mappings-on-several-nodes)).
Stores of two nodes that race for one byte, as in a shared counter, give an error. A mapping that is used as SQLite and LMDB use theirs is refused on a second node.

**Tests.** `a_store_counts_although_it_puts_back_what_another_node_has_replaced`, `sqlite_in_wal_mode_is_refused_on_a_second_node_until_the_first_has_closed_it`,
`two_nodes_that_count_in_one_mapped_word_get_an_error_and_no_wrong_sum`, `a_mapping_on_a_login_machine_or_one_that_is_made_writable_later_is_kept_current_too`.

**Cost.** A writable shared mapping takes an entry in the log, and then 25 questions a second. `fsync` and `close` ask once more unless the file is delegated, and wait some 40 ms if another node maps it,
or for that node's fence if it is dead. On a login machine every file that is open for both reading and writing counts as mapped. The protocol has a new family of locks.

**Not chosen.** Refusing every second mapper, which would break programs that keep to their own bytes or take locks. Passing pages between nodes, which would not make SQLite's other files current.
