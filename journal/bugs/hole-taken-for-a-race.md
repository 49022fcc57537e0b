# A hole in a mapped file was taken for a race

**How it showed.** Three jobs on two nodes each kept to their own bytes of one mapped page, with scattered stores and holes. Within seconds they got `EBUSY`, or were killed for sharing memory.

**Found by** a tester of files, on a running rack.

**Cause.** A write-back during a punch is taken to have zeros in the hole, but its twin still had the old bytes, so the zeros counted as stores. By their commit the hole had changed those bytes,
and another node's merged page had made them look like that node's.

**Fix** (`writer.rs`). The write-back's twins get the hole too. Zeroing all of the hole's each time made a large punch take 10 s, as a tester found.

**Test.** `holes_and_scattered_stores_in_each_jobs_own_bytes_of_a_page_are_no_race`.

**Cost.** None.

**Not taken.** Letting a store pass if the file already has its value. That is just what two increments of one counter look like.
