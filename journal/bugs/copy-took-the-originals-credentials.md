# Copying a rack by the manual destroyed the original's credentials

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `cd COPY; splitkernel credentials --copy` deleted the running original's authority and changed its id.

**Cause.** Commands never look at the current folder, though the manual said to run this one there. Nothing checked that its rack was a copy.

**Fix.** It refuses if the current folder is another rack's, or if a node runs on one of the disks. Since neither proves a copy, it moves the old credentials aside and deletes none.

**Test.** `making_a_copy_harms_no_running_original`, whose script failed before.

**Cost.** The operator has to delete the old credentials from the copy.
