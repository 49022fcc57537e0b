# Two tests of mappings failed under load

**Found by.** Runs of the suite on a host with four times more work than CPUs.

**`every_open_descriptor_and_mapping_shows_another_machines_write_within_a_second`** failed in 1 of 24 runs there: its reading job ended without an answer. The writer truncates the file to 0 and then extends it.
If the reader's node polls in between, its kernel has the size 0 until the next poll, and the mapping gives `SIGBUS` although both calls have returned. With 0.5 s between the two calls, a reader got that signal in 3 of 3 runs, and with no pause in 0 of 3.
A mapping [may lag by a second](../../docs/files.md#seeing-other-machines-changes), and this is a state that the file had. So the test now has the kernel copy from the mapping into a pipe, which gives `EFAULT` instead. It must still see the new bytes within a second.

**`a_direct_read_into_a_mapping_on_a_login_machine_is_kept_while_the_file_is_extended_there`** ran out of time in 2 of 4 runs, and lost no read in any. It waits for 1,000 extensions in each step, each with a commit and several threads of the mount's own.
We watched it make 30 to 40 a second there, and the runs that passed took 166 and 181 s.
Later we measured 20 a second, with no single long wait: half of the `ftruncate`s took under 50 ms, and the longest 0.7 s. Each takes a lock, commits, unlocks and starts several threads, one after another, and every step waits for a CPU.
So the 120 s for one answer had become a test of throughput, which nothing promises. The test now asks for its 1,000 extensions in ten parts, with at least as many reads as before.
