# A move inside a signal handler wiped the vector registers

**Found by.** An independent test, by a model, on a processor with AMX. The fix follows the kernel's source, and has not been run on one.

**How it showed.** A thread had used a tile once. Its job was moved while it was in a handler, and completed with a wrong mean. The upper halves of its vector registers were zero.

**Cause.** From its first use of a tile, a thread has a larger register area and gets larger signal frames. Inside a handler its registers show no tile, so [loading them](amx-tiles-could-not-be-restored.md) was no first use on the new node.
`check_xstate_in_sigframe` takes a frame that is larger than the thread's area for a legacy one, and `rt_sigreturn` then restores only x87 and SSE.

**Fix.** Every thread of a process that has permission for tiles first loads an area that has them, and then its own. A smaller frame is restored whole under the larger area.

| Other ways | Why not |
|---|---|
| Refuse the save inside a handler | Nothing shows that a thread is in one. Searching its stacks for frames is a guess |
| Find out which threads have the larger area, by offering each tiles with `PTRACE_SETREGSET` | It writes to a job that runs on, with code that no machine of ours runs |

**Tests.** `a_move_inside_a_signal_handler_keeps_the_vectors_that_it_has_interrupted` uses a tile where the processor has them, and says that it has skipped that elsewhere. `a_thread_that_may_have_used_a_tile_loads_one_before_its_own_registers` runs anywhere.

**Cost.** After a move, such a process's other threads also have 8 KiB more in the kernel, and in each signal frame. Linux has checked their alternate stacks for that size already.
