# Tidying the manual

## The problem

The manual had grown a sentence at a time, each as short as it could be made. Pronouns stood for things two sentences away, private words stood for the field's,
and the known issues named one problem up to three times. Several pages kept the results of single runs on old builds.

## What we chose

Each page was rewritten in whole sentences, with headings for look-up. The manual now uses the field's words: metadata service, recovery epoch, log position, lease duration, journal record.
The code keeps its own (names group, era, mark, term, step), because some of those are in stored formats, where names are the format. [The glossary](../docs/internals/glossary.md) gives both.

The tests' `unsafe` helpers left `sys` for a crate of their own, `test-sys`. A Cargo feature would have kept one crate of `unsafe`, but a workspace build unifies features, so the tested `sys` would have differed from the shipped one.

## A third shorter: missed

The goal was users' pages a third shorter than at `396d2f9b`, with no true fact lost. We count the README, SECURITY.md and every page directly in `docs`, by `wc -w`.
That set has since lost promises.md and gained migrating.md, and it describes more features.

| Pages | `396d2f9b` | `3df8e4c0` | After this pass |
|---|---|---|---|
| Operating, files, differences, glossary, security | 16,472 | 17,909 | 10,736 |
| Slurm, moving in, sharing, suspending, checkpoints, snapshots | 6,591 | 8,859 | 7,311 |
| The promises | 12,141 | 5,942 | 5,463 |
| README, known issues, looking inside, performance, status | 10,878 | 11,338 | 11,717 |
| All | 46,082 | 44,048 | 35,227 |

That is **24% shorter,** where a third would be 30,721. Without markup, links' targets and comments it is 24% too: 41,847 and 31,995. The figures on performance had yet to be measured again.

Of the 8,700 words that the first two rows lost, about 5,100 only moved to the internals: the code's glossary, how security is enforced, test suites, and the rules behind some limits.
The rest went by saying things once. Open bugs stood both among the known issues and on the pages about files and differences, and what prevents a move stood in three places.

To find lost facts, a script listed each old page's code spans and numbers that the new one lacked. That brought about ten back, and a second reading brought back about as many conditions that shorter sentences had blurred. The model that made the cuts also made that check, so others may remain.

We could have reached the goal by moving the known issues, or the rarer differences from Linux, to the internals. But users meet those, and the package leaves the internals out. Denser sentences were the very problem that this page begins with.

## Never explained

This and the next sections are history that left the manual.

- One fault took 8 s on 128 machines in an early build, and one miss took 0.4 s in a storm. Each was seen once.
- One audit of `8a9ec00` [failed, and its output was lost](earlier-audits.md#before-that), so we do not know which promise it found broken, if any.

## Old figures

- With a whole rack on four CPUs, `8a9ec00` did 1 to 9% fewer rounds of the audit's load than `1df2a8b`, and its read-only rounds took half as long again. [Much of that](auditing.md#a-load-that-got-slower) was more sparing read-ahead, from `e1af864`.
- A short job that pages took 110 ms of CPU time in the whole rack before jobs had shims, and 250 ms afterwards.
- With a cache of 16 MiB, stress-ng's `pageswap` reported 23 to 38 MiB, probably for the names of its thousands of one-page shared mappings. A job that forked over shared memory was 76 KiB over its cache.
- LTP's `fork09`, which creates 20,000 files in `/tmp`, took about a minute, and timed out on a crowded machine.

## Other people's suites

At `262f057`, on 18 CPUs of a busy virtual machine and with six cases at a time, every case passed:

| Case | Cache | Most that was local | Peak | Time | Misses |
|---|---|---|---|---|---|
| stress-ng's 64 stressors | 16 MiB | 16.2 MiB but for three: `mlock` 22, `pageswap` 23, `resources` 28 | | Mostly 10 s each | 8 to 27,754, where sleeping gives 0 |
| memtester | 16 MiB | 15.2 MiB | 33 MiB | 136 s | 321,478 |
| `test_mmap` and five other short ones | 16 MiB | 15.2 MiB | 23 MiB | 22 s | 542 |
| `test_threading`, `test_threading_local` | 16 MiB | 15.4 MiB | 34 MiB | 34 s | 166,757 |
| `test_subprocess` | 16 MiB | 15.7 MiB | 44 MiB | 38 s | 38,368 |
| `test_multiprocessing_fork` | 24 MiB | 23.9 MiB | 126 MiB | 106 s | 156,831 |
| `test_multiprocessing_forkserver` | 28 MiB | 27.9 MiB | 129 MiB | 129 s | 381,053 |
| `test_multiprocessing_spawn` | 38 MiB | 40.2 MiB | 169 MiB | 247 s | 1,557,272 |

The sizes are from the jobs' own reports. The mapping fuzzer passed a million operations on the same commit (`--seed 770286532`).

Shortly before `69aaf5b`, thirty short programs of our own also gave their native output, once or more, with a cache of 16 or 24 MiB. They are not in the
repository. They used Ruby, Perl, PHP, LuaJIT, PyPy, SBCL, Guile, Erlang, Mono, OCaml, Rust, Go, Node.js, three of the JVM's collectors,
OpenMP, jemalloc, tcmalloc, mimalloc, the address and thread sanitizers, gprof, Valgrind, QEMU and Redis.
