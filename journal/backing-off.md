# Retries that fed on overload

## The problem

A rack of 256 nodes did not come up on eight CPUs in four tries, and opened 10,000 to 31,000 connections a second. While the metadata service had no leader, 48 nodes sent ten times their idle traffic.
Traces and the code showed these loops, each of which grew with the rack or with its own lateness.

| Loop | Was | Is |
|---|---|---|
| The search for the metadata leader | Every client asked every storage node twice, up to 25 times a second | It asks the members, which hold the question until the leader changes |
| The first census | Every storage node asked every other 20 times a second, which is 80,000 calls a second for 64 | Voters are asked with backoff, and spares in turn |
| Pings | One every 50 to 300 ms for each late link | One pinger for each peer, slowing to one a second while it is answered |
| Probes | 768 KB every 0.3 s to any busy peer. Each failure led to three more peers, and each of those to three more | False alarms back off, and surveys stop at eight complaints |
| The managers' handovers | A node that had just joined, or was late for all, counted against the leader | Only a node that another replica hears does |
| Requests to managers, and heartbeat links to one that is down | Every 100 ms | Backing off to 500 and 400 ms |

## Options for the search

An earlier prototype asked two nodes a round in place of all. It cut a search's traffic from 27,000 to 10,000 segments a second, and did not cure the start, which is how we came to suspect the census.
Plain backoff would add its pause to every failover, and a stall may last only 3 s. A held question costs one message a second and adds nothing. The transport took such calls for slow and probed their nodes, so it now leaves them out.

## Replicas that are starved together

Three storage nodes that each ran for 50 ms in every 1.2 s lost their leader. [We had thought](bugs/overload-costs-copies-and-leaders.md) that a cure needed a longer lease, and so slower failovers.
But a leader that cannot write for a moment need not be replaced. A replica now leaves its own pauses out of a silence, and refuses a pre-vote if only they have made the lease run out.
That was not enough: the managers suspected the three in turn, and the leader handed over to whichever was in good standing. So priority now counts for nothing between two starved replicas.

## Figures

All are single runs on four CPUs of a busy host, so trust the counts and not the times. The changes were not measured one by one.

| | Before | After |
|---|---|---|
| 32 compute and 16 storage nodes without a metadata leader, over idle | 9.7 times | 2.2 times |
| `sk-bench scale nodes --nodes 128`: the start | 10.5 s, 44,873 connections, 2 handovers | 4.3 s, 6,842, 0 |
| The same without a metadata leader | 8.1 times idle | 1.9 times |

## What failed

With 64 nodes for each CPU (256 on four), the rack still did not come up in two tries. The metadata service lost its first leader and elected no other, and 100 MB a second were sent, most likely by probes, whose threads run ahead of all others.
The limit on surveys came from that.

A slow link can still take one of the last two memory nodes out. Keeping it would break the limit on stalls, and backing off does not change that.

## The question for real machines

With full links and separate CPUs, is a busy node still taken for a sick one? One host cannot tell, since loopback never fills. The targets are two copies within 60 s for 1.1 times the loss in traffic, and no stall over 3 s when a domain loses power under load.
[It has since been run](busy-or-sick.md).
