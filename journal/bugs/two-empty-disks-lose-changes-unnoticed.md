# After two disks were lost, one file's writes went into another

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** One member of the names group was behind, and the two others came back with empty disks. The group went on from the outdated log, and all sessions with it.
A program still had a file open that the group had forgotten. Its next `write` and `fsync` succeeded, and changed a new file that had been given the same inode number.
The managers could give out job ids again in the same way.

**Cause.** Only an operator's override began an *era*, which ends all sessions and makes numbers leap. But a quorum of empty disks can have lost committed entries too.

**Fix.** A census without a confirmed leader begins an era if most voters' disks are empty. In a new rack an answer of "empty" may be outdated by the time that the founder's log is seen,
so that verdict needs a second census, all of whose questions come later.

**Tests.** `a_file_that_was_lost_with_two_disks_takes_no_more_writes_since_another_gets_its_number`, `the_loss_of_most_disks_begins_an_era_but_an_outdated_answer_in_a_new_rack_does_not`.

**Cost.** Losing two of a group's disks at once ends all running jobs, even if the third had everything.

**Not taken.** Waiting for `recover`, which would keep the rack down although the third disk is most often current. Two *old* disks beside one that is behind cannot be noticed in this way, [but in another](two-old-disks-lose-changes-unnoticed.md).
