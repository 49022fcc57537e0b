# A copy of a rack that was down passed for a rack that had moved

**How it was known.** A test that was expected to fail, left by [the last fix](copy-of-a-rack-mingles.md).

**How it showed.** A copy of a stopped rack's disks started at other addresses, with the same credentials, and with the original's addresses in its logs. Once the original was back, the copy could reach it.

**Cause.** A node only asked whether anybody answered at its last address. Silence does not tell a move from a copy.

**Fix.** A manager or storage node whose address is not that on its disk starts only if its entry has `moved_from`, or if its credentials are new (`consensus/src/identity.rs`). The old address must still be silent.
`credentials --copy` makes new credentials, and a new id. The id matters too: the copy's log is of the same group and has later terms, so one of its disks could win an election in the original.

On one host, editing an address in place has always been a documented step. That still works, since it can be proved not to be a copy: the old address is on loopback, and the folder has the same path and inode number.

| Option | Why not |
|---|---|
| A bare flag, such as `--moved` | It does not fit a systemd unit, and one that was left there would excuse every later copy. `moved_from` names one address |
| Trust the same path and inode on any machine | A cloned virtual machine has both, and often the same machine id |
| Let `up` and `start` always mean a move | They are just how a copy on one host is tried out |

**Tests.** `a_copy_of_a_rack_that_is_down_is_told_apart_from_it`, `a_rack_starts_at_other_addresses_once_the_operator_has_said_that_it_moved`, and for the edit in place `storage_nodes_serve_again_after_they_were_given_other_addresses`.

**Cost.** A move of a real machine takes one more line in `rack.toml`.

**Not covered.** A copy at the very same addresses is a restored backup, and starts.
