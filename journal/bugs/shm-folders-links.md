# Every folder in `/dev/shm` had one link

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** `stat` gave `st_nlink` 1 for any folder there. A program that counts subfolders by that, as some walkers of trees do, was misled.

**Cause.** The tree counted a folder's name, but not its `.` or its children's `..`.

**Fix.** It counts those too.

**Test.** `a_folder_in_dev_shm_has_a_link_for_each_folder_in_it`.

**Cost.** None.
