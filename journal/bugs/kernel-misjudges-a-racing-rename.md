# A folder listed as empty after a rename had raced its move

**Found by.** An independent test of files, by a model.

**How it showed.** One machine renamed `new` to `current` while another moved `current` to `old`. The first then listed `old` as empty, in 20 of 30 rounds. The same race on the old name left `..` wrong. `link` gave `ENOENT` after renames over names that another machine had given the file. And 24 of 1,779 opens of a contended lock file with an ACL gave `ESTALE`.

**Cause.** The kernel marks whatever it found at the name as removed, and counts its links down, but the change named only the place. An `open` that lost the race to create a file left an ACL to the kernel, which tries only once more.

**Fix.** A rename or `rmdir` names the folder that the kernel has found, and the kernel starts again if that has moved. If the kernel has moved the wrong folder, that is noted, and its next `getattr` corrects it. A rename has the replaced file's links refreshed. The file client checks the ACL itself.

**Test.** Those in `files/racing_names.rs`.

**Cost.** None measured.
