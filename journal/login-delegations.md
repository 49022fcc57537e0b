# Delegations for login machines

## The problem

A login machine had no leases. Each step of each path was two round trips, and `rsync -a` took seven log entries for a file: its creation, a claim to map it and that claim's end, its bytes, its time, its mode and its rename.
That made about 30 files a second, or nine hours for a million.

## The design

A login machine runs the same holder as a compute node. What differs is that nothing fences it, and that it has no jobs to fail.

| Question | Chosen | Why |
|---|---|---|
| When it takes leases | Once 64 different names have been looked up with no long pause, and until half a second has had fewer than eight | A shell that idles in `/rack` must not hold leases on a laptop that may be shut. Counting requests would not do, since a loop that polls one file makes many |
| A silent holder that somebody waits for | Its session ends after 2.75 s | The grace time would stall jobs for 30 s. Taking only its leases away would need a second kind of fence |
| Steps that are lost with the session | The mount begins anew, so that every call under way fails. It logs the loss, and its next `syncfs` fails | That is what a local disk does about a failed write-back |
| `rsync` opens each file for reading and writing, which takes a claim to map it | The claim is noted under the delegation, and stored only if that ends while the file is open | The claim is a lock, which would wait for all earlier steps |
| A kernel that does not tell us of `sync` | It takes no leases | Nothing else could save the steps on request |
