# A mapping's patch changed sizes, missed races and filled the room for names

**Found by.** An independent test of mapped files, by a model.

**How it showed.** In seven ways, all with no fault:

| What happened | Why |
|---|---|
| Three jobs filled their own rows of a mapped array, and got `ENOSPC` with 460 MiB free | Each other's commits made four merges fail. The patch was then committed with an extent for each number |
| Two jobs added 1 to a byte beside a busy writer, and the sum was 1 with no error | That last resort was also unchecked |
| So it was if one of them synced small numbers in the same page | A byte's writer was inferred from its chunk, and a merge had copied the other node's byte into ours |
| Two inversions of a whole page gave no error | A page with no twin was marked by inverting its bytes |
| A file that another node had cut to 2,000 bytes had 4,096 again | A merge padded what it had read to whole pages |
| A node read zeros beyond the end of such a file | A pending patch counted towards the size |
| A race for one byte lost another job's stores a megabyte away, and killed a job that only read | A race dropped all pending writes, and every job with an `O_RDWR` handle was blamed |

**Cause.** The commit of a patch had three paths, depended on the whole file's version, and had no test of its rule.

**Fix.** The rule is now a plain value (`commit/merge.rs`). It changes only stored bytes within the file, and a race loses only the stores to its own aligned word.
The result is committed on condition that the extents under it are the ones that were read (`CommitMode::Replace`), as often as that takes. Until the rack speaks version 14, the condition is the file's version.
A batch lists the bytes that cannot be checked: those with no twin, and those that this node wrote past the kernel's cache. The supervisor says which job maps which range, and only jobs that have mapped a raced word are told.

**Tests.** `a_patch_saves_or_reports_each_store_and_changes_no_other_byte_nor_the_size` and its neighbours, and `a_conditional_write_is_refused_just_if_its_own_range_has_changed`, test the new rules.
These failed before: `nodes_that_fill_their_own_rows_of_a_mapped_array_with_small_numbers_need_no_more_room_than_it_takes`, `a_race_on_a_counter_is_reported_beside_a_busy_writer_and_scattered_stores` and `a_race_costs_only_its_own_word_and_only_the_job_that_stored_to_it`.

**Cost.** A new kind of commit. Pages are now merged whole from 16 runs a page on, which takes a read of them. Nothing was timed.

**Left.** If one node stores 256 and another 1 to a word of zeros, the file gets 257. The twins and pages are then bit for bit those of two stores to neighbouring bytes, which must both be kept. No rule on them can do both,
and FUSE does not tell us of a store before it is made, so one writer at a time cannot be enforced (`racing_stores_to_one_word_leave_one_of_their_numbers_or_give_an_error`).
