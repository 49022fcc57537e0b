# A move made a job's script newer than its results

**Found by.** An independent test of checkpoints and moves, by a model.

**How it showed.** `find -newer "$0"` found nothing after a move, so the results were not copied out of `/tmp`.

**Cause.** Each node wrote the script afresh.

**Fix.** The manifest has the script's time of modification, once the rack's version is 14.

**Test.** `a_move_keeps_the_scripts_time`, whose script failed in three runs of three before.

**Cost.** None.
