# A pause of 3 s lost a mount's closed files

**Found by.** A review of the documents, by a model.

**How it showed.** A mount with `--write-behind` was stopped just after a copy, and a job looked into the folder. The rack gave the mount up, and the last files, whose `close` had succeeded, were missing.

**Cause.** Such a mount [took delegations](../login-delegations.md), as a compute node does, and saved its changes later. A compute node's programs end with its session. A login machine's go on, and may delete their originals.

**Fix.** No login machine takes delegations. The option remains, and still keeps a mount that was given up from coming back, so that `sync -f` vouches for open files too.

**Not chosen.** A longer wait makes the loss rarer, and stalls jobs. Replaying the changes in a new session could undo what others have done since.

**Test.** `a_mount_that_is_given_up_during_a_copy_loses_no_closed_file_and_confirms_no_open_one`

**Cost.** `cp -a` of 1,000 small files took 1.4 s with delegations and 11 s without, in one run on a busy host. A job that unpacks an archive is as fast as before.

**Later** the option was deleted, since it delayed no write. A copier hears of a mount's end from its open files' `write` or `close`.
