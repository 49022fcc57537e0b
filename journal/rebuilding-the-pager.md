# Rebuilding the pager

The first pager was one locked object that 26 files wrote to. It could not be simulated or replayed, sixteen CPUs served
fewer misses than eight, and a CPU that waited for a page did nothing else. [How it works now](../docs/internals/pager.md) has a page of its own.

## What a miss must cost

Before designing we wrote the bare mechanism in C, with no network and no policy: random stores, a poller on each CPU, and
eviction in batches. One run each on an 8-CPU EPYC virtual machine with Linux 7.3:

| Threads and CPUs | Learns of a fault from | Victims a batch | Thousands of misses a second | µs a page: protect, copy, drop, lift |
|---|---|---|---|---|
| 1 | The userfaultfd | 64 | 60 and 74, on two machines | 0.8, 1.0, 1.1, 0.4 at best |
| 1 | Its CPU's perf ring | 64 | 70 and 61 | The same |
| 4 | The userfaultfd | 64 | 110 and 103 | 1.5, 1.4, 2.0, 0.9 |
| 4 | The ring | 32 | 138 and 131 | 1.7, 1.4, 2.4, 1.2 |
| 4 | The ring | 64 | 161 and 142 | 1.2, 1.3, 1.6, 0.8 |
| 4 | The ring | 128 | 173 and 155 | 1.1, 1.3, 1.2, 0.7 |
| 4 | The ring | 512 | 146 and 141 | 1.0, 1.4, 1.1, 0.7 |

We had guessed 10 µs for a miss without its fetch, and so that a tidy pager would be twice as fast as the old. It is 14 to 16 µs
for one thread and 23 for each of four, nearly all in the kernel. So the old pager's median miss was near the floor already.
The table did settle two things: go by the ring, and evict 128 scattered pages at a time, not 512.

## Choices

| Question | Options | Choice |
|---|---|---|
| Round the userfaultfd's one queue | One for each stripe of addresses, which splits mappings so that `mremap` notices. Or mailboxes that pass a fault to its CPU, as before. Or not reading it | Not reading it. A fault is only a hint to fill a page, and waking takes it off the queue. Reads remain as a backstop |
| Layouts, which every miss consults | A copy in each shard; a readers' lock; a persistent map; one value that only all locks together may change | The last. Readers write no shared line, and it needs no library |
| The budget | Leases to shards, or atomic counters | Counters. One cache line a miss is cheap beside 20 µs, and the bound stays exact |
| Events and actions, or calls through traits | A shard that returns a list of actions; or operations that own their pages and call a `Process` | Traits. An eviction is five kernel calls with decisions between them, and a model kernel can interleave the program at each |
| Who is woken when | At once, or after the work that only this CPU will do | After. A poller loses its CPU to the thread that it wakes |
