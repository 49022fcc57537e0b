# Naming many tasks took minutes, and `aftercorr` refused a forgotten array

**Found by.** An independent test.

**How it showed.** `sbatch -d afterok:7_1:7_2:...` took a hundred times as long for ten times the tasks. And once 20,000 later jobs had ended, `aftercorr` said that there was no such array, while `afterok` worked.

**Cause.** Each name fetched its whole array, in `wait`, `jobs`, `cancel`, `suspend` and `resume` too. Only `aftercorr` did not ask the archive.

**Fix.** A command has one `Lookup`, which fetches each array once. A forgotten array whose tasks all succeeded meets `aftercorr`, and one whose tasks all failed does not.

**Tests.** `thousands_of_tasks_of_a_large_array_can_be_named_at_once` and `aftercorr_goes_by_the_archive_once_the_managers_have_forgotten_the_array`.

**What remains.** A forgotten array of which only some tasks failed is refused, with advice. A submission cannot tell the managers to cancel some of its tasks.
