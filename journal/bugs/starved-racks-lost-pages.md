# A starved rack lost pages

**Found by.** [A run on 128 machines](../the-full-rack.md), and a model's attempt to repeat it on one host.

**How it showed.** On 128 machines, four jobs lost pages when two failure domains failed 35 s apart. [A script](../../crates/splitkernel/tests/reproductions/two_domains_fail_on_a_starved_rack.py) puts twelve memory nodes, in four domains,
and six storage nodes on one CPU with busy programs. Each row is one run, on a host that had other work too, so rows with the same settings had different loads.

| Build | Busy programs; the nodes' niceness | Samples in which pages lacked a copy, before any fault | Groups short of a copy 35 s after the first loss | Domains lost | Jobs that died, of six |
|---|---|---|---|---|---|
| `547c64a2` | 10; 0 | 0 of 46 | 0 | 2 | 0 |
| `547c64a2` | 20; 2 | 0 of 38 | 310 of 512 | 2 | 6 |
| Before this fix | 20; 2 | 43 of 52 | Some | 2 | 6 |
| Before this fix | 20; 2 | 0 of 39 | | 1 | 0 |
| Before this fix | 20; 5 | 31 of 50 | | 1 | **6** |
| With it, three runs | 20; 5 | 0 of 153 | | 1 | 0 |

**Cause.** There were two. Starved nodes take far over 35 s to repair, so the second domain fails during the repair. `status` showed missing copies then, in each run that lost pages to it.
That is two failures at once, and it fits the run on 128 machines, where copies were missing even before the first loss. That run has no sample between the losses, so it stays an inference.

The other was a bug. A starved node is silent for a second now and then. It left its chains as long as two others served, and its replacement was just as slow. Most of the time some pages had one copy, and one failure was enough.

**Fix.** A memory node says in its heartbeats if their thread has lately waited 0.5 s for a CPU within 2 s. While a quarter of the nodes say so, in at least two domains, a late node keeps its place for a third of the grace time. A crash is still acted on at once.

**Test.** `a_late_memory_node_keeps_its_copies_for_a_while_if_several_are_starved_but_not_on_one_nodes_word`, and the script with `NICE=5 CONTROL=1`.

**Cost.** On a starved rack, a memory node that freezes or loses power holds up writes for 10 s instead of one.

**What remains.** At these loads the storage nodes still lose their leader, and files wait until they get CPU time again. A memory node that is late for over 10 s, or is starved alone, still leaves its chains.
