# An old `quota set` undid a later one

**Found by.** An independent test of quotas, by a model.

**How it showed.** A link dropped for 0.9 s during `quota set --bytes 1M`. That and a later `--bytes 500M` both succeeded, and then the limit went back to 1M.

**Cause.** A request is sent by several routes, and this one had no id.

**Fix.** The administrator's change has a session and an id, like any other.

**Test.** `a_late_copy_of_an_administrators_change_undoes_no_later_one`, which cannot be run without the fix.

**Cost.** Two more log entries for each such command.
