# Two disks from another rack outvoted the rack's own

**How it showed.** Two of three managers or storage nodes were started on disks from another rack. They formed their group, and served that rack's queue or files. The third stopped,
and told the operator to empty its disk, which had the last copy.

**Cause.** The census went by the number of disks alone.

**Fix.** A log records the key of the credentials under which it last served, and a group's id begins with the time of its founding. Most disks win only if no other
disk has a better claim: the rack's present key, or with the same key, a later founding. Otherwise nobody stops or serves, and `status` names both sides.
If no disk has the present key, every spare is waited for, or excused by `recover`. A rack can still be given new credentials.

Going by the key alone would not do, since a rack that is installed again often keeps its credentials.

**Tests.** `disks_from_an_earlier_installation_do_not_outvote_the_racks_last_own_one`, `most_disks_do_not_outvote_one_with_the_racks_credentials_or_from_a_later_installation`,
`a_rack_keeps_its_files_when_it_is_given_new_credentials`.

**Cost.** One more kind of record in the log. If a whole group restarts, one disk from a later rack with the same credentials makes it wait until that is taken out.

**Not covered.** Most disks from a rack that was founded later with the same credentials still win. Nothing tells that from one disk of an earlier installation,
so waiting would let any such disk stop every cold start. `disks_from_a_later_installation_do_not_outvote_the_racks_last_own_one` is expected to fail.
