# Job ids and epochs began again when all managers' disks were emptied

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** The next job was number 1, and replaced the old job's log. Nodes that had kept running ignored the new managers' views, whose epochs were lower.

**Cause.** Nothing told a new group of managers from a new rack's.

**Fix.** The names group remembers each group of managers. A new one asks it, and counts no storage node as ready until it knows, so no job starts. If there were others, it begins an era, as
[`recover` does](manager-ignores-era.md): every node is fenced, and ids and epochs leap to the clock's milliseconds. A job that is submitted before the answer gets such an id at once.

Leaping in every new rack would be simpler, but would give everybody ids of 13 digits.

**Test.** `job_ids_and_epochs_do_not_begin_again_when_all_managers_disks_are_emptied`.

**Cost.** One more request in the protocol, and a field in both snapshots. A rack's first start takes up to 0.3 s longer, and a job submitted during it makes ids long.

[Old disks in all three managers](old-managers-reuse-ids.md) came later.
