# Full links cost pages their second copies

**Found by.** An independent test, by a model. With the memory nodes' links full and no fault, healthy nodes were called sick 83 times in two minutes, and up to 508 of 512 groups lacked a copy. One repair stood still for 164 s with nothing left to copy.

**Cause.** A probe excused a busy link only after its handshake, which waits in the same queue several times, and so was late already. Each verdict began a repair, which filled the next link.

Tables were sent only while their link's queue was under 1 MiB, which a link that jobs keep full never is. The last message of a handover then never went, and the incoming node never reported.
That was found by reading. It fits the repair that stood still, which was not seen again.

**Fix.** A memory node tells the managers when its own link is busy and has a queue. If nodes of several failure domains do, their slow links count against nobody. Only tables now count against the bound on tables.

A node's throughput alone would not do. Pages are spread by a hash, so one delayed machine slows all nodes alike, and it may still carry megabytes a second.

**Test.** `full_links_take_no_node_out_but_one_nodes_word_does_not_excuse_it`, `a_full_link_may_seem_cut_again_and_again_but_one_that_stays_cut_takes_its_node_out` and `a_queue_that_is_full_of_changes_leaves_background_work_its_share`.

**Cost.** While links are full, a real cut is acted on 2 s later, and a busy machine that is really slow stays in service. A busy memory node pings a manager four times a second.

**What remains.** Senders still fill the queues. A node whose link is the only full one is still taken for a slow machine.
