# Three seconds

## The problem

[One sick machine](sick-machines.md) killed no other's job, but it could still stall one for over the 3 s that we promise: 4.4 s for a slow or flapping
leader, and 7.2 s for a sick compute node's lease. We had put much of that down to a busy host. But with the audit alone on a virtual machine of 8 cores,
`fec2033` stalled as long. So we laid each late request beside the nodes' logs, and where that did not explain it, beside `ss -ti`.

Options marked * were only reasoned about.

## Where the seconds went

| Stall | Where | Now |
|---|---|---|
| A delayed names leader, 3.5 s | Its successor was there after 1.1 s. But each request searched by itself, the old leader's late answers led the others back to it, and a waiting recall sat out its long poll there | One search for all of a client's requests. Long polls end with the lead |
| The same, 1 s for every large write until the node was counted out | Its chunk went to the slow node first, which passed its probes | A node that is slow and answers no ping stays last |
| The same, up to 0.7 s | The handover shared its connection with the questions that time a peer. We think that TCP, having just timed out, held it until the last question was acknowledged | It has an idle connection. Requests waited up to 1.7 s in 18 delays, and up to 2.0 s in 9 before, so the gain is not clear |
| A names leader cut from clients and peers, 3.0 s | Relays were tried one at a time, from 1 s on, and some were cut off too | All at once, after 150 ms |
| A memory node just back from a delay or a cut, 3.1 to 4.4 s | Not backoff, as we had guessed. Links to it still had a smoothed round trip of 520 to 580 ms, and the kernel paced them at 0.6 to 8 Mbit/s, with nothing lost | Links are made again when a node returns |
| A memory node as its delay began, 3.7 and 6.6 s | Only jobs that read, and long after the node was out. A read times out by silence, so one whose answer trickles in never does | Lines to a node are closed when it goes out |
| A flapping compute node's lease, 6.2 s | TCP tries again after 3 s, which may be in the next outage | Connections start again as the outage ends |
| A cut compute node's lease, 4.5 s | The fence, and then a whole term of 1.65 s | Below |

## Knowing that an outage has ended

| Option | Verdict |
|---|---|
| Cap TCP's backoff* | It needs Linux 6.15, and cannot go below 1 s |
| Break a connection once bytes are unacknowledged for under a second* | That would also break the links of a delayed or throttled node, again and again |
| A new connection whenever an answer is late* | A busy server would get a handshake for each |
| **Ping the peer's kernel with a bare connection, and start again when lost pings are followed by an answered one** | Chosen. A busy peer answers all and a slow link none, so both are left alone |

The link between `run` and its job carries streams, which cannot simply be sent again. It now numbers its messages, and goes on over a new connection.

## The lease that must be waited for

Two promises meet here: a compute node outlives an outage of 2.5 s, and nobody else waits for over 3.

Let a node close a file under a delegation just as its outage begins, and another open that file. The opener must see what was closed, and only the
first node has it. So it must wait, unless that node's job is killed. For 2.5 s nothing can tell that outage from a lasting one. **So some waits are 2.5 s
at least, and only half a second is left** to see that the outage goes on, end the session, and answer.

If the spells between outages may be arbitrarily short, the promises conflict outright: a node whose heartbeats get through in a spell must live, but it may not have had time
to give anything back. We keep the node alive in that case. It takes a round trip or two, and the audit's spells are 0.4 s or more.

