# Deciding on the leader

[The first design](admission-and-queue.md#where-scheduling-happens) scheduled inside Raft's `apply`, so that one commit accepted a job and started it. That had two costs.

- **No heuristic could ever change.** Replicas of two releases would have started different jobs from one log, and nothing would have noticed. The same held for the queue's bounds,
  the placement of pages, what is learned from reports, the count of requeues, and even the size of a spec once encoded.
- **Every replica paid for every pass,** also when it replayed its log. [20,000 jobs that could not start](bugs/waiting-jobs-choked-the-managers.md) stopped the rack.

## How decisions reach the log

| Option | Commits before a start | |
|---|---|---|
| The leader reads the committed state, and proposes starts | Two | A fence would be visible before its groups were repaired, which is a view that no node has ever had to handle. Concurrent submissions would pass the bounds together |
| The same, with a start attached to a submission when nothing waits | One on an idle rack, two on a busy one | A second path, and each freed CPU idles for a commit |
| **The leader runs requests on its own copy of the state, and logs them with its decisions** | One | Chosen. It decides on exactly the state that the replicas will have |

Only the third was built. It costs a second copy of the state on the leader, and a second `apply` there.

An entry says how many came before it, and does nothing after any other count. So an entry that timed out and commits later, or one from a leader that was deposed and elected again,
cannot mix with decisions that did not know of it. The leader then copies the state again. Each decision is also checked by itself, so that a leader's bug cannot make replicas panic.

Only one entry is in flight. Requests that arrive meanwhile share the next, with one pass for all. Several in flight would need their order in the log to be guaranteed, and the numbers below gave no reason for that.

Sizes in bytes are still computed by every replica, but only the leader acts on them, and no snapshot holds them. The words of a reason, such as "it was cancelled by user 1000", are still made in `apply`.
Two releases may word one differently. Nothing is decided by them.

## Jobs that cannot start

| Option | |
|---|---|
| Count such jobs towards the 64 after which a pass ends | Then 64 jobs for a drained node stop the whole rack |
| Group jobs by all that they ask for, and try one of each group | Jobs that differ in `--mem` alone make a group each |
| **Park a job under the one thing that stops it** | Chosen. Each is looked at once, and again only when that thing changes |

Parking was not enough. Jobs that name a node which is merely busy are not hopeless, and 64 of them ended every pass while the other nodes were idle. So the rest wait in lanes, by the nodes that they may use,
and a pass leaves a lane when those have no CPU left. On a full rack a pass now ends after one job, where it took 64.

A test gives each request of a random history both to the running leader and to a new one that has only a decoded snapshot. Their states must be equal, so a stale index or a field that the snapshot lacks fails it.

## The bound in bytes

A spec with the environment of a login shell takes about 3.5K, so one user's 128M would have held 37,000. Raising the bound to fit would have put 350M in every snapshot.
Equal environments of one user's are kept once instead. 100,000 single jobs with 40 variables each then made a snapshot of under 76M and a log of 16M. Most of what is left is the names of fields.

## Numbers

Four CPUs of a shared and busy host, with ee1418c and the new build taking turns. The new one was measured before messages had named fields, so this is the change by itself.

| | Before | After |
|---|---|---|
| A lone `run`, median of 150, three rounds | 32.8, 26.8, 26.6 ms | 31.5, 26.9, 26.7 ms |
| An array of 600, jobs a second | 138, 128, 111 | 151, 121, 112 |
| `sk-bench churn` on 10 nodes, jobs a second from an array | 102 | 108 |
| The same, from 48 `run` clients | 81 | 78 |
| The same, median wait at 2,000 a minute with the leader killed | 1.50 s | 1.65 s |

Churn is one pair of runs. Another run of the old build gave 134, 105 and 1.28 s, and its partner's figures were not kept. Each earlier run's rack was still idling beside the later ones. So the noise is larger than any difference here.
Compute nodes used most of the four CPUs, and the managers half of one in both builds. A larger machine may show what this one cannot.

With 100,000 jobs queued for a drained node, 100 others took 0.79, 0.67 and 1.08 s, against 0.80, 1.13 and 0.96 s on the empty rack. A killed compute node's job was reported dead after 26 ms.
The rack went down, came up and ran a job in 4.7 s.

## A wrong measurement

The test of a long queue first reported a restart in 0.1 s, and passed. An empty rack takes 0.5 s, so that was not believed. The helper that changes the rack's file had restarted the rack already, outside the timed part.
