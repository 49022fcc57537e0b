# A refused `up` changed the rack

**How it was known.** From reading the order of `up`'s steps, and then by giving a rack's disks the label of format 4.

**How it showed.** `up` said that the rack was too old, that nothing was changed, and that `scripts/copy-old-rack` would copy its files. But the old release, which that script runs, then refused `rack.toml` for its unknown field `id`.

**Cause.** `up` wrote [the rack's id](racks-had-no-id.md) before it started any node, and only a node looked at its disk's label. The nodes also start side by side, so those of format 7 could convert their disks while another refused its own.

**Fix.** `up` reads the label of every stopped node before it writes anything.

| Option | Why not |
|---|---|
| Take the id out again after a failed start | A disk may have it by then, and a power cut would skip the step |
| Have the script drop the line | The old release itself would still refuse the rack |

A disk with the right label whose log cannot be converted is still found only by its node.

**Test.** `up_changes_neither_the_racks_file_nor_any_disk_if_one_disk_is_too_old`.
