# A login mount knew only storage nodes that had been retired

**Found by.** A tester of the operator's tools, on a running rack.

**How it showed.** All three storage nodes were replaced by the book. Later a login mount was silent for the grace time. It then waited for the storage nodes for ever, and every path gave `ENOTCONN`.

**Cause.** It read `rack.toml` once, and each new session forgot the addresses that the last had learnt. A mount that was silent during the replacement had learnt none.

**Fix.** It reads the file for each session, and every 2 s for the storage nodes' addresses.

**Test.** `a_mount_that_was_silent_while_all_storage_nodes_were_replaced_comes_back`.

**Cost.** That read. A login machine's copy of the file must be kept current, as for any command.
