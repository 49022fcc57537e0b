# Who evicts, and on which CPU

The median miss of the JVM took 24 µs, and the mean 78. So most of its stalls were not fetches at all. We timed every step of
every fault, and sorted the steps by whether they took over 200 µs:

| At 25%, seconds summed over four threads | JVM | DuckDB | Pool |
|---|---|---|---|
| All stalls | 126 | 92 | 174 |
| Waits for the job's lock of over 200 µs | 7.8 | 11.2 | 21.2 |
| Single fetches of over 200 µs | 4.5 | 2.0 | 8.6 |
| Waits for room | 3.8 | 7.7 | 1.1 |

There were about as many slow fetches as evictions. A worker that wakes to evict takes some poller's CPU for 2 to 3 ms, since
that [looks idle](the-path-of-a-miss.md), and the poller is most likely in the middle of a fault.

All options are switches at `2f4042f`, and `54beab3` is the first to build without them. Unless marked, figures are seconds on
8-CPU EPYC virtual machines whose runs vary by a tenth, each pair from one machine, and the mean where a run was repeated. **No single gain here is far outside that noise.**

## Options

| Option | Without, with | Verdict |
|---|---|---|
| Pollers evict between faults, while all of them are awake (`SK_CHORE`) | JVM 54.8, 47.8; 51.5, 50.7; 42.2, 39.3. Pool 80.1, 76.1; 53.1, 53.3. Sort 29.6, 33.1 to 36.8; 60.6, 42.8 in another round | Kept. The times are unclear, but on one host it cut the JVM's p99 from 1.9 to 1.2 ms, and the matrix product's from 3.0 to 1.2 |
| A handler naps instead of queueing for the lock (`SK_NAP`) | DuckDB 33.0, 30.4; 32.1, 22.0; 32.0, 30.3; 29.5, 31.8. JVM and pool unchanged | Kept. The lock is handed to whoever queues, and an idle-class poller may then not run |
| Workers keep to the CPUs whose pollers rest (`SK_QUIET`) | SQLite on one Xeon host: 24.6, 22.7 and 22.8 | Kept. With one busy thread, the scheduler often put the worker on its very CPU |
| Batches of 192 scattered pages, so that fewer are in transit (`SK_MOST`) | JVM 45.1, 46.9. Matrix 8.7, 10.9. DuckDB 31.9, 33.7 | Lost |
| Hold victims by `vmsplice`, with no write protection | | Only reasoned about. It might save a third of an eviction, but a node with swap could lose a store |

A poller that has just served a fault keeps that thread asleep while it evicts. [We had started](eviction.md) from the rule that
no thread waits for an eviction. But with four busy threads on four CPUs one of them must, and if it is woken it only takes
another poller's CPU. The wait counts among the job's stalls.

## Three causes that were not eviction

- **Counting the pool's peak** held the lock for milliseconds at a time, up to five times a second. It now takes a 150th of the time.
- **Waits for room were the memory nodes'.** Over a fifth of DuckDB's write-backs took 60 ms. Nodes readied fresh frames with
  `MADV_POPULATE_WRITE`, which takes 7 ms for 2 MiB that the virtual machine has never used, and holds the address space's lock
  meanwhile. We had first blamed a lack of CPU. Touching the pages instead (`9db0407`) took those waits from 7.4 s to 0.2 s on one host.
- **Slow machines.** On one, xz took 120 s instead of 20, with either build. Its host stole half of its time.

## What a review found

The watcher took the job's lock to call a worker. The lock's holder could be the very poller that it was there to rescue, and
everybody would then have waited up to a second. It now only tries the lock (`5f16ec9`).

## What is left

A scattered page costs 5 to 7 µs to evict and 5 to 8 to bring in, on the job's own CPUs. The JVM and the matrix product now keep
those CPUs busy, so only fewer or cheaper pages can help them.
