# Long loops were left to episodes

**Found by.** CI, where `a_long_loop_fetches_less_than_any_policy_could_that_knows_only_the_past` failed once.

**How it showed.** Its million random updates should fetch about 190,000 pages, and the test allows 333,000. Thirteen runs on a crowded machine fetched from 191,000 to 350,000.
A log of each episode and prediction showed hundreds of episodes in full mode, between predictions that died after some 5,000 pages. An episode fetches ahead, but tells eviction nothing.

**Causes.**

1. The mode with the larger gain for each episode was chosen, and gains grow with an episode's depth. So whichever mode grew first kept the instruction. Only a slice can go on continuously, and it then got one episode in 32.
2. At a loop's start, the forecast soon awaits every cached page. Eviction then took awaited pages in address order, also those that had just been fetched, or found cached, for uses that were about to come.
3. The thread missed those pages. Each miss counted as one that had not been foreseen, and 24 of them ended the prediction. So did pages that were merely late.

**Fix.** While full episodes keep reaching their depth, the slice is preferred as long as it does so too, is plausibly accurate, and its continuous runs pay. Awaited pages that the cursor has just passed leave last of all.
A miss on a page that the forecast had provided costs credit, and does not count as leaving the loop.

**Gain.** Thirty runs on the same crowded machine fetched from 187,000 to 214,000 pages. The three changes were not measured apart. Predictions still die there, but the next episode begins another.
On a quiet machine, timed alternately at 25%, PageRank took 25.8, 25.2 and 25.1 s, against 37.9, 50.4 and 27.9. So this was very likely the cause of its [slow runs](../asking-in-bulk.md) too.
Sort still fetches either 2.0 or 3.1 million pages, [for another reason](../forecasts.md#what-bounds-sort-and-why-it-is-bimodal). It took 26.7, 27.6 and 25.2 s, against 27.8, 25.4 and 28.6. DuckDB took 21.8, 24.7 and 22.6 s, against 22.1, 22.7 and 20.0.
The newer build also had [a fault in the memory nodes' pace](a-memory-node-spun-on-its-jobs-cpu.md), which slowed its misses.

**What is left.** A slice that finds little can still keep an instruction from full episodes for a hundred misses or more, if it gains first.

**Tests.** `a_long_loop_is_soon_followed_continuously_whichever_mode_gains_first`, `it_outlasts_misses_on_pages_that_it_asked_for_but_not_on_others` and `a_page_whose_use_is_foreseen_goes_last_but_can_go`.
