# Shared memory weighed an eighth in the choice of a victim

**Found by.** An independent test.

**How it showed.** One process outgrew its job's `--mem` in a shared mapping, and a bystander of a third of its size was killed first.

**Cause.** Use of shared memory is counted in pieces of eight pages, and that count was taken for pages. Steps' peaks had the same mistake.

**Fix.** `Sharing::own_pages`.

**Test.** `shared_memory_counts_in_full_when_the_largest_process_is_chosen`.
