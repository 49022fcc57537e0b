# A rack that a test had filled had room again

**Found by.** A run of the whole suite, in which the test of a database on a full rack did not show [its bug](full-rack-killed-sqlite.md). Alone, it did not in 1 of 13 runs.

**How it showed.** The job's stores were saved 0.7 s after the rack had refused a chunk of one byte.

**Cause.** The test's, not the product's. A chunk needs two disks, so a refused one can leave a single copy on the last disk that has room. That copy is deleted once its writer gives up.
The test stored chunks of five lengths at once. If two of those left their copies on different disks, both then had room. Three seconds after the filling, that was so in 2 of 12 racks.

**Fix.** The test fills the disks with chunks of compaction's kind, which may take the 4 MiB that are kept from all other writers. So ordinary chunks are refused until megabytes have been freed, and the one refused chunk frees only 1 MiB.
It needs one rack again, where it had tried up to six.

**Test.** That test itself.

## Other tests of mappings

- `racing_stores_to_one_word_leave_one_of_their_numbers_or_give_an_error` had one try, which another test's `sync` between the two stores would spoil. It now has up to ten. It was never seen to fail.
- `syncfs_reports_stores_that_were_lost_before_it_began` once waited in vain for its race, at a load of 200 and beside tests that call `sync`. That cause is inferred, since the logs showed nothing. It now runs alone. Further tries would have let an unnoticed race pass.
- `a_strangers_sync_hides_no_loss_in_a_databases_log` took 75 s of its 120, nearly all in fixed waits. Its eight turns now run on two racks, and it still fails without [its fix](index-outran-the-log.md).
