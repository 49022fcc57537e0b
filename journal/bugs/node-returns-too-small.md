# A memory node that came back smaller killed a job

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** One of two memory nodes was lost, and came back with a quarter of its room. A node does that by itself if its disk is full or unusable as it starts. A running job had outlived the loss, but now waited for 30 s and was killed.

**Cause.** Every group needs a second copy, so the map gave it all of them. It filled up and refused writes, and there was no third node to give groups to. It could only leave by blaming a disk that had shrunk while it ran.

**Fix.** A node that has refused a write for 10 s, is smaller than all the others, and has no job that is far over its share, leaves its groups as one with a failed disk does. `status` says that it has too little room.
It tries again after 30 s, and then after twice as long each time, up to five minutes.

**Test.** `a_node_that_comes_back_too_small_costs_a_job_no_more_than_its_loss`.

**Cost.** Writers stall for 10 to 12 s at each try, until the jobs fit. Meanwhile pages have one copy, and new jobs wait.
