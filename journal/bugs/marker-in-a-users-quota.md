# A removed log still counted against its user's quota

**Found by** an independent test of quotas, by a model.

**How it showed.** A user removed 25 logs just after their jobs had ended, and could still make no file.

**Cause.** A log whose record is not stored yet becomes an empty marker, and that stayed the user's.

**Fix.** The marker is given to root.

**Test.** `a_log_that_is_removed_before_its_record_is_stored_leaves_nothing_of_its_users`, which failed before.

**Cost.** None.
