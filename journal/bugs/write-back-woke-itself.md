# A write-back of shared memory woke itself for ever

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A job with a cache of 16M, whose processes wrote to memfds and mapped them, hung with one thread of its shim spinning. We saw it once, in a minute of random calls.

**Cause.** A write-back took room for its dirty copies first, and then found too little for its pages. It gave the first back and waited for room, which was then enough to wake it at once.
So it was never among the waiting requests when those were reviewed, and never went over the limit. An eviction usually ends that. But here every eviction waited for an agent, and that was closing the very file.

**Fix.** It takes room for its pages first. If the copies then find none, it waits for a save, which needs no room.

**Test.** `a_write_back_ends_with_room_for_its_pages_but_not_for_their_copies_too`.

**Cost.** None.
