# A database's index can be saved before its log

**Found by.** An independent test of databases, by a model.

**How it showed.** A job committed to a WAL database with `synchronous = NORMAL`, while another of its threads called `syncfs`. One storage node was stopped for about 0.1 s, and the job's node was killed.
A job on another node, which had been waiting for the database, inherited an index that told of frames which the log lacked. Its commit and its close succeeded, and `integrity_check` then failed.
With healthy storage nodes, the log was saved first in each of about 45 kills.

**Cause.** A database's own unlock saves the log before it collects the index. Anything else that collects the index saves the two side by side. By reading, the kernel's own write-back can do so too.

**A fix that made it worse.** [Publishing an index at other files' unlocks](unlock-left-out-an-index.md) made a plain `flock` enough, in 5 runs of 6. That was undone.

**Open.** No fix was tried. An index's patch should wait for the earlier writes to its companions. Saving those before the write-back is not enough, since a transaction can come in between.

**Test.** `unlock_saves_an_index_before_its_log.py`, with `SYNCFS=1`. CI does not run it, since it must hit a window of some milliseconds.
