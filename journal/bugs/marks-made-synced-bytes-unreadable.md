# Marks of lost stores made synced bytes unreadable

**Found by.** Independent tests of files and of the operator's tools, by models.

**How it showed.** With no room for names, two lost bytes made a whole synced file of 8 MiB give `EIO` for good. And one user who filled a mapping beyond her quota stopped every backup, since snapshots kept her marks and the recipe ended at `rsync`'s first error.

**Cause.** [A mark](lost-stores-went-unheard.md) refused reads. Marks were joined when ranges had no room, and a joined mark could not be taken back.

**Why exact marks do not mend it.**

| Way | Why not |
|---|---|
| Never join marks | The kernel reads whole pages, so one lost byte still takes up to 4,095 synced ones with it |
| Mark only pages whose every byte was lost | A store of the value that a byte already has leaves no trace. One in ten million pages of random bytes would qualify |
| Mark only pages that have no saved byte | A synced hole is data too, disks of the last release have joined marks already, and LMDB's writers would still get `SIGBUS` beside an idle mapper |

**Fix.** A mark keeps nobody from reading. The metadata service's leader names the marked files in `status`, until the loss has been reported to its program, or the range is written again, or the file is gone. Files that the last release made unreadable can be read again.
The backup recipe keeps what it could copy when a file fails for any other reason, lists the rest, and keeps the last whole backup meanwhile.

**Tests.** `lost_stores_leave_the_synced_bytes_of_their_own_pages_readable`, `stores_that_a_login_program_has_lost_are_reported_and_leave_the_saved_bytes_on_every_machine` and `the_manuals_backup_keeps_all_that_it_could_copy_and_names_the_rest`.
The model in `each_byte_is_stored_reserved_or_lost_as_in_a_model_also_after_a_restart` checks that a file is listed exactly while it has a lost byte.

**Cost.** A program that reads such a file gets its last saved bytes and no error, as on NFS. `status` lists ten files at a time, by inode number. A joined mark outlasts `msync`'s report, as a false alarm.
