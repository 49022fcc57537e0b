# `tar --sparse` archived zeros from `/dev/shm`

**Found by** an independent test of shared memory, by a model.

**How it showed.** A file was filled through a mapping that stayed. `stat` gave no blocks, so `tar -S` did not read it, and succeeded.

**Cause.** We hear of a store only when the kernel writes its page back.

**Fix.** A file has at least one block from when the kernel is first given a page of it, until it is emptied. The kernel is told to drop its attributes then.

**Test.** `a_shared_file_has_blocks_as_soon_as_it_is_stored_to`.

**Cost.** A file whose holes were only read has one block, where tmpfs has none. `du` is still too low until the stores are written back.
