# Small files were never compacted

**How it was known.** From reading the search for files with dead bytes, and then on a rack of 247M: 1,253 files of 160K took 79% of it, and 60K of each was overwritten once.

**How it showed.** The 892nd overwrite got `ENOSPC`, and no room came back. With 72% the same run passed, since the dead bytes just fitted.

**Cause.** [Compaction](overwrites-filled-the-rack.md) for waiting writers took its lower bound from routine compaction, which leaves a file alone until 64K of it is dead.
That is nothing in a large file, but it can be most of a small one.

**Fix.** While writers wait, a file counts once an eighth of it, and more than 4K, is dead.

| Option | Why not |
|---|---|
| Lower the routine bound too | It decides inside the log which files are untidy, so it may not change. And it would copy small files on a rack with room to spare |
| No lower bound | On a rack that is truly full, steps that free a few bytes each would keep writers waiting for two minutes before they were refused |

**Test.** `small_files_that_take_most_of_the_rack_can_be_overwritten_too`.
