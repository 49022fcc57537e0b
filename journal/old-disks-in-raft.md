# Raft on disks that may be old

## The problem

Raft is safe only if a replica remembers its votes and its log. Ours may restart with an empty disk, or with last week's,
and cannot tell. openraft calls that undefined. Three things go wrong, and each is now a test:

- The forgetful replica votes for a candidate that lacks a committed entry, which is then lost.
- It acknowledges a deposed leader, whose term it had already left behind, so two histories commit.
- Two wiped replicas found a new, empty group while the third is away.

## Options

| Option | Verdict |
|---|---|
| A new Raft id at every start, joined as a learner | The library's advice. Only reasoned about. Each restart needs a membership change, so it needs a leader, so a whole rack that lost power needs a second mechanism anyway |
| Trust a disk that looks intact, and treat only an empty one with care | Only reasoned about. A restored backup looks intact |
| Abstain until a leader has caught us up | Only reasoned about. Same hole as the first: after a power cut nobody may vote |
| **Take a census before starting Raft** | Chosen. One rule covers one restart, all restarts, and the very first start |

The census rests on one observation: whatever a replica helped to decide, another member knows too. So the highest vote
and the newest log among *all* the others bound what it may have forgotten. It adopts that vote, and until its own log
has reached that log it neither stands nor votes for anyone with less. A leader that confirms a quorum without us stands
in for "all the others". If every node that could ever have been a member is empty, there is no group yet.

Two details are easy to miss:

- The log to reach is the leader's *last* entry, not its last committed one. The leader may still count an
  acknowledgement that we gave before the restart.
- The vote is stored as uncommitted. openraft can otherwise let a former leader carry on in its old term, and with
  a short log it would write different entries under the same ids.

The census later had to learn whose log to believe: [outdated members](bugs/outdated-log-forms-a-group.md), [another rack's disk](bugs/disk-from-another-rack.md),
and [a member from before an override](bugs/replica-from-before-recover.md).

## What it costs

A replica that restarts while another is down waits, even though its disk is almost surely fine, and the group has no
quorum meanwhile. `status` says so and names `splitkernel recover --without NODE`. The argument is for three voters:
with five, a leader's quorum might leave out a candidate that holds our forgotten vote.

That override may lose changes, and at first it left the names group's sessions alive. A client could then hold an inode number
that the group had forgotten and gave to another file. So an overridden replica skips to a later multiple of 2³² terms. No quorum
that includes it has a leader below that, so the leader learns of the override from its own term, and ends all sessions first.

A gain that we had not expected: since any disk may be old, a damaged log needs no repair. It is cut at the first bad checksum.

## Evidence

Six seeds of 150 faults each (power loss of one or all replicas with torn writes, wiped and restored disks, one-way
cuts), under eight writers, kept every confirmed command in its place:
`SEED=2 FAULTS=150 cargo test --release -p sk-consensus every_confirmed`.

Then we planted five bugs:

| Planted | Caught by |
|---|---|
| Do not wait for missing members | four scripted tests |
| Vote for a log older than the census's | one scripted test |
| Found a group with one node unheard | one scripted test |
| Acknowledge before the sync | the random test |
| Do not adopt the highest vote | **nothing**, until we wrote `having_heard_of_a_later_term_a_member_refuses_the_deposed_leader` |

In its short form the random test found none of the four census bugs. They need an exact order of cuts and restarts.

## The log file

One file of checksummed records, and a thread that syncs whatever has queued up. Writing 300 bytes and syncing, 1,000
times each and interleaved, on ext4 on a busy host: appending took 298 µs at the median and 694 µs at p99; writing into
space already filled with zeros took 205 and 601. So the file grows a megabyte at a time. An embedded database was
only reasoned about: the log is never read from disk except at start, so it would add nothing.
