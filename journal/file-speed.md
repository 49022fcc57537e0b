# Files through FUSE, on the job's own cores

## The problem

The file client shares the job's CPUs, may cache 256 MiB, and starts cold. In a virtual machine, waking another CPU
costs more than most requests do. Unless they say otherwise, figures are from one quiet host, three runs each. Those
marked *busy* compare `3eae717` with and without the thing in question, three times in turn, on a Xeon host that had
other work.

## Where a job's time goes

We ran each job natively, on the rack with its files on the compute node's own disk, and on the rack proper (`64968b6`).

| Seconds | Native | Rack, local input | Rack |
|---|---|---|---|
| sort | 4.7 to 5.4 | 3.6 to 3.8, writing no output | 4.3 to 5.0 |
| SQLite | 4.1 to 4.3 | 4.4 to 5.0 | 5.2 to 5.5 |
| DuckDB | 3.3 to 3.9 | 3.8 to 5.4 | 3.8 to 4.9 |
| Polars | 3.0 to 4.2 | 3.0 to 4.0 | 3.0 to 4.4 |

We had believed that files were most of the gap in all four. For DuckDB and Polars their share is lost in the noise. For
SQLite it was [questions about names](name-leases.md), not data. For sort it is 30,000 writes of 8 KiB.

## Small writes

The kernel's write-back cache would gather them. But it then ignores other nodes' changes to a file's size, and writes
whole pages, which undoes a neighbour's bytes. So `/tmp`, which nobody shares, has it, and `/rack` does not: a write
costs 14 to 17 µs on the one, 28 to 31 µs on the other, and 5 µs on the host. Passing a new file through to a second,
caching mount was only reasoned about: it has the same trouble with pages, and the kernel then refuses other kinds of
`open`.

What we could remove is the wake-up. During a streak of small requests a FUSE thread moves to the asker's CPU, and the
two take turns (`74c314d`). A write then costs 15 to 17 µs instead of 56 to 76, and a `stat` under a lease 20 to 27 µs
instead of 122 to 217 (busy).

## Large writes

Sending three copies took most of a writer's CPU, which is the job's. A large chunk is now sent once, and a storage node
passes it on (`2dd266f`). The rate is the same, but the compute monitor spends 1.0 to 1.1 s on a gigabyte instead of 1.7
to 1.9 (busy). Small ones still go to all three at once, since an `fsync` is waiting.

## Cold reads

The reader's own thread is the limit. The kernel caches FUSE files in 4 KiB pages, and allocates and charges each in the
thread that reads ahead. In a profile, on a busy host, that thread spent 0.66 s on a gigabyte, only a fifth of it
copying.

Bypassing the kernel's cache saves those pages, but loses its read-ahead: 0.52 to 0.66 GB/s against 1.17 to 1.39 (busy).
With a read-ahead of our own it might win, but then every small `read` would be a round trip.

We came back to it on a quiet EPYC host, with a small reader in C (`e8e857f`; twelve runs of each in turn, median and range). Its thread
was busy for 95 to 99% of the time in all of these, and of the job's four CPUs nearly two were idle. There three fifths of that thread's
time was the copy, so our first profile had overstated the allocation, at least for this processor.

| | GB/s |
|---|---|
| As shipped: the kernel reads 4 MiB ahead | 1.33 (1.26 to 1.45) |
| 8 MiB | 1.34 (1.11 to 1.43) |
| 16 MiB | 1.29 (1.23 to 1.39) |
| The program has a second thread call `posix_fadvise(WILLNEED)`, 16 MiB ahead | 1.86 (1.57 to 1.93) |

In three runs each, 2 MiB gave 1.01 to 1.09, and a third thread in the monitor's runtime gave nothing. So no setting helps, but making
the pages on another core is worth 40%, which would meet the target. A program can do that for itself. The monitor could, in two ways:

