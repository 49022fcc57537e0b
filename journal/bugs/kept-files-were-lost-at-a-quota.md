# Files that were kept on their node were lost at a quota

**Found by.** An independent test.

**How it showed.** A job wrote and closed 100 KB in `/tmp`. Later another job took the rest of their user's quota. The first then overwrote ten bytes of its file, lost all of it, and was killed. `posix_fallocate` did the same. 0.5.0 has neither fault.

**Cause.** Small files of `/tmp` were [kept on their node](../keeping-tmp-on-its-node.md) for any length of time, where no quota and no disk counted them. Any call that ended the keeping could find that their room had gone.
Two earlier tests had found the same through `lseek`, `truncate`, holes and `fsync`, and each of those had got a case of its own.

**Fix.** Keeping is removed, with those cases. Writes are sent after 5 s, as in 0.5.0. [The patch](../patches/keeping-tmp-on-its-node.patch) puts it back.

**Not chosen.** Sending a kept batch before any change, and failing the change if that is refused. It would lose nothing, but an overwrite must work at a quota. Keeping can return if a node first holds credit for what it keeps.

**Tests.** `an_old_file_in_tmp_outlives_changes_after_its_user_has_reached_a_quota` replaces the test that a kept file outlives a refusal. The test of searching and punching old files now requires `fsync` to succeed, where it expected `EDQUOT`. The test that old files need no requests went with the keeping.

**Cost.** Small files that live for over 5 s are sent again, in shared requests and entries. It was not timed. The table in the page above has the counts without keeping.
