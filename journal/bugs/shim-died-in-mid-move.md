# A shim that died in mid-move could cost the moved job its pages

**Found by.** Reading the code.

**How it showed.** It never did. The job would have been killed for lost memory on its new node, or have run on with one copy of some pages.

**Cause.** The old node closed the job's memory as soon as its shim had died, and reported the end afterwards. `Close` could reach a memory node before the target's `Inherit`, and the switch could still reach the manager before that report.

**Fix.** A node that has offered a job closes its memory only once the manager says that the move is over. The target also takes kept spaces, since a living shim frees the live ones if the job is killed.

**Test.** `a_job_that_may_yet_move_keeps_its_pages_though_its_shim_has_died`.

**Cost.** None.

**A sibling.** An attempt and its stay share 32 bits, so attempt 65,536 had the name of the first attempt's second stay. The leader now refuses `scontrol requeue` after 60,000 attempts (`no_attempt_gets_a_number_that_a_stay_of_another_could_have`).
