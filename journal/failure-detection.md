# Telling dead from slow

[sick-machines.md](sick-machines.md) replaced the last two decisions here, and added witnesses to the first.

## The problem

Three budgets pull one way: a crashed memory node may stall jobs for 200 ms, a silent one for 1.5 s, and a compute
node's parents must know within 5 s. One thing pulls the other way: a wrong fence kills a compute node's jobs, and a
loaded host makes everything look silent. And the manager's leader may share the machine that failed.

## Decisions

**Crashes are seen, not timed.** A heartbeat link that closes, or a peer's word that a connection was refused, makes
the manager connect to the node's port. Only a refusal there counts. A timeout short enough for 200 ms would have
suspected half the rack under load (only reasoned about).

**Every replica hears every heartbeat.** If only the leader listened, a new leader would have to start each node's
clock again, and the election (about 1.1 s) would come on top of the silence. To stay within 5 s the fence would have
to come after about 2.3 s instead of 3.5 (only reasoned about). Listening three times costs little: the three replicas
of an idle 128-node rack used 0.08 cores together, and the whole rack 0.36.

**The detector's clock stops when the detector does.** A gap of over 150 ms between its ticks counts as 150 ms. The
alternative, a quiet spell after each pause, never ends on a host that pauses often (only reasoned about). The threads
that send and hear heartbeats do nothing else, and run at nice -15 where they may.

**A long time without a leader forgives all silence.** If the managers were the ones cut off, the first leader after
the cut would otherwise fence the whole rack, though running jobs must outlive a lost quorum.

**A cut link is confirmed by pings.** Our first plan was to count a node's repeated complaints, but then a run of
timeouts on a busy host would fence a healthy node. Now one complaint starts pings, and stands only until one gets
through. After 5 s in which both ends were heard, one end is fenced: the memory node, unless it holds a last copy. It
may not join again while the complaint stands, or it would stall jobs anew every few seconds.

**A cut between the leader and a node is not routed round.** The node looks silent and is fenced, and learns so from a
follower. Relaying through followers would save its jobs, at the price of a second path for every request. Not built.

## Measured

From the fault until two parents (one at a terminal, one a job on another node) had seen `SIGKILL`, on a host with a
load average of 40 to 75 on 32 CPUs. The tests in `crates/splitkernel/tests/rack/fencing.rs` print these.

| Fault | Runs |
|---|---|
| Compute node crashes | 37, 26, 37 ms |
| ...with the manager's leader and the names' leader | 0.99, 0.95 s |
| All three freeze | 3.82, 3.74, 3.39 s |

A 128-node rack running jobs for a minute at a load average of about 100 suspected no node.

## Wrong guesses

Both were in tests. The first version of "the leaders crash too" passed in 87 ms: it killed the compute node first, and
the leaders finished the fence before their own signal came. The first cut-link test waited in vain for a fence. The
memory node behind the cut had just been restarted, so it was last in every chain, and the compute node had no need of it.
