# Why the audits missed so much

[The audit](auditing.md) passed thousands of faults while about a hundred bugs stood, several of which lost synced data. Models that read the code in order to
break it found them, each with a short program. [The index](README.md#bugs) has them by kind. The audit had caught planted bugs, but we had planted only those that we had thought of.

## Five reasons

1. **Most bugs needed no fault.** They needed a call that the load never made: `pwritev2`, `syncfs`, `seekdir`, `shmdt`, a `chmod` beside a writer. More faults under the same few operations
   only repeated the same test. We counted faults, and took the count for coverage.
2. **Nobody in the load was hostile, large or unlucky.** There was one user, who was root. Nothing filled the rack, took every port, or made a message too large to send.
3. **It took the rack at its word.** It never looked at a disk, so a copy existed if `status` said so. Its faults came one at a time, on a whole rack, with that rack's own disks, and all nodes started together.
4. **Its excuses were wider than the documents'.** Any fault of a compute node, even a freeze of 0.1 s, excused its jobs' deaths. When tests were late on a busy host, the slack went from 5 s to 9,
   so that two limits were as long as the faults, and elections were not timed there at all.
5. **A failure lost its reason,** twice, behind tables and a backtrace. And what we did find by other means was often written down as a caveat, which made it look decided.

## The failure in CI

`fsynced_data_survives_kills_pauses_wipes_old_disks_and_power_loss` once failed after 157.6 s, where it takes 80. Its output is lost, so the cause cannot be proved. We had two guesses:
[a half-finished change of members](bugs/half-changed-members.md), and [a view that overtakes an admission](bugs/view-overtakes-admission.md). The second involves no wait, so it could not explain the time.

A third cause gave that very picture. The test itself passed six times in six on `036afaf`. With its storage faults repeated, and the load unchanged, it failed twice in two, after 148 and 210 s:

1. A storage node loses power, and the unsynced chunks of a job's `/tmp` come back as empty files, [which count as copies](bugs/empty-chunk-counts-as-a-copy.md).
2. `status` shows all copies, so the audit takes the next disk, which had the only good one.
3. The job gets `EIO`, the chunk stays short of copies for ever, and the audit gives up after one wait of 120 s.

The load had only just begun to use `/tmp` files large enough for that, which is why `fec2033` passed 34 times in 34. With the fix, the same faults passed. All three causes are fixed.

## What changed

| Blind spot | Now |
|---|---|
| Copies were taken on trust | Clients keep large files, in `/tmp` too, whose every sector names itself. After each storage fault the audit searches the disks for them, with no knowledge of their format. Its first run caught the empty chunks, one fault before data was lost |
| `/tmp` was hardly read | Those files are read back after lying through a fault or two |
| Any fault excused a death | Only a crash, an outage of 2.5 s or more, or a cut from several nodes of a role or from the job's `run` |
| A freeze stopped only the monitor | Two times in three it stops the shims too. Whatever a killed monitor had started must end |
| Slack of 9 s, and no limit on elections | 5 s, for both |
| An empty record passed, and so did a fault that hit nothing | Both fail |
| No snapshot was ever installed | `--snapshots`, over encrypted links |
| No failed disk, odd order of starts, `recover`, `srun` or second user | `failed-disk`, the lengths `staggered` and `recovered`, `--steps` and `--second-user` |
| The reason for a failure was lost | It comes last, with `status` and the nodes' last warnings |

The stricter audit then found two bugs that the fixes themselves had just brought in: a deadlock of two mounts that map one file, and shims that could not die. [The results](../docs/results/audit.md) have both.

## What it still does not see

Reasons 1 and 2 remain: the load makes few kinds of call, and its second user only tries doors. Tests of single promises, the fuzzers and reading have to cover the rest, and
[the list of promises](../docs/promise-list.md) says which rows depend on those alone. Copies of pages are not counted on memory nodes, only tested by failing the next one. A freeze does not stop a job's own threads.
The disks are searched only after `status` has twice said that all is well, so a claim that is wrong for less than a second or two can pass.

## Too many audits at once

The test runner counted three CPUs for an audit, whose load keeps eight busy, and so started eleven on 32 CPUs. A round of loads and stores then took up to 6 s with no fault at all, against a limit of 8.
Three runs of the suite failed on that limit, each while something else was being built; other clients slowed in step. An audit now counts as nine CPUs. Its limits, load, faults and seeds are unchanged.
