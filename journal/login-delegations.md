# Leases for login machines

## The problem

A login machine had no leases. Each step of each path was two round trips, and `rsync -a` took seven log entries for a file: its creation, a claim to map it and that claim's end, its bytes, its time, its mode and its rename.
That made about 30 files a second, or nine hours for a million.

## What failed: delegations for every mount

The first design let every mount work as a compute node does during a copy. A mount that was given up came back, logged that it had lost steps, and failed its next `syncfs`. That lost data in silence:
a script wrote 400 files, did something else during an outage of 7 s, and then opened and synced each. No call failed, and 12 files lacked their bytes. An `ls -l` was also enough for a short silence to cost another program its lock.

The wrong guess was that a login machine is like a compute node. A compute node's programs die with its session, so none can ask about a lost step. A login machine's live on.

| Repair | Why not |
|---|---|
| Remember the lost inodes, and fail their `fsync` | A mount that is killed and started again remembers nothing |
| Replay the steps in the next session | The same, and others may have built on their absence |
| Keep the session for the grace time | Jobs would wait that long, and the loss would only be rarer |

## The design

| Question | Chosen | Why |
|---|---|---|
| Reading | Through a second session, which holds only shared leases | Ending it fences the leases, and costs the machine nothing. It needs no new kind of fence |
| Changing | As before, unless the mount has `--write-behind` | Such a mount never comes back, so its programs can confirm nothing that it has lost |
| When leases are taken | Once 64 different names have been looked up with no long pause, and until half a second has had fewer than eight | A shell that idles in `/rack` must not hold leases on a laptop that may be shut. Counting requests would not do, since a loop that polls one file makes many |
| A silent holder that somebody waits for | Its session ends after 2.75 s | The grace time would stall jobs for 30 s |
| `rsync` opens each file for reading and writing, which takes a claim to map it | The claim is noted under the delegation, and stored only if that ends while the file is open | The claim is a lock, which would wait for all earlier steps |
| Lending names to the kernel | No | A recall needs a descriptor of the mount, which would make `umount` fail after a copy |
| A kernel that does not tell us of `sync` | It takes no delegations | Nothing else could save the steps on request |

## Later

Delegations were [taken away again](bugs/write-behind-lost-closed-files.md), also with `--write-behind`, because a short pause lost closed files. The second session for reading remains.
