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
scheduler tick, so we suspected that something else waits for one.

A scheduler trace found it. Forks count as faults, so the pollers were spinning, and a process that was woken on a poller's CPU
often did not run until the next tick, although the poller is in the idle class. Since 55523b1 a poller with nothing to do
yields. On two virtual machines with 8 CPUs (`sk-bench calls`, µs more than natively):

| From a paged process | Before | After |
|---|---|---|
| Fork and exit | 1,630 and 2,203 | 411 and 506 |
| Fork, exec a small program, and exit | 2,619 and 2,602 | 962 and 990 |

A program that is itself paged still costs 2.0 to 2.8 ms more. In one trace, adoption took 0.7 ms and its end 0.3 ms, in dozens of
steps of which none stood out. The rest is what every process pays for the loader's calls.

## Libraries' data

CPython's `test_multiprocessing_spawn` starts five or more Pythons at once. With a quarter of its peak as cache, it had twice been
stopped after 11 to 15 minutes on a loaded machine. On a quiet one it turned out not to hang, but to thrash: it passed in 357 s,
where plain Linux takes 92 s on two CPUs of another machine. There were two causes.

- Each Python has 1.9 MiB of written pages in small file mappings, which stayed local: 12 of the cache's 40 MiB. Since 0a7d0f2,
  mappings with 256 KiB written are paged once such memory takes an eighth of a full cache. With the yield above, that gave 214 s.
- They all start together, and each needs 10 MiB. Taking turns, alone, gave 190 s. Both together gave 191 s with 38 MiB, and
  fetched 31 GiB where the first run had fetched 162.

## What adoption cannot find out later

`/proc` shows a process's mappings, and the page tables show what it has touched. Locks and advice about forks would need
`smaps`, which is slow, so those calls make a process paged at once. So does a seccomp filter of its own, which might forbid
the `clone` that makes the agent.
