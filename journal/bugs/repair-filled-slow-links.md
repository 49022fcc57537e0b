# The repair of chunks filled slow links

**Found by.** [A run on separate machines](../busy-or-sick.md#full-links-with-long-queues), by a model.

**How it showed.** On full links of 100 Mbit/s, one storage node was counted out for being slow. All the others were then called sick in turn, and files stalled for up to 21 s.

**Cause.** Each node kept 16 MiB of repair in flight, which is 1.3 s of such a link. It asked a second and a third holder for each chunk that took over 0.1 s.

**Fix.** The amount in flight follows the time that copies take, and repair waits a second before it asks another holder.

**Test.** `the_window_holds_a_quarter_of_a_second_of_a_slow_link_and_opens_fully_on_a_fast_one`. No test on one host shows the stall.

**Cost.** Where even one chunk takes over a quarter of a second, repair copies 1 MiB or one chunk at a time.
