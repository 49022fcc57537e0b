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

