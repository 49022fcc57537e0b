# Small files on credit

## The problem

Under a delegation, `close` still waited for two disks, each rename for the log, and each exclusive lock took a log entry and ended the delegation. `close` waited because a step that is refused takes all later ones with it.

## The design

The names group now promises not to refuse: it sets room aside for a holder's inline chunks. [The internals](../docs/internals/file-client.md#leases) have the limits.
The simulator fills the rack while holders have unsaved steps, and fails if an update within its credit is refused.

| Question | Chosen | Why |
|---|---|---|
| When credit is renewed | Only while no more than the usual 16 MiB is inline | Otherwise full disks would move the rack's data into the members' memory |
| What joined appends do to the version | It stays, and the file must have no reader | The holder and the names group must count alike, and a reader's layout would name a chunk that never comes to exist |
| How local locks reach the names group | In one entry of their own, while the delegation is kept from being downgraded | It needs no new command. Putting them in the update would save one entry for each recall |
| Whether a local unlock waits for earlier steps | It does | An unlock promises to save all that came before. It costs SQLite one log entry in each commit |
| Which renames do not wait | Those of a file that was made here since the node's last sync of any kind | An earlier shortcut lost data because it skipped the wait when this node knew of no `fsync`. This skips it only when there can have been none |

## What failed

Joined appends first killed their job. The holder had the joined step, but the task that sends updates described its chunk from the last append alone, and the names group refused that.
The simulator has its own sender, so only the test on a rack showed it.

## What each change gains

These are seconds for steps of `workloads/files/step`, with 2,000 files, from one build with temporary switches. Each is a single run as root, with the whole rack on two CPUs of an overloaded host,
and its storage nodes lightly optimised. The first and last runs had everything on, so a difference of under 2x means nothing. [`sk-bench file-work`](small-files-measured.md) came later.

| Switched off | `tar x` | `ls -lR`, five times | `rm -r` | 1,000 `echo >>` | 500 renames | 200 SQLite commits |
|---|---|---|---|---|---|---|
| Everything | 13.7 | 10.5 | 2.12 | 7.49 | 4.60 | 17.0 |
| Nothing: first, last | 1.63, 1.27 | 1.45, 0.78 | 0.48, 0.13 | 0.29, 0.18 | 0.32, 0.19 | 5.16, 2.69 |
| Our own `setattr` | **3.47** | **3.28** | 0.38 | 0.19 | 0.18 | 3.19 |
| Lending | 2.07 | **5.83** | 0.87 | 0.39 | 0.43 | 8.61 |
| Credit | **4.31** | 0.68 | 0.11 | **4.37** | **1.12** | 4.23 |
| Renames, local locks and delegated trees, together | 1.02 | 0.79 | 0.13 | 0.22 | **2.49** | **8.32** |

The maker of the files removed them, so this shows no gain from delegated trees.

The tests in `files/small_files.rs` hold them to these counts:

| Work | Costs |
|---|---|
| A `stat` of a path that is used often | No request |
| 1,000 files that are written, closed and renamed | Under 300 log entries, where each rename took one |
| 2,000 times `echo >> log` | Under 300 log entries |
| 300 exclusive locks and unlocks | Under 300 log entries, where they took 600 |
| `rm -r` of 211 folders | Under 150 log entries |

One thing got slower. In one run each, another node's `ls` waited 3.1 s for a holder on a link of 5 Mbit/s, and 0.3 s before, since a recall now waits for closed files' bytes.
