# A memory node with no room

Four nodes of 2G were filled to the admission limit, and lost one and then another. Both came back, and jobs hung with no error. The two
survivors held 2.7G each, and the returned nodes nothing. Three rules combined: an incoming node was never replaced unless it failed, balance
waited for repair, and a full node closed the writer's link, for ever.

## What to do with the write

| Option | Verdict |
|---|---|
| Overdraw, as before, by 25% and 256M | It only moves the limit, and a node of 240G on a machine of 256G cannot afford it |
| Make the link wait for frames | Only reasoned about. The `Close` that would free them is behind the write, and so are the pings, so the node would look dead. We wait only while pages are being moved out of the way, and for 2 s at most |
| Acknowledge it with one copy | It breaks the rule that a dirty page leaves the cache only with two |
| **Drop it, and ask for it again** | Chosen. Damaged pages were handled so already, and sequence numbers hold back what follows |

Only a job's *oldest* write to a group starts the clock that ends it. So a job that gets room a little at a time lives, and no record has to be
cleared when a write succeeds.

## Where the copy goes instead

A full incoming node is replaced only if some other node is not full. Otherwise it stays, so that new writes still have two copies.

Moving groups off a full node empties it, and balance would move them straight back. So a node stays *full* for a third of the grace time, and
then takes no groups for balance for as long again, twice as long after each relapse.

The simulator's small machines claim to be as large as the others, which is what several losses amount to. `scripts/plant-bugs` puts the old
rules back. Seed 157 then finds a repair that never ends, and seed 31 a job that hangs.

## Repair behind a writer that outruns the disk

Repair stopped short of the last frames, which were kept for writes. That is right when a node is out of room. But when it only waits for its disk, writers
take each frame as it is freed, and repair never gets one. Four nodes of 256M shared a disk that was held to 100 MiB/s, and lost one while a job wrote 4 GB:

| | Two copies again | The job ended | Meanwhile |
|---|---|---|---|
| Before | Only when the job ended | 67 s later | One to three nodes called themselves full |
| Pulls queue with writes, while the disk has room | After 10 s | 65 s later | None did |

One run each. Our other disks were too fast to show it, and the simulator's take no time.

## Staying within the capacity

A test reads the process's peak from the kernel. Our first budget failed it, with 136.6M on a node of 128M. The frames were within their
share, but glibc had given each short-lived thread an arena of its own, and 14 of them held 17M. A memory node now has two.

Each page also cost about 140 bytes of records, by our count, most of it in a hash table that was half empty for a full region. With
four times as many pages as frames, that would have been a tenth of the DRAM. Versions are now listed by slot, with no hashing, for about 100 bytes.
