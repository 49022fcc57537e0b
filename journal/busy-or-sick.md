# Is a busy node still taken for a sick one?

## The question

On [128 machines](the-full-rack.md) busy nodes were taken out of service, which stretched a repair to 227 s and stalled files for 48 s. [Retries now back off](backing-off.md), and [a memory node that returns](returning-memory-nodes.md) keeps its pages.
One host cannot show whether that is enough, since loopback never fills and all nodes share the CPUs. So, with full links and separate CPUs:

1. Is any node suspected that has not failed?
2. After a memory machine's loss, are there two copies within 60 s, for 1.1 times the loss in traffic?
3. When a domain loses power under load, does anything stall for over 3 s?
4. Have the back-offs made a failover slower than in the last release?

## The answer

**No memory node was taken for sick, and the repairs met their targets. Storage nodes still are, if their links are full and have long queues. One stall exceeded 3 s, at 3.5 s.** No page or file was wrong, and no job died but those of the machines that lost power.

The build was `3c0d5795`. There were 21 virtual machines: four domains of one storage, two memory and one compute machine, four more compute machines, and a login machine. They had 1, 4, 2, 2 and 2 cores, and the managers shared three storage machines.
Links were encrypted, and their tunnels use those cores. A miss took about 3 ms, and the hosts took up to 70% of a storage machine's time. So trust the counts more than the times.

Eight jobs of `workloads/pages` touched and streamed pages behind a cache of 256M. Seven jobs wrote, synced, renamed and read back files of 100 B to 2 MB, three of them in one folder, and empty jobs were started one after another.
A machine was cut off just before it lost power, so that it fell silent. At the end, every page of every surviving job was read back. Each row is one run.

| Loss | Pages of surviving jobs | Two copies after | Copied | Longest fault | Longest file operation | Healthy nodes suspected |
|---|---|---|---|---|---|---|
| A domain, with both leaders | 15.0 GB | 18 s | 15.0 GB | 1.8 s | 2.6 s at the loss, **3.5 s** as the storage node was counted out | None |
| A memory machine | 8.6 GB | 21 s | 8.5 GB | Under 1 s | 1.6 s | None |
| A domain, with links of 800 Mbit/s for memory and 100 for storage machines | 11.1 GB | 52 s | 11.8 GB | Under 1 s | **21 s, before the loss** | **All storage nodes,** and one compute node |

For a domain, the second column is what its nodes held, less the dead job's eighth. Faults were timed only while jobs touched pages at random. The job of 200 GB was not repeated.

## Failovers

A rack of this build and one of `396d2f9b` shared the same machines, with a light load. The three managers' machines were cut off in turn for 4 s, twelve times. The old build was not fully optimised, which adds milliseconds.

| Seconds: median (range) | `396d2f9b` | `3c0d5795` |
|---|---|---|
| Longest file operation, if the machine led the metadata service | 1.72 (1.54 to 1.94), 9 times | 1.61 (1.45 to 1.83), 8 times |
| Longest empty job, if it led the managers | 1.84 (1.64 to 2.01), 8 times | 1.80 (1.62 to 2.14), 7 times |

So the back-offs have not slowed a failover.

## Full links with long queues

In the third run the storage links were full, and packets were 60 KB, so a few dozen connections made a queue of 0.3 to 0.5 s. Pings and probes were late, leaders handed over, and a storage node was suspected for 4 s and counted out.
Its repair then filled the links for good: one node received 12.5 MB a second and stored almost nothing. We repeated that on 11 machines, with 21 writers and no fault, for 75 s a run. These builds were not fully optimised.

| Change | File operations in each run | The longest, s |
|---|---|---|
| None | 1,632; 2,598; 1,767 | 17.1, 7.9, 13.3 |
| **Repair keeps a quarter of a second in flight, and asks a second holder after 1 s, not 0.1.** Chosen | 2,577; 2,964; 2,793 | 5.7, 5.0, 4.9 |
| [A ping that is answered late shows no outage](patches/late-pings.patch), so that no connection is broken for it | 1,455 | 24.9 |
| [Writers wait longer before they send a chunk again](patches/patient-writers.patch), while all nodes are slow | 1,845 | 14.5 |
| All three | 2,664; 2,499 | 7.0, 4.6 |

The two single runs were stopped before their files had been read back. We had expected most from the pings, since a broken connection sends its megabytes again. Neither of those two changes showed a gain, so they are only patches.

With packets of 1,500 bytes, the same links and the same load, **no healthy node was suspected and no leader handed over,** with or without the changes. The longest operation took 4.4 and 4.5 s when the leaders' machine was cut off halfway, and up to 3.9 s before that, as 2 MB must queue for the link.

## What is left

With long queues, storage nodes are still suspected for seconds, and leaders change several times a minute. A probe excuses a busy link only after its handshake, which is then late already.
A delayed machine looks the same from outside, and must be taken out within 3 s. A cure needs each node to say that its own link is full, as memory nodes say that they wait for CPUs.

The stall of 3.5 s came as repair and a change of members began on machines of one core. The smaller window may shorten it, but that run was not repeated.
