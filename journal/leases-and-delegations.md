# Small files without round trips

## The problem

The mix has a few large files, and hid what users meet. `import pandas, sklearn` from a venv on `/rack` took nine times as long as
from the disk, cold or warm, because [our first leases](name-leases.md) never served an `open`, had to be earned one inode at a time,
and lasted a second. Every creation, `close` and `chmod` waited for two disks. `sk-bench file-work` now measures such work.

## Options

All but the chosen one were only reasoned about.

| Option | Verdict |
|---|---|
| Leases on whole subtrees | Files have no parent at the names group, and may have several. One writer would recall everything |
| A lease for each directory, which covers its files | The same trouble with links, and a busy `/rack` would cost every input in it its lease |
| **A lease for each inode, granted a directory or a tree at a time** | Chosen. Conflicts stay exact, and one log entry brings hundreds |
| A journal for each delegated folder | Faster for a job beside a busy one. But a rename joins two journals, and "the log says done" would not mean that the files are there |
| **One journal for each node** | Chosen. Order is then trivial. The price is that an `fsync` waits for other jobs' steps, so large writes stay out of it |

Steps are the ones that `/tmp` already had, and run the names group's own code. A commit can be a step because a writer makes up its chunks'
ids: the extents are known at once, and only the receipts come later.

The old leases raced in many small ways, each with its own guard. Now a holder has one update under way, with everything in it. The only
race left is a recall that passes the grant, and the answer to a recall of something unknown is simply to give it back.

## The kernel's cache of names

A path of seven steps is seven requests. We wanted the kernel to keep leased names for as long as the lease.

| Way to take a name back | Why not |
|---|---|
| `expire_entry` | It needs the directory's lock, which our own `unlink` holds while it waits for this very lease. And a lookup that was answered just before can set the lifetime afterwards |
| `inc_epoch` | It takes no lock, but drops every name, so files lose their cached pages and `getcwd` can fail |
| **Lend only directories' names, for 30 ms, and wait that out** | Chosen. The last step of a path still comes to us, which is also where we look at the clock |

A lifetime starts when the asking thread runs again, so we count from when we know that it has: it has asked again, sleeps, or has been in
user mode. That rests on the kernel not sleeping between our answer and setting the lifetime, which it could only do to allocate an
inode for a directory that was looked up eight times a moment ago.

## Errors that come late

Dropping only the file that could not be stored would let the `rename` behind it replace a good file by an empty one. So everything behind it
goes too, and the jobs concerned are killed. The node has by then shown versions that will never exist, and it orders answers by version. Rather
than purge its caches in a race, it has the names group move those inodes' versions past the ones that it showed.
