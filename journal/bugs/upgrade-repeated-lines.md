# A resume during an upgrade repeated lines

**Found by.** An independent test of upgrades, by a model.

**How it showed.** A checkpointed job lost two nodes of the last release in turn, and resumed on an upgraded one. It completed with two lines twice in its `-o` file.

**Cause.** After its first resume, the old node seems to have counted the file as shared. A new node voids its checkpoint when the job prints to such a file, so the resume took it that the job had printed nothing since. The old node had voided nothing.

**Fix.** If a checkpoint is from before version 14, and its shared output file has grown, the job begins again.

**Test.** `HOW=crash SEED=1799514411 upgrade_from_the_last_release.py`, which gave repeated lines in every run before. The job now begins again, so that script still fails with this seed, since it demands a resume. CI does not run it.

**Cost.** Until the rack has version 14, a job that shares its output file can begin again after a crash, where it could have resumed.
