# When CPUs are taken

On a virtual machine that lost half of its time to its host, a miss once took 7 to 10 times a bare prototype's, where a quiet machine gives 2. We took it that the pager spins when that no longer pays.
**We found the opposite: sleeping was the fault.** We had no such host, so all steal here is imitated, and the 7 to 10 times was never reproduced.

Figures are µs from one miss to the next in a chase of pointers. Unless it says otherwise, the machine was quiet but for the load that is named, with four CPUs for the job and four for the other nodes.

| Load | Is |
|---|---|
| Steal | A real-time thread on each CPU, which takes half of it in random spells of 2 ms on average |
| Other work | A busy loop on each of the job's CPUs, in another session |
| Own work | The same loops, inside the job |

## The pager should go on polling

| One thread; four | Polling, with the watchdog | Never polling | The prototype |
|---|---|---|---|
| Steal on all CPUs | 288, 345; 442, 477 | 451, 505; 649, 645 | 150, 170; 140, 157 |
| Steal on the job's only | 100, 90; 141, 140 | 216, 192; 272, 244 | |
| Other work | 60, 96; 138, 153 | 72, 71; 287, 292 | Did not end, in one try on a busy machine |
| Own work, in a later series | 96, 130, 114; 322, 180, 351 | 73, 88, 125; 254, 265, 202 | |

The first three rows had a close imitation of the watchdog's rule, in a build with switches.
Only the job's own threads starve a poller, since with autogroups the idle class counts only within a session. In the later series the watchdog never ended polling under steal or other work.
So there was little to gain from these, and none was kept:

| Idea | With it, and without |
|---|---|
| [A balance of time saved and lost](patches/handing-threads-over.patch), so that a good past excuses 30 ms of stalls | Four threads under steal: 433, 383 against 442, 477. Under other work: 130, 131 against 138, 153. Under own work, on two busy CPUs: 183, 256, 343 against 187, 167, 216 |
| The same balance for a thread that spins in its faults | Steal on the job's CPUs: 99, 110 against 100, 90. Probably that is because its mailbox closes by itself when the attendant is away |
| [Counting a stall only if promoting the poller ends it](patches/promotion-as-a-test.patch) | Four threads under own work: 329, 399, 470 against 322, 180, 351 |
| Slices of 100 µs for event loops, in the same patch | Four threads under own work: 245, 282, 228 against 322, 180, 351. Under other work: 133, 173, 122 against 164, 153, 147. But with no load, 67.9, 68.3, 70.3 against 65.5, 65.9, 62.7 |

Slices that are short only while the loops sleep were not tried.

## Memory nodes slept

The median miss was 48 µs with steal on the job's CPUs, and about 100 with steal on the nodes' too. A trace showed 568 sleeps for 1,083 answers. A node took any gap of 0.5 ms for a sign that other threads wanted
its CPU, and slept instead of spinning for ten times as long. But a hypervisor holds up a sleeper just as long, and each request then has to wake a halted CPU too.

Now a gap counts only if `schedstat` shows that the thread spent it in the run queue. Counting context switches would do as well, but needs a system call before every yield.

Readers had a like fault. Once both copies' nodes had been late, both were avoided, so reads took them in turn again and needed both to be running. Now they keep to the one that was late longer ago.

A real-time thread does make a node wait in the run queue. So for these figures each of two nodes was instead stopped by signals, for half of the time in the same spells. One thread had two CPUs of a **busy** machine, and the builds took turns.

| Build | Four runs | Median miss |
|---|---|---|
| Before | 291, 431, 359, 296 | 104 |
| With the reader's new choice, [early requests](asking-first.md) and [leaner nodes](leaner-memory-nodes.md) | 193, 359, 201, 155 | 84 |
| And with nodes that spin through steal | 134, 188, 185, 181 | 57 |

Only the last step was measured by itself. With no stops, the same machine gave 51 to 59.

## What is left

Each stall of a node still costs a reader 0.6 ms before it asks the other copy. A late answer is dropped, so when both nodes are away the reader notices only the return of the one that it asked last.
Under own work, four threads crowd onto two CPUs whether the loops poll or sleep.
