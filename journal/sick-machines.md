# One sick machine

[three-seconds.md](three-seconds.md) continues this, and explains the stalls that are left open here.

## The problem

`2a0fa89` survived clean crashes. On fourteen separate machines, faults by halves did this:

| Fault | Cost | Because |
|---|---|---|
| The manager's leader is cut from the compute nodes for 4 s | Every job | It trusted its own hearing, and never stepped down |
| A compute node loses one more memory node every 13 s | Three of four healthy memory nodes | The reporter was never blamed |
| 500 ms of delay on a leader | File operations of up to 54 s, or no job for 20 s | Raft replaces only a silent leader |
| A memory node is held to 5 Mbit/s | Stalls of 6 to 22 s, and up to three readmissions | A ping that carries nothing got through |
| A compute node is isolated for 2 s, several times | Its jobs | Probably TCP's backoff |

## Decisions

Options marked * were only reasoned about.

**Silence needs a majority.** Every replica already heard every heartbeat, so each now adds to its own the nodes that it
misses. Asking for witnesses only when about to fence* would put a round trip, perhaps to a slow replica, inside the five seconds.
Refusals need witnesses too, since a firewall on the leader can refuse for everybody.

**One rule for handing over, in `sk-consensus`.** Voters time each other, and a leader compares itself with what the others report.
A leader that steps down whenever it feels slow* cannot tell its own slowness from that of its only follower, so the seat would go back and forth.
Slowness adds up, so 500 ms is acted on after half a second, and one pause never is. openraft's handover does not suit the
very link that makes one necessary. The old leader stands again after at most 550 ms, so we keep it from that for 3 s. And the successor wants the leader's
last entries first. Those are not committed, so it stands without them after 100 ms, and the other follower stands if that fails.

**Links are probed on demand, with data.**

| Option | Verdict |
|---|---|
| Everybody pings everybody* | 64 by 48 compute and memory nodes alone are 3,072 links, at several pings a second, in a rack that should idle on one core |
| Judge by the latency of real work* | A busy link looks like a narrow one, and a node that is out of service has no work by which to come back |
| Heartbeats and pings over UDP* | No backoff, but a second way to authenticate, and they would vouch for a path that pages may not take |
| A late call starts probes of 384K each way | Chosen. Idle racks send none, and a false alarm costs one |

**A sick memory or storage node is suspected, not fenced.** A fence throws its pages away, so the old rule had to wait 5 s to be sure, and
could not be used on a last copy. A suspicion can be undone, so 0.6 s will do. One bad link cannot show which end is sick, so one
node's word can still put one memory node out of service. But never two: with a second bad link the blame moves to the reporter, and the first comes back.
The reporter tries three other peers at its first failure, so that this usually happens before any verdict.

**A slow compute node keeps its jobs.** It only gets no new ones. Fencing it* would free its locks sooner, but would turn every false alarm on a busy host into dead jobs.

**A silent last copy is given up in the end,** once every compute node has failed to reach it for the grace time. Keeping it for
ever* would leave its groups with nowhere to write, so one dead pair of machines would stop all new jobs until an operator came.

**Crashes do not count towards probation.** They cost the rack little, and an operator needs a way to say that a node is mended.

**TCP's backoff is avoided by starting again.** After an outage of 2.5 s, a retransmission comes at about 3 s, and a lost SYN is
repeated only after a second. Now a quiet heartbeat link is replaced, and connections are attempted every 250 ms. The link between `run` and its job cannot
be made again, so there we cap the backoff, which needs Linux 6.15.

**Time limits run on the compute node.** A replicated steady clock* would have to be carried through elections and restarts. The node that runs
the job has a monotonic clock that lives exactly as long as the job, and needs no manager.

**Missing copies are judged by age.** The names group's leader notes the short chunks four times a second, and says so if any is still short a second later.
That no longer depends on repair's passes, which [hid them before](auditing.md#a-status-that-was-late).

## Measured

The audit's load, with each fault held for 14 s, in network namespaces on a quiet machine with 8 CPUs. Each figure is the worst of one or two faults, in
seconds, for clients on other machines. A round is a stall and its own work.

