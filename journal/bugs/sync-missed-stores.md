# With no loop device, a login machine's `sync` did not save stores to mappings

**Found by.** A review of the manual's limits, by a model.

**How it showed.** On a mount with no loop device, `syncfs` returned 0 while the mount's process was stopped, and a mapping's stores were unsaved. By the kernel's source, the same holds for any mount before Linux 6.18.
Before 6.16, an unlock, a `sync` or an eviction could also [lose a direct read](direct-read-into-a-mapping.md) into a mapping, and `munmap` [did not wait](login-munmap-returned-early.md) for its stores.

**Cause.** Such a mount [gets no request](sync-saves-nothing.md) for the call, so it can neither wait nor fail. It saves each `write` at once, but a store makes no request either.

**Fix.** Such a mount opens descriptors that can both read and write with `FOPEN_DIRECT_IO`, and the kernel then refuses to map them shared (`fuse_file_mmap`). So there are no stores.
Private mappings, and shared ones of a descriptor that only reads, still work. Older kernels do not drop the pages that were read during a direct write, so the mount does that before it answers.

**Not chosen.** Refusing to start, which would also stop copying, editing and compiling on those machines. Answering each write-back only after its commit had been tried, and the kernel did not wait for that.

**Test.** `a_login_machine_that_cannot_hear_of_syncs_refuses_mappings_that_could_be_stored_to`, which failed before. It hides the loop devices. No older kernel was at hand.

**Cost.** On those machines SQLite's WAL mode, LMDB and a writable `numpy.memmap` get `ENODEV`, where they used to work. Each read by a descriptor that can also write is a request to the storage nodes.
