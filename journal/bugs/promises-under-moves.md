# The tests of Linux's promises under moves were ignored, and hid two bugs

**Found by.** A review of the tests, and a run of the ignored ones, by a model.

**How it showed.** The 172 tests in `semantics::moved` were left out of CI, and passed if no move happened. On a busy host, `detaching_takes_the_pieces_of_one_attachment_and_no_others` died of `SIGSEGV`, and an ignored timer cut a call short. Earlier, two had run out of time, and one had lost a count of bytes.

**Cause.** All attachments of a segment were rebuilt through one open file, so the kernel joined neighbouring pieces, and `shmdt` took another attachment's. A rebuilt process had lost the supervisor's knowledge of its timers and ignored signals. The other three look like the tests' own faults: a job got 60 ms between moves of 10 s, and a peer reset its connection after a fixed time, whether or not the `write` had begun.

**Fix.** Each attachment has an open file of its own, and the watch for ignored signals goes on. Each promise waits for a move before it begins, and for another at its first eviction, unless it holds something that is refused by name. A failed rebuild fails the test. The job gets as long between two moves as all its moves have taken, and a private network, without which its connections were never moved. The peer waits for the first byte.

Two tests that had been loosened are back as they were: a sleep of 3 s that must end within 5.3 s, and 3,000 brief files in `/tmp`.

**Test.** `a_move_joins_no_pieces_of_two_attachments`, which failed before, and `semantics::moved`. The timer's race did not show in our one run without the fix.

**Cost.** Those tests took about 1,200 s in all, two at a time on four CPUs of a host with five times more work than CPUs.

**A sleep whose end is not found.** A thread now has 5 s to fall asleep for that search, where it had 250 ms. That was the suspected cause, but we could not make the refusal happen, in 11 checkpoints beside 1,500 waking threads or in some 400 on the busy host. So it stays a known issue.
