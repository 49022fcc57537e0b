# Zeros that were stored through a mapping stay holes

**Found by.** Not recorded.

**How it shows.** A program stores zeros to a mapped hole and syncs. At a quota, a later store to the same place gives `EDQUOT`, where a local disk would overwrite it.

**Cause.** A write-back does not say which bytes were stored to, so only those that differ from the page's twin are committed. Zeros over a hole take no room.

**Attempt.** [A patch](../patches/stores-fill-holes.patch) commits the whole of each written-back range that had a page of zeros. The test then passed, but ordinary programs fared worse:

| Case | Now | With the patch |
|---|---|---|
| A job clears a new array of 4 MiB, at a quota of 1M | It succeeds | It is killed |
| One byte is stored to each page of 16 MiB | 4 KiB are stored | 16 MiB are stored |

A local disk behaves like the patch. But the patch only moves the refusal from the second store to the first, and kills jobs that run today. So it is not in the product.

**Test.** `zeros_that_were_stored_to_a_mapping_can_be_overwritten_at_a_quota`, which is expected to fail.
