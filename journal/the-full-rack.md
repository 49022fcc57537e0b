# The full rack on separate machines

## The question

Does this build keep every promise with 64 compute, 48 memory and 16 storage machines, through real power loss, the loss of a whole domain,
moves, suspensions, resumes from checkpoints and a rolling upgrade under load? And can a job of 200 GB be moved and resumed?

One host cannot answer that. Its nodes share a boot time, clocks, a processor, a vDSO, and the inode and device numbers of the system image,
so a moved job has never met a machine that differs. Nor does it have the DRAM for 200 GB twice.

## The answer

**No answer was wrong, and no confirmed data was lost. The promises about time were not kept,** because the rack takes a busy node for a sick one. Two runs' results were lost.

The build is `e836517f`, and each figure is from one run. The machines were virtual, with one core each, and their network's tunnels use that core. A miss took about 2 ms.
There were eight domains of 8 compute, 6 memory and 2 storage machines, and the managers shared three storage machines. Links were encrypted.
The machines of each rack had the same processor, kernel and image, down to inode numbers, and their boot times were seconds apart. So **moves between machines that differ are still untried.**

| Run | Work | Result |
|---|---|---|
| 15 machines, as a first try | 17 checks of `workloads/semantics/moves.c`, with 43 moves; 11 jobs of the mix | All checks held, and nine jobs were right. Two failed after our script had timed out and removed their results' folder |
| The audit during a rolling upgrade from `0b8bd5f3`, of 131 nodes in 576 s | 1,318 moves, 1,133 suspensions, 5,950 rounds, 6,499 file operations, 1,325 batch jobs | No job died. One violation of `NoHang`. The longest file operation took 28.6 s |
| The audit with seven power losses, a freeze and a cut of whole domains, and two power losses of single machines, one with emptied disks | 386 moves, 414 suspensions, 787 checkpoints, 2,745 rounds, 2,134 file operations, 450 batch jobs | One violation of `NoHang`. Deaths were reported within 4.1 s. The longest file operation took 47.8 s. Nine attempts resumed, and 19 began again, none in spite of a checkpoint that the audit knew to be valid |
| Six programs of the mix, with no faults | 1,192 jobs, 262 moves, 99 suspensions, 126 checkpoints | Every output was the native one. A move took 2.7 s in the median and 9.6 s at worst |
| 64 jobs of 600 MB, while three memory machines and then four domains, 35 s apart, lost power | | 39 were right, and 21 died with their compute nodes. **Four lost both copies of a page,** and were killed with that reason |
| The same jobs, with only three memory machines lost | | All were right. **One fault took 42.7 s** |
| The mix while four domains lost power | | **Unknown.** The machines were taken back before we had fetched the record |

The first `NoHang` was a job that was suspended in place on a node whose only CPU a worker then held for minutes. It waited for room, as the manual says.
The second was a job that printed nothing in its first two minutes, while the files were slow and the audit moved or suspended it six times.

The four jobs lost copies in the first two domains. `status` showed copies missing just before the first loss, and we have no sample between the two. So this was probably a second failure during a repair, but we cannot prove that. It has since been [repeated on one host](bugs/starved-racks-lost-pages.md).

## A busy node is taken for a sick one

This is not fixed. Peers call a link slow when its node is slow to answer, and the manager then takes that node out of service. Its work goes to another node, which becomes as slow.

- **The names group.** With 40 jobs being moved and checkpointed, the median file operation took about a second. Its leaders were called sick in turn, and handed over to each other. After a domain's loss, few operations ended for 40 s.
- **Memory nodes.** While 64 jobs filled their memory, with no fault, up to three nodes were sick at once. Up to 38 groups of pages lacked a second copy, and some did for 80 s before we caused any fault.
- **Repairs.** A node that is sick for half a second adds about as many groups to a repair as a lost one does.

A cure would tell a full queue from a bad link, and would bring a node that was away briefly up to date with only the writes that it missed.

## 200 GB

This rack had two compute and 13 memory machines of eight cores. Each memory node had 28G of DRAM and 20G of disk. `workloads/pages` ran with a cache of 14G, and missed at random once it had written everything, which took 464 s.

| | Measured | Target |
|---|---|---|
| A move, with the whole cache changed | 110 s, of which the job paused for 33 | |
| A checkpoint, 20 s later | 21 s, with a pause of 11 | |
| From its compute machine's power loss until it printed again, resumed on the other | 23 s | |
| Two copies back, after a memory machine with about 31 GB lost power | **227 s** | 60 s |
| The traffic for that | **88 GB** | 1.1 times the loss |
| Touches a second: before; in the first 40 s of the repair; late in it | 1,200; 730; 1,700. The cache was still refilling | 1.25 times slower |
| Pages read back right after all this | **The first 30%.** We did not fetch the rest of the log in time | All |

The repair began at 1.3 GB/s, which would have ended it within 30 s. Two other nodes were then called sick, for half a second each, and the last 25 GB came at 0.16 GB/s.

On the full rack, 64 jobs' touches in the 5 s after a memory machine's loss were 1.09, 0.98 and 0.85 of those in the 5 s before. Other repairs were running throughout, so this is no clean measure.

## Starts

All 5,250 jobs that page were right. Each holds one of only 64 CPUs, and at 5,000 a minute they queued for those.

| | Measured | Target |
|---|---|---|
| 1,000 a minute: median; p99 | 74 ms; 174 ms | |
| 5,000 a minute: p99 of two runs | **14.3 s, 12.0 s** | 50 ms |
| Empty jobs a second, from an array; from 48 and 96 `run` commands | **250 and 273; 148 and 166** | 1,500 |

## Bounds, by calculation only

Nothing was measured at 512 nodes or 30 million files. At 1.3 KB a file, those would take 39 GB in each member of the names group.

On [the long days](a-long-day.md) the rack has seven CPUs for jobs, and servers keep 6.9, 6.4 and 3.0 of their eight busy. With no overhead at all, the rack would finish 1.02, 1.09 and 2.3 times their jobs.
So 1.1 on the balanced day is out of reach, and 1.6 on the memory-heavy day is not ruled out.

## The rehearsals

Two short runs on one host had no wrong answer, but reported 1 and 26 leaked inodes. The script had copied 50 files in just before the audit counted inodes, so that count was probably stale.
With a pause before it, both audits on separate machines found no leak.
