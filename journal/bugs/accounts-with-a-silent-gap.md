# After a recovery, `sacct` lacked records and said nothing

**Found by.** Reading the code.

**How it showed.** After `recover`, or with emptied or old disks on the managers or the storage nodes, `sacct -S` left out jobs and succeeded.

**Cause.** The managers keep a record for 30 s before they archive it, and the archive is ordinary files. Either log can lose its end, and only expiry and a full queue were noted as gaps.

**Fix.** The archive keeps both groups' recovery epochs, and notes the leader's date as `lost-until` when one rises, or when the managers have archived into a folder that is gone.
The leader has that done before it answers `sacct`, so no query slips in between. `sacct` then fails for a period that begins before the date.

A warning alone would not stop a script that makes a bill. But Snakemake polls with `--name` and a start two days back, and would have failed for two days. So queries by id or name only warn.

The gap has no lower bound, since nobody knows how old the disks were. Using the era's own number as the date would have needed no counters, but that is another machine's clock.

**Test.** `assert_accounts_admit_a_gap`, in four tests of `manager_loss.rs` and `own_disks.rs`.

**Cost.** One more listing of the archive's folder for each `sacct` that reads the archive.
