# Simulating the cache

The rebuilt pager splits every operation into steps, with no lock held between them. Its bugs are orders of those steps,
and a real rack comes upon a bad order rarely and never twice. [The simulator](../docs/internals/pager.md#the-simulator)
chooses the order from a seed.

## How threads are interleaved

Only the last was built. The others were ruled out by what they cannot do.

| Option | Why, or why not |
|---|---|
| Run other steps from inside each call to the model kernel | Calls nest, so the last to start is the first to end. A fill could never outlast the change that began after it |
| Real threads that pass a baton | Any order, but each switch goes through the host's scheduler |
| Coroutines | Any order, on one thread. The driver and the programs read as straight-line code |

Switching only at calls to the kernel would miss what happens between two shards' locks. So `Host` has a hook before every lock,
which the pager leaves empty. Atomics between two locks still run as one step, and memory ordering is not modelled.

## What it found

| Bug | How often, when it was first seen |
|---|---|
| A region that leaves whole took a pinned page with it, if the sweep's hand was past the pin | 1 seed of 2,501 |
| A shared frame that a flush had stored was counted twice, and the job was killed within its reservation | 1 of 2,501 |
| A fault reported after its page was unmapped passes for a stack's growth. If `mremap` chose that address, the fill put **zeros over the moved page** | 1 of 1,501 |
| Nothing is evicted from a killed job, so a supervisor that was waiting for room to read pinned pages waited for ever | 2 of 1,501 |

The last two were suspected from reading, and 3,001 seeds then showed neither. They appeared once programs moved pages to where they
had just unmapped others, and once memory was lost just while the supervisor waited. Uniform chance does not reach three
coincidences in a row, so a clean run says less than it seems to.

Nine other seeds hung, and that was the model's mistake. Its lanes never read the userfaultfd while they had hints, and a hint cannot tell
a stale fault from a store to a page that was left protected. The pager reads at least every 2 ms, and now the model does now and then.
Seed 4363 was taken for a hang while a killed job's thread went through a long burst of accesses, each ended by its signal. Those now count
as progress. Seeds 0 to 11,999 then passed, the first 5,000 in 70 s on a shared machine.

## Planted bugs

Checking loads alone missed one of the first 16 in 1,500 seeds: a page filled as clean while its protection was being lifted. It needs a store
before the next eviction to do harm. An auditor now compares records with the model's page tables, and caught it at seed 380.
All 18 are now caught, the slowest at seed 821.

## What it does not do

It has no files that end within a mapping, no real stacks, no memory that others hold, and no pin of more than 64 pages. Each process
has a supervisor to itself, where a real job has one thread for all, so it cannot show that thread waiting for itself.