| Option | Against it |
|---|---|
| Push pages into the kernel's cache | A push that races a write or a truncation puts old bytes over new |
| Open the file through its own mount, and advise | The monitor would wait for itself, on requests that it stops answering once it is fenced |

Either would also hide the reader from us, since it sends no request for a page that is there. So at first we left the target missed.

### The forerunner

Then we built the second (`648490e`), because both objections have answers. The monitor could already wait for itself, when it drops
pages, and the watchdog that ends that wait ends this one too. And the reader stays in sight if we leave it the first 16 KiB of each
megabyte: the kernel's read-ahead still asks for those, but makes 4 pages where it made 256. The thread only opens the file and gives
advice, as any program may, so every page still comes by the ordinary `read`, with its checksums and its place in the ledger.

`sk-bench files --pairs 1` on a quiet EPYC host, in turn; median and range. The first series is of a draft of the same design.

| | GB/s | Of a loopback copy | Monitor's CPU seconds a GB |
|---|---|---|---|
| Nine runs without | 1.26 (0.98 to 1.39) | 39% (35 to 51) | 0.79 |
| Nine with the draft | 1.65 (1.42 to 1.81) | 53% (45 to 61) | 1.08 |
| Five of the commit before | 1.18 (0.93 to 1.38) | 36% (33 to 53) | 0.86 |
| Five of `648490e` | 1.59 (1.25 to 1.66) | 51% (33 to 55) | 1.22 |

That is a third faster, and just meets the target. It moves work and does not save any, so it needs an idle core among the job's own. With
the whole rack on four busy CPUs, two runs gave 0.76 and 1.08 GB/s with the draft, and 1.05 and 1.09 without. The jobs of the mix
cannot tell the difference, as we had expected (cache of 125%, five runs in turn):

| Seconds | Without | With |
|---|---|---|
| sort | 4.9 (4.3 to 6.6) | 5.0 (4.4 to 7.2) |
| DuckDB | 3.9 (3.7 to 4.1) | 3.9 (3.5 to 4.8) |
| Polars | 3.4 (3.1 to 3.7) | 3.2 (3.0 to 3.6) |

We kept it for programs that do little but read, such as `cp` and `grep`. It serves one file at a time, and leans on where the kernel puts
its read-ahead marks; if a later kernel puts them elsewhere, that costs speed and nothing else.

## A slip that was probably none

Three runs each had `12d6a2a` ahead of `8a9ec00` in writing (82% against 71%) and in creating small files (6,490 against 6,010). So we ran
it nine times in turn with `2c7c2eb`, which has the same file code as `8a9ec00` (and had the forerunner's draft, switched off).

| | `12d6a2a` | `2c7c2eb` |
|---|---|---|
| Write and `fsync`, GB/s | 0.61 (0.54 to 0.92) | 0.60 (0.54 to 0.85) |
| The same, of three copies on the disk | 81% (73 to 87, and once 295 when the host's own copies were slow) | 79% (76 to 88) |
| Files of 4 KiB a second | 6,490 (5,710 to 7,520) | 6,340 (5,480 to 6,730) |
| Empty files a second | 10,700 (9,700 to 11,700) | 10,200 (8,660 to 10,900) |

Writing has not slipped. Creating is 2 to 5% behind in the medians, while one build's runs differ by 20 to 30%, so we changed nothing.
Five runs can mislead too. `648490e` does nothing while files are written or created, yet it trailed the commit before it in both: 74% (69
to 83) against 82%, and 5,790 small files a second (5,230 to 6,710) against 6,070.

## New names

Creating a file in `/tmp` took three round trips: the directory's attributes, which the kernel drops after every change,
a lookup, and the change. Now a change is answered with its directory's attributes, and the client knows which names a
job's `/tmp` never had (`b35e57d`). A small file now takes 1.2 to 1.6 ms there (busy), where it took 2.1 to 2.7 on the
quiet host. The one trip that was left waited for two disks. We later removed that too, by
[keeping the names of `/tmp` on the compute node](a-days-work.md#names-without-consensus).
