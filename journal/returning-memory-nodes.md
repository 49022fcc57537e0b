# A memory node that comes back

## The problem

A memory node that was frozen for 1.2 s cost 2.1 times all that it held in copies. The view that suspected it gave each of its groups a newcomer, and a holder that returned was
used only if a group had none. So the newcomers copied everything, the node was emptied, and balance filled it again. The manual said that it "fetches only what has changed", which was true only in a rack of two.

## Options

| Option | Against it |
|---|---|
| Suspect later | Writes stall for as long, and 3 s is promised |
| The holder takes the newcomer's place in the view that restores it | It needs no new field. But the pages that were written during the absence are then named only in the tables of the other holder and of a node outside the chain. If that holder dies before the returned one has its tables, the heir lacks them. Reasoned about, not built |
| The holder joins the chain behind the newcomer, which leaves when the holder has all | Chosen. The newcomer has to pass tables on, and writes have three hops for a moment |
| The holder keeps its pages even after it has been replaced | It would save one of the two copies after a long absence. But a node that is out for hours would keep the pages of jobs that have ended. Not built |

Returning alone does not meet the target of 5% after 3 s. Five newcomers pull 300 MiB in well under a second, so the repair is over before the node wakes. And a group without pages is "filled" at once,
after which balance gives the node other groups, which do have pages. So a newcomer now neither pulls nor reports for the first 3 s of a suspicion.

**That has a price.** After a loss of power, which looks like a freeze, older pages have one copy for 3 s longer. New writes have two at once, and new jobs are admitted as before.
A crash and a failed disk cause no wait. Pings could tell a frozen process from a machine without power, but not from a short cut of its link, which is as common a reason for a brief absence.

## Figures

Six memory nodes on four shared CPUs, and an idle job of 1,000 MiB. Each column is one run, with `SIGSTOP` and `SIGCONT`. The copies are the sum of `repaired_bytes` in `splitkernel nodes --json`.

| Away for | 1.5 s | 3 s | 3 s | 3 s | 6 s |
|---|---|---|---|---|---|
| Before: MiB held; copied | 350; 737 | 314; 657 | 313; 772 | 298; 739 | 332; 773 |
| Now | 297; 0 | 333; 0 | 316; 0 | 336; 0 | 362; 746 |
| Now: whole again after it woke | 0.17 s | 0.18 s | 0.15 s | 0.16 s | At once |

The wait and the return were not measured apart. The simulator ran first: 6,000 seeds passed, with 791 returns that displaced a newcomer. A quarter of its racks now have the last release's version, which has neither.

## What the wait uncovered

A tester, a model, moved a job during the absence, and crashed the other holder as the absent one woke. The job was killed, though that node had every page. A move files the pages under a new key,
which the absent node had never heard of. That hole had been as short as a repair, and the wait made it 3 s long. Reads and pulls now fall back on an earlier stay.
That was only half of it: after a loss, compute nodes tell the heir which jobs are left, and that freed the earlier stay on the returned node before the new tables had come. A joining node now frees nothing until it has all the tables.
The same runs showed that an heir never pulled from a former holder that was awake but still on probation. It now does.

Later the simulator found a livelock (then seed 1046). A returning node without room went from full to nearly full and back, and each change of the chain restarted the newcomer's tables. A node under high pressure no longer begins to return.
