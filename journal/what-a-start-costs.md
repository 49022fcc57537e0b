# What a start costs

## The problem

The aim was one entry of the metadata service's log for each start, and no inode for a job that prints nothing. A lone `run` cost 2.9 entries, a lone `submit` 5.7 and an array's task 2.2 to 3.0.
Each batch job's log kept an inode for 180 days, even if its output went to a file, so 1,500 starts a second would have reached the limit on files in two hours.
With 100,000 queued jobs, `squeue` moved 37 MB whatever it was asked for.

## Ids

Each submission announced its id, and a batch job then reported that the id was given. [Blocks had been refused](bugs/an-id-nobody-had-heard-of.md), since a new leader skips what was announced, and ids would jump at every election.
Now a leader announces ahead only from 50 submissions a second on, and then one second's worth. Submissions that overlap share their announcement and their report.
A block is used for a second at most, so that the storage nodes cannot have lost it meanwhile.

## Logs

A log is also the proof that an attempt has run, should the managers lose their latest changes. And `logs` tells an empty log from one that is gone.

| Option | Against it |
|---|---|
| Make the log at its first byte | A job's pid 1 gives up root before the program starts, so it would have to keep that, or ask the monitor. The proof would need a new set in the metadata service's snapshot. And after a node's failure nobody could say whether a missing log was empty or removed |
| Keep a bitmap of the attempts that have begun, as empty logs without inodes | It answers the last objection, and makes the start itself cheaper. It is a new stored structure, with its own expiry and owners. Not built |
| **Remove an empty log once the attempt's record is stored** | Chosen. The record has always been proof enough. The job's report says that the log was empty, so `logs` still answers rightly. The inode lives for up to 30 s |

So a batch job still makes its log before it starts. The removals go 64 to two entries: for 200 tasks they took 18, and the inodes went from 215 back to 15.
The storage node looks at each log's size first, so a wrong report cannot lose output. A removal that fails, or is lost with its leader, leaves the log until it expires.

## Links to memory nodes

The plan was for shims to borrow their monitor's links. We profiled 400 jobs of `sk-bench churn`'s kind, three at a time, on four compute and 24 memory nodes that shared four CPUs.

| | Share of the rack's CPU time |
|---|---|
| The shims' threads that make and watch links | 6.0% |
| Certificates and key exchanges in all monitors' runtimes, which includes the memory nodes' end | 1.4% |
| The pager's event loops, and the memory nodes' pollers | 40% |

So borrowing could save about a tenth at best. It was **not built.** A link's first message names its job, which is how a memory node refuses a shim that has been killed, and a shim may die in the middle of a record.
So a lent link would need a new message to change hands, and proof that it came back whole.

## `squeue`

The criteria go with the request, and one function applies them at the leader and in the command. The leader looks at a job's few fields before it describes the job.
The command still filters, since a leader of the last release ignores the criteria.
