# When paging starts

Most of a batch job's processes are small and short: `sh`, `sed`, `cc`. One of them may cost at most 1 ms more than
natively. Giving a process an agent and a userfaultfd costs more than that by itself.

On a quiet 32-CPU virtual machine, before the changes below (`sk-bench calls`, three runs, µs):

| Fork, exec and exit of | Natively | In a job |
|---|---|---|
| A program that stays unpaged | 782–872 | 1,330–2,044 |
| A program that is paged | 746–1,021 | 4,018–4,218 |

| Option | Verdict |
|---|---|
| Page every process from `exec` | Not built. The second row is what it would cost |
| Page nothing until the cache is full | Only reasoned about. A thread fills a gigabyte in under a second and makes no call meanwhile, so the cache's bound would rest on a timer |
| Page a process once it has *mapped* more than a limit | Chosen. Mapping takes a call, which we see before any page is touched. A patrol catches stacks, and crowds of small processes |

## The limit

It was first a sixteenth of the cache, and at most 8 MiB. That paged every Python and every `cc1`, in jobs that never
missed a page: in a profile of `sk-bench day`, serving their first touches took 11% of the compute node's CPU time.

Since a7ea44a the limit is a quarter of the *free* cache, up to 64 MiB, and falls back to the old one as the cache fills.
Twenty short Python runs took 722 to 973 ms natively, 986 to 1,102 ms with the old limit, and 773 to 1,083 ms with the new
one (with the spinning that [we then removed](supervising-calls.md)). The ranges overlap, so the gain is likely and not proved.

## Forked children

A child of a paged process used to get its agent before its first instruction, though most only call `exec`. Since bce038b
it waits for its first layout call or the next patrol, provided that none of its pages is stored and the cache has room.
Then every absent page really is zeros, so it needs no anchor either.

That removes work, but we have not shown that it saves time. On a loaded machine, single runs of fork and exit went from
2.3 ms to 0.65 ms. On the quiet one they took 1.7 to 3.9 ms before and 1.4 to 4.0 ms after, mostly near 4 ms. That is one
scheduler tick, so we suspect that something else waits for one. We did not find it.

## What adoption cannot find out later

`/proc` shows a process's mappings, and the page tables show what it has touched. Locks and advice about forks would need
`smaps`, which is slow, so those calls make a process paged at once. So does a seccomp filter of its own, which might forbid
the `clone` that makes the agent.
