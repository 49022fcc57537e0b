# Small files, measured

## The problem

[Lending](lending-to-the-kernel.md) and [credit](small-files-on-credit.md) had been judged by counts, on two CPUs. The first run of `sk-bench file-work` on eight missed all targets but one, and `echo >> log` by a factor of 60.
The causes were found from the kernel's tracepoint `fuse_request_send`, as the time from each request to its thread's next. A request takes 14 µs while the FUSE thread is on its caller's CPU, and 50 to 60 µs otherwise.

## What each change gains

Times are single runs on a busy machine, with 5,000 files of Python packages. Changes that share a row were not measured apart.

| Cause | Change | Before | After |
|---|---|---|---|
| Only a change of names earned a delegation, and no file of over 64 extents got one | Opening a file for appending earns one, without the file's contents | 1,000 `echo`: 13.6 s | 0.5 s |
| Each open batch took 64 KiB, so 640 small files in `/tmp` filled the buffers and were stored one by one | Buffers begin at 4 KiB, and a small write-back leaves the FUSE thread where it is | 3,000 files: 4.2 to 4.5 s | 2.0 s |
| The lender walked from the top of the mount for each folder. The top is never leased, so each walk asked the names group, and both FUSE threads had to earn their place again | The lender keeps its folders open, and a long streak outlasts one slow request. An update's chunks go in one request | `tar x`: 2.4 to 5.5 s, with a median request of 50 µs | 2.1 s, and 17 µs |
| One lender got a twentieth of the service beside Git's threads | Names that were made or used once are lent while the mount is idle | Ten `git status`: 109,000 requests. Five `ls -lR`: 76,000 | 27,000 and 23,000 |
| A large folder had to be leased before it could be listed, and after a recall nobody gets a shared lease for up to 2 s | The node that has recalled it lists it, and asks for the delegation alone. The old holder gives back only 4,096 files with it | 764 names a second, against 6,917 in a small folder | 4,753, against 5,833 |
| A dead holder's folder counted as contended, so `ls -l` then paid three round trips for each file | It can be leased at once | Another node's `ls` took 3.0 to 3.4 s | 2.8 s, of which 2.7 are the outage that a node must survive |

Idle time is not free. It costs two requests for each name that is never used again, and a recall must expire that name. `rm -r` on another node took 1.4 s both before and after.

## What failed

- **Lending in idle time first made the large folder three times slower.** The lender went on in a folder that had been recalled, earned its lease again, and so kept the other node from a delegation. It now leaves unleased folders alone.
- **Taking no credit while an update is late did not by itself shorten a recall on a slow link.** At 5 Mbit/s another node waited 4 to 5 s, since each byte crossed the link four times: to three disks, and then inline.
  Now it crosses once to a storage node that passes it on, or only inline if the link is known to be slow. That left 2.5 to 3.0 s. Without credit it was 0.2 s, since no closed file was unsaved.
- **Delegations for every login mount** [lost data](login-delegations.md#what-failed-delegations-for-every-mount).

## What is left

| Row | Where the time goes |
|---|---|
| `echo >> log` and renames in a new folder | Probably the `mkdir`, which recalls its parent from other nodes. For up to 2 s each path through that then asks the names group. Busy folders should keep their leases |
| `echo >> log` otherwise, and `/tmp` | The supervisor stops each `open` for writing twice, to keep it from `/proc/PID/mem`. That is 150 of a line's 330 µs |
| `tar x`, `git clone`, `git status`, `ls -lR` | Requests: twelve for a file that `tar` makes, and one or two a second for each file whose attributes are used |
| `rm -r` | Half is some 130 waits for leases, 768 inodes at a time |
| SQLite | Four log entries for a commit, of 2.5 ms each here |
| Copies in | 26 to 40 requests for a file, since a login machine's kernel is lent no names |
