# A move killed a job of forked workers for memory

**Found by.** An independent test of moves and suspensions, by a model.

**How it showed.** A hundred forked Python workers peaked at 56M under `--mem=112M`. After a move, their unpaged pages grew from 27M to 130M, and the job ended as `OUT_OF_MEMORY`.

**Cause.** Every rebuilt process began with an `execve`, and had all its unpaged pages written into it.

**Fix.** A process that had only been forked is forked again, from its last such sibling or else its parent. It keeps the file mappings that both have, drops the pages that only the other had written, and is given those that differ. A sibling comes first, since workers also share the pages that their parent has changed since. The checkpoint's format is the same, and is now read out of order.

Leaving the copies uncharged would have hidden real memory on the compute node. Refusing would have left ordinary pools without checkpoints.

**Test.** `forked_workers_still_share_their_libraries_data_after_a_move_and_a_suspension`. `a_move_gives_no_process_the_private_stores_of_its_relatives` guards the new code, and passed before it too.

**Cost.** The page tables of all processes but the last are passed over once more. That was not timed. Orphans of different sessions still get a copy each.
