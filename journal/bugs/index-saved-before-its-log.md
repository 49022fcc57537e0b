# A database's index was saved before its log

**Found by.** An independent test of databases, by a model.

**How it showed.** A job committed to a WAL database with `synchronous = NORMAL`, while another of its threads called `syncfs`. One storage node was stopped for about 0.1 s, and the job's node was killed.
A job on another node, which had been waiting for the database, inherited an index that told of frames which the log lacked. Its commit and its close succeeded, and `integrity_check` then failed.
With healthy storage nodes, the log was saved first in each of about 45 kills.

**Cause.** A database's own unlock saves the log before it collects the index. Anything else that collects the index saves the two side by side. By reading, the kernel's own write-back can do so too.

**A fix that made it worse.** [Publishing an index at other files' unlocks](unlock-left-out-an-index.md) made a plain `flock` enough, in 5 runs of 6. That was undone.

**Fix.** No machine inherits SQLite's index. When it claims one whose header says that it is set up, it punches out the first page before anybody there uses it, and SQLite rebuilds the index from the log.
Claims on one machine take turns, or the second would erase what the first had begun to use. On a login machine SQLite has read the old header by then, but it compares the header again once it has its lock.
LMDB's index [is never handed over](lmdb-trusted-a-stale-index.md).

**Not chosen.** Having an index's patch wait for the earlier writes to its companions. Each commit would have to know a file's companions, and a log that was then lost would still need the erasure.

**Left.** By the code, a connection with `readonly_shm=1` claims nothing, so after such a death it can trust the old index until a writer comes. It needs a third party that holds the index open, and can change nothing.

**Tests.** `a_database_whose_index_was_saved_before_its_log_is_intact_for_those_who_were_waiting`, which failed before. It cuts the log back, where the real race needs a window of some milliseconds.
`unlock_saves_an_index_before_its_log.py` runs that race.

**Cost.** The first use of a database on a machine reads the index's header. If the last user left an index behind, it also makes one commit, and SQLite reads the log through.
