# Two disks from another rack outvoted the rack's own

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Two of three managers or storage nodes were started on disks from another rack. They formed their group, and served that rack's queue or files. The third stopped,
and told the operator to empty its disk, which had the last copy.

**Cause.** The census went by the number of disks alone.

**Fix.** A log records the key of the credentials under which it last served, and a group's id begins with the time of its founding. Most disks win only if no other
disk has a better claim: the rack's present key, or with the same key, a later founding. Otherwise nobody stops or serves, and `status` names both sides.
If no disk has the present key, every spare is waited for, or excused by `recover`. A rack can still be given new credentials.

Going by the key alone would not do, since a rack that is installed again often keeps its credentials.

With the same key, two disks from a later rack beside one of ours look to their own role just like two of ours beside one from an earlier installation. But the other role can tell:
managers and storage nodes each keep the other's group id in a file (`consensus/src/witnesses.rs`). Most disks win only once most nodes of the other role have answered, and not named the loser.

**Tests.** `disks_from_an_earlier_installation_do_not_outvote_the_racks_last_own_one`, `one_groups_disks_from_a_later_installation_do_not_outvote_the_racks_last_own_one`,
`a_rack_keeps_its_files_when_it_is_given_new_credentials`, and those in `consensus/src/census/tests.rs`.

**Cost.** One more kind of record in the log, a small file, and a request. If a whole group restarts, one disk from a later rack with the same credentials makes it wait until that is taken out,
and one from an earlier rack until the other role's nodes answer.

**Not covered.** If most disks of *both* groups are from a later rack with the same credentials, they win. Every replica's disk is then just as in that later rack after one of its machines was given a disk
of an earlier installation, which must not stop it. [An id in the rack's file](racks-had-no-id.md) has since replaced the ranking and the witnesses.
