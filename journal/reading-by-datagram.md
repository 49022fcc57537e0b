# Many reads in flight, and small ones by datagram

A reader used to serve one read at a time, over a TCP connection for each thread and node. A CPU that waited could do no other
paging, and with [a process for each job](a-process-for-each-job.md) every job would begin with a TLS handshake for each
thread and node. What counts is the compute node's CPU time, since it shares its cores with the job, and then the wait for one page.

**Every figure here is from one host (AMD EPYC, virtual) that was shared with builds and other racks,** at a load of 80 to 250
on 24 CPUs. Medians of many reads bear that; rates and tails do not.

## TCP against UDP

Both ways take any size in 2b11420, behind `SPLITKERNEL_TRIAL`, and f5843c3 keeps the winners.
`sk-bench transfer`, three interleaved runs, three memory nodes. TCP is in the clear, with pages lent to the socket. Datagrams are
encrypted, and use GSO and GRO. Compute time is that of the calls which had something to do, with the loopback's softirq work.

| Pages of a read | Compute µs, TCP | UDP | Median wait in µs, TCP | UDP |
|---|---|---|---|---|
| 1 | 12.4, 8.6, 10.5 | 8.1, 8.7, 8.2 | 54, 21, 21 | 21, 21, 18 |
| 8 scattered | 37, 29, 30 | 28, 31, 31 | 124, 38, 41 | 46, 63, 40 |
| 64 scattered | 166, 100, 101 | 93, 147, 116 | 469, 125, 145 | 217, 170, 153 |
| 512 scattered | 937, 644, 749 | 778, 1,015, 936 | 1,271, 887, 1,052 | 1,576, 1,212, 1,054 |
| 512 adjacent | 548, 373, 463 | 404, 694, 629 | 846, 567, 763 | 751, 918, 817 |

Over encrypted TCP one page cost 12.4, 13.4 and 13.7 µs, and eight cost 43, 47 and 30. The blocking reader's median for one page was
26.8, 24.5 and 23.0 µs by TCP, and 19.2, 19.9 and 19.0 by datagram.

So datagrams win for one page, and for a few when links are encrypted. For hundreds they gain nothing, and would need real
congestion control. We kept them for what fits in one request packet, 45 pages to a node, because that also spares most threads
their connections. A first, noisier pair of runs had UDP a third cheaper at 512 pages. It did not repeat.

A request costs as much as several pages, so a read of up to 32 pages now prefers holders that it is asking anyway. We did not
measure that by itself.

Not built: `sendmmsg` and io_uring. An empty system call costs 0.3 µs here, and a read's time is in the kernel's network stack and in
copying, which neither shortens.

## Against 2a0fa89, and the memory nodes' side

Three interleaved runs of each, at f615e47. The reader's median for one page was 22.6, 38.3 and 50.0 µs before, and 18.7, 15.3 and 26.9 after.
Reading 2 MiB in the clear got dearer: 0.24, 0.25 and 0.25 compute CPU seconds a GB before, and 0.30, 0.42 and 0.37 after. The digest
became GMAC meanwhile, and a poll now takes 32 pages instead of 64. We have not told the two apart.

A process's first read took 2.5 to 13 ms, for its handshakes on that host. A poll that finds nothing takes 0.33 µs.

| Four threads flood three memory nodes with reads of | The nodes' CPU µs a page, polling included, in the clear | Encrypted |
|---|---|---|
| 1 page | 20, 20, 37 | 21, 32, 48 |
| 8 scattered | 11, 12, 22 | 10, 10, 19 |
| 64 scattered | 4.5, 4.5, 4.4 | 4.5, 5.1, 5.7 |
| 512 scattered | 3.6, 4.6, 4.1 | 4.0, 4.2, 4.8 |
| 64 adjacent | 1.9, 2.5, 2.8 | 3.1, 2.9, 3.2 |
| 512 adjacent | 1.5, 2.1, 1.8 | 2.5, 2.1, 2.4 |

So the aim of 3 µs is met only for adjacent pages. Small reads did not keep the nodes busy, and polling dominates. In a profile, finding
a frame cost about as much as encrypting it, and we take both for cache misses. Loading the next page during the cipher took the wait for 64 adjacent
pages from 164, 222 and 278 µs to 107, 131 and 97. An idle node uses 0.2% of a CPU.

Since 6418016, datagrams that have queued up are looked up together and share a call to the kernel. On a quiet machine that gives
[under 3 µs for any read of 64 pages](earlier-figures.md#a-memory-nodes-cpu-time), and 7 to 9 for a lone page. In a profile of lone pages, 69% was in the kernel. Sending took 25%,
with the loopback's receiving half, yielding and asking the socket 33%, and the cipher 5%. So only a way round the kernel's network stack would reach the aim there.

## Choices in the protocol

| Question | Options | Chosen |
|---|---|---|
| A page at an MTU of 1,500 | IP fragments are simplest, but a lost one ties up the kernel's reassembly memory for 30 s | Pieces that are each encrypted by themselves, straight into place. All have one size, so GSO and GRO move 15 pages in one call |
| Encrypt on a trusted network? | Any local user can send to a UDP port, and a forged wrong page counts against a copy, so answers need a tag anyway | Always encrypt. The cipher replaces a copy, and there is one path to test |
| Replays | Reads are idempotent, but a request of 64 bytes draws 4 KiB, and a second answer could reuse a nonce | A window of numbers, and answers only to the address that made the TLS connection |
| Loss | Sending again needs a timer of its own | A loss is silence, which already means asking the other copy. It costs 0.6 ms |
| A session's life | Stateless tickets need no link, but then nothing remembers what was answered | It lasts as long as its TLS link, whose end also tells the reader that the node has died |

Two mistakes of ours. A frozen node now has no open connection to time out on, so a read waited up to four seconds for a handshake, well past
the fence, and then named no node in its error. A fault test caught it. And the tests cut a link with a TCP proxy, which
datagrams went round, so that a test of a cut passed without cutting reads. A reader that finds a proxy in the way now keeps to TCP.

## A slower network without netem

Our kernels have no netem. A delay inside the memory node would be a knob in the product, and could not be applied to an older build.
So `sk-bench distant` runs any command in a network namespace in which packets for 127.0.0.1 leave by a TUN device, and spinning
threads put them back 15 µs later. The median read of one page went from 19 µs to 58.

It is harsher than asked, by those 9 µs, and jobs' own loopback traffic is delayed too. It is kinder in one way: the receiving half of the network
stack runs on its CPUs, not the sender's. The tests use the same device to lose and repeat packets.
