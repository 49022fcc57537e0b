# `/dev/shm` ignored set-gid folders

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A file or folder made in one got its maker's group, where tmpfs gives the folder's.

**Cause.** FUSE leaves that to the file system.

**Fix.** They get the folder's group, and a folder gets the bit too.

**Test.** `a_set_gid_folder_in_dev_shm_passes_its_group_on`.

**Cost.** None. A folder's link count is still 1, as on btrfs.
