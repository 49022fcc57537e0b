# Making a Python environment

## The problem

`uv pip install pandas scikit-learn` unpacks some 5,000 files into its cache, moves each package's folder into place, and links the files into the environment. We wanted that within three times a disk's time.

## Where the requests went

We logged each request to the metadata service during one install in a job, on a crowded host. It made about 2,400 questions and changes.

| Requests | Cause |
|---|---|
| 1,219 | The attributes of one folder, the top of the cache |
| About 7 for each large file | Its commit is too large for a step, so the node gives the file back, commits it, asks about mappings, and fetches its attributes and its lease again |
| About 600 | Updates of leases, mostly full of steps that nobody waited for |

Only the metadata service can move a folder to another parent, so the node gives back its own lease on the cache's top for each package. The backoff took that for contention.
After four packages, each move cost the next 256 paths a round trip.

## The options

| Option | Verdict |
|---|---|
| Forget the backoff at every release for the node's own change | Only reasoned about. `mv` of many folders would pay two more entries for each |
| Forget it if the lease had lasted some milliseconds | Only reasoned about. Load would decide |
| Forget it if that lease had been used often | The kernel answers for what it is lent, so we see few of its uses |
| **Forget it if the node had used its leases 64 times meanwhile** | Chosen |

An independent test, by a model, counted log entries and requests in one run of each build. Listing a tree and moving a folder in turn went from 268 and 5,063 to 335 and 849. Moving 150 folders went from 498 and 1,810 to 411 and 1,716.

## What it gave

Seconds, by `journal/python-environments.py`, with a second rack at work on the same disk, in three runs of each in turn. The host took much CPU time away during the last two runs with the change.

| | The host, in the three runs without | A job, without | A job, with | A login machine, without |
|---|---|---|---|---|
| Installing by `uv` | 0.29 to 0.50 | 5.6, 7.0, 7.5 | 6.3, 10.2, 8.5 | 32 to 33 |
| The first import, on another node | 2.8 to 3.5 | 6.8, 5.6, 6.3 | 5.8, 7.5, 8.1 | 11 to 12 |
| The second | 2.8 to 3.4 | 5.2, 4.8, 5.4 | 4.7, 16.6, 6.5 | 7.0 to 9.9 |
| Installing by `pip` | 15 to 18 | Over the script's limit of 40 | Not run | Not run |

**The change saves requests, and no time that we can show.** We had taken the most frequent request for the largest cost. `uv` in a job takes about 17 times the host's time, against a goal of 3, and its threads wait for files for 4 to 6 s in all.
The next step is to count FUSE's requests and the file client's CPU time for each file, and the large files' round trips.
A first import takes twice the host's time, of which under a second is waiting for files. `pip`'s job had waited for files for 12 to 13 of its 40 s.

## Links from a cache

We had timed only a first install, in which unpacking takes about two thirds of the time, and the links are steps under the leases that unpacking has left. Later installs only link, and they were the slower ones.
A link changes its file, so the node asked for each file's delegation by itself. It now asks for the whole source folder at the third link, as it does for a series of removals.

These are entries of the metadata service's log for 6,058 files, in one run of each build unless two are given. The host was too busy for times, but they fell in about the same ratios.

| | Before | After |
|---|---|---|
| A first install | 464, 415 | 421, 451 |
| Another environment, from files that only this node has used lately | 3,360 | 608 |
| The same, just after another node has used them | 10,484, 10,397 | 8,801, 8,663 |
| Three nodes at once | 54,815 | 37,500 |
| `cp -al` of an environment that other nodes have just used | 8,696, 10,589 | 6,069, 7,688 |
| An install from the cache with `--link-mode symlink` | 59 | Not run |

**What remains.** A want never recalls another node's lease. So a file that another node has read is linked by the metadata service, and the node first gives back its own leases on the file and on the new folder.
Recalling the source folder before asking again should cost a few entries for each folder, but several nodes might then take it from each other in turn. We did not try it.
An independent test, by a model, had three jobs and a mount link from the same folders under a lock made of links, while nodes were killed. All link counts were right, and it made 105 and 110 rounds with the change, and 110 and 115 without.
