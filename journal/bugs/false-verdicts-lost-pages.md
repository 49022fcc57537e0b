# False verdicts let one loss lose pages

**Found by.** An independent test, by a model, on 24 machines at peak load. The loss of one memory node killed jobs in two trials of five, and the message blamed two nodes. Pauses of 2 s beside one loss of power showed the same on one host.

**Cause.** Each suspicion gave a group another incoming node, so its second copies ended up on several nodes. When the last holder then failed, one of those became the holder, and its tables were taken for the truth, though they could be old or absent.
Repair copied what they named, and the other nodes dropped the rest. The simulator had never shown this, since its seeds with one failing node had no false verdicts. With them it failed 3 seeds of 100.

There were more ways to the same end. The simulator found the first three, and reading the others.

- An incoming node that was replaced for being full dropped the second copies that it had confirmed.
- A node that was away dropped a dead job's live pages, though it had missed the checkpoint that named them.
- Complaints that had outlasted a pause were believed for a moment, and left a chain with one node.
- A node that was away dropped a stay whose compute node had been fenced, though a later stay's pages were in it. Reads also looked at only one earlier stay.
- The other nodes dropped their pages when the new incoming node had them all, even if the heir did not.
- A group had a chain of one node while a draining node, or one of several late ones, could have been its second.

**Options.**

| Option | Against it |
|---|---|
| Suspect no node while any page lacks a copy | A sick machine would stall writes for a whole repair, and one silent node still leaves tables in two places |
| An incoming node confirms nothing until the manager knows that it has all the tables | Every failover would wait for all tables and a log entry |
| The compute node describes its pages again | Only the cache knows them, and a suspended job has no compute node |
| The heir collects the tables of all survivors | Chosen. A node gets a job's tables before it confirms any change of that job, so the tables with the most changes are right |

**Fix.** [The manual](../../docs/internals/memory.md#when-the-last-holder-fails) has the steps. A job whose pages are really gone is now killed at once, and its message names only fenced nodes.

Once full nodes kept their copies, a group could go round three of them for ever (then seed 15620). A nearly full node that has been tried is now passed over.

**Test.** `no_number_of_false_verdicts_lets_the_loss_of_one_node_lose_a_page`, `scripts/plant-bugs recovery`, `pages_on_a_suspected_node_outlive_the_loss_of_a_holder_whose_heir_has_no_tables`
and `a_job_that_has_lost_pages_ends_though_it_reads_none_and_hears_only_of_nodes_that_failed`.

**Cost.** If a group's holder fails while its other node is silent or cut from the heir, some writes to it wait until that node answers or is fenced. A job with lost pages is killed even if it would never have read them.
The rule needs protocol version 16, so it does not hold during an upgrade from 0.5.0.

**What remains.** If only two memory nodes are alive and one is suspected, writes are confirmed by the other alone, since a frozen node cannot be told from a dead one within 3 s.
So they are if a last holder stays cut from all other memory nodes.
