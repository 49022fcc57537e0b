# What would break first at ten times the size

Ten times is 640 compute, 480 memory and 160 storage machines, jobs of 2 TB, and 50,000 starts a minute. We have run
128 machines and 200 GB ([figures](earlier-figures.md)). Everything beyond that is only reasoned about, from those
runs and from the code.

## What the real runs taught

We expected trouble from a network thirty times slower than loopback and from one-core nodes: false suspicions, and
timeouts tuned on one host. There was none that cost a job. The faults were elsewhere, and all are fixed:

| Found by | Fault |
|---|---|
| 128 machines starting at once | A storage node that was half a second late lost its seat in the names group, was never told, and said "no leader" for ever. We first took that for five lost elections |
| The same | One lost node gave `status` up to 50 lines that said the same thing |
| A second job after the 200 GB one | The monitor had kept 1 GB of freed records, and new ones came on top of them, in other arenas of `malloc` |
| Churn on an overloaded host | A patrol could page a job's first process before its seccomp filter existed, which killed about one job in a hundred |

Reading 200 GB back was three times slower than writing it, and we suspected the prefetcher. Plain TCP into the same
machine was slower still.

## One write at a time

The next 200 GB run, at d8969f2, wrote 83 MB/s with every machine idle, and we stopped it. We first blamed one slow link, but the send queues were nearly always empty.
A buffer for write-back was made only out of free room in the cache, and faults that wait take room as fast as it is made. So the job never had more than
the one buffer that is paid for in advance, and sent 2 MiB in each 25 ms. Loopback's round trip is too short to show it.

| Option | |
|---|---|
| Set aside 1/256 of the cache, up to 16 batches (b11ad72) | Chosen: 1.06 GB/s. Caches of under 1G still have one batch |
| Promise room to the buffers ahead of faults | Not built. It would cure small caches too, but changes every benchmark job, and would have to be timed on them |

That run had the change on top of 31f0023. An earlier one, at 262f057 and with both copies in DRAM, wrote in 291 s, read in 423, forked in 3.8, repaired 17 GB in 21.7,
and grew by 0.44%, 0.496% and 0.64%. With each node's pulls all going to one source, repair once took 64 s. 1c5f196 has groups take turns.

## In the order in which they would break

1. **The 512 placement groups.** Each of 480 memory nodes would hold two or three of the 1,024 copies. The fullest
   would have 1.4 times its share, where admission allows for a sixteenth more, so a nearly full rack would overflow
   some nodes. A lost node would be rebuilt by two or three pairs, where ours had 64 groups in flight: at the 1.5 GB/s
   that a node may copy, 80 GB a group takes about a minute. The cure is a count of groups that grows with the rack.
   `GroupId::of` takes the count, but nothing splits a group under a running job.
2. **Admission stopped during every repair.** It no longer does, as long as every new write reaches two nodes.
3. **Connections.** Each of a compute node's fault threads has its own link to each memory node. Under churn our 64 by
   48 nodes held 26,000 of them, about 550 at each memory node. At 640 by 480 that is 5,500 a node and 2.6 million in
   all, each with buffers and each begun by a TLS handshake inside somebody's fault.
4. **One group holds all names.** Every create, close and unlink in `/rack` is an entry in one Raft
   log. Short jobs already wait for it more than for anything else ([a day's work](a-days-work.md)).
   `/tmp` now sends its names in batches, or never.
5. **Views are sent whole, to everyone.** A repair makes a new view for each batch of finished groups. With ten times
   the members, the groups and the receivers, each change costs the leader a hundred times the bytes. They would have
   to be sent as differences.
6. **A 2 TB job's records,** at 16 bytes a page, are 8 GB, or half of a 16 GB cache. A fork copies a quarter of them:
   0.3 s at 200 GB, so 3 s. Since then a full cache of 14G has come to add [about a second](earlier-figures.md#200-gb) to a fork.
7. **The manager comes last.** It used 0.36 cores for 735 starts a second, and 0.07 to hear 128 idle nodes. But each
   scheduling pass looks at every compute node for every job that it considers, so its cost a second grows a hundredfold.

Two copies also wear thin. A job of more than a few gigabytes is on every node, so any second loss among a failed
node's partners, during its repair, kills all large jobs. That window comes ten times as often, and lasts longer.
