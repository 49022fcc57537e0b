# A refusal by a quota stalled another user's writes

**Found by.** A checker of clients' records, by a model.

**How it showed.** With the smallest `file_cache`, a bystander's writes stood still for the 3 s that another user's refusal took.

**Cause.** A writer that lacks a buffer frees open batches if those take half of all buffers, and gets a reserve if held-up ones do. One of each was under half, and together they left no room.

**Fix.** They count together.

**Test.** `open_batches_are_freed_whenever_they_and_held_up_ones_leave_no_room_for_a_large_buffer`. The stall ends by itself, so a test on a rack would have to judge speed. In the tester's script the slowest write fell from 3.7 s to 0.2 s.

**Cost.** While another user's commit is held up, small batches are sent a little sooner.
