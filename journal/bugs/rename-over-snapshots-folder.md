# A rename could take the name `/rack/.snapshots`

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `mv -T mine /rack/.snapshots` succeeded. The snapshots' paths then showed that folder's files, and every later snapshot was refused.

**Cause.** The name exists only in lookups, so the tree found it free.

**Fix.** A session refuses any change that would make that name, with `EROFS`.

**Test.** A new case in `a_snapshot_has_all_that_was_closed_keeps_its_permissions_and_cannot_be_changed`.

**Cost.** None.
