# A `write` to shared memory and a store had no order

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A thread saw another's `pwrite` through its mapping and stored over it, and later loaded the written value again: 23 stores of 2,048.
Bytes that a writer had been seen to write vanished if a timer killed it. Earlier builds also lost appends, and direct writes, beside stores to the same page.

**Cause.** Without FUSE's write-back cache, `write` copies into the cached page, leaves it clean, and sends a request of its own. Stores come by write-backs.
Nothing orders the two, the clean page can be dropped in between, and a kill withdraws the request.

**Fix.** The mount has the write-back cache, so there is one way in. That removed the repairs, probes and repeated remote writes that had [narrowed the race](../attacking-the-fixes.md#a-store-that-races-a-write).
The kernel now sends nothing that we could refuse or count, but it asks for the file's capabilities before each write. We then read the call from `/proc`, check seals and make room.
Writes that are too long for that, or of unknown extent, run under a low limit on the mount's dirty pages, and are counted as they are written back.

**Tests.** `a_store_over_a_write_that_has_yet_to_return_is_kept`, `a_write_that_was_seen_is_kept_though_a_timer_kills_its_thread`, `mixed_writers_of_shared_memory_lose_no_byte`.
For what the fix could have broken: `writes_of_any_length_stay_near_the_cache`, `seals_and_limits_go_by_the_size_that_the_last_write_left`.

**The first of these tests was wrong,** and failed 5 of 330 runs under freezes on a Xeon. It stored `-round` over the written `round`, and took any positive word for a lost store. The two failing words that we printed were `0x00ffffffffffffea`: only the last byte was the write's.
Plain Linux does the same there, in 122 of 38 million rounds on a memfd, although no load ever saw a part of the write. So the kernel's `rep movsb` stores that byte twice.
The store now leaves that byte as the write has it, and each word must equal its last store, where any number up to zero passed before. This form fails on `fec2033`, three times of three.
A model that did not write the change confirmed that it is as strict: a write that undoes the store still changes seven bytes. On plain Linux the old form failed in 136 of 11 million rounds, and the new one in none of 10 million.

**Cost.** On a busy host a write of 100 bytes takes 160 µs, where it took 80, and long ones a quarter longer. Every `close` writes the file's dirty pages back.
Compute nodes need Linux 6.16: by reading, older kernels take the file's lock in `close`, where the supervisor could hang, and let a write-back outlive its page.

**Failed first.** The shim kept descriptors of these files. Killed together with its monitor and zygote, it closed them, waited for write-backs that only it could
answer, and never died. They are now in a table apart, or only name their file: `a_node_that_is_killed_whole_leaves_no_shim_waiting_for_its_dirty_shared_memory`.

**Rejected.** A limit on dirty pages at all times, which makes hot stores a thousand times slower. Direct I/O, whose reads lose bytes to eviction.
