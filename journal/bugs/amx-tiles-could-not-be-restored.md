# AMX tiles could not be restored

**Found by.** Reading the kernel's source. We have no processor with AMX, so neither the failure nor its fix has been seen on one.

**Cause.** A rebuild asked for the permission to use tiles, and then set each thread's registers with `PTRACE_SETREGSET`. But the permission belongs to the process, and gives no thread any room. A thread gets that at its first use of a tile, which faults:
only `fpstate_realloc` in `arch/x86/kernel/fpu/xstate.c` adds the tiles to its `user_xfeatures`. `validate_user_xstate_header` refuses with `EINVAL` an area that has any other feature. So a job that had a tile in use could neither move nor resume.

**Fix.** Each rebuilt thread loads its own extended registers, with `xrstor` in its workspace. That instruction is a first use if the area has tiles.

Touching a tile only in threads that have them, and then using ptrace as before, was the other way. Its code would have run on no machine of ours. As it is, every move on any processor runs the same instructions.

**Test.** `a_move_keeps_the_vectors_and_tiles_of_running_threads` holds a tile where the processor has them, and otherwise only vectors. On our AMD machine it fails once the `xrstor` is taken out. That shows that the new way restores registers, and not that the old one failed.

**Cost.** One more stop for each rebuilt thread.
