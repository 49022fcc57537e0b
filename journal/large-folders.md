# Folders that are too large for a grant

A folder of over 16,384 names was leased without its entries, so each change in it was a log entry or two: 16 to 35 times slower than in a small one.
One that grew under a single lease kept a stand-in inode for each name. Those pushed the cache over its bound for good, so that every update walked all of them.

| Option | Verdict |
|---|---|
| Larger grants | A message of 7 MB or more, built by the leader for each node that looks twice at the folder. Only reasoned about |
| Delegate ranges of names | Names that come in no order need all ranges anyway, at a log entry each. Only reasoned about |
| **List the folder under a shared lease, and then ask for it with `has_entries`** | Chosen. The pages are ordinary questions, and a folder earns them with some twenty requests |

Regular files now have no stand-in, so a name takes about 100 bytes, and entries have a bound of their own, 24 MiB a node. Beyond that a folder is as slow as before.

Each file still needs its own lease. A miss asks for the next 4,096 names too, but only once in 2,048 uses of leases. So a program that goes through the folder in the order of its listing seldom misses,
and one that goes in no order still pays a round trip for most files.

**The goal is not met.** In two runs on an overloaded host, a node that was new to a folder of 20,000 names added 3,000 at 540 and 820 a second. In a folder of 1,000 it added 2,620 and 4,660, about five times as many.
We have not profiled it. Each of the first wants brings 4,096 neighbours, which is the likeliest cause.