| Fault | Waited for | `2a0fa89` | First run | With the new pager and leases |
|---|---|---|---|---|
| The leader is cut from compute and memory nodes and users | A new job | 14.8, and 8 jobs died | Cut from fewer: 1.1 | 1.3 |
| Both leaders are delayed | A file operation | 15.1 | 1.4 | 2.3 |
| | A new job | 17.0 | 1.7 | 1.9 |
| A memory node is throttled | A round | 14.3 | 2.1 | 1.6 |
| A memory node is cut from the others | A round | 8.4 | 1.7 | 1.4 |
| A compute node has outages of 2.5 s | A file operation | 0.1, and its jobs died | Not run | 3.2 |
| A compute node is cut from storage or memory | A file operation | 0.1 | 0.2 | 5.6 |

The last two rows are waits for that node's leases, which the first run's files hardly had. They cannot end before its fence, and the fence cannot come
before an outage of 2.5 s is over.

On eleven separate machines, with managers beside storage nodes, we ran 18 faults and then, with the new pager and leases, 10. No job died but those of a
compute node that was cut from several memory nodes. A job with a limit of 30 minutes outlived a step of an hour in every manager's clock. The audit failed each run once:

- Under a throttled memory node, a round that loads all of a job's memory took 4.7 s, where the other eleven took 1.3 to 2.7. It began after the repair had ended, and we do not know why it was slow.
- When two memory nodes were cut from each other, a round that stores all of it took 3.6 s, where the other nine took 1.3 to 2.4. The node was out after 1.6 s, so that is probably
  the stall and the work together. The audit cannot tell them apart, and we left its limit as it is.

A run of all 76 faults before the new pager found the wait of 5.9 s [below](#wrong-guesses), and a message that named the wrong memory nodes, which `fc1029a` addresses.
A second, with the new pager and leases, and encrypted, had 20,404 rounds and 371,760 file operations, and failed for two of those. The names group's leader had been cut from most clients and from two
of its three peers, and two synced writes took 3.5 s. It handed over after 3.0 s: 2.3 until it was suspected, and the rest for its handicap to count. Requests that look for a relay can get stuck at
peers that are cut off too, so asking all peers to relay at once might mend this. We have not tried it. A wait for a cut compute node's lease took 6.5 s in that run.

## The simulator

It now has three replicas with the shipped detector, the shipped handover rule in both groups, and the names group's state and rule for silent sessions.
Running openraft itself in it* would need its random timeouts, its runtime and our log's thread made deterministic, so elections are a model,
and the real thing is left to `sk-consensus`'s tests and the audit.

100,000 seeds took 21 CPU minutes, and held 50,000 sick machines, 71,000 handovers and 190,000 steps of the clock. `scripts/plant-bugs sickness`
puts the old rules back one at a time, and each of the nine is caught within the first 1,000 seeds. The old detector itself no longer fits the simulator.

Its seed 669 found a case that we cannot mend. A memory node loses its link to one peer, and the peer goes out of service. Before the
repair has ended it loses all its other links to memory nodes, while it holds last copies. Jobs go on with one copy, and new ones wait. The simulator excuses just that.
Seed 37841 is its near relative: each node to which the last copy is sent is the next to be cut, so stalls of 1 to 1.5 s add up. There the three seconds count from the last such cut.
Seed 11528 found that a full memory node asked for refused writes faster than they could be sent, which buried the change that would have made room.

## Wrong guesses

- In `36f8273` a new leader came 2.5, 2.7 and 3.4 s after a delay began. We blamed its wait for the last entries, but without that it was still 1.5 to 2.9 s, and once
  over 4 s. openraft sends a handover on a new connection, whose three round trips cross the slow link too. It now goes on the one that times the peer.
  The simulator's model and the tests' network have no connections, so only the audit could show this.
- On separate machines a throttled memory node's heartbeats came late, and for a moment `status` had nothing against it. A verdict between such a heartbeat and
  the next tick would have taken it back. A return is now judged on the latest heartbeats.
- The long audit had new jobs wait for 5.9 s. A new leader, with a longer record than the last one's, put two memory nodes on probation that were already back in service, and
  one was left with last copies. Now neither a node in service nor one with a last copy is held out.
- We thought that a compute node which rejoins after a fence for its links would show its sickness before it got work. It was ready first, and
  was fenced again. So a fence now counts as a second failure, which holds it out for 2 s.
- Teaching our network to carry a handover also let openraft hand over when a leader is removed. That took 0.2 s, and a drain that
  had always been saved by the election's second then left chunks behind: writers with the old map committed them after the last pass.
