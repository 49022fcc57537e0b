# Old parents and old ancestors of a moved folder

**Found by.** An independent test, by a record of clients' requests.

| How it showed | Cause | Fix |
|---|---|---|
| `mv result ..` overwrote a file in the old parent, while a neighbour's rename waited | The kernel moves a folder in its cache only while no rename between folders is under way. We waited 0.25 s or 3 s, since the caller might be that rename, and then answered anyway | The caller's stack in `/proc` says whether it is walking a path. If so it holds no lock, and waits. If not, it has no `..` left to follow. Where the stack cannot be read, the timeout ends in `ESTALE` |
| A possible rename gave `EINVAL` or `ENOTEMPTY`, and a lookup `ELOOP` | The kernel looks for loops in its own cache, and we corrected only the folder that it asked about | If a lookup is about to meet such a loop, and no lease vouches for each link of it, we check those links. If one is out of date the lookup is refused, and the call's second try corrects it |
| On a slow link, `getcwd` never followed a rename | The search had 3 s, and then began from nothing | It has no limit, and begins again only if the path has changed |
| `link` gave `ENOENT` after an `unlink` had raced a swap | The kernel counted down the links of the file that it had found, and we refreshed only those of the file that was removed | Both are refreshed |

**Tests.** Those in `files/moved_folders.rs` and `files/slow_mounts.rs`. Two hold a lock in the kernel, by a call whose buffer is a mapping of a stopped mount (`folder_holder.rs`).

**Cost.** A path through a folder that has just moved waits for this machine's renames between folders, where it used to give a wrong answer. A lookup of a folder or of an absent name goes through the folder's ancestors in memory.
Below two unleased folders and a lent one, it also reads its caller's system call.

**Not chosen.** A short wait and then `ESTALE`, for every caller. The kernel tries only once more, so a neighbour's slow rename would fail calls on a folder that has moved only once.

**What remains.** An exchange of two lent names sends us no request before the kernel looks for a loop. It can still give `EINVAL` until the next poll for renames, within about a second of the move.
