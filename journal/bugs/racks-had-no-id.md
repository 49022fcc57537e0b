# Disks voted on which rack they were in

**How it was known.** A test that was expected to fail, left by [the last fix](foreign-disks-outvote.md).

**How it showed.** Most managers and most storage nodes were given disks from a later installation with the same credentials. They served that rack's files and queue, and the last own disks were called foreign.

**Cause.** All evidence was on the disks: their number, the time of their group's founding, and the other role's memory. No rule over disks alone can be right, since the same disks are also those of the later rack with one stray.

**Fix.** `rack.toml` has a random `id`, and a replica refuses a disk with another (`consensus/src/identity.rs`). `up` draws it when no replica has a disk, and `credentials` when the file has none.
Group ids are now plain random numbers, and the file in which each role remembered the other's group is gone. If two groups both have the rack's id or credentials, the census waits, whatever their numbers.

| Option | Why not |
|---|---|
| Derive the id from the authority's key | A rack that is installed again often keeps its credentials, and one that gets new ones must keep its disks |
| Refuse to start without an id | Every existing rack, and every file that is made from a template, would stop. Without an id the census is still safe, since no side wins |
| Write the id on a disk when it is opened | A foreign disk from before ids would become the rack's. It is written only after the census has accepted the disk |
| Put it on compute and memory nodes' disks too | They hold nothing that outlasts a start |

**Tests.** `both_groups_disks_from_a_later_installation_do_not_outvote_the_racks_last_own_one` now puts the rack's own file back, which is what says whose disks are whose. Without that it was, disk for disk,
`a_disk_from_a_rack_with_the_same_file_and_credentials_is_refused` with the opposite expectation. Also `a_rack_without_an_id_runs_and_is_given_one_that_its_disks_then_have` and `no_majority_decides_between_two_groups_that_both_seem_to_be_the_racks`.
The two older tests of outvoting now install again under the same id, as real machines would whose file is kept.

**Cost.** One small file on each replica's disk. Under the same id, or none, one stray disk makes a whole group's restart wait until it is taken out.
