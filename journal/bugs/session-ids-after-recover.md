# After `recover`, a new chunk could get a lost chunk's id

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** By reading, and then in a test of the state machine. A node that is offered a chunk whose id and length it already has gives a receipt without writing,
and the old bytes pass their checksums. So a file would have had another file's bytes.

**Cause.** A chunk's id begins with its session's, which is the clock's milliseconds or else one more than the last. Once a leader's clock had been ahead, only the second
counted, and an override that lost the latest sessions gave their ids out again.

**Fix.** An era makes session ids leap, as it does lives.

**Test.** `no_session_gets_the_id_of_one_that_an_override_lost_though_the_clock_has_stepped_back`.

**Cost.** Chunk files have longer names after `recover`.
