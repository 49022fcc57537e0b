# A folder's rename hid its files' lost stores

**Found by.** An independent test of mapped files, by a model.

**How it showed.** On a full rack, a login program filled a file by a mapping and published it by renaming its folder. The rename succeeded, and the file had zeros.

**Cause.** A rename saved and checked only the inode that it moved.

**Fix.** A folder's rename does so for every file that is being written, and that the machine last reached through that folder.

**Test.** `a_folders_rename_reports_the_lost_stores_of_its_own_files_on_a_login_machine`.

**Cost.** Such a rename waits for those files' commits.
