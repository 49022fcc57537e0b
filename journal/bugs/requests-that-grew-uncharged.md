# Three ways to grow a process by asking

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How they showed.** Found by reading, and then run.

- 1,500 requests at once for one log of 1 MiB grew a compute monitor to 1.8 GB. A request counts as 16 KiB against its user's allowance, and its answer only once it is whole.
- An attach message with millions of empty variables takes some 200 MB when decoded. Its charge ended when the job took it, and the job could be slow to start.
- The dashboard kept any number of silent connections, before any token was shown, until it had no descriptor left.

**Fixes.** Each user has four reads of logs under way on a node. A program that `execve` would refuse for its size fails its job at once. The dashboard keeps its newest 128 connections.

**Tests.** `a_user_who_asks_for_a_log_thousands_of_times_at_once_ties_up_bounded_memory`, `a_program_that_is_too_long_to_execute_is_not_kept`, `strangers_who_connect_and_say_nothing_cost_the_page_few_descriptors`.

**Cost.** A browser's idle connection ends once 128 others have been made, and it connects again.

## A slow reader still took its whole allowance

The test of logs failed once on a crowded host, at 529 MiB. Its client had read more slowly than the monitor answered, so answers piled up to the user's 384 MiB and the connection was closed.
The monitor's own 65 MiB and what glibc kept made up the rest. With the client stopped for 2.7 s, the peak was 454 to 485 MiB, whatever glibc's settings.

Now a connection has four such answers being made or sent at once, so a slow reader is only served slowly. Holding the user's turn until then would let one stopped command stall all of that user's others.
The test also has a connection that reads nothing, which gave 456 MiB without the fix, and its limit is 256 MiB in place of 512.
