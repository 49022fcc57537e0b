# A file that stayed open never showed another machine's writes

**How it showed.** A job polled a file's header by `pread`. Another node changed the header, synced, closed and exited. The reader had the old bytes 70 s later, in every run, so an HDF5 SWMR reader found none of 180,000 rows.

**Found by** a tester who used the rack as a new user would.

**Cause.** The kernel serves reads and faults from its cache without a request. We checked a file's version only at `open`, at a lock, and when the kernel asked for attributes.
Only writable mappings were followed.

**Options.** The costs are estimates for 64 nodes with 5,000 open files each, at three looks a second.

| Option | Cost | Why not |
|---|---|---|
| `FUSE_AUTO_INVAL_DATA` | A request to the file client for each `read`, since attributes have no lifetime | It also does nothing for mappings |
| Ask about each file, as for writable mappings | 960,000 requests a second | The leader cannot serve them |
| Send all versions in one request | 200 requests and 960,000 lookups a second | A large share of the leader's CPU, with nothing written |
| Take a lease on each open file | A log entry for each `open`, and a recall for each write | Writers would wait for readers, also for silent login machines |
| The leader keeps each session's open files | The least traffic | State that must be kept in step across retries and elections |
| **Poll a list of recent writes** | 200 requests a second. Each written file costs each polling node an id and a version | Chosen |

**Fix** (`names/feed.rs`, `watcher.rs`). The list is in memory only and holds 65,536 writes, so no stored state changed. A poll is a read that can be repeated. A cursor names its list, and one that the leader cannot
follow makes the client check all its files' versions, once. The same check for each newly opened file closes the race between its `open` and the poll.

A session is not told of its own writes, or it would drop its pages whenever a poll overtook the answer to a commit. A file that is open only as a running program is left alone:
dropping its pages would kill a program that might never have needed another.

**Tests.** Those in `files/watching.rs`, all of which fail on the release before.

**Cost.** One request every 0.3 s from each machine that has a file open for reading. An `open` and `close` in a job took 56 to 69 µs before, and 60 to 75 after, in three alternating runs on a busy host.
A reader loses all its pages of a file that another machine writes, up to three times a second. Listing byte ranges would spare the others, but not when the size changes, since the kernel then drops them all itself.
