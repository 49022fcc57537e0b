# Files took the spill room of memory nodes that were added later

**Found by.** An independent test of the storage and memory nodes, by a model.

**How it showed.** Six memory nodes were added beside running storage nodes. One job wrote until `ENOSPC`, and another, admitted earlier and within its `--mem`, was killed for lack of room.

**Cause.** A storage node looked for [claims](files-took-the-spill-room.md) only in the folders that `rack.toml` had named at its start. It missed a manager that came to its machine in the same way.

**Fix.** It reads `rack.toml` again whenever it measures its room (`storage/src/rack_file.rs`), and goes by the last version that it could parse.

**Test.** `files_leave_an_added_memory_node_its_spill_room`, which failed without the fix.

**Cost.** Five reads of a small file a second. A memory node whose folder is not in the storage node's `rack.toml`, as with `node --data-dir`, is still not seen.