| Option | Verdict |
|---|---|
| Let a shared lease run out, with no fence* | 1.65 s, and no job dies. But a holder whose clock stood still would then act on a stale answer, and keep the result. Safety would rest on timing. And it does nothing for delegations |
| Fence every silent node after 2.85 s* | A node that is back from 2.5 s would have 0.15 s to be heard, by programs that may be waiting for CPUs. It would kill jobs that nobody waits for |
| No delegations* | `tar x` [was 271 times slower](leases-and-delegations.md#what-it-gave) without them |
| **End the session of a holder that is in the way, once its kernel has answered no ping for over 2.6 s** | Chosen. That proves that the outage is longer than promised, and a late pinger only decides later. The managers must suspect the node too |

The term used to count from the session's end. Now it counts from the session's last request, or from the leader's election, since whatever an earlier leader answered
was sent before that. So it has nearly always run out by then. And a suspected node gives all its leases back, so that its next outage holds nobody up.

**What is left.** A throttled node may have 16 MiB of closed files unsaved, and at 5 Mbit/s whoever opens one of them waits for half a minute or more. Only killing
that node's jobs would end it sooner, and a host that is short of CPUs for three seconds looks much the same. We chose the wait. A lock is held for as long as its program takes.

## Busy is not sick

Leaders handed over on an overloaded host because each replica is the quickest now and then. Holding back a second handover* would also slow the cure of a sick leader. Instead a
successor is judged by its *worst* recent delay, which is as good as ever when only the leader is sick.

Our first version of all the above made overload worse. With seven audits at once on 8 cores, it had 18 handovers where `fec2033` had 220. But it suspected healthy nodes 576 times against 250,
and served half as many file operations in the racks that gave up. Searches, probes and second attempts all add to the load that made answers late. Now each first asks whether the peer's kernel answers pings, and if so waits longer.

Four smaller changes followed:

- A leader whose round trip is over 25 ms has its links probed. A throttled one with a short queue had kept its seat for 4 s, since nothing was late enough to start a probe.
- If its pings are late too, it need not beat its successor's worst delay, so a sick leader goes on a busy host as well.
- A late probe passes if both machines were carrying 2 MiB a second. Probes had failed behind a job's own pages. The price is that one narrow link between two busy machines may go unnoticed.
- Followers pass a handover on, since a throttled link lost one copy for half a second.

## The last runs

[The figures](earlier-audits.md#audits-of-sick-machines) are with the promises. Two more causes turned up.

**Half a second for each read.** A small commit's bytes had begun to travel inside the log. Their reader still asked the chunk stores first. Two denied having them, and it waited for the sick third
until its half-second timer asked the names group. Under a lock those waits added up to 5.8 s. One read took 10.8 s, probably because its hot file had changed again each time.

| Option | Verdict |
|---|---|
| A shorter timer* | A busy host would get more questions for every late read |
| Ask the names group first if a chunk has no holders* | It does nothing for a chunk that has just been overwritten |
| **Ask it at the first denial, while the read goes on** | Chosen. With the same two seeds, the worst file operation beside a sick storage node fell from 10.8 to 2.0 s |

**Probes in a narrow link's queue.** On separate machines a throttled compute node took 3.6 s to give a lease back, and even its heartbeats were over a second late. It was probing seven peers with 384K each,
which is over 4 s at 5 Mbit/s, and packets there were so large that TCP's first window held a whole probe. A probe now goes in four growing pieces. In two more such throttles the node never seemed silent, and nobody
else waited for over 1.0 s. We did not see the queue itself, and a job's own pages can fill it too.

**The simulator had stopped catching a leader that trusts its own hearing,** as a deaf leader now hands over before it can fence anybody. It now also fails if a healthy compute node is so much as suspected, and seed 253 shows that rule.
With that, 100,000 seeds pass, with 50,000 sick machines and 74,000 handovers.

**Overload.** Seven audits ran at once on 8 cores, at a load of about 190, for about four minutes. Their only fault was a follower's clock. They had 6 handovers and 3 suspicions in all, and with probes in pieces 9 and 1.
No job died. But requests took up to 12.8 and 18.4 s, so three racks of seven failed each time, even by a busy host's limit of 12 s. We did not trace those waits.

## Found on the way

- A compute node that reached only one of three storage nodes could write nothing, was not fenced, and so kept its delegations for as long as the cut lasted. The audit has four storage nodes, and never showed it.
- On a delayed node, `open` failed with `ESTALE` if another node replaced the file between lookup and open, twice in a row. The audit found that once suspected nodes had no leases. A slow lookup now holds the file.
- A node that was fenced and had joined again within one of the detector's ticks escaped its probation, got new jobs, and lost them too.
- A job whose node failed while it was being ended for its time limit was requeued.
