# Files in `/tmp` had wrong times and counts of links

**Found by.** An independent test of files, by a model.

**How it showed.** After a checkpoint and a resume, `tar` said "file changed as we read it" of an untouched file. A ctime also moved by 5 s once the kernel had dropped its inode. A target in `/tmp` was up to 5 ms older than the source that had just been written in `/rack`. And `stat` went on counting a name that a rename had replaced.

**Cause.** The kernel keeps the times of regular files in `/tmp`, and we saved only two of the three. Saving them set the third anew. `/rack` was stamped by a finer clock than the kernel's. Setting times was answered from attributes that a rename had outdated.

**Fix.** The kernel's ctime is stored in a field of its own, since `changed` orders answers and must not go back. The times are saved again if the kernel sends pages after them, which had also moved an mtime. `/rack` is stamped by the kernel's clock for files, which is also moved on after each answer of the metadata service. Setting times refreshes the attributes after a rename.

**Test.** `a_move_changes_no_time_of_a_file_in_tmp`, `a_file_in_tmp_is_never_older_than_an_earlier_change_in_rack`, `a_file_in_tmp_loses_the_link_that_a_rename_takes`.

**Cost.** 24 bytes more for each inode in memory, and five system calls for each write and each request to the metadata service. With a new file for each stamp, a write of one byte took 29 µs in place of 16, so the file is now kept open. It then took 14.5 and 17.2 µs, against 16.4 and 14.5 without this fix.
