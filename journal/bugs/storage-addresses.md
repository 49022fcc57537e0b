# Storage nodes that had moved or been added could not be found

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** After the storage nodes got new addresses, or an added node was elected at the rack's start, no file could be read and no job started.

**Cause.** A client had one address for each node. The map's outdated one replaced that of `rack.toml`, and could be corrected only through a call to the leader. A node that was not in
`rack.toml` was known only from the leader's map.

**Fix.** A client keeps the last few addresses that it has heard for a node, and goes on to the next when one leads nowhere (`storage-client/src/client/node.rs`). Letting `rack.toml` always win
would have broken moving one node while the others run. Storage nodes also learn addresses from the managers' view and from their own replica, so each can name the leader.

**Tests.** `storage_nodes_serve_again_after_they_were_given_other_addresses`, `nodes_with_an_old_rack_file_find_a_names_group_of_added_nodes`.

**Cost.** None. A machine whose `rack.toml` lists no storage node that still runs needs a newer file.
