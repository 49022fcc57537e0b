# A roofline inside the benchmark

[We once put](the-cost-of-a-page.md) scattered pages at 74% of a bare prototype's rate. That was measured beside builds, which slowed the prototype too, and on a quiet
machine it was 45%. The prototype was a C program outside the repository, so nobody else could repeat either figure. `sk-bench exchange` now has
[a bare pager of its own](../docs/internals/benchmarks.md#the-roofline), written afresh in Rust with only the prototype's winning variants.

Figures are from eight CPUs of a quiet 32-CPU EPYC virtual machine with Linux 6.18, four for the job and four for the nodes. The job had 1 GiB, and each run took 1.5 s.

## Is it as fast as the prototype?

Six pairs of each, with the prototype first. Medians, and the range in brackets:

| | The prototype | The roofline |
|---|---|---|
| Scattered, thousands of pages a second, four threads | 469 (457 to 482) | 473 (461 to 480) |
| Runs of 64 KiB | 672 (603 to 728) | 666 (581 to 706) |
| Dense | 857 (822 to 952) | 823 (760 to 919) |
| A dependent miss of one thread, µs | 17.2 (15.8 to 19.9) | 16.5 (14.4 to 17.4) |
| The same with four threads | 31.6 (29.9 to 34.3) | 30.5 (29.4 to 31.8) |

Dense was 4% slower, and lost five pairs of six, by amounts that differed more than that. Within `exchange` it made 804, 856 and 876. We found no call or copy that it adds, and do not know
whether the gap is real. If it is, dense shares are a twenty-fifth too high.

It departs from the prototype in four ways, none of which was timed by itself:

- A node tries to receive a lone read without polling for it first, which saves a call.
- A dense lane has one staging frame, not a pool. A victim has been copied out before its frame is filled again, so the frame need not wait for an acknowledgement.
- In a chase, fetches wait when a lane is 256 pages over its budget. The prototype's cache could grow without limit while an evictor had no CPU.
- When no event has come for 2 ms, a poller looks at the page that its thread has published, instead of reading the userfaultfd.

## What a share is

| Option | Result | Verdict |
|---|---|---|
| Of pages fetched | In a chase of 128 MiB on a busy machine, the product fetched three pages for each touch. It got 128% for a third of the roofline's touches | No |
| Of touches | Four scattered threads made 238, 285 and 742 thousand touches a second, while they fetched 210, 188 and 205. Threads that take turns each fit in the cache, which says nothing of the mechanism | No |
| The lesser of the two | Those three rounds give 45%, 41% and 45% | Chosen |
| As many lanes as the job has threads | With one thread the product got 133 to 167% for scattered pages, 119 to 170% for runs and 80 to 115% for dense ones. It pages on all four CPUs, and the roofline did on one | No |
| A lane for each CPU, where the future is known | Against the four-lane runs of the same rounds, those become 47%, 37% and 27% | Chosen |

The last is a bound, not a design: no bare pager has fed one thread from four CPUs.

Those turns are load control's, and they can lower a share that is taken with it on, as all of these were. It stays on by default, so that
the figures are of the product as it ships. Shares with `--without load-control` have not been taken on a quiet machine.

## What it shares with the product

The roofline runs while no rack is up, since a rack's pollers and fault events would cost it time. Its checksum, sockets and calls on pages are its own, in `test-sys`, so a change to
the product's cannot move it. It does use `fault_log` and `fault_spin`, which only report an address. Writing a second BPF program did not seem worth that little independence.
