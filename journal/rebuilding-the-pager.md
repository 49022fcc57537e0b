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

## What was built beside it

The machines that we had were shared, and the same build took from 25 to 60 s on SQLite within one hour. So **trust the counts
here, and not the seconds.** All runs are at a 25% cache, on 8-CPU EPYC virtual machines.

| Idea | What we saw | Verdict |
|---|---|---|
| Fill read-only regions write-protected, and drop their pages unread | 14% of sort's victims, 17% of the matrix product's and 2% of the JVM's. We had expected most of sort's, but it stores to each line as it prints it, and puts it back | Kept, on counts alone. A page dropped so skips a protection, a copy and a digest |
| Have the agent read a chunk's scattered words with one `writev` | A word costs 0.2 to 0.3 µs where a read of its own took up to 4. PageRank's runahead fell from 2.0 to 0.8 CPUs | Kept. PageRank gained far less, since moving a page costs it 20 µs more |
| 256 scattered victims a batch, not 128 | The matrix product: 21.4 s against 20.0 on one machine, and 18.8 against 17.8 and 16.6 on another | Not kept |
| Measure what a fault costs its thread, for load control | It is 5 µs on a quiet host and 10 to 14 on these. With a fixed 5 the pool took no turns, and faulted 2.9 million times, not 1.0 | Kept |
| End a turn only when its average is poor | The pool: 10 or 11 turns and 0.76 to 0.85 million faults in three runs, against 16 to 18 and 0.97 to 1.03 | Kept |
| Let runners that do not fit have 30 s, not 2 | 3 to 5 turns, 0.62 to 0.76 million faults, and 7 to 8 GB fetched instead of 10 to 11, in five runs | Kept |
| A second runner where one does not fit (`3b81ef6`, removed in `0685501`) | The pool's two did 0.07 to 0.11 CPUs of work, and one did 0.13 to 0.15, in three runs | Lost |
| Keep frames that relatives share for 16 or 256 times as long, and count a fork as their use (the same commits) | `reports` at 125%: 1.03 and 0.95 million faults against 1.21, but no less time, and with 256 three times the writes | Lost |

## What went wrong

1. **A hint is old news.** A logged fault on a protected page was first taken for a store. But another loop may have filled the page
   meanwhile, and the whole region then lost its protection for nothing. Now such a hint only prompts a read.
2. **Runahead first lived only in pollers.** On crowded CPUs polling keeps stopping, so it fetched 370,000 pages for a loop
   that needs 240,000. A test caught that. Sleeping loops now run it too.
3. **Chunks that ended out of order** looked like a wrong prediction, so we merged them in order. PageRank's predictions still go wrong
   about twenty times a run, and we have not found why.

## What was left

Copies were later [metered](metering-copies.md), shared memory [moved onto this cache](one-cache-for-shared-memory.md), and jobs [replayed](replaying-jobs.md).

- **Forked workers that nearly fit.** `reports` really needs 115% of its cache for a moment. Evicting a shared page frees nothing until all
  five processes have lost it, so half of the parent's heap leaves. The parent never touches it again, and each later child fetches its own
  copy: 7x, with a cache of 125%. Fetching it back into the parent before a fork would cure that.
- **Copy on write at the kernel's speed** was only reasoned about. Counting faults can bound the copies, but when room runs out, protecting
  five processes of 1 GB takes some 20 ms, in which they can copy 200 MB more.
- **One agent drops all of a process's pages,** at about 1 µs each, which bounds a process near a million evictions a second.
- **Shared memory still has a pager of its own,** and there is no replay.

## One wrong hash in a million operations

The differential fuzzer ended one round of 1,000 with a wrong hash over 84 pages, and 75 replays were right. The pages were a private
mapping of a memfd, so we suspected fills from files, and then the zeros that the simulator had just found. Both guesses were wrong: no
combination of zeroed, shifted or poisoned pages gave that hash.

Running the fuzzer on 16 more machines gave a second case within a minute, in anonymous memory. Its page had exactly its contents from
before a `process_vm_writev`. With that, the first hash was explained too: the write had stopped at word 308 of its first page, where
its source crossed into a page that was missing. Both mappings were executable.

`UFFDIO_MOVE` refuses a pinned page, which is how eviction spares it. But it also fails, with `EINVAL`, whenever the two mappings'
protections differ. Both pagers took that to mean "read-only, so not pinned for writing", and dropped the page. Now eviction asks whether the
mapping is writable, and if so gives its target the same protection and moves the page, or leaves it.
`a_remote_write_is_kept_whatever_the_protection_of_its_target` fails within 3 s without this, also on `2a0fa89`.

## What it came to

Timed alternately with the old pager at `0c0a0b2` ([and later](against-the-old-pager.md)), the mean at 25% went from 6.04x to 5.76x, and at 50% from 2.02x to 2.17x. So the rebuild bought
structure and a simulator, and no speed. Single runs on the way had shown gains of 10 to 17% on most jobs, and those were noise. The pool's faults fell
severalfold and its time did not. We have not found where the 7% at 50% goes: the pager uses no more CPU time there, and memory nodes a little more.
