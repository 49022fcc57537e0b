# A copy of a rack and its original could destroy each other

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** One storage disk of the original, put into a copy that had been used, replaced all of the copy's files. A copy with absolute `data_dir`s ran on the original's own disks. `down` in a copy of a running rack's folder killed the original. And a second `credentials --copy`, or a rack.toml without its id, locked a rack out of its own disks.

**Cause.** A disk with the original's id was accepted for ever and anywhere, and both racks' logs have one group id. Records of processes did not say whose they were. Ids were drawn without a look at the disks.

**Fix.** The copy's first census records where the original's log ended. A disk with the original's id and a later log is foreign. A copy made by an earlier release has no such record, and takes none of the original's disks once one of its own has answered. The very folder that the original used on this machine is refused at another address. A recorded process counts only if its `--rack` is not another folder. `up` and `credentials` take the id from the disks.

**Test.** `a_copy_refuses_the_originals_own_disks_and_those_that_it_has_used_since`, `a_copy_takes_the_originals_disks_only_as_they_were_when_it_was_made` and `down_in_a_copy_of_a_racks_folder_leaves_the_original_running`. `a_rack_without_an_id_runs_and_is_given_one_that_its_disks_then_have` expected the lock-out; it now expects the id back, and gets its refusal from a wrong id.

**Cost.** A copy's disks have one more stored field, which earlier releases refuse.
