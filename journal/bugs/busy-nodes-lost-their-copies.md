# Overload cost pages their second copies

**Found by.** An independent test of memory nodes, by a model.

**How it showed.** Three of four memory nodes were starved of CPU time, and were taken out of their chains. The fourth then crashed, and every job died.

**Cause.** A suspected node left its chains even if no node could replace it. A suspected incoming node was forgotten, with the second copies that it had confirmed.

**Fix.** If nodes of several domains are late at once and fewer than two serve, the late ones stay in their chains, so writes wait for them. A dropped incoming node keeps its pages until the group is whole. One late domain is still left out, since it cannot be told from a failed one, and jobs must go on within 3 s.

**Test.** `nodes_that_are_late_one_after_another_leave_no_chain_with_one_node` and `a_late_incoming_node_keeps_the_second_copies_that_it_has`.

**Cost.** If all memory nodes but one are silent, writes wait until they answer or are fenced.

**The first fix had a gap.** Its script still failed one run in four. The last starved node was heard now and then, so its peers' timeouts were recorded as cut links, and a node with a cut link did not count as late.
Now every suspected node counts, unless cuts between memory nodes explain all of them (`a_late_node_keeps_its_copies_though_its_links_seem_to_be_cut`).

**A cheaper rule failed.** An independent test of the fix, by a model, froze two nodes of three in turn, and a job stalled for 30 s where it had stalled for 1 s. We then tried to wait only while a suspected node is still heard now and then.
But nodes with 0.2% of a CPU were silent for over 20 s, just like frozen ones, and all four jobs died again. The two cases cannot be told apart, so the rack gives up time and keeps the copy.
