# With no room for names, every new lock gave `ENOSPC`

**Found by.** An independent test of an earlier fix, by a model.

**How it showed.** From reading: once the room for names was used up, and the rack had 4,096 locks, no file got even its first.

**Cause.** The allowance for a file's first 64 locks was compared with all the rack's locks, even those that lay within the limit.

**Fix.** Only what lies beyond the limit counts. The allowance grows with the limit, from 0.5 to 8 MiB, and is up to twice as large for a file that has few locks. So a program that hoards locks on its own files uses up the others' last.

**Test.** `without_room_for_names_a_file_gets_its_first_locks_however_many_others_have`. It was not run without the fix.

**Cost.** The names can exceed their limit by up to 16 MiB.

**What is left.** There is no bound on open files, and each lock is saved on disks that are finite. So no rule can give every file 64 locks whatever happens, and one that tried stopped all storage nodes.
