# Knowing that a page is the right one

A fetched page must be the one that was last written: of this job, at this place, in this version, and intact. The pager
must also know whether a page that it evicts has changed. And all that it keeps for a page must fit in 0.5% of it,
which is 20 bytes.

## Options

Only the last was built at first. It was wrong, and [has been replaced](#the-hash-that-lost-stores).

| Option | Verdict |
|---|---|
| A version counter and a CRC-32C | Fast. But 32 bits are too few to decide that a page is unchanged: at a million evictions a second, a store would be lost every hour or so. It would need write protection, at 11 to 87 µs a fault |
| A cryptographic hash | Only reasoned about. Several times the cost, on every fetch and every eviction, against nodes that are trusted anyway |
| 96 bits of XXH3-128, seeded with the job's random salt and the page's number | Chosen at first |

One value then does four jobs. It checks a read, since a stale, misplaced or foreign page fails just as a corrupt one
does. It tells the pager that a page is clean. It names the frame on a memory node, so a read needs no ordering against
forks, and siblings that write the same page share it. And it makes [repair](repairing-pages.md) safe.

In a profile of `sk-bench transfer` (one busy host) it took 0.07 CPU seconds a GB, or 0.3 µs a page. That is half of
what the copy out of the socket took.

## What we thought it risked

If a changed page has its old digest, the store is lost silently. By chance that is one eviction in 2^96. XXH3 is not
built to withstand an attacker, though. The salt is new for each job and never shown to it, so an input that collides on
one run should not on the next, but that is no proof against someone who crafts a job's data for the purpose.

## The hash that lost stores

Both sentences above were wrong. XXH3's seed is only added to a public secret, and its inner step multiplies two halves
of a word. So moving one bit between words 0 and 96 keeps the hash of one page in 64 *whatever the salt*, and a ten-line
program lost 267 stores in 16,384 pages. Moving 1 between two counters collides for one seed in 2^37. We had argued from
chance about a function that promises nothing, and all of our tests wrote pages that looked random.

What decides that a page is clean needs a proven bound for every pair of contents. One run each, on a cached page and
one AMD EPYC core:

| Function | ns a page | Bound for any two pages | |
|---|---|---|---|
| XXH3-128 | 132 | None | |
| GMAC (`aws-lc-rs`), with the key expanded already | 346 | 257 in 2^96, so 2^-87 | Chosen |
| The same, expanding the key each time | 529 | The same | |
| POLYVAL (`polyval`) | 1,080 | The same | |
| Keyed BLAKE3 | 2,016 | Assumed, not proven | |

We use the page's number as the nonce, so versions of one page share it. GMAC is then linear: whoever sees two digests
and both contents can work out the key, and make collisions. So digests, like the key, never reach the job. Memory nodes
have both, and are trusted. The tag is cut to 96 bits to keep a page's record at 16 bytes.

The other hashes only detect damage (chunk blocks, pack headers, the Raft log), or spread load. None decides that two
things are the same, except the benchmark's comparison of outputs, which now uses SHA-256.

## A hang that it hid

Memory nodes check what they receive, and at first closed the link on a mismatch, so that the writer would send again.
A page that had gone bad in the compute node's own buffer would have been sent for ever. We saw this while reading the
code. Since d41cde6 a repeated mismatch kills the job, and says where to look. That was too eager once pages were
[lent to the socket](moving-pages.md#lend-pages-dont-copy-them), so since f664647 only copied sendings count.
